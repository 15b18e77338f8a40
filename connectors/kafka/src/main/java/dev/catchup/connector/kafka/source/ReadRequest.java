package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.BatchClient.Connection;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/** What the reader's thread asks a {@link LeaderReader} about one partition. */
sealed interface ReadRequest {
  PartitionRoute route();

  /**
   * Asks for the head, and whether the leader has the log that was read.
   *
   * @param lastEpoch the epoch of the batch before {@code nextOffset}, if it is to be checked
   * @param verifiedConnection one on which {@code lastRecord} need not be compared
   */
  record Verify(
      PartitionRoute route,
      long nextOffset,
      int lastEpoch,
      RecordChecksum lastRecord,
      @Nullable Connection verifiedConnection)
      implements ReadRequest {}

  /**
   * Asks for the head and the records from {@code offset} on.
   *
   * @param pendingOffset the first unread offset above the last stable one
   * @param followers a copy that belongs to this request
   */
  record Fetch(
      PartitionRoute route,
      Connection verifiedConnection,
      long offset,
      long pendingOffset,
      int maxByteCount,
      boolean isCompacted,
      FollowerSelection followers)
      implements ReadRequest {}

  /** Asks a replica other than the leader whether it has a later leader epoch. */
  record CheckEpoch(PartitionRoute route, Node replica) implements ReadRequest {}

  /** Asks for one step of {@code check}. */
  record CheckSize(PartitionRoute route, ReplicaSizeCheck check) implements ReadRequest {}
}
