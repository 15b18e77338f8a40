package dev.catchup.testbed.common.scenario;

import dev.catchup.testbed.common.events.Node.Role;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The size of the testbed.
 *
 * @param logRetention the age at which overwritten entries are compacted away; null keeps them
 * @param loadGeneratorCount on several machines, how many of the sources' machines write and check
 *     shards in place of the coordinator
 */
public record Topology(
    int shardCount,
    int sourceNodeCount,
    int copyHostCount,
    int monitorCount,
    @Nullable Duration logRetention,
    int loadGeneratorCount) {
  /** Returns the shards of the load generator on the machine of source {@code index}. */
  public List<Integer> listGeneratorShards(int index) {
    return IntStream.range(0, shardCount)
        .filter(shard -> shard % loadGeneratorCount == index)
        .boxed()
        .toList();
  }

  public int getNodeCount(Role role) {
    return switch (role) {
      case SOURCE, SOURCE_AGENT -> sourceNodeCount;
      case COPY_HOST, COPY_AGENT -> copyHostCount;
      case MONITOR -> monitorCount;
    };
  }
}
