package dev.catchup.spi;

import dev.catchup.spi.Source.ResumePoint;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/** Follows the committed log of some shards. Instances are confined to one thread. */
public interface SourceReader extends Closeable {
  /** Bounds the load and the duration of {@link #findRemovedPositions}. */
  int MAX_PROBED_POSITION_COUNT = 256;

  /**
   * Reads each shard's head from the store, then passes the entries through that head to {@code
   * sink}. The caller paces the calls; a reader must not load the store between them.
   *
   * <p>A failure of one shard goes to {@link SourceSink#markUnavailable} and must not delay the
   * others. A shard that does not reach its head within {@code timeout} continues in the next call.
   *
   * @throws IOException if no shard can be read; the next call continues after the last delivered
   *     entry
   */
  void readEntries(SourceSink sink, Duration timeout) throws IOException;

  /**
   * Returns those of {@code ascendingPositions} whose entry some replica of the log lacks now, so
   * that an applier may never have received it. Every replica that an applier may read is asked.
   * Required if the reader calls {@link SourceSink#setCompactionAge}.
   *
   * @param ascendingPositions at most {@link #MAX_PROBED_POSITION_COUNT} delivered positions
   * @throws IOException if a replica does not answer in time; nothing is known then
   */
  default long[] findRemovedPositions(int shard, long[] ascendingPositions) throws IOException {
    return new long[0];
  }

  /**
   * Stops reading some of {@code shards} at their last head, while the agent takes their entries
   * from a peer, and returns those. Only a store that retains its log without a reader's help may
   * support this. Called between two reads.
   */
  default Set<Integer> suspendShards(Set<Integer> shards) {
    return Set.of();
  }

  /**
   * Continues suspended shards after points that any agent's reader may have reported. The shards
   * of one {@link #suspendShards} resume together. One that has begun a new history is ignored.
   */
  default void resumeShards(Map<Integer, ResumePoint> points) {}

  /**
   * States that a checkpoint at {@code point} has been synced to disk, so that the store may drop
   * its log through that point. Only a reader from {@link Source#openDurableReader} gets this call,
   * between two reads. It ignores a point of another history, or below one that it has released.
   */
  default void acknowledge(int shard, ResumePoint point) throws IOException {}

  /**
   * Is called instead of a read while the audit is throttled. The reader delivers nothing. It keeps
   * its place in the log, and releases what would harm the store, such as a connection that delays
   * its shutdown.
   */
  default void checkIdleResources() {}
}
