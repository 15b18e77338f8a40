package dev.catchup.connector.postgresql.server;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the tables whose scan would wait for a lock, so that the thread that reads heads can skip
 * them. One query serves all tables of a database. Not thread-safe.
 */
public final class LockWatch {
  public static final String CAUSE =
      "another session holds or awaits an ACCESS EXCLUSIVE lock on it";

  private static final long MAX_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A request that still waits blocks later readers too, and the planner locks every index. */
  private static final String QUERY =
      """
      SELECT coalesce(indrelid, relation) FROM pg_locks LEFT JOIN pg_index ON indexrelid = relation
      WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      """;

  private final Connection connection;
  private final Set<Long> lockedOids = new HashSet<>();
  private long readNanos = System.nanoTime() - MAX_AGE_NANOS;

  public LockWatch(Connection connection) {
    this.connection = connection;
  }

  /** The answer is up to a second old. */
  public boolean isAnyLocked(Set<Long> tableOids) throws SQLException {
    if (System.nanoTime() - readNanos >= MAX_AGE_NANOS) {
      lockedOids.clear();
      try (PreparedStatement statement = connection.prepareStatement(QUERY)) {
        for (ResultSet result = statement.executeQuery(); result.next(); ) {
          lockedOids.add(result.getLong(1));
        }
      }
      readNanos = System.nanoTime();
    }
    return !lockedOids.isEmpty() && tableOids.stream().anyMatch(lockedOids::contains);
  }
}
