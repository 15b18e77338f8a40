package dev.catchup.testbed.runner.load;

/** A write that a fault requests from the load generator. Each kind changes all five views. */
public enum WriteKind {
  /** Writes a key that the workload may write again. */
  UPDATE,
  /** Deletes a key that the workload may write again. */
  DELETE,
  HOT_UPDATE,
  HOT_DELETE,
  COLD_INSERT,
  COLD_DELETABLE_INSERT,
  /** Deletes the oldest record of {@link #COLD_DELETABLE_INSERT}, which must exist. */
  COLD_DELETE
}
