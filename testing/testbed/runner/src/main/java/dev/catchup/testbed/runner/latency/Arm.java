package dev.catchup.testbed.runner.latency;

/** What runs during one window of a block. */
enum Arm {
  /** The readers are stopped. The other arms are compared with this one. */
  OFF,
  /** The same as {@link #OFF}, so its difference is the method's noise. */
  CONTROL,
  /** The readers are stopped, and a known interference must be detected. */
  POSITIVE_CONTROL,
  /** The readers follow the source at its head, and scrub it. */
  STEADY,
  /** Every source agent reads the source without a checkpoint. */
  START,
  /**
   * The readers begin to read the backlog of the preceding windows, before a {@link #STEADY} one.
   */
  CATCH_UP
}
