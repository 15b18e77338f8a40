package dev.catchup.connector.postgresql.server;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Waits until queries see every commit that is in the WAL. A commit is logged before it is visible,
 * by a long time if it waits for a synchronous standby. A slot that is created in between omits it.
 */
public final class VisibilityBarrier {
  /** Below the idle timeout of the slot's connection. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** pg_current_snapshot() omits the running transactions above the last one that has ended. */
  private static final String RUNNING_ID_QUERY =
      "SELECT transactionid FROM pg_locks WHERE locktype = 'transactionid' AND granted";

  private VisibilityBarrier() {}

  /** Waits for every open write transaction, since any of them may have logged its commit. */
  public static void awaitOpenTransactions(Connection connection) throws SQLException, IOException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    List<Integer> runningIds = listRunningIds(connection);
    while (!runningIds.isEmpty()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "cannot begin a snapshot: write transaction %s did not end within %d s"
                .formatted(Integer.toUnsignedString(runningIds.getFirst()), TIMEOUT.toSeconds()));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      Database.checkInterrupt();
      runningIds.removeIf(ServerStatus.readStatus(connection, "")::isVisible);
    }
  }

  private static List<Integer> listRunningIds(Connection connection) throws SQLException {
    List<Integer> runningIds = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      for (ResultSet result = statement.executeQuery(RUNNING_ID_QUERY); result.next(); ) {
        runningIds.add(Integer.parseUnsignedInt(result.getString(1)));
      }
    }
    return runningIds;
  }
}
