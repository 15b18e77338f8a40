package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.TableSession;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * An advisory lock that lets one agent at a time take a snapshot of a table, with the whole budget.
 * The next one then gets that agent's state. The server releases the lock when its session ends.
 */
record SnapshotLock(TableSession session, int lockClass, int tableId) {
  /** The bytes of "ctus". */
  private static final int DURABLE_LOCK_CLASS = 0x63747573;

  /** The bytes of "ctut". The build of a projection must not delay a transfer between agents. */
  private static final int TEMPORARY_LOCK_CLASS = 0x63747574;

  static SnapshotLock createLock(TableSession session, boolean isDurableReader)
      throws SQLException, IOException {
    return new SnapshotLock(
        session,
        isDurableReader ? DURABLE_LOCK_CLASS : TEMPORARY_LOCK_CLASS,
        (int) session.readSchema("").getOid());
  }

  boolean tryLock() throws SQLException {
    return callFunction("pg_try_advisory_lock");
  }

  void unlock() throws SQLException {
    callFunction("pg_advisory_unlock");
  }

  private boolean callFunction(String name) throws SQLException {
    try (Statement statement = session.getConnection().createStatement()) {
      ResultSet result =
          statement.executeQuery("SELECT %s(%d, %d)".formatted(name, lockClass, tableId));
      return result.next() && result.getBoolean(1);
    }
  }
}
