package dev.catchup.projection;

import java.time.Duration;

/**
 * Declares that a record expires {@code duration} after the timestamp in {@code fieldName}.
 *
 * @param clockTolerance how far the clock of a store may be ahead of the source agent's
 */
public record Ttl(String fieldName, Duration duration, Duration clockTolerance) {
  public static final Duration DEFAULT_CLOCK_TOLERANCE = Duration.ofSeconds(5);
}
