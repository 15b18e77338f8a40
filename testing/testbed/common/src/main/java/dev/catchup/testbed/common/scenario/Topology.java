package dev.catchup.testbed.common.scenario;

import dev.catchup.testbed.common.events.Node.Role;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The size of the testbed.
 *
 * @param logRetention the age at which overwritten entries are compacted away; null keeps them
 */
public record Topology(
    int shardCount,
    int sourceNodeCount,
    int copyHostCount,
    int monitorCount,
    @Nullable Duration logRetention) {
  public int getNodeCount(Role role) {
    return switch (role) {
      case SOURCE, SOURCE_AGENT -> sourceNodeCount;
      case COPY_HOST, COPY_AGENT -> copyHostCount;
      case MONITOR -> monitorCount;
    };
  }
}
