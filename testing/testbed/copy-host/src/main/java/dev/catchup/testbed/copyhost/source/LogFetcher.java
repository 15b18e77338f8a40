package dev.catchup.testbed.copyhost.source;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** A connection to the source log. Confined to one thread. */
public interface LogFetcher extends AutoCloseable {
  /**
   * Returns the next batches of the shards in {@code offsetByShard}, or none if no entry arrives
   * within a short timeout or the source is unreachable.
   */
  List<LogBatch> fetchBatches(Map<Integer, Long> offsetByShard);

  /** Returns the first offset written at or after {@code timestampMillis}, if there is one. */
  OptionalLong findOffset(int shard, long timestampMillis);

  @Override
  void close();
}
