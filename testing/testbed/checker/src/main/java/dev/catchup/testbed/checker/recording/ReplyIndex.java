package dev.catchup.testbed.checker.recording;

import java.util.List;
import java.util.Map;

/** All of a recording but its fixed-width verdict rows. Outcome IDs count from 1. */
record ReplyIndex(
    List<StatusReply> statusReplies,
    List<FindingsReply> findingsReplies,
    List<Verdict.Outcome> outcomes) {
  static final String FILE_NAME = "replies-v1.json";
  static final String ROWS_FILE_NAME = "verdicts-v1.bin";

  /** The value of {@code rowOffset} for a request that failed. */
  static final long FAILED = -1;

  /** {@code rowCount} rows at {@code rowOffset}, for the view-shards from firstViewShard on. */
  record StatusReply(Exchange exchange, int firstViewShard, int rowCount, long rowOffset) {}

  /** {@code changes} holds the view-shards that differ from the same monitor's previous reply. */
  record FindingsReply(Exchange exchange, Map<Integer, List<Finding>> changes) {}
}
