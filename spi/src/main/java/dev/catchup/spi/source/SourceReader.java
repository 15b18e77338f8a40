package dev.catchup.spi.source;

import dev.catchup.spi.IdleMaintenance;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/**
 * Follows the committed log of some shards. Confined to one thread, except as a {@link
 * CompactionProbe}. Its capabilities are {@link LogRetention.Reader}, {@link CompactionProbe},
 * {@link Suspendable}, {@link ShardVerification} and {@link IdleMaintenance}.
 */
public interface SourceReader extends Closeable {
  /**
   * Waits until the next read of the store is due, and adds to {@code batch} the new entries of
   * each shard that it covers, and directly after them a {@link Head}, moved or not. The agent
   * polls without a pause, so the reader's own pace bounds both the load on the store and the time
   * for which a round waits for a head. The batch may block while the agent is busy.
   *
   * <p>A failure of one shard is its {@link SourceBatch.Shard#setProblem}, and must not delay the
   * others.
   *
   * @param maxWait bounds the wait for a read; with zero, every shard is read at once
   * @param readTimeout a shard that does not reach its head in this time continues in the next call
   * @throws IOException if no shard can be read; the next call continues after the last delivered
   *     entry
   */
  void poll(SourceBatch batch, Duration maxWait, Duration readTimeout) throws IOException;
}
