package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.LazyConnection;
import dev.catchup.connector.postgresql.server.ServerSettings;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Proves that a session on a standby has every commit of the primary, so that a standby which lags
 * or is cut off is never taken for an idle source. Confined to one thread.
 */
final class PrimaryHead implements AutoCloseable {
  /** {@code snapshot} changes whenever a write transaction ends. */
  private record Head(
      String systemId,
      String timeline,
      long position,
      long insertPosition,
      String snapshot,
      String databaseId) {}

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final int SOCKET_TIMEOUT_MILLIS = 3000;

  private static final String QUERY =
      """
      SELECT system_identifier, ('x' || left(pg_walfile_name(position), 8))::bit(32)::bigint,
        position - '0/0', pg_current_wal_insert_lsn() - '0/0', pg_current_snapshot(), %s
      FROM pg_control_system(), pg_current_wal_flush_lsn() position
      """
          .formatted(ServerSettings.DATABASE_ID);

  private final Database database;
  private final LazyConnection primary;
  private String replayedSnapshot = "";

  PrimaryHead(Database database) {
    this.database = database;
    primary =
        new LazyConnection(
            () -> {
              Connection connection = database.openConnection();
              connection.setNetworkTimeout(Runnable::run, SOCKET_TIMEOUT_MILLIS);
              return connection;
            });
  }

  /** Refuses a session whose positions are not those of the primary. */
  void checkHistory(ServerSession standby) throws SQLException, IOException {
    replayedSnapshot = "";
    checkHistory(standby, readHead());
  }

  /**
   * Waits until {@code standby} has replayed what the primary has flushed by now.
   *
   * @return why it has not by {@code deadlineNanos}; the session and its slot stay usable then
   */
  Optional<String> awaitReplay(ServerSession standby, long deadlineNanos)
      throws SQLException, IOException {
    Head head;
    try {
      head = readHead();
    } catch (SQLException e) {
      return Optional.of(
          "cannot read the primary's head: " + Database.convertException(e).getMessage());
    }
    checkHistory(standby, head);
    // A background flush ends inside a record, which no standby can replay until the next flush.
    boolean hasNoNewCommit =
        head.position() % ServerStatus.WAL_PAGE_BYTE_COUNT == 0
            && head.snapshot().equals(replayedSnapshot);
    while (!hasNoNewCommit) {
      long lagByteCount = head.position() - standby.readStatus().head();
      if (lagByteCount <= 0) {
        break;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        return Optional.of(
            "the standby of standby_url is %d bytes of WAL behind the primary"
                .formatted(lagByteCount));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      Database.checkInterrupt();
    }
    // An asynchronous commit is visible before it is flushed.
    if (head.position() >= head.insertPosition()) {
      replayedSnapshot = head.snapshot();
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    primary.close();
  }

  private Head readHead() throws SQLException {
    try (PreparedStatement statement = primary.getConnection().prepareStatement(QUERY)) {
      database.checkHost(primary.getConnection());
      ResultSet result = statement.executeQuery();
      result.next();
      return new Head(
          result.getString(1),
          result.getString(2),
          result.getLong(3),
          result.getLong(4),
          result.getString(5),
          result.getString(6));
    } catch (SQLException e) {
      primary.close(); // The next connection finds the primary after a failover.
      throw e;
    }
  }

  private static void checkHistory(ServerSession standby, Head head) throws IOException {
    if (!standby.getSystemId().startsWith(head.systemId() + "-")) {
      throw new ConfigurationMismatchException(
          "standby_url names no physical standby of the primary of url: their system IDs differ");
    }
    if (!standby.getSystemId().equals(head.systemId() + "-" + head.timeline())) {
      throw new IOException(
          "the primary is on timeline %s, which the session on standby_url does not follow"
              .formatted(head.timeline()));
    }
    standby.setPrimaryDatabaseId(head.databaseId());
  }
}
