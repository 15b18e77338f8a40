package dev.catchup.connector.postgresql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.postgresql.scan.RowScanner;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.LazyConnection;
import dev.catchup.connector.postgresql.server.ScanConnections;
import dev.catchup.connector.postgresql.server.ServerSettings;
import dev.catchup.connector.postgresql.table.JsonEncoder;
import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.StoredRow;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.FieldStorage;
import dev.catchup.spi.copy.Watermark;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One table of a {@link QueriedCopy}. Each read delivers how it differs from the previous one. */
final class QueriedTable {
  private static final int MAX_STEP_BYTE_COUNT = 1 << 20;

  private final QueriedCopy store;
  private final TableLocation location;
  private final String sourceTable;
  private final Set<Integer> shards;
  private final RowHasher hasher;
  private final CopySelector selector;
  private List<FieldStorage> fields = List.of();
  private @Nullable Contents contents;

  /** The rows that the agent has; {@code rowHashes} is by stored key. */
  private record Contents(
      TableSchema schema, RowMapper mapper, Object2LongOpenHashMap<String> rowHashes) {}

  QueriedTable(
      QueriedCopy store,
      TableLocation location,
      String sourceTable,
      Set<Integer> shards,
      RowHasher hasher) {
    this.store = store;
    this.location = location;
    this.sourceTable = sourceTable;
    this.shards = shards;
    this.hasher = hasher;
    selector = new CopySelector(store.copy());
  }

  List<ShardId> listShards() {
    return shards.stream().map(number -> new ShardId(sourceTable, number)).toList();
  }

  List<FieldStorage> getFields() {
    return fields;
  }

  void setSourceSchemas(Map<ShardId, SourceSchema> schemas) {
    Map<Integer, SourceSchema> ownSchemas = ShardId.selectTable(schemas, sourceTable);
    ownSchemas.keySet().retainAll(shards);
    if (!ownSchemas.isEmpty()) {
      selector.setSourceSchemas(ownSchemas);
    }
  }

  /** A failure becomes the problem of this table's shards. */
  void readChanges(ScanConnections connections, CopyBatch batch) throws InterruptedIOException {
    try (LazyConnection connection = new LazyConnection(connections::takeConnection)) {
      TableSchema schema = readSchema(connection.getConnection());
      OptionalLong watermark =
          store.copy().watermarkSource().queryWatermark(connection.getConnection(), schema);
      Contents previous = contents;
      contents = null;
      if (previous == null
          || !previous.schema().equals(schema)
          || !previous.mapper().isCurrent(selector)) {
        previous =
            new Contents(
                schema,
                new RowMapper(store.copy(), sourceTable, shards, selector, hasher),
                new Object2LongOpenHashMap<>());
        previous.mapper().resetShards(batch);
      }
      PositionedSnapshot snapshot = planSnapshot(connection.getConnection(), schema);
      connection.detachConnection().ifPresent(connections::returnConnection);
      Contents present =
          readRows(
              snapshot == null
                  ? RowScanner.createExactScanner(connections, location.subset())
                  : RowScanner.createSnapshotScanner(connections.getDatabase(), snapshot),
              previous,
              batch);
      if (store.copy().numbersEqualRows(schema)) {
        long position = snapshot == null ? Positions.NONE : snapshot.getPosition();
        listShards().forEach(shard -> batch.getShard(shard).setExactPosition(position));
      }
      reportStatus(connection.getConnection(), present, watermark, batch);
      contents = present;
      connection.detachConnection().ifPresent(connections::returnConnection);
    } catch (SQLException | IOException e) {
      Database.checkInterrupt();
      ShardProblem problem =
          ShardProblem.fromException(
              e instanceof SQLException cause ? Database.convertException(cause) : (IOException) e);
      listShards().forEach(shard -> batch.getShard(shard).setProblem(problem));
    }
  }

  void listKeys(ScanConnections connections, int shard, Consumer<byte[]> consumer)
      throws IOException {
    Contents present = contents;
    if (present == null) {
      throw new IOException("table %s has not been read".formatted(location.name()));
    } else if (store.copy().layout().isKeyStoredId()) {
      present.rowHashes().keySet().forEach(key -> consumer.accept(key.getBytes(UTF_8)));
      return;
    }
    try (Connection connection = connections.getDatabase().openScanConnection()) {
      present.mapper().listKeys(connection, present.schema(), shard, consumer);
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  private TableSchema readSchema(Connection connection) throws SQLException, IOException {
    TableSchema schema =
        selector.selectColumns(
            SchemaReader.readUnpublishedSchema(connection, location.name())
                .readExpressions(connection));
    try (Statement statement = connection.createStatement()) {
      ResultSet result = statement.executeQuery("SELECT " + ServerSettings.DATABASE_ID);
      result.next();
      selector.checkIdentity(result.getString(1) + "/" + schema.getOid(), schema);
    }
    return schema;
  }

  /** Returns null unless the table has no key, and its applier's positions are the source's. */
  private @Nullable PositionedSnapshot planSnapshot(Connection connection, TableSchema schema)
      throws SQLException {
    if (!store.copy().numbersEqualRows(schema)) {
      return null;
    }
    return store.copy().watermarkSource() == WatermarkSource.REPLAY
        ? PositionedSnapshot.createForStandby()
        : SourceSubscription.findSubscription(
                store.copy(), new SubscriptionCatalog(connection), schema)
            .map(PositionedSnapshot::createForSubscriber)
            .orElse(null);
  }

  private Contents readRows(RowScanner scanner, Contents previous, CopyBatch batch)
      throws SQLException, IOException {
    TableSchema schema = previous.schema();
    Contents present =
        new Contents(
            schema, previous.mapper(), new Object2LongOpenHashMap<>(previous.rowHashes().size()));
    JsonEncoder encoder = new JsonEncoder();
    Long2IntOpenHashMap equalRowCounts = new Long2IntOpenHashMap();
    List<String> repeatedKeys = new ArrayList<>();
    Consumer<StoredRow> consumer =
        stored -> {
          Row row = stored.row();
          if (schema.isMultiset()) {
            row.setOrdinal(equalRowCounts.addTo(row.hashKey(), 1) + 1);
          }
          byte[] key = row.encodeKey();
          String name = new String(key, UTF_8);
          long rowHash = row.computeHash() | 1; // An absent key reads as 0.
          if (present.rowHashes().put(name, rowHash) != 0 && repeatedKeys.isEmpty()) {
            repeatedKeys.add(name);
          }
          if (previous.rowHashes().removeLong(name) != rowHash) {
            present.mapper().putRow(key, encoder.encodeRow(row), batch);
          }
        };
    scanRows(scanner, schema, consumer);
    if (!repeatedKeys.isEmpty()) {
      throw new ConfigurationMismatchException(
          "%s has several rows with the key %s".formatted(schema.name(), repeatedKeys.getFirst()));
    }
    previous
        .rowHashes()
        .keySet()
        .forEach(name -> present.mapper().putRow(name.getBytes(UTF_8), null, batch));
    return present;
  }

  private void scanRows(RowScanner scanner, TableSchema schema, Consumer<StoredRow> consumer)
      throws SQLException, IOException {
    ReadBudget budget = store.budget();
    try (scanner) {
      scanner.listBlocks(schema);
      while (!scanner.isFinished()) {
        LockSupport.parkNanos(budget.getDelayNanos());
        budget.chargeBytes(
            scanner.readRows(schema, MAX_STEP_BYTE_COUNT, MAX_STEP_BYTE_COUNT, consumer));
      }
      scanner.releaseConnection();
    }
  }

  private void reportStatus(
      Connection connection, Contents present, OptionalLong watermark, CopyBatch batch)
      throws SQLException, IOException {
    TableSchema schema = present.schema();
    fields = selector.describeFields(connection, schema);
    ColumnCatalog catalog = new ColumnCatalog(connection, schema.getOid());
    boolean replaysDdl = store.copy().watermarkSource() == WatermarkSource.REPLAY;
    for (ShardId id : listShards()) {
      CopyBatch.Shard shard = batch.getShard(id);
      watermark.ifPresent(position -> shard.setWatermark(Watermark.of(position)));
      selector
          .checkColumns(id.number(), schema, catalog, watermark, replaysDdl, present.mapper())
          .addTo(shard);
      present.mapper().getOversizedRows().addCondition(shard);
    }
  }
}
