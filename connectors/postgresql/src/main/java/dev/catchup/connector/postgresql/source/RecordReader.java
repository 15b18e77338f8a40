package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.LazyConnection;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.CatalogVersions;
import dev.catchup.connector.postgresql.table.JsonEncoder;
import dev.catchup.connector.postgresql.table.RowLookup;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CurrentRecordLookup;
import dev.catchup.spi.source.SourceEntry;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks up rows in the form in which the source's reader delivers them. */
final class RecordReader implements CurrentRecordLookup.Reader {
  /** {@code version} is from before {@code schema} was read. */
  private record CachedSchema(String version, TableSchema schema) {}

  private final Database database;
  private final @Nullable Database remotePrimary;
  private final LazyConnection connection;
  private final Function<ShardId, String> tableNames;
  private final BiFunction<ShardId, TableSchema, TableSchema> schemaSelector;

  /** Reading a schema takes the server twenty times as long as a lookup. */
  private final Map<String, CachedSchema> schemasByName = new HashMap<>();

  /**
   * @param remotePrimary null unless {@code database} is a standby
   * @param schemaSelector derives the form of a shard's entries from the schema of its table
   */
  RecordReader(
      Database database,
      @Nullable Database remotePrimary,
      Function<ShardId, String> tableNames,
      BiFunction<ShardId, TableSchema, TableSchema> schemaSelector) {
    this.database = database;
    this.remotePrimary = remotePrimary;
    connection = new LazyConnection(database::openLookupConnection);
    this.tableNames = tableNames;
    this.schemaSelector = schemaSelector;
  }

  @Override
  public List<SourceEntry> readRecords(ShardId shard, List<byte[]> keys) throws IOException {
    // The copy may follow a new primary. The source's reader then fails before its next head.
    database.probeHosts();
    if (remotePrimary != null) {
      remotePrimary.probeHosts();
    }
    if (keys.isEmpty()) {
      return List.of();
    }
    try {
      Connection open = connection.getConnection();
      database.checkHost(open);
      TableSchema schema = schemaSelector.apply(shard, readSchema(open, tableNames.apply(shard)));
      if (schema.isMultiset()) {
        return List.of(); // Each key would need a scan.
      }
      JsonEncoder encoder = new JsonEncoder();
      List<Optional<byte[]>> documents = new ArrayList<>();
      for (byte[] key : keys) {
        documents.add(
            RowLookup.readRecord(open, schema, key).stream().findFirst().map(encoder::encodeRow));
      }
      // An asynchronous commit is visible before it is flushed, and so before any head has it.
      long position = ServerStatus.readStatus(open, "").insertPosition();
      return IntStream.range(0, keys.size())
          .mapToObj(
              index ->
                  new SourceEntry(position, keys.get(index), documents.get(index).orElse(null), 0))
          .toList();
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  @Override
  public void close() {
    connection.close();
  }

  private TableSchema readSchema(Connection open, String name) throws SQLException, IOException {
    String version = CatalogVersions.readVersions(open, List.of(name)).getOrDefault(name, "");
    CachedSchema cached = schemasByName.get(name);
    if (cached == null || version.isEmpty() || !version.equals(cached.version())) {
      cached = new CachedSchema(version, SchemaReader.readSchema(open, name, ""));
      schemasByName.put(name, cached);
    }
    return cached.schema();
  }
}
