package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.SlotCatalog;
import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.JsonEncoder;
import dev.catchup.connector.postgresql.table.KeyFormat;
import dev.catchup.connector.postgresql.table.RowLookup;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.Options;
import dev.catchup.spi.ReadBudget;
import dev.catchup.spi.Source;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One table of a primary, as a source with one shard. */
public final class PostgresSource implements Source {
  private static final Duration DEFAULT_SCRUB_PERIOD = Duration.ofSeconds(40);

  private final TableLocation table;
  private final ScrubPolicy scrubPolicy;

  private PostgresSource(TableLocation table, ScrubPolicy scrubPolicy) {
    this.table = table;
    this.scrubPolicy = scrubPolicy;
  }

  public static PostgresSource parseOptions(Options options) {
    // Only a primary knows the head. With several hosts in the URL, this also follows a failover.
    TableLocation table = TableLocation.parseOptions(options, "primary");
    Duration period = options.findDuration("scrub_period").orElse(DEFAULT_SCRUB_PERIOD);
    ReadBudget budget = new ReadBudget(ReadBudget.parseRate(options));
    return new PostgresSource(table, new ScrubPolicy(period, budget, 1));
  }

  @Override
  public Source divideReadBudget(int agentCount) {
    return new PostgresSource(
        table, new ScrubPolicy(scrubPolicy.period(), scrubPolicy.budget(), agentCount));
  }

  @Override
  public SourceReader openReader(
      String readerName, Set<Integer> shards, Map<Integer, ResumePoint> resumePoints) {
    return createReader("", resumePoints);
  }

  @Override
  public SourceReader openDurableReader(
      String readerName, Set<Integer> shards, Map<Integer, ResumePoint> resumePoints) {
    return createReader(readerName, resumePoints);
  }

  @Override
  public Optional<String> dropDurableReader(String readerName) throws IOException {
    return table
        .database()
        .runQueries(
            connection -> {
              String name = SlotCatalog.deriveDurableName(connection, readerName, table.name());
              return SlotCatalog.dropSlot(connection, name)
                  ? Optional.of("replication slot " + name)
                  : Optional.empty();
            });
  }

  @Override
  public Optional<byte[]> readDocument(int shard, byte[] key, long position) throws IOException {
    return table
        .database()
        .runQueries(
            connection ->
                RowLookup.readRecord(connection, readSchema(connection), key).stream()
                    .findFirst()
                    .map(new JsonEncoder()::encodeRow));
  }

  @Override
  public byte[] normalizeKey(String typedKey) throws IOException {
    return table
        .database()
        .runQueries(
            connection -> RowLookup.normalizeKey(connection, readSchema(connection), typedKey));
  }

  @Override
  public List<Map<String, String>> splitKeys(List<String> keys) throws IOException {
    List<String> names =
        table.database().runQueries(this::readSchema).listKeyColumns().stream()
            .map(Column::name)
            .toList();
    return keys.stream().map(key -> KeyFormat.nameValues(key, names)).toList();
  }

  @Override
  public List<String> checkStore() throws IOException {
    List<String> notes = new ArrayList<>();
    try (TableSession session =
        TableSession.openSession(table, TableSchema::selectPublishedColumns)) {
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

  private SourceReader createReader(String durableName, Map<Integer, ResumePoint> resumePoints) {
    return new PostgresSourceReader(
        table,
        scrubPolicy,
        new FeedStarter(durableName, scrubPolicy.budget(), resumePoints.get(SourceListener.SHARD)));
  }

  private TableSchema readSchema(Connection connection) throws SQLException, IOException {
    return SchemaReader.readSchema(connection, table.name(), "").selectPublishedColumns();
  }
}
