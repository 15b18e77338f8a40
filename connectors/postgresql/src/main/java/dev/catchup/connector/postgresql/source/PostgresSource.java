package dev.catchup.connector.postgresql.source;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.hash.PostgresRowHashReader;
import dev.catchup.connector.postgresql.scan.CacheFootprint;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.server.SlotCatalog;
import dev.catchup.connector.postgresql.table.JsonEncoder;
import dev.catchup.connector.postgresql.table.KeyNormalizer;
import dev.catchup.connector.postgresql.table.RowLookup;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.SetupPlanner;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableLocator;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.support.key.CompositeKeys;
import dev.catchup.connector.support.pacing.PacingClock;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.StoreCheck;
import dev.catchup.spi.TablePatterns;
import dev.catchup.spi.TableSetup;
import dev.catchup.spi.source.CommitProbe;
import dev.catchup.spi.source.CredentialReload;
import dev.catchup.spi.source.CurrentRecordLookup;
import dev.catchup.spi.source.DocumentLookup;
import dev.catchup.spi.source.KeyFormat;
import dev.catchup.spi.source.LogRetention;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.ShortestKeySource;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceReader;
import dev.catchup.spi.source.TableCatalog;
import dev.catchup.spi.verify.OneOffScope;
import dev.catchup.spi.verify.OneOffSource;
import dev.catchup.spi.verify.RowHashReader;
import dev.catchup.spi.verify.RowHashing;
import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tables of one database, each of which is a shard. */
public final class PostgresSource
    implements Source,
        LogRetention,
        DocumentLookup,
        CurrentRecordLookup,
        KeyFormat,
        CommitProbe,
        CredentialReload,
        StoreCheck,
        TableCatalog,
        TableSetup,
        RowHashing,
        OneOffSource,
        ShortestKeySource,
        Closeable {
  public static final String STANDBY_URL = "standby_url";

  /** The system ID, the timeline and the table's OID. */
  private static final Pattern HISTORY_ID = Pattern.compile("(\\d+)-(\\d+)-\\d+");

  private final TableLocator locator;

  /** Null with the option {@code table}. */
  private final @Nullable TableLister lister;

  private final Database database;

  /** Null unless {@code database} is a standby; only the head is then read from the primary. */
  private final @Nullable Database remotePrimary;

  /** A part of the slot's name and of the snapshot lock's key. */
  private final String qualifier;

  private final ScrubPolicy scrubPolicy;
  private final SlotCleaner slotCleaner;
  private final Set<Integer> numbers;
  private final SetupPlanner.Role role;

  /** That of the durable reader. */
  private final SharedFeed sharedFeed = new SharedFeed();

  private PostgresSource(
      TableLocator locator,
      Set<Integer> numbers,
      @Nullable Database remotePrimary,
      String qualifier,
      ScrubPolicy scrubPolicy,
      SetupPlanner.Role role) {
    this.numbers = numbers;
    this.role = role;
    this.remotePrimary = remotePrimary;
    this.locator = locator;
    this.qualifier = qualifier;
    this.scrubPolicy = scrubPolicy;
    database = locator.getDatabase();
    Database primary = requireNonNullElse(remotePrimary, database);
    lister =
        locator
            .findPatterns()
            .map(patterns -> new TableLister(primary, locator, patterns, numbers))
            .orElse(null);
    List<Database> hosts = new ArrayList<>(database.listHosts());
    if (remotePrimary != null) {
      hosts.addAll(remotePrimary.listHosts());
    }
    slotCleaner =
        new SlotCleaner(hosts, qualifier, locator.getMaxRetainedWalMib(), remotePrimary != null);
  }

  /** The slot of a source that {@code isSharded} keeps its name when tables come and go. */
  public static PostgresSource parseOptions(
      Options options, Set<Integer> shards, boolean isSharded, PacingClock clock) {
    // Only a primary knows the head. With several hosts in the URL, this also follows a failover.
    Database primary = new Database(options, Database.PRIMARY);
    Optional<Database> standby =
        options
            .findString(STANDBY_URL)
            .map(_ -> new Database(options, STANDBY_URL, "preferSecondary"));
    Optional<TablePatterns> patterns = TableLocator.parsePatterns(options);
    if (shards.size() > 1
        && patterns.isPresent()
        && TableLocator.listShardings(patterns.get()).contains(false)) {
      throw new InvalidOptionException(
          TableLocator.OPTION_NAME,
          "the server has %d shards, so each entry of option 'tables' needs {shard}; if each table is one shard, remove source.shards"
              .formatted(shards.size()));
    }
    TableLocator locator =
        TableLocator.parseOptions(options, standby.orElse(primary), shards, patterns);
    TableLocation.requireDistinctTables(locator.getNumberedTables());
    return new PostgresSource(
        locator,
        shards,
        standby.isPresent() ? primary : null,
        isSharded || patterns.isPresent() ? "" : locator.locateTable(ShardId.of(0)).name(),
        ScrubPolicy.parseOptions(options, clock),
        SetupPlanner.Role.SOURCE);
  }

  @Override
  public Source restrictSource(OneOffScope scope) {
    return new PostgresSource(
        locator.withSubsets(scope.subsetsByShard()),
        numbers,
        remotePrimary,
        qualifier,
        new ScrubPolicy(Optional.empty(), new ReadBudget(scope.mibPerSecond()), PacingClock.SYSTEM),
        SetupPlanner.Role.ONE_OFF_SOURCE);
  }

  @Override
  public Source withShortestKeys() {
    return new PostgresSource(
        locator.withShortestKeys(), numbers, remotePrimary, qualifier, scrubPolicy, role);
  }

  /** The rows of a standby may be older than the head. */
  @Override
  public Optional<RowHashReader> openRowHashReader(long seed) {
    return remotePrimary != null
        ? Optional.empty()
        : Optional.of(
            new PostgresRowHashReader(
                locator,
                seed,
                (connection, _) ->
                    OptionalLong.of(ServerStatus.readStatus(connection, "").head())));
  }

  @Override
  public Map<ShardId, String> listShards() throws IOException {
    return requireNonNull(lister, "the options have no 'tables'").listShards();
  }

  /** Every user can read {@code pg_class}. */
  @Override
  public Set<ShardId> findHiddenShards(Set<ShardId> unlistedShards) {
    return Set.of();
  }

  @Override
  public Plan planSetup(Set<ShardId> shards) throws IOException {
    return SetupPlanner.planSetup(locator, shards, role);
  }

  @Override
  public void close() {
    if (lister != null) {
      lister.close();
    }
  }

  @Override
  public boolean adoptCredentials(Source reloaded) {
    if (!(reloaded instanceof PostgresSource other)
        || !listSettings().equals(other.listSettings())
        || !database.hasSameTarget(other.database)
        || !getPrimary().hasSameTarget(other.getPrimary())
        || !locator
            .getPrototype()
            .keySpelling()
            .adoptSpelling(other.locator.getPrototype().keySpelling())) {
      return false;
    }
    database.adoptCredentials(other.database);
    getPrimary().adoptCredentials(other.getPrimary());
    slotCleaner.adoptCredentials(other.database);
    scrubPolicy.adoptLimits(other.scrubPolicy);
    return true;
  }

  @Override
  public PostgresSourceReader openReader(
      String readerName, Set<ShardId> shards, Map<ShardId, ResumePoint> resumePoints) {
    return createReader("", shards, resumePoints);
  }

  @Override
  public PostgresSourceReader openDurableReader(
      String readerName, Set<ShardId> shards, Map<ShardId, ResumePoint> resumePoints) {
    return createReader(readerName, shards, resumePoints);
  }

  @Override
  public SourceReader openBackfillReader(String readerName, Set<ShardId> shards) {
    return new BackfillReader(
        sharedFeed, createTables(shards, Map.of(), sharedFeed), scrubPolicy, qualifier);
  }

  @Override
  public long readCommitBound() throws IOException {
    return sharedFeed.readCommitBound(requireNonNullElse(remotePrimary, database));
  }

  @Override
  public boolean overwritesKeysAcrossShards() {
    return false;
  }

  @Override
  public boolean hasSameDocumentForm(ResumePoint first, ResumePoint second) {
    return ResumeToken.parseToken(first.token())
        .hasSameColumns(ResumeToken.parseToken(second.token()));
  }

  @Override
  public Optional<String> dropDurableReader(String readerName) throws IOException {
    return slotCleaner.dropSlots(readerName).stream()
        .findFirst()
        .map(name -> "replication slot " + name);
  }

  @Override
  public Optional<String> maintainDurableReader(String readerName) throws IOException {
    return slotCleaner.maintainSlots(
        readerName, sharedFeed.getSlotHost(), () -> findSlotId(readerName));
  }

  @Override
  public boolean dropDurableResource(String resourceId) throws IOException {
    return slotCleaner.dropSlotById(resourceId);
  }

  @Override
  public Optional<byte[]> readDocument(ShardId shard, byte[] key, long position)
      throws IOException {
    return database.runQueries(
        connection ->
            RowLookup.readRecord(connection, readSchema(connection, shard), key).stream()
                .findFirst()
                .map(new JsonEncoder()::encodeRow));
  }

  @Override
  public CurrentRecordLookup.Reader openRecordReader() {
    return new RecordReader(
        database, remotePrimary, shard -> getTable(shard).name(), this::selectColumns);
  }

  @Override
  public Map<ShardId, byte[]> normalizeKey(Set<ShardId> shards, String typedKey)
      throws IOException {
    Map<ShardId, String> namesByShard = Maps.toMap(shards, shard -> getTable(shard).name());
    return database.runQueries(
        connection ->
            KeyNormalizer.normalizeKey(
                connection, namesByShard, typedKey, locator.getPrototype()::spellKeys));
  }

  @Override
  public boolean hasKeyTypePerShard() {
    return lister != null || locator.getNumberedTables().size() > 1;
  }

  @Override
  public List<Map<String, String>> splitKeys(ShardId shard, List<String> keys) throws IOException {
    TableSchema schema = database.runQueries(connection -> readSchema(connection, shard));
    return keys.stream()
        .map(
            key ->
                schema.isMultiset()
                    ? Map.<String, String>of()
                    : CompositeKeys.nameValues(key, schema.listKeyNames()))
        .toList();
  }

  @Override
  public List<String> checkStore() throws IOException {
    List<String> notes = new ArrayList<>();
    try (ServerSession session = ServerSession.openSession(listTables())) {
      if (remotePrimary != null) {
        try (PrimaryHead head = new PrimaryHead(remotePrimary)) {
          head.checkHistory(session);
        }
      }
      // The sample of each listed table has its problems.
      List<TableSchema> schemas =
          lister == null ? session.checkTables(TableSchema::selectPublishedColumns) : List.of();
      if (remotePrimary == null && !schemas.isEmpty()) {
        CacheFootprint.findNote(session.getConnection(), schemas).ifPresent(notes::add);
      }
      if (!session.getSettings().boundsSlots()) {
        notes.add(
            "max_slot_wal_keep_size is unlimited, so the source agents use temporary replication"
                + " slots. After a restart of the primary or of all source agents, a copy that is"
                + " behind is UNKNOWN until it catches up. Set it, such as to 10GB, for durable slots");
      }
      List<String> unusedSlots = SlotCatalog.listUnusedSlots(session.getConnection());
      if (!unusedSlots.isEmpty()) {
        notes.add(
            "no running agent uses the replication slots %s; for an agent that was removed, run 'catchup release-agent'"
                .formatted(String.join(", ", unusedSlots)));
      }
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
    return notes;
  }

  private Optional<String> findSlotId(String readerName) throws IOException {
    return database.runQueries(
        connection -> {
          String name = SlotCatalog.deriveDurableName(connection, readerName, qualifier);
          // Stating the new slot makes the agent drop the former one, which the reader has yet to
          // copy.
          boolean mayNeedFormerSlot =
              lister == null
                  ? SlotCatalog.canCopySlot(
                      connection,
                      SlotCatalog.deriveDurableName(
                          connection, readerName, listFormerQualifiers(ShardId.of(0)).getFirst()),
                      name)
                  : SlotCatalog.findPosition(connection, name).isEmpty();
          return mayNeedFormerSlot
              ? Optional.empty()
              : Optional.of(slotCleaner.formatSlotId(connection, readerName));
        });
  }

  private PostgresSourceReader createReader(
      String durableName, Set<ShardId> shards, Map<ShardId, ResumePoint> resumePoints) {
    for (ResumePoint point : resumePoints.values()) {
      Matcher historyId = HISTORY_ID.matcher(point.historyId());
      if (historyId.matches()) {
        getPrimary().recordTimeline(historyId.group(1), Long.parseLong(historyId.group(2)));
      }
    }
    SharedFeed feed = durableName.isEmpty() ? new SharedFeed() : sharedFeed;
    return new PostgresSourceReader(
        createTables(shards, resumePoints, feed),
        (added, points) -> createTables(added, points, feed),
        feed,
        new SlotStarter(durableName, qualifier, this::listFormerQualifiers),
        scrubPolicy,
        remotePrimary == null ? null : new PrimaryHead(remotePrimary));
  }

  private List<SourceTable> createTables(
      Set<ShardId> shards, Map<ShardId, ResumePoint> resumePoints, SharedFeed feed) {
    return shards.stream()
        .sorted()
        .map(
            shard ->
                new SourceTable(
                    shard,
                    getTable(shard),
                    scrubPolicy,
                    resumePoints.get(shard),
                    feed.getInitialValues(shard)))
        .toList();
  }

  /** Returns the qualifiers that the reader's slot may have had under earlier options. */
  private List<String> listFormerQualifiers(ShardId shard) {
    if (lister == null) {
      return List.of(
          qualifier.isEmpty() ? locator.getNumberedTables().firstEntry().getValue().name() : "");
    }
    String name = getTable(shard).name();
    return List.of(name, name.substring(name.indexOf('.') + 1));
  }

  private List<TableLocation> listTables() throws IOException {
    if (lister == null) {
      return List.copyOf(locator.getNumberedTables().values());
    }
    try (lister) {
      List<TableLocation> tables =
          lister.listShards().keySet().stream().sorted().map(this::getTable).toList();
      if (tables.isEmpty()) {
        throw new ConfigurationMismatchException("no table matches option 'tables'");
      }
      return tables;
    }
  }

  public Database getPrimary() {
    return requireNonNullElse(remotePrimary, database);
  }

  /** Lists the values of the options, other than URLs, that an open reader cannot adopt. */
  private List<Object> listSettings() {
    return List.of(
        Map.copyOf(Maps.transformValues(locator.getNumberedTables(), TableLocation::name)),
        locator
            .findPatterns()
            .map(patterns -> List.of(patterns.templatesByName(), patterns.defaultSchema())),
        locator.getMaxRetainedWalMib(),
        remotePrimary != null,
        qualifier);
  }

  private TableSchema readSchema(Connection connection, ShardId shard)
      throws SQLException, IOException {
    return selectColumns(shard, SchemaReader.readSchema(connection, getTable(shard).name(), ""));
  }

  private TableSchema selectColumns(ShardId shard, TableSchema schema) {
    return sharedFeed
        .getInitialValues(shard)
        .get()
        .selectColumns(getTable(shard).spellKeys(schema));
  }

  public TableLocation getTable(ShardId shard) {
    return locator.locateTable(shard);
  }
}
