package dev.catchup.projection.value;

import java.time.Instant;
import java.time.temporal.ChronoField;

/** The precision of a timestamp field, or the unit of its epoch numbers. */
public enum TimestampUnit {
  SECONDS(1_000_000_000),
  MILLIS(1_000_000),
  MICROS(1_000),
  NANOS(1);

  private static final Instant POSTGRESQL_EPOCH = Instant.parse("2000-01-01T00:00:00Z");

  private final int nanos;

  TimestampUnit(int nanos) {
    this.nanos = nanos;
  }

  int getNanos() {
    return nanos;
  }

  public Instant round(Instant value, Rounding rounding) {
    // PostgreSQL's parser rounds to microseconds before a column rounds to its precision.
    boolean isRoundedTwice = rounding == Rounding.NEAREST && nanos > MICROS.nanos;
    return roundOnce(isRoundedTwice ? MICROS.roundOnce(value, rounding) : value, rounding);
  }

  private Instant roundOnce(Instant value, Rounding rounding) {
    int remainder = value.getNano() % nanos;
    boolean isUp =
        rounding != Rounding.DOWN
            && (remainder * 2L == nanos
                ? rounding == Rounding.HALF_UP || isTieRoundedUp(value)
                : remainder * 2L > nanos)
            && value.getEpochSecond() < Instant.MAX.getEpochSecond();
    return value.plusNanos(isUp ? nanos - remainder : -remainder);
  }

  /**
   * PostgreSQL's parser rounds the fraction, as a double, to even microseconds. A column of lower
   * precision rounds away from the epoch.
   */
  private boolean isTieRoundedUp(Instant value) {
    int fractionNanos = value.get(ChronoField.NANO_OF_SECOND);
    return this == MICROS
        ? Math.rint(fractionNanos / 1e9 * 1e6) * nanos > fractionNanos
        : value.isAfter(POSTGRESQL_EPOCH);
  }
}
