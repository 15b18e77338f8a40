package dev.catchup.connector.postgresql.table;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;

/**
 * The options that a source and a copy share.
 *
 * @param name the table's name as in SQL
 */
public record TableLocation(
    Database database, String name, long maxRetainedWalMib, SnapshotBackoff backoff) {
  private static final long DEFAULT_MAX_RETAINED_WAL_MIB = 4096;

  /** {@code serverType} selects among the hosts of the URL. */
  public static TableLocation parseOptions(Options options, String serverType) {
    Database database = new Database(options, serverType);
    String name = options.getString("table");
    long maxRetainedWalMib =
        options.findLong("max_retained_wal_mib").orElse(DEFAULT_MAX_RETAINED_WAL_MIB);
    if (maxRetainedWalMib <= 0) {
      throw new InvalidOptionException(
          "max_retained_wal_mib", "option 'max_retained_wal_mib' must be positive");
    }
    return new TableLocation(database, name, maxRetainedWalMib, new SnapshotBackoff());
  }
}
