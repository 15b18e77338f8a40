package dev.catchup.connector.postgresql;

import java.io.IOException;

/** The change feed no longer describes the table, although the server can be read. */
final class SnapshotRequiredException extends IOException {
  SnapshotRequiredException(String cause) {
    super(cause);
  }
}
