package dev.catchup.testbed.checker.recording;

/** The status of a verdict, as the HTTP API names it. */
public enum Status {
  CAUGHT_UP,
  LAGGING,
  MISSING,
  UNKNOWN;

  /** Whether the status tells the user that nothing is missing. */
  public boolean isHealthy() {
    return this == CAUGHT_UP || this == LAGGING;
  }
}
