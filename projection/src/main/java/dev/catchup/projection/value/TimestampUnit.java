package dev.catchup.projection.value;

import java.time.Instant;

/** The precision of a timestamp field, or the unit of its epoch numbers. */
public enum TimestampUnit {
  SECONDS(1_000_000_000),
  MILLIS(1_000_000),
  MICROS(1_000),
  NANOS(1);

  private final int nanos;

  TimestampUnit(int nanos) {
    this.nanos = nanos;
  }

  int getNanos() {
    return nanos;
  }

  /** Rounds down to this unit or, if {@code isToNearest}, half up. */
  public Instant round(Instant value, boolean isToNearest) {
    int remainder = value.getNano() % nanos;
    boolean isUp =
        isToNearest
            && remainder * 2L >= nanos
            && value.getEpochSecond() < Instant.MAX.getEpochSecond();
    return value.plusNanos(isUp ? nanos - remainder : -remainder);
  }
}
