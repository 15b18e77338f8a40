package dev.catchup.connector.postgresql.copy;

import dev.catchup.connector.postgresql.scan.RowScanner;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Begins a scan between two transactions of the applier, so that the snapshot has an exact position
 * in the source's log. It takes no lock that the applier needs.
 */
final class PositionedSnapshot implements RowScanner.TransactionStarter {
  private static final int MAX_ATTEMPT_COUNT = 2000;
  private static final long RETRY_DELAY_NANOS = 200_000;

  private static final String REPLAY_QUERY = "SELECT pg_last_wal_replay_lsn() - '0/0', false";

  /** {@code position} is NONE if no applier is running. */
  private record Progress(long position, boolean isInTransaction) {}

  private final String progressQuery;
  private final boolean isRequired;
  private long position = Positions.NONE;

  private PositionedSnapshot(String progressQuery, boolean isRequired) {
    this.progressQuery = progressQuery;
    this.isRequired = isRequired;
  }

  /**
   * A worker states the position of a commit before it applies that, and has a transaction ID until
   * the rows are visible. The lateral call reads that ID after the position.
   */
  static PositionedSnapshot createForSubscriber(SourceSubscription subscription) {
    String query =
        """
        SELECT max(received_lsn - '0/0'), bool_or(backend_xid IS NOT NULL)
        FROM pg_stat_get_subscription(%d) worker LEFT JOIN pg_stat_get_activity(worker.pid) ON true
        WHERE relid IS NULL
        """
            .formatted(subscription.getOid());
    return new PositionedSnapshot(query, true);
  }

  /** Each WAL record moves a standby's position, so a busy one may have no exact position. */
  static PositionedSnapshot createForStandby() {
    return new PositionedSnapshot(REPLAY_QUERY, false);
  }

  /** Returns the position of the snapshot, or NONE. */
  long getPosition() {
    return position;
  }

  @Override
  public void startTransaction(Connection connection, String setupSql)
      throws SQLException, IOException {
    // One round trip keeps the two reads as close to the snapshot as possible.
    String sql =
        String.join(
            ";",
            "ROLLBACK AND CHAIN",
            progressQuery,
            "ROLLBACK AND CHAIN",
            setupSql,
            progressQuery);
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        List<Progress> reads = readProgress(statement);
        Progress before = reads.getFirst();
        if (!before.isInTransaction() && before.position() == reads.getLast().position()) {
          position = before.position();
          return;
        }
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
        Database.checkInterrupt();
      }
    }
    if (isRequired) {
      throw new IOException(
          "a table without a key must be read between two transactions of the subscription, which was never idle in %d attempts"
              .formatted(MAX_ATTEMPT_COUNT));
    }
  }

  private static List<Progress> readProgress(PreparedStatement statement) throws SQLException {
    List<Progress> reads = new ArrayList<>();
    for (boolean hasRows = statement.execute();
        hasRows || statement.getUpdateCount() != -1;
        hasRows = statement.getMoreResults()) {
      ResultSet result = statement.getResultSet();
      if (hasRows && result.next()) {
        long readPosition = result.getLong(1);
        reads.add(
            new Progress(result.wasNull() ? Positions.NONE : readPosition, result.getBoolean(2)));
      }
    }
    return reads;
  }
}
