package dev.catchup.connector.mysql.copy;

import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.connector.mysql.hash.MysqlRowHashReader;
import dev.catchup.connector.mysql.server.HostSelector;
import dev.catchup.connector.mysql.server.ServerOptions;
import dev.catchup.connector.mysql.server.ServerSettings;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.source.MysqlSource;
import dev.catchup.connector.mysql.table.TableLocator;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.StoreCheck;
import dev.catchup.spi.TablePatterns;
import dev.catchup.spi.TableSetup;
import dev.catchup.spi.ViewDefinition;
import dev.catchup.spi.copy.Copy;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.verify.KeySubset;
import dev.catchup.spi.verify.OneOffCopy;
import dev.catchup.spi.verify.OneOffScope;
import dev.catchup.spi.verify.RowHashReader;
import dev.catchup.spi.verify.RowHashing;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The tables of a replica, or those that an applier writes.
 *
 * @param positionColumn empty if the rows store no position
 * @param watermarkQuery empty unless the watermark is a GTID set
 */
public record MysqlCopy(
    ServerOptions server,
    TableLocator locator,
    ViewDefinition view,
    String positionColumn,
    Optional<GtidWatermark.Query> watermarkQuery,
    ReadBudget budget,
    Map<ShardId, KeySubset> subsetsByShard)
    implements Copy, StoreCheck, TableSetup, RowHashing, OneOffCopy {
  public static final String REPLAY = "replay";
  public static final String STORED_GTID_SET = "stored_gtid_set";
  public static final String INFERRED = "inferred";

  static final String REPLAY_QUERY = "SELECT @@global.gtid_executed";

  public static MysqlCopy parseOptions(Options options, ViewDefinition view) {
    ServerOptions server = ServerOptions.parseOptions(options, ServerOptions.URL);
    if (server.hosts().size() > 1) {
      throw new InvalidOptionException(
          ServerOptions.URL,
          "option 'url' of a copy must have one host; add a copy for each replica");
    }
    if (view.hasSeveralRowsPerRecord()) {
      throw new InvalidOptionException(
          ServerOptions.URL,
          "a MySQL copy holds one row for each record, but the view declares 'rows'");
    }
    Optional<String> gtidSql =
        switch (options.findString("watermark_source").orElse(INFERRED)) {
          case REPLAY -> Optional.of(REPLAY_QUERY);
          case STORED_GTID_SET -> Optional.of(options.getString("gtid_set_query"));
          default -> Optional.empty();
        };
    return new MysqlCopy(
        server,
        new TableLocator(options, parsePatterns(options, view), view.copyShards()),
        view,
        options.findString("position_column").orElse(""),
        gtidSql.map(
            sql -> new GtidWatermark.Query(sql, ServerOptions.parseOptions(options, "source_url"))),
        new ReadBudget(ReadBudget.parseRate(options)),
        Map.of());
  }

  /** A copy has the source's tables, in the database of its own URL, unless it names its tables. */
  public static Optional<TablePatterns> parsePatterns(Options options, ViewDefinition view) {
    if (options.hasOption(TableLocator.TABLES)
        || options.hasOption(TableLocator.TABLE)
        || view.sourceTables().isEmpty()) {
      return TableLocator.parsePatterns(options);
    }
    TablePatterns source = view.sourceTables().get();
    List<String> excluded =
        Stream.concat(
                source.excludedPatterns().stream(),
                TablePatterns.parsePatterns(options, TableLocator.EXCLUDED_TABLES).stream())
            .toList();
    return Optional.of(
        new TablePatterns(
            source.patterns(), source.templatesByName(), excluded, source.defaultSchema()));
  }

  @Override
  public boolean needsLivenessSignal() {
    return false;
  }

  @Override
  public boolean hasSharedWatermark() {
    return watermarkQuery.isPresent();
  }

  @Override
  public CopyReader openReader(Set<ShardId> shards, RowHasher hasher) {
    MysqlCopyReader reader = new MysqlCopyReader(this, hasher);
    reader.addShards(shards);
    return reader;
  }

  @Override
  public List<String> checkStore() throws IOException {
    try (Session session = openSession()) {
      ServerSettings.checkSettings(session);
      ServerSettings.checkTopology(session);
      return List.of();
    }
  }

  @Override
  public Plan planSetup(Set<ShardId> shards) throws IOException {
    try (Session session = openSession()) {
      return ServerSettings.planGrants(session);
    }
  }

  @Override
  public Optional<RowHashReader> openRowHashReader(long seed) {
    if (!positionColumn.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new MysqlRowHashReader(
            server,
            false,
            locator,
            seed,
            watermarkQuery.isEmpty()
                ? _ -> OptionalLong.empty()
                : new SharedWatermark(permitReadOnly(watermarkQuery.get()))));
  }

  @Override
  public Copy restrictCopy(OneOffScope scope) {
    return new MysqlCopy(
        server,
        locator,
        view,
        positionColumn,
        watermarkQuery.map(MysqlCopy::permitReadOnly),
        new ReadBudget(scope.mibPerSecond()),
        scope.subsetsByShard());
  }

  /** A GTID means the same on every server, so a replica of a replica qualifies too. */
  @Override
  public Optional<String> detectWatermarkSource(Source source) throws IOException {
    if (!(source instanceof MysqlSource primary)) {
      return Optional.empty();
    }
    try (HostSelector hosts = new HostSelector(primary.getServer().permitReadOnly(), true);
        Session session = openSession()) {
      GtidSet applied =
          GtidSet.parse(session.queryRows("SELECT @@global.gtid_executed").getFirst().getFirst());
      return GtidSet.parse(hosts.readExecutedGtids()).countAppliedPrefix(applied) > 0
          ? Optional.of(REPLAY)
          : Optional.empty();
    }
  }

  /** Returns whether the server's own replication writes the tables. */
  public boolean isReplica() {
    return watermarkQuery.filter(query -> query.sql().equals(REPLAY_QUERY)).isPresent();
  }

  public Session openSession() throws IOException {
    return Session.openSession(server, server.hosts().getFirst());
  }

  private static GtidWatermark.Query permitReadOnly(GtidWatermark.Query query) {
    return new GtidWatermark.Query(query.sql(), query.source().permitReadOnly());
  }
}
