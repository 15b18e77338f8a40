package dev.catchup.simulation.engine;

import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The workload and the settings that one seed draws.
 *
 * @param valueCount the number of distinct values; a small one makes versions repeat
 * @param isCoalescing whether the applier writes a key's latest version in place of each entry
 * @param compactionAge from which the source drops overwritten entries; null if never
 * @param hasShortHistory whether source agents keep only a few dozen entries
 * @param hasLowGapLimits whether a few gaps are already a flood
 */
public record Parameters(
    int keyCount,
    int valueCount,
    int writeIntervalMillis,
    int workerCount,
    int maxApplyMillis,
    int watermarkIntervalMillis,
    boolean isWatermarkContiguous,
    boolean isCoalescing,
    @Nullable Duration compactionAge,
    boolean hasShortHistory,
    boolean hasLowGapLimits) {
  public static final Duration GAP_TIMEOUT = Duration.ofSeconds(45);
  public static final Duration MAX_LAG = Duration.ofSeconds(5);
  public static final Duration MAX_VERDICT_AGE = Duration.ofSeconds(10);
  public static final long ROUND_INTERVAL_MILLIS = 1_000;

  public static Parameters drawParameters(RandomGenerator random) {
    return new Parameters(
        random.nextInt(4, 48),
        random.nextInt(3) == 0 ? 3 : 1_000_000,
        150 << random.nextInt(6),
        random.nextInt(1, 5),
        random.nextBoolean() ? 20 : 600,
        random.nextBoolean() ? 0 : 1_000,
        random.nextBoolean(),
        random.nextInt(5) == 0,
        random.nextInt(4) == 0 ? Duration.ofSeconds(20) : null,
        random.nextInt(4) == 0,
        random.nextInt(4) == 0);
  }
}
