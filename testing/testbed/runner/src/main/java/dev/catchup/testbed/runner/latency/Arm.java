package dev.catchup.testbed.runner.latency;

/** What runs during one window of a block. */
enum Arm {
  /** The agents are stopped. The other arms are compared with this one. */
  OFF,
  /** The same as {@link #OFF}, so its difference is the method's noise. */
  CONTROL,
  /** The agents are stopped, and a known interference must be detected. */
  POSITIVE_CONTROL,
  /** The agents follow the source, scrub and narrow. */
  STEADY,
  /** All source agents have just started without a checkpoint. */
  START
}
