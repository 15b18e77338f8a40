package dev.catchup.projection;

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
}
