package dev.catchup.testbed.common.scenario;

/** Which records a fault damages. */
public enum Pick implements Named {
  RANDOM,
  /** Records that the workload never writes again. */
  COLD,
  /** The most-written keys of the shard. */
  HOT,
  /** The previously damaged records of the shard. */
  SAME
}
