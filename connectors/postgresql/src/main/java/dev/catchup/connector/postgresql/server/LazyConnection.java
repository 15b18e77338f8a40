package dev.catchup.connector.postgresql.server;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A connection that is opened on its first use, and again after it is closed. */
public final class LazyConnection implements AutoCloseable {
  /** Opens and prepares a connection. */
  public interface Opener {
    Connection openConnection() throws SQLException;
  }

  private final Opener opener;
  private volatile @Nullable Connection connection;

  public LazyConnection(Opener opener) {
    this.opener = opener;
  }

  public Connection getConnection() throws SQLException {
    Connection open = connection;
    if (open == null) {
      open = opener.openConnection();
      connection = open;
    }
    return open;
  }

  /** May be called on any thread. */
  @Override
  public void close() {
    Connection open = connection;
    connection = null;
    if (open != null) {
      Database.abortConnection(open);
    }
  }
}
