package dev.catchup.connector.postgresql.hash;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerSettings;
import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.TableLocator;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.support.key.CompositeKeys;
import dev.catchup.connector.support.key.KeyLookupScan;
import dev.catchup.connector.support.value.NumberForm;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.verify.RowHashReader;
import dev.catchup.spi.verify.TableLayout;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;

/** Reads row hashes with nothing but SELECT. */
public final class PostgresRowHashReader implements RowHashReader {

  /** Reads a source's head or a copy's watermark. */
  public interface PositionQuery {
    OptionalLong readPosition(Connection connection, TableSchema schema)
        throws SQLException, IOException;
  }

  /** Without statistics, a row is assumed to have 100 bytes. */
  private static final String SIZE_QUERY =
      """
      SELECT %s, current_setting('server_encoding'), sum(pg_table_size(oid))::bigint,
        sum(CASE WHEN reltuples > 0 AND relpages > 0 THEN reltuples / relpages / 8192 ELSE 0.01 END * pg_relation_size(oid))::bigint
      FROM pg_class WHERE oid = ANY (?::oid[])
      """
          .formatted(ServerSettings.DATABASE_ID);

  private final TableLocator locator;
  private final ConnectionPool pool;
  private final long seed;
  private final PositionQuery positionQuery;
  private final Map<ShardId, TableSchema> schemas = new ConcurrentHashMap<>();

  public PostgresRowHashReader(TableLocator locator, long seed, PositionQuery positionQuery) {
    this.locator = locator;
    this.seed = seed;
    this.positionQuery = positionQuery;
    pool = new ConnectionPool(locator.getDatabase());
  }

  @Override
  public TableLayout readLayout(ShardId shard) throws IOException {
    return pool.runQueries(
        connection -> {
          TableSchema schema =
              SchemaReader.readUnpublishedSchema(connection, locator.locateTable(shard).name());
          schemas.put(shard, schema);
          return readLayout(connection, schema);
        });
  }

  @Override
  public OptionalLong readPosition(ShardId shard) throws IOException {
    return pool.runQueries(connection -> positionQuery.readPosition(connection, getSchema(shard)));
  }

  @Override
  public Scan beginScan(Request request) throws IOException {
    String table = getSchema(request.shard()).name();
    RowHashQuery query = new RowHashQuery(request.layout(), seed);
    List<byte[]> keyHandles = request.keyHandles();
    if (keyHandles != null) {
      return new KeyLookupScan(
          request.layout(),
          keyHandles,
          (batch, consumer) ->
              pool.runQueries(
                  connection -> {
                    query.readRows(
                        connection,
                        table + " t WHERE " + query.formatKeyCondition(batch),
                        consumer);
                    return true;
                  }));
    }
    if (request.isOrdered()) {
      return new KeyPageScan(pool, table, query, request);
    }
    try {

      return new BlockRangeScan(pool, table, query, request);
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  @Override
  public Optional<String> formatKey(TableLayout layout, byte[] keyHandle) throws IOException {
    if (layout.keyNames().isEmpty()) {
      return Optional.empty();
    }
    List<String> values = new ArrayList<>(RowHashQuery.decodeKey(layout, keyHandle));
    for (int index = 0; index < values.size(); index++) {
      if (RowHashQuery.isUnscaledKey(layout, index)
          && locator.getPrototype().keySpelling().isShortest()
          && values.get(index).contains(".")) {
        values.set(index, NumberForm.SHORTEST.formatNumber(new BigDecimal(values.get(index))));
      }
    }
    return Optional.of(new String(CompositeKeys.joinValues(values), UTF_8));
  }

  @Override
  public void close() {
    pool.close();
  }

  private TableSchema getSchema(ShardId shard) {
    return requireNonNull(schemas.get(shard), "readLayout has not been called");
  }

  private static TableLayout readLayout(Connection connection, TableSchema schema)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(SIZE_QUERY)) {
      statement.setArray(1, connection.createArrayOf("int8", schema.relations().oids().toArray()));
      ResultSet result = statement.executeQuery();
      result.next();
      List<String> keyNames = schema.isMultiset() ? List.of() : schema.listKeyNames();
      SequencedMap<String, String> forms = new LinkedHashMap<>();
      for (Column column : schema.columns()) {
        forms.put(
            column.name(),
            RowHashQuery.describeForm(
                column, keyNames.contains(column.name()), result.getString(2)));
      }
      // The search_path may lack another schema's operators, and a page would then skip rows.
      boolean isOrderable =
          !schema.isMultiset()
              && schema.keyConstraint() != TableSchema.KeyConstraint.NONE
              && schema.listKeyColumns().stream()
                  .allMatch(column -> column.equalityOperator().matches("=|.*\\(pg_catalog\\..*"));
      return new TableLayout(
          result.getString(1) + "/" + schema.getOid(),
          keyNames,
          forms,
          schema.columns().stream().filter(Column::isGenerated).map(Column::name).toList(),
          isOrderable,
          result.getLong(3),
          result.getLong(4));
    }
  }
}
