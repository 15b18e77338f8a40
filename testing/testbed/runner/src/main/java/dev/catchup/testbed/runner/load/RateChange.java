package dev.catchup.testbed.runner.load;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A new write rate for one shard. With neither limit it lasts until the end of the load.
 *
 * @param writeCount if not null, the shard is silent after this many writes
 * @param duration if not null, the previous rate returns after this time
 */
public record RateChange(
    double writesPerSecond, @Nullable Integer writeCount, @Nullable Duration duration) {}
