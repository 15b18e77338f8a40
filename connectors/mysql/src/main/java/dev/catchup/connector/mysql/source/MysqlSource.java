package dev.catchup.connector.mysql.source;

import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.connector.mysql.follow.ServerFollower;
import dev.catchup.connector.mysql.hash.MysqlRowHashReader;
import dev.catchup.connector.mysql.server.HostSelector;
import dev.catchup.connector.mysql.server.ServerOptions;
import dev.catchup.connector.mysql.server.ServerSettings;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.Row;
import dev.catchup.connector.mysql.table.SchemaReader;
import dev.catchup.connector.mysql.table.TableLocator;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.connector.mysql.token.ResumeToken;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.StoreCheck;
import dev.catchup.spi.TableSetup;
import dev.catchup.spi.source.BudgetedSource;
import dev.catchup.spi.source.CommitProbe;
import dev.catchup.spi.source.CurrentRecordLookup;
import dev.catchup.spi.source.DocumentLookup;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceReader;
import dev.catchup.spi.source.TableCatalog;
import dev.catchup.spi.verify.KeySubset;
import dev.catchup.spi.verify.OneOffScope;
import dev.catchup.spi.verify.OneOffSource;
import dev.catchup.spi.verify.RowHashReader;
import dev.catchup.spi.verify.RowHashing;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/** The tables of one replica set, as a source. */
public final class MysqlSource
    implements Source,
        TableCatalog,
        DocumentLookup,
        CurrentRecordLookup,
        CommitProbe,
        BudgetedSource,
        StoreCheck,
        TableSetup,
        RowHashing,
        OneOffSource,
        Closeable {
  public static final String SCRUB_PERIOD = "scrub_period";

  /** Starts each history ID and each {@link SourceSchema#storeId}. */
  public static final String ID_PREFIX = "mysql-";

  private static final long DEFAULT_MIB_PER_SECOND = 4;

  private final ServerOptions server;
  private final TableLocator locator;
  private final ScrubPeriod scrubPeriod;
  private final ReadBudget budget;
  private final Map<ShardId, KeySubset> subsetsByShard;
  private final HostSelector catalogHosts;
  private final PrimaryProbe primaryProbe;

  private MysqlSource(
      ServerOptions server,
      TableLocator locator,
      ScrubPeriod scrubPeriod,
      ReadBudget budget,
      Map<ShardId, KeySubset> subsetsByShard) {
    this.subsetsByShard = subsetsByShard;
    this.server = server;
    this.locator = locator;
    this.scrubPeriod = scrubPeriod;
    this.budget = budget;
    catalogHosts = new HostSelector(server, true);
    primaryProbe = new PrimaryProbe(server);
  }

  public static MysqlSource parseOptions(Options options, Set<Integer> shardNumbers) {
    ScrubPeriod scrubPeriod = new ScrubPeriod(options.findDuration(SCRUB_PERIOD));
    if (!scrubPeriod.getMaximum().isPositive()) {
      throw new InvalidOptionException(SCRUB_PERIOD, "option 'scrub_period' must be positive");
    }
    return new MysqlSource(
        ServerOptions.parseOptions(options, ServerOptions.URL),
        new TableLocator(options, TableLocator.parsePatterns(options), shardNumbers),
        scrubPeriod,
        new ReadBudget(ReadBudget.parseRate(options, DEFAULT_MIB_PER_SECOND)),
        Map.of());
  }

  /** No ID of a server survives a failover, so a history is identified by names. */
  public static String formatHistoryId(ShardId shard, TableName table) {
    return ID_PREFIX + Long.toHexString(Row.hashText(shard.number() + table.formatSql()));
  }

  @Override
  public SourceReader openReader(
      String readerName, Set<ShardId> shards, Map<ShardId, ResumePoint> resumePoints) {
    MysqlSourceReader reader =
        new MysqlSourceReader(
            new ServerFollower(server, true, budget, subsetsByShard), locator, scrubPeriod);
    reader.addShards(shards, resumePoints);
    return reader;
  }

  @Override
  public boolean overwritesKeysAcrossShards() {
    return false;
  }

  @Override
  public boolean hasSameDocumentForm(ResumePoint first, ResumePoint second) {
    Optional<Long> schemaHash = MysqlSourceReader.parseToken(first).map(ResumeToken::getSchemaHash);
    return schemaHash.isPresent()
        && schemaHash.equals(MysqlSourceReader.parseToken(second).map(ResumeToken::getSchemaHash));
  }

  @Override
  public synchronized Map<ShardId, String> listShards() throws IOException {
    try {
      // A former primary may lack a table.
      catalogHosts.readExecutedGtids();
      Map<ShardId, String> historyIds = new TreeMap<>();
      locator
          .listShards(catalogHosts.getSession())
          .forEach(
              (shard, exists) ->
                  historyIds.put(
                      shard, exists ? formatHistoryId(shard, locator.locateTable(shard)) : ""));
      return historyIds;
    } catch (IOException e) {
      catalogHosts.close();
      throw e;
    }
  }

  @Override
  public synchronized Set<ShardId> findHiddenShards(Set<ShardId> unlistedShards)
      throws IOException {
    try {
      return locator.findHiddenShards(catalogHosts.getSession(), unlistedShards);
    } catch (IOException e) {
      catalogHosts.close();
      throw e;
    }
  }

  @Override
  public Optional<byte[]> readDocument(ShardId shard, byte[] key, long position)
      throws IOException {
    try (HostSelector hosts = new HostSelector(server, true)) {
      Session session = hosts.getSession();
      return SchemaReader.readSchema(session, locator.locateTable(shard))
          .readRow(session, key)
          .map(Row::document);
    }
  }

  @Override
  public CurrentRecordLookup.Reader openRecordReader() {
    return new RecordReader(new HostSelector(server, true), locator);
  }

  @Override
  public long readCommitBound() throws IOException {
    return primaryProbe.readPosition();
  }

  @Override
  public Source divideReadBudget(int agentCount) {
    return new MysqlSource(
        server,
        locator,
        scrubPeriod,
        new ReadBudget(Math.max(1, (budget.getBytesPerSecond() >> 20) / agentCount)),
        subsetsByShard);
  }

  @Override
  public Source restrictSource(OneOffScope scope) {
    return new MysqlSource(
        server.permitReadOnly(),
        locator,
        scrubPeriod,
        new ReadBudget(scope.mibPerSecond()),
        scope.subsetsByShard());
  }

  @Override
  public Optional<RowHashReader> openRowHashReader(long seed) {
    return Optional.of(
        new MysqlRowHashReader(
            server.permitReadOnly(),
            true,
            locator,
            seed,
            session ->
                OptionalLong.of(
                    GtidSet.parse(
                            session
                                .queryRows("SELECT @@global.gtid_executed")
                                .getFirst()
                                .getFirst())
                        .countGtids())));
  }

  @Override
  public Plan planSetup(Set<ShardId> shards) throws IOException {
    try (HostSelector hosts = new HostSelector(server, true)) {
      return ServerSettings.planGrants(hosts.getSession());
    }
  }

  public TableName locateTable(ShardId shard) {
    return locator.locateTable(shard);
  }

  public ServerOptions getServer() {
    return server;
  }

  @Override
  public List<String> checkStore() throws IOException {
    try (HostSelector hosts = new HostSelector(server, true)) {
      ServerSettings.checkSettings(hosts.getSession());
      ServerSettings.checkTopology(hosts.getSession());
      return List.of();
    }
  }

  @Override
  public synchronized void close() {
    catalogHosts.close();
  }
}
