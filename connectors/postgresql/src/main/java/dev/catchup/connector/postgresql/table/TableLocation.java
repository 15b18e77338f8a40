package dev.catchup.connector.postgresql.table;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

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
    return parseOptions(options, new Database(options, serverType), options.getString("table"));
  }

  /** Returns the table of each of {@code shards}, all in one database. */
  public static SortedMap<Integer, TableLocation> parseOptions(
      Options options, Database database, Set<Integer> shards) {
    SortedMap<Integer, TableLocation> tables = new TreeMap<>();
    Map<String, Integer> shardsByName = new HashMap<>();
    options
        .getStringsByShard("table", shards)
        .forEach(
            (shard, name) -> {
              Integer otherShard = shardsByName.put(name, shard);
              if (otherShard != null) {
                throw new InvalidOptionException(
                    "table",
                    "a table is one shard, but option 'table' names %s for shards %d and %d; put {shard} in it, or correct source.shards"
                        .formatted(name, otherShard, shard));
              }
              tables.put(shard, parseOptions(options, database, name));
            });
    return tables;
  }

  private static TableLocation parseOptions(Options options, Database database, String name) {
    long maxRetainedWalMib =
        options.findLong("max_retained_wal_mib").orElse(DEFAULT_MAX_RETAINED_WAL_MIB);
    if (maxRetainedWalMib <= 0) {
      throw new InvalidOptionException(
          "max_retained_wal_mib", "option 'max_retained_wal_mib' must be positive");
    }
    return new TableLocation(database, name, maxRetainedWalMib, new SnapshotBackoff());
  }
}
