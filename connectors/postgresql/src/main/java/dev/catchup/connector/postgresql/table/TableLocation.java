package dev.catchup.connector.postgresql.table;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.support.pacing.Backoff;
import dev.catchup.connector.support.value.NumberForm;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.verify.KeySubset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The options that a source and a copy share.
 *
 * @param name the table's name as in SQL
 * @param subset null unless only these keys are read
 * @param keySpelling one instance for all tables of a source
 */
public record TableLocation(
    Database database,
    String name,
    long maxRetainedWalMib,
    Backoff backoff,
    Selection selection,
    @Nullable KeySubset subset,
    KeySpelling keySpelling) {
  /** How the options select a table. */
  public enum Selection {
    NUMBER,
    NAME,
    WILDCARD
  }

  private static final long DEFAULT_MAX_RETAINED_WAL_MIB = 4096;

  /** Returns the table of each of {@code shards}; those with one name are the same instance. */
  public static SortedMap<Integer, TableLocation> parseOptions(
      Options options, Database database, Set<Integer> shards) {
    Map<String, TableLocation> tablesByName = new HashMap<>();
    SortedMap<Integer, TableLocation> tables = new TreeMap<>();
    options
        .getStringsByShard("table", shards)
        .forEach(
            (shard, name) ->
                tables.put(
                    shard,
                    tablesByName.computeIfAbsent(
                        name, _ -> parseOptions(options, database, name))));
    return tables;
  }

  /** Returns whether other tables may join its session. */
  public boolean isListed() {
    return selection != Selection.NUMBER;
  }

  /** Refuses a table that is named for two shards. */
  public static void requireDistinctTables(SortedMap<Integer, TableLocation> tables) {
    Map<String, Integer> shardsByName = new HashMap<>();
    tables.forEach(
        (shard, table) -> {
          Integer otherShard = shardsByName.put(table.name(), shard);
          if (otherShard != null) {
            throw new InvalidOptionException(
                "table",
                "each shard needs its own table, but option 'table' names %s for shards %d and %d; put {shard} in it, or correct source.shards"
                    .formatted(table.name(), otherShard, shard));
          }
        });
  }

  static TableLocation parseOptions(Options options, Database database, String name) {
    long maxRetainedWalMib =
        options.findLong("max_retained_wal_mib").orElse(DEFAULT_MAX_RETAINED_WAL_MIB);
    if (maxRetainedWalMib <= 0) {
      throw new InvalidOptionException(
          "max_retained_wal_mib", "option 'max_retained_wal_mib' must be positive");
    }
    return new TableLocation(
        database,
        name,
        maxRetainedWalMib,
        new Backoff(),
        Selection.NUMBER,
        null,
        new KeySpelling(false));
  }

  TableLocation withSubset(KeySubset newSubset) {
    return new TableLocation(
        database, name, maxRetainedWalMib, backoff, selection, newSubset, keySpelling);
  }

  TableLocation withKeySpelling(KeySpelling newSpelling) {
    return new TableLocation(
        database, name, maxRetainedWalMib, backoff, selection, subset, newSpelling);
  }

  /** Returns {@code schema} with the spelling that this table's keys have. */
  public TableSchema spellKeys(TableSchema schema) {
    if (schema.isMultiset()
        || schema.listKeyColumns().stream()
            .noneMatch(column -> column.type().equals(NumberForm.UNSCALED_TYPE))
        || !keySpelling.isShortest()) {
      return schema;
    }
    List<String> keyNames = schema.listKeyNames();
    List<Column> columns =
        schema.columns().stream()
            .map(
                column ->
                    keyNames.contains(column.name())
                            && column.type().equals(NumberForm.UNSCALED_TYPE)
                        ? column.withSourceForm(column.memberName(), NumberForm.SHORTEST_TYPE)
                        : column)
            .toList();
    return schema.withColumns(columns, keyNames, schema.initialValues());
  }
}
