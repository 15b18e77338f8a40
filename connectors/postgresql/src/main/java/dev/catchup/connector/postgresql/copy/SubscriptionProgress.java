package dev.catchup.connector.postgresql.copy;

import dev.catchup.connector.postgresql.feed.ChangeFeed;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Optional;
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
         WHERE subid = r.srsubid AND relid IS NULL AND leader_pid IS NULL),
        coalesce(r.srsublsn - '0/0', 0), r.srrelid::regclass
      FROM pg_subscription_rel r
      WHERE r.srrelid = ANY (?::oid[])
      """;

  private static final String STORED_PROGRESS_QUERY =
      """
      SELECT greatest(max(remote_lsn), '0/0') - '0/0' FROM pg_show_replication_origin_status()
      WHERE external_id = ?
      """;

  private static final String PRIVILEGE_QUERY =
      "SELECT has_function_privilege('pg_show_replication_origin_status()', 'execute')";

  private String originName = "";
  private boolean isReady;
  private boolean hasReadyRelation;
  private String unreadyRelationName = "";
  private boolean isProgressHidden;
  private long workerPosition = Positions.NONE;
  private long obsoletePosition = Positions.NONE;
  private long reportedPosition = Positions.NONE;
  private long pendingPosition = Positions.NONE;
  private long pendingUntilPosition;
  private long watermark = Positions.BEFORE_FIRST;

  /** Reads the worker's status. Precedes the read of the server's status. */
  void readWorkerStatus(Connection connection, TableSchema schema)
      throws SQLException, IOException {
    try (PreparedStatement statement = connection.prepareStatement(QUERY)) {
      statement.setArray(1, connection.createArrayOf("int8", schema.relations().oids().toArray()));
      Set<String> originNames = new HashSet<>();
      isReady = true;
      hasReadyRelation = false;
      long synchronizedPosition = Positions.MAX;
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        originName = result.getString(1);
        originNames.add(originName);
        if (result.getBoolean(2)) {
          hasReadyRelation = true;
        } else {
          isReady = false;
          unreadyRelationName = result.getString(5);
        }
        long position = result.getLong(3);
        reportedPosition = result.wasNull() ? Positions.NONE : position;
        synchronizedPosition = Math.min(synchronizedPosition, result.getLong(4));
      }
      if (originNames.size() != 1) {
        throw new ConfigurationMismatchException(
            "watermark_source is subscription, but %d subscriptions write to %s"
                .formatted(originNames.size(), schema.name()));
      }
      isProgressHidden = false;
      workerPosition = reportedPosition;
      if (isReady && (workerPosition == Positions.NONE || workerPosition == obsoletePosition)) {
        readStoredProgress(connection, synchronizedPosition);
      }
    }
  }

  /**
   * Falls back to the origin's progress until the worker reports again. After a failover, its last
   * position may lie in WAL that the new primary lacks.
   */
  void discardWorkerProgress() {
    obsoletePosition = workerPosition;
    pendingPosition = Positions.NONE;
    watermark = Positions.BEFORE_FIRST;
  }

  /** Returns whether the subscription has no worker, and the role may not read its progress. */
  boolean isProgressHidden() {
    return isProgressHidden;
  }

  /** Names a relation whose synchronization hides the watermark of the table's other relations. */
  Optional<String> findUnreadyRelation() {
    return !isReady && hasReadyRelation ? Optional.of(unreadyRelationName) : Optional.empty();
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
    return Math.max(watermark, feed.findOriginPosition(originName).orElse(watermark));
  }

  /** The origin also advances without a worker, or with one that ends between two reads. */
  private void readStoredProgress(Connection connection, long synchronizedPosition)
      throws SQLException {
    try (PreparedStatement privilegeQuery = connection.prepareStatement(PRIVILEGE_QUERY);
        PreparedStatement progressQuery = connection.prepareStatement(STORED_PROGRESS_QUERY)) {
      ResultSet privilege = privilegeQuery.executeQuery();
      boolean isPermitted = privilege.next() && privilege.getBoolean(1);
      isProgressHidden = !isPermitted && workerPosition == Positions.NONE;
      reportedPosition = Positions.NONE;
      if (isPermitted) {
        progressQuery.setString(1, originName);
        ResultSet progress = progressQuery.executeQuery();
        long position = Math.max(synchronizedPosition, progress.next() ? progress.getLong(1) : 0);
        // The origin omits the transactions that wrote nothing.
        reportedPosition = position > Math.max(0, watermark) ? position : Positions.NONE;
      }
    }
  }

  private void acceptPendingPosition(long feedPosition) {
    if (pendingPosition != Positions.NONE && feedPosition >= pendingUntilPosition) {
      watermark = pendingPosition;
      pendingPosition = Positions.NONE;
    }
  }
}
