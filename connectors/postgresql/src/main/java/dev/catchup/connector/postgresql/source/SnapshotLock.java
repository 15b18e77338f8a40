package dev.catchup.connector.postgresql.source;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * An advisory lock that lets one agent at a time take snapshots of a source's tables on a server,
 * with the whole budget. The next one then gets that agent's states. The server releases the lock
 * when its session ends.
 */
final class SnapshotLock {
  /** The bytes of "ctus". */
  private static final int DURABLE_LOCK_CLASS = 0x63747573;

  /** The bytes of "ctut". The build of a projection must not delay a transfer between agents. */
  private static final int TEMPORARY_LOCK_CLASS = 0x63747574;

  private final Connection connection;
  private final int lockClass;
  private final int key;
  private boolean isHeld;

  SnapshotLock(Connection connection, boolean isDurableReader, String qualifier) {
    this.connection = connection;
    lockClass = isDurableReader ? DURABLE_LOCK_CLASS : TEMPORARY_LOCK_CLASS;
    key = qualifier.hashCode();
  }

  /** Returns whether this session holds the lock. */
  boolean tryLock() throws SQLException {
    isHeld = isHeld || callFunction("pg_try_advisory_lock");
    return isHeld;
  }

  void unlock() throws SQLException {
    if (isHeld) {
      callFunction("pg_advisory_unlock");
      isHeld = false;
    }
  }

  private boolean callFunction(String name) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet result =
          statement.executeQuery("SELECT %s(%d, %d)".formatted(name, lockClass, key));
      return result.next() && result.getBoolean(1);
    }
  }
}
