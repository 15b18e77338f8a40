package dev.catchup.connector.postgresql.table;

import java.io.IOException;

/** The change feed no longer describes the table, although the server can be read. */
public final class SnapshotRequiredException extends IOException {
  public SnapshotRequiredException(String cause) {
    super(cause);
  }
}
