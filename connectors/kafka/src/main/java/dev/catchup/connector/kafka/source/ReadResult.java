package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.BatchClient.Connection;
import dev.catchup.connector.kafka.client.LeaderHead;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link ReadRequest}. */
sealed interface ReadResult {
  /** The leader at the other end of {@code connection} has stated {@code head}. */
  record Verified(LeaderHead head, boolean isTruncated, Connection connection)
      implements ReadResult {}

  /**
   * The records and the head of one response.
   *
   * @param byteCount as received
   * @param holes explains those of the page
   * @param pendingPage the batches above the last stable offset, if {@code page} reaches that
   */
  record Fetched(
      LeaderHead head,
      RecordPage page,
      long byteCount,
      @Nullable HoleInspection holes,
      @Nullable PartitionData pendingPage)
      implements ReadResult {}

  record SizeChecked(ReplicaSizeCheck.Outcome outcome, long byteCount) implements ReadResult {}

  record EpochChecked(boolean hasLaterEpoch, long requestedNanos) implements ReadResult {}

  /** The request is to be repeated in another form. */
  enum Retry implements ReadResult {
    /** The broker may have restarted. */
    AFTER_VERIFICATION,
    WITH_INSPECTION,

    /** The broker's quota has delayed the client. */
    AT_NEXT_INTERVAL
  }

  record Failure(Kind kind, String detail) implements ReadResult {
    enum Kind {
      /** It ends by itself, or with a new description of the topic. */
      TRANSIENT,
      UNREADABLE,

      /** Delivered records may have wrong offsets. */
      CORRUPT_OFFSET,

      /** The tombstone of a delivered record may be out of reach. */
      LOST_FOLLOWER
    }

    static Failure createFailure(Errors error, long offset) {
      return switch (error) {
        case NOT_LEADER_OR_FOLLOWER,
            FENCED_LEADER_EPOCH,
            UNKNOWN_LEADER_EPOCH,
            OFFSET_NOT_AVAILABLE,
            LEADER_NOT_AVAILABLE,
            REPLICA_NOT_AVAILABLE,
            UNKNOWN_TOPIC_OR_PARTITION,
            UNKNOWN_TOPIC_ID,
            INCONSISTENT_TOPIC_ID,
            OFFSET_OUT_OF_RANGE ->
            new Failure(Kind.TRANSIENT, "the broker gave no head: " + error.message());
        default ->
            new Failure(
                Kind.UNREADABLE,
                "fetch failed at offset %d: %s".formatted(offset, error.message()));
      };
    }
  }
}
