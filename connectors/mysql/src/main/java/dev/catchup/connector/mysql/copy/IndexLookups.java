package dev.catchup.connector.mysql.copy;

import com.github.shyiko.mysql.binlog.network.ServerException;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.connector.support.file.IndexRotation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks up some rows of a table through a secondary index, as a query of the application would. */
record IndexLookups(Session session, Map<TableName, TableSchema> schemas)
    implements IndexRotation.Store<IndexLookups.Index, byte[][]> {
  record Index(TableName table, String name, List<String> columns) {
    String describeDamage() {
      return "a lookup through the index %s misses a row of %s; run ALTER TABLE %s FORCE"
          .formatted(name, table, table.formatSql());
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexLookups.class);
  private static final int SLICE_ROW_COUNT = 2048;
  private static final String SELECT = "SELECT ";

  @Override
  public List<Index> listIndexes() throws IOException {
    if (schemas.isEmpty()) {
      return List.of();
    }
    Map<Index, List<String>> columnsByIndex = new LinkedHashMap<>();
    for (List<String> row :
        session.queryRows(
            schemas.keySet().stream()
                .map(table -> Session.quoteText(table.schema()))
                .distinct()
                .collect(
                    Collectors.joining(
                        ", ",
                        "SELECT table_schema, table_name, index_name, column_name"
                            + " FROM information_schema.statistics WHERE table_schema IN (",
                        ") AND index_name <> 'PRIMARY' AND index_type = 'BTREE' AND is_visible = 'YES'"
                            + " ORDER BY seq_in_index")))) {
      columnsByIndex
          .computeIfAbsent(
              new Index(new TableName(row.get(0), row.get(1)), row.get(2), List.of()),
              _ -> new ArrayList<>())
          .add(row.get(3));
    }
    // A functional key part has no column.
    return columnsByIndex.entrySet().stream()
        .filter(
            entry -> schemas.containsKey(entry.getKey().table()) && !entry.getValue().contains(""))
        .map(entry -> new Index(entry.getKey().table(), entry.getKey().name(), entry.getValue()))
        .toList();
  }

  @Override
  public Optional<IndexRotation.Slice<byte[][]>> lookUpRows(Index index, byte @Nullable [][] start)
      throws IOException {
    TableSchema schema = schemas.get(index.table());
    if (schema == null) {
      return Optional.empty();
    }
    byte[][] lastKey =
        start == null || start.length != schema.keyParts().size() ? new byte[0][] : start;
    List<byte[][]> rows = new ArrayList<>();
    try {
      session.streamRows(
          formatQuery(index, schema.selectKeyColumns(), lastKey), row -> rows.add(row));
    } catch (ServerException e) {
      LOGGER.info("Skipping the index {} of {}: {}", index.name(), index.table(), e.getMessage());
      return Optional.empty();
    }
    for (byte[][] row : rows) {
      if (row[0][0] == '0') {
        return Optional.of(new IndexRotation.Slice<>(true, lastKey));
      }
      lastKey = Arrays.copyOfRange(row, 1, row.length);
    }
    return Optional.of(
        new IndexRotation.Slice<>(false, rows.size() < SLICE_ROW_COUNT ? null : lastKey));
  }

  /** InnoDB appends the primary key to each index, so a frequent value costs one descent too. */
  private static String formatQuery(Index index, TableSchema keys, byte[][] lastKey) {
    String table = index.table().formatSql();
    String condition =
        Stream.concat(index.columns().stream(), keys.listKeyNames().stream())
            .distinct()
            .map(
                column ->
                    "`catchup lookup`.%1$s <=> %2$s.%1$s"
                        .formatted(Session.quoteIdentifier(column), table))
            .collect(Collectors.joining(" AND "));
    return "SELECT /*+ MAX_EXECUTION_TIME(500) */ EXISTS (SELECT 1 FROM %s `catchup lookup` FORCE INDEX (%s) WHERE %s), %s"
        .formatted(
            table,
            Session.quoteIdentifier(index.name()),
            condition,
            keys.formatPageQuery(lastKey, SLICE_ROW_COUNT).substring(SELECT.length()));
  }
}
