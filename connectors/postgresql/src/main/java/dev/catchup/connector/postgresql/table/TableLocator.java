package dev.catchup.connector.postgresql.table;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.support.pacing.Backoff;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardTemplate;
import dev.catchup.spi.TablePatterns;
import dev.catchup.spi.verify.KeySubset;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the table of a shard, by the option {@code table} or {@code tables}. Thread-safe. */
public final class TableLocator {
  public static final String OPTION_NAME = "tables";
  public static final String EXCLUSION_NAME = "excluded_tables";
  public static final String DEFAULT_SCHEMA = "public";

  private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_$]*");

  private final TableLocation prototype;
  private final SortedMap<Integer, TableLocation> tablesByNumber;
  private final @Nullable TablePatterns patterns;
  private final Map<ShardId, KeySubset> subsetsByShard;

  /** One instance for each name, so that a table's backoff outlasts a reader. */
  private final LoadingCache<String, TableLocation> tablesByName;

  private TableLocator(
      TableLocation prototype,
      SortedMap<Integer, TableLocation> tablesByNumber,
      @Nullable TablePatterns patterns,
      Map<ShardId, KeySubset> subsetsByShard) {
    this.subsetsByShard = subsetsByShard;
    this.prototype = prototype;
    this.tablesByNumber = tablesByNumber;
    this.patterns = patterns;
    TableLocation.Selection selection =
        patterns != null && patterns.patterns().stream().anyMatch(TablePatterns::hasWildcard)
            ? TableLocation.Selection.WILDCARD
            : TableLocation.Selection.NAME;
    tablesByName =
        CacheBuilder.newBuilder()
            .weakValues()
            .build(
                CacheLoader.from(
                    name ->
                        new TableLocation(
                            prototype.database(),
                            name,
                            prototype.maxRetainedWalMib(),
                            new Backoff(),
                            selection,
                            null,
                            prototype.keySpelling())));
  }

  /** Returns empty if the options have {@code table} instead. */
  public static Optional<TablePatterns> parsePatterns(Options options) {
    if (options.hasOption(OPTION_NAME) && options.hasOption("table")) {
      throw new InvalidOptionException("table", "options 'table' and 'tables' exclude each other");
    }
    return TablePatterns.parseOptions(options, OPTION_NAME, EXCLUSION_NAME, DEFAULT_SCHEMA);
  }

  /** Reads the option {@code table} if {@code patterns} is empty. */
  public static TableLocator parseOptions(
      Options options, Database database, Set<Integer> numbers, Optional<TablePatterns> patterns) {
    if (patterns.isPresent()) {
      return new TableLocator(
          TableLocation.parseOptions(options, database, ""),
          new TreeMap<>(),
          patterns.get(),
          Map.of());
    }
    SortedMap<Integer, TableLocation> tables =
        TableLocation.parseOptions(options, database, numbers);
    return new TableLocator(tables.firstEntry().getValue(), tables, null, Map.of())
        .withKeySpelling(new KeySpelling(false));
  }

  /** Returns the name of a table in verdicts, which quotes only what has a dot or a quote. */
  public static String formatName(String schema, String table, String defaultSchema) {
    UnaryOperator<String> formatter =
        name -> name.contains(".") || name.contains("\"") ? quoteIdentifier(name) : name;
    return (schema.equals(defaultSchema) ? "" : formatter.apply(schema) + ".")
        + formatter.apply(table);
  }

  /**
   * Returns, for each kind of name that the patterns have, whether each shard has its own table.
   */
  public static Set<Boolean> listShardings(TablePatterns patterns) {
    return (patterns.templatesByName().isEmpty() ? Set.of("") : patterns.templatesByName().keySet())
        .stream().map(patterns::hasTablePerShard).collect(Collectors.toSet());
  }

  public Optional<TablePatterns> findPatterns() {
    return Optional.ofNullable(patterns);
  }

  /** Returns the tables of the option {@code table}. */
  public SortedMap<Integer, TableLocation> getNumberedTables() {
    return tablesByNumber;
  }

  /** Returns a location for a session that is to read no table. */
  public TableLocation getPrototype() {
    return prototype;
  }

  public Database getDatabase() {
    return prototype.database();
  }

  public long getMaxRetainedWalMib() {
    return prototype.maxRetainedWalMib();
  }

  public TableLocator withSubsets(Map<ShardId, KeySubset> newSubsets) {
    return new TableLocator(prototype, tablesByNumber, patterns, newSubsets);
  }

  public TableLocator withShortestKeys() {
    return withKeySpelling(new KeySpelling(true));
  }

  private TableLocator withKeySpelling(KeySpelling spelling) {
    // Shards with one table share its instance.
    Map<String, TableLocation> respelled = new HashMap<>();
    UnaryOperator<TableLocation> respell =
        table -> respelled.computeIfAbsent(table.name(), _ -> table.withKeySpelling(spelling));
    return new TableLocator(
        respell.apply(prototype),
        new TreeMap<>(Maps.transformValues(tablesByNumber, respell::apply)),
        patterns,
        subsetsByShard);
  }

  public TableLocation locateTable(ShardId shard) {
    TableLocation location =
        patterns == null
            ? requireNonNull(tablesByNumber.get(shard.number()), "the shard is not on this server")
            : tablesByName.getUnchecked(formatSqlName(shard, patterns));
    KeySubset subset = subsetsByShard.get(shard);
    return subset == null ? location : location.withSubset(subset);
  }

  private static String formatSqlName(ShardId shard, TablePatterns patterns) {
    String template = patterns.templatesByName().get(shard.table());
    if (template != null) {
      return new ShardTemplate(template).formatName(shard.number(), shard.number());
    }
    String defaultSchema =
        patterns.defaultSchema().isEmpty()
            ? DEFAULT_SCHEMA
            : new ShardTemplate(patterns.defaultSchema())
                .formatName(shard.number(), shard.number());
    Map.Entry<String, String> parts =
        TablePatterns.splitName(shard.table()).orElse(Map.entry(defaultSchema, shard.table()));
    // Debezium names a topic PREFIX.SCHEMA.TABLE.
    while (TablePatterns.splitName(parts.getValue()).isPresent()) {
      parts = TablePatterns.splitName(parts.getValue()).orElseThrow();
    }
    return formatIdentifier(parts.getKey()) + "." + formatIdentifier(parts.getValue());
  }

  private static String formatIdentifier(String name) {
    return name.startsWith("\"") || PLAIN_IDENTIFIER.matcher(name).matches()
        ? name
        : quoteIdentifier(name);
  }

  private static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
