package dev.catchup.testbed.common.copyhost;

/** The faults that a copy host performs. Counts are per shard. */
public enum DataFaultKind {
  SKIP_ENTRY,
  SKIP_DELETE,
  SKIP_KEY,
  /** Drops entries; the caller kills the host once the pending skip count is 0. */
  CRASH_AFTER_CURSOR,
  DELETE_RECORD,
  CORRUPT_RECORD,
  INSERT_UNEXPECTED_RECORD,
  DUPLICATE_RECORD,
  FLIP_STORED_BIT,
  RESTORE_OLD_SNAPSHOT,
  REWIND_WATERMARK,
  ADVANCE_WATERMARK,
  DELAY_APPLY,
  STALL_WORKER,
  /** Rewrites damaged records from the source; a count of 0 selects all of them. */
  REPAIR,
  /** Applies records that never commit at the next positions, and drops the real entries there. */
  SOURCE_FAILOVER,
  /** Starts to build the view-shards from the beginning of the log. */
  ADD_SHARD,
  /** Stops applying to the view-shards and keeps their stale data. */
  DROP_SHARD
}
