package dev.catchup.testbed.checker.truth;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** What was recorded of the source log during a run, because no later read can tell it. */
public final class LogObservations {
  public final AckTimes ackTimes;
  final List<RemovalTimes> removalsByShard;
  final AcknowledgedEntries acknowledged = new AcknowledgedEntries();

  /** The entries of a compacted log that have been read so far, by shard. */
  final Map<Integer, ShardLogBuilder> followedShards = new ConcurrentHashMap<>();

  public LogObservations(int shardCount) {
    ackTimes = new AckTimes(shardCount);
    removalsByShard = Stream.generate(RemovalTimes::new).limit(shardCount).toList();
  }
}
