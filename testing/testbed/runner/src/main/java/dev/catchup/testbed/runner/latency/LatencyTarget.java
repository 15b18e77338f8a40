package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.load.StoreWriter;
import java.io.Closeable;
import java.io.IOException;

/** A source whose write latency is measured. No copy host of its cluster runs. */
interface LatencyTarget extends Closeable {
  Cluster getCluster();

  /** Starts the empty source, and returns the writer of its load. */
  StoreWriter startSource() throws IOException, InterruptedException;

  /** Returns the rows that scans of the source have read; 0 if it is a log. */
  long countScannedRows() throws IOException, InterruptedException;

  /** Stops the work that the source does for readers which do not poll. */
  void stopFeeds() throws IOException, InterruptedException;

  void resumeFeeds() throws IOException, InterruptedException;
}
