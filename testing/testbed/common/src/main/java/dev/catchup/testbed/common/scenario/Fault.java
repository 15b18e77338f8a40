package dev.catchup.testbed.common.scenario;

import dev.catchup.testbed.common.copyhost.KeyPick;
import dev.catchup.testbed.common.copyhost.View;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a scenario's fault list. The parser guarantees that the fields which {@link
 * FaultKind} requires are set.
 *
 * @param line the line of the entry in the scenario file
 * @param at the time of the first repetition, from the start of the load
 * @param view null if the kind takes no view, or if the fault applies to every view
 * @param count null if absent: {@code repair} and {@code set_rate} then have no limit
 * @param duration null if the effect lasts until the end of the run
 * @param cpuFraction null unless a {@code pause} leaves the node some CPU time
 */
public record Fault(
    int line,
    Duration at,
    FaultKind kind,
    Repeat repeat,
    @Nullable View view,
    ShardSelector shards,
    @Nullable Integer count,
    KeyPick pick,
    @Nullable Target target,
    @Nullable Duration duration,
    @Nullable Duration delay,
    @Nullable Duration age,
    @Nullable Duration offset,
    @Nullable Double writesPerSecond,
    @Nullable Double cpuFraction,
    PartitionScope from) {
  /** The fault fires {@code times} times in all, {@code every} apart. */
  public record Repeat(Duration every, int times) {
    public static final Repeat ONCE = new Repeat(Duration.ZERO, 1);
  }

  public int getCountOrOne() {
    return count == null ? 1 : count;
  }
}
