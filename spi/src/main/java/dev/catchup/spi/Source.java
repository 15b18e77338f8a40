package dev.catchup.spi;

import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** A configured source store. Thread-safe. */
public interface Source {
  /**
   * The point after which a reader continues.
   *
   * @param position every entry at or below it has been delivered
   * @param token what {@link SourceSink#markSynchronized} received with {@code position}
   */
  record ResumePoint(String historyId, long position, String token) {}

  /**
   * Opens a reader.
   *
   * @param readerName identifies the reader in the cluster, and is the same after a restart
   * @param resumePoints by shard. A shard without one, or whose point no longer fits the store,
   *     starts with {@link SourceSink#beginHistory}
   */
  SourceReader openReader(
      String readerName, Set<Integer> shards, Map<Integer, ResumePoint> resumePoints)
      throws IOException;
}
