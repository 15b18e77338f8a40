package dev.catchup.connector.postgresql.copy;

import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.hash.PostgresRowHashReader;
import dev.catchup.connector.postgresql.scan.CacheFootprint;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.source.PostgresSource;
import dev.catchup.connector.postgresql.table.SetupPlanner;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableLocator;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.postgresql.watermark.PostgresWatermarkConnector;
import dev.catchup.connector.support.key.RecordLayout;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardStorage;
import dev.catchup.spi.StoreCheck;
import dev.catchup.spi.TablePatterns;
import dev.catchup.spi.TableSetup;
import dev.catchup.spi.ViewDefinition;
import dev.catchup.spi.copy.Copy;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.copy.WatermarkSourceAware;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.verify.OneOffCopy;
import dev.catchup.spi.verify.OneOffScope;
import dev.catchup.spi.verify.RowHashReader;
import dev.catchup.spi.verify.RowHashing;
import java.io.IOException;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Tables of one database. Each holds one shard of a view, or all those of one table of the source.
 *
 * @param watermarkSlotName empty unless the watermark is that of a slot on the source
 * @param positionColumn empty if the tables store no position
 */
public record PostgresCopy(
    TableLocator locator,
    WatermarkSource watermarkSource,
    String watermarkSlotName,
    String positionColumn,
    ViewDefinition view,
    RecordLayout layout)
    implements Copy, StoreCheck, TableSetup, RowHashing, OneOffCopy, WatermarkSourceAware {
  public static PostgresCopy parseOptions(Options options, ViewDefinition view) {
    WatermarkSource watermarkSource = WatermarkSource.parseOption(options);
    // With several hosts in the URL, a standby that is promoted is replaced by another one.
    Database database =
        new Database(
            options, watermarkSource == WatermarkSource.REPLAY ? "preferSecondary" : "any");
    PostgresCopy copy =
        new PostgresCopy(
            TableLocator.parseOptions(
                options, database, view.copyShards(), parsePatterns(options, view)),
            watermarkSource,
            "",
            options.findString("position_column").orElse(""),
            view,
            parseLayout(options));
    if (view.hasSeveralRowsPerRecord() && copy.layout.getKeyMembers().isEmpty()) {
      throw new InvalidOptionException(
          "table",
          "the view has 'rows', so set key_columns to the columns that hold the source's key");
    }
    if (hasTablePerShard(options, view)) {
      TableLocation.requireDistinctTables(copy.locator.getNumberedTables());
      return copy;
    }
    if (view.copyShardCount() > 1 && copy.watermarkSource != WatermarkSource.INFERRED) {
      throw new InvalidOptionException(
          "table",
          "subscription and replay give the watermark of one shard, but the table holds %d; use a watermark query"
              .formatted(view.copyShardCount()));
    }
    return copy;
  }

  /**
   * Returns empty for the option {@code table}. Without either option, the tables are the source's.
   */
  public static Optional<TablePatterns> parsePatterns(Options options, ViewDefinition view) {
    TablePatterns source = view.sourceTables().orElse(null);
    if (options.hasOption(TableLocator.OPTION_NAME) && source == null) {
      throw new InvalidOptionException(
          TableLocator.OPTION_NAME,
          "option 'tables' requires 'tables' or 'topics' in source.options; otherwise use 'table'");
    }
    if (source == null
        || options.hasOption(TableLocator.OPTION_NAME)
        || options.hasOption("table")) {
      return TableLocator.parsePatterns(options);
    }
    return Optional.of(
        new TablePatterns(
            List.of("*"),
            source.defaultSchema().isEmpty() ? new TreeMap<>() : source.templatesByName(),
            TablePatterns.parsePatterns(options, TableLocator.EXCLUSION_NAME),
            source.defaultSchema()));
  }

  /** A table whose own key is the source's holds one row for all shards that have a key. */
  public static ShardStorage getShardStorage(Options options, ViewDefinition view) {
    RecordLayout layout = parseLayout(options);
    if (hasTablePerShard(options, view)) {
      return ShardStorage.SEPARATE;
    }
    if (view.copyShardCount() > 1 && !layout.hasShards()) {
      return ShardStorage.UNLABELED;
    }
    return view.sourceShardCount() > 1
            && layout.findShardMember().isPresent()
            && layout.getKeyMembers().isEmpty()
        ? ShardStorage.SHARED
        : ShardStorage.SEPARATE;
  }

  private static RecordLayout parseLayout(Options options) {
    return new RecordLayout(options, "column");
  }

  @Override
  public boolean needsLivenessSignal() {
    return false;
  }

  /** Each table has its own subscription, but a standby replays one log. */
  @Override
  public boolean hasSharedWatermark() {
    return watermarkSource == WatermarkSource.REPLAY;
  }

  @Override
  public Copy withWatermarkSource(dev.catchup.spi.copy.WatermarkSource source) {
    String slotName = PostgresWatermarkConnector.findSlotName(source).orElse("");
    return new PostgresCopy(locator, watermarkSource, slotName, positionColumn, view, layout);
  }

  @Override
  public CopyReader openReader(Set<ShardId> shards, RowHasher hasher) {
    return new PostgresCopyReader(watermarkSource, shards, added -> createTables(added, hasher));
  }

  @Override
  public List<String> checkStore() throws IOException {
    if (locator.findPatterns().isPresent()) { // The sample of each table has its problems.
      try (ServerSession _ = ServerSession.openSession(List.of(locator.getPrototype()))) {
        return List.of();
      } catch (SQLException e) {
        throw Database.convertException(e);
      }
    }
    try (ServerSession session =
        ServerSession.openSession(
            locator.getNumberedTables().values().stream().distinct().toList())) {
      List<TableSchema> schemas = session.checkTables(new CopySelector(this));
      return CacheFootprint.findNote(session.getConnection(), schemas).stream().toList();
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  @Override
  public Plan planSetup(Set<ShardId> shards) throws IOException {
    return SetupPlanner.planSetup(
        locator,
        shards,
        watermarkSource == WatermarkSource.SUBSCRIPTION
            ? SetupPlanner.Role.SUBSCRIBER
            : SetupPlanner.Role.OTHER_COPY);
  }

  /** Returns whether no option gives the rows another form than the source's. */
  public boolean hasSourceRows() {
    return positionColumn.isEmpty()
        && layout.isKeyStoredId()
        && !layout.readsMembers()
        && !layout.hasShards();
  }

  @Override
  public Optional<RowHashReader> openRowHashReader(long seed) {
    return hasSourceRows()
        ? Optional.of(
            new PostgresRowHashReader(
                locator,
                seed,
                (connection, schema) -> watermarkSource.queryWatermark(connection, schema)))
        : Optional.empty();
  }

  @Override
  public Copy restrictCopy(OneOffScope scope) {
    return new QueriedCopy(
        new PostgresCopy(
            locator.withSubsets(scope.subsetsByShard()),
            watermarkSource,
            watermarkSlotName,
            positionColumn,
            view,
            layout),
        new ReadBudget(scope.mibPerSecond()));
  }

  @Override
  public Optional<String> detectWatermarkSource(Source source) throws IOException {
    return source instanceof PostgresSource primary
        ? WatermarkDetector.detectWatermarkSource(primary.getPrimary(), locator.getDatabase())
            .map(detected -> detected.name().toLowerCase(Locale.ROOT))
        : Optional.empty();
  }

  /** Returns whether the keys of the table's records are those of a source without a key. */
  boolean numbersEqualRows(TableSchema schema) {
    return schema.isMultiset() && layout.isKeyStoredId();
  }

  /** Returns the shard numbers in each table, by the source's name and the copy's location. */
  Map<Map.Entry<String, TableLocation>, Set<Integer>> groupShards(Set<ShardId> shards) {
    Map<Map.Entry<String, TableLocation>, Set<Integer>> numbersByTable = new LinkedHashMap<>();
    for (ShardId shard : new TreeSet<>(shards)) {
      numbersByTable
          .computeIfAbsent(
              Map.entry(shard.table(), locator.locateTable(shard)), _ -> new TreeSet<>())
          .add(shard.number());
    }
    return numbersByTable;
  }

  private List<CopyTable> createTables(Set<ShardId> shards, RowHasher hasher) {
    return groupShards(shards).entrySet().stream()
        .map(
            entry ->
                new CopyTable(
                    this,
                    entry.getKey().getValue(),
                    entry.getKey().getKey(),
                    entry.getValue(),
                    hasher))
        .toList();
  }

  private static boolean hasTablePerShard(Options options, ViewDefinition view) {
    Optional<TablePatterns> patterns = parsePatterns(options, view);
    if (view.copyShardCount() == 1) {
      return false;
    }
    if (patterns.isEmpty()) {
      return Set.copyOf(options.getStringsByShard("table", view.copyShards()).values()).size() > 1;
    }
    Set<Boolean> shardings = TableLocator.listShardings(patterns.get());
    if (shardings.size() > 1) {
      throw new InvalidOptionException(
          TableLocator.OPTION_NAME,
          "either all templates of option 'tables' must have {shard}, or none; use one view for each kind");
    }
    return shardings.contains(true);
  }
}
