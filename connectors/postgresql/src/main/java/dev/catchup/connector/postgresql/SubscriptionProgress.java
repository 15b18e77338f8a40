package dev.catchup.connector.postgresql;

import static java.util.Objects.requireNonNull;

import dev.catchup.spi.Positions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;

/**
 * Derives the watermark of a subscriber's table, never ahead of the rows that its feed delivered.
 *
 * <p>Each applied transaction names its position on the publisher. Progress that writes nothing,
 * such as a skipped transaction, shows only in the apply worker's status. The worker commits
 * asynchronously, so that status counts once the feed has passed the WAL that preceded it.
 */
final class SubscriptionProgress {
  private static final String QUERY =
      """
      SELECT 'pg_' || r.srsubid, r.srsubstate = 'r',
        (SELECT max(latest_end_lsn - '0/0') FROM pg_stat_subscription
         WHERE subid = r.srsubid AND relid IS NULL AND leader_pid IS NULL)
      FROM pg_subscription_rel r
      WHERE r.srrelid = ?::oid OR r.srrelid IN (SELECT relid FROM pg_partition_tree(?::oid))
      """;

  private String originName = "";
  private boolean isReady;
  private long reportedPosition = Positions.NONE;
  private long pendingPosition = Positions.NONE;
  private long pendingUntilPosition;
  private long watermark = Positions.BEFORE_FIRST;

  /** Reads the worker's status. Precedes the read of the server's status. */
  void readWorkerStatus(Connection connection, TableSchema schema)
      throws SQLException, IOException {
    try (PreparedStatement statement = connection.prepareStatement(QUERY)) {
      statement.setLong(1, schema.oid());
      statement.setLong(2, schema.oid());
      Set<String> originNames = new HashSet<>();
      isReady = true;
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        originName = result.getString(1);
        originNames.add(originName);
        isReady &= result.getBoolean(2);
        long position = result.getLong(3);
        reportedPosition = result.wasNull() ? Positions.NONE : position;
      }
      if (originNames.size() != 1) {
        throw new IOException(
            "watermark_source is subscription, but %d subscriptions write to %s"
                .formatted(originNames.size(), schema.name()));
      }
    }
  }

  /** Returns the watermark, after {@code feed} has reached the head of {@code status}. */
  long updateWatermark(ServerStatus status, ChangeFeed feed) {
    if (!isReady) {
      // The worker's progress excludes a table that is still in its initial synchronization.
      pendingPosition = Positions.NONE;
      watermark = Positions.BEFORE_FIRST;
      return watermark;
    }
    acceptPendingPosition(feed.getPosition());
    if (pendingPosition == Positions.NONE) {
      pendingPosition = reportedPosition;
      pendingUntilPosition = status.insertPosition();
      acceptPendingPosition(feed.getPosition());
    }
    ChangeFeed.Origin origin = feed.getOrigin();
    boolean isApplied = origin != null && origin.name().equals(originName);
    return isApplied ? Math.max(watermark, requireNonNull(origin).position()) : watermark;
  }

  private void acceptPendingPosition(long feedPosition) {
    if (pendingPosition != Positions.NONE && feedPosition >= pendingUntilPosition) {
      watermark = pendingPosition;
      pendingPosition = Positions.NONE;
    }
  }
}
