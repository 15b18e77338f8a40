package dev.catchup.connector.mysql.copy;

import static java.util.Objects.requireNonNull;

import com.github.shyiko.mysql.binlog.network.ServerException;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.connector.mysql.table.TimeZoneDependence;
import dev.catchup.connector.support.file.IndexRotation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks up some rows of a table through a secondary index, as a query of the application would. */
record IndexLookups(Session session, Map<TableName, TableSchema> schemas)
    implements IndexRotation.Store<IndexLookups.Index> {
  /** {@code columns} has the empty string for a key part that no equality finds. */
  record Index(TableName table, String name, List<String> columns) implements IndexRotation.Index {
    @Override
    public IndexRotation.IndexId id() {
      return new IndexRotation.IndexId(table.toString(), name);
    }

    @Override
    public boolean supportsLookups() {
      return !columns.contains("");
    }

    @Override
    public String describeDamage() {
      return "a lookup through the index %s misses a row of %s; run ALTER TABLE %s FORCE"
          .formatted(name, table, table.formatSql());
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexLookups.class);
  private static final int SLICE_ROW_COUNT = 2048;
  private static final String SELECT = "SELECT ";

  @Override
  public Set<String> listTableNames() {
    return schemas.keySet().stream().map(TableName::toString).collect(Collectors.toSet());
  }

  @Override
  public List<Index> listIndexes() throws IOException {
    Map<Index, List<String>> columnsByIndex = new LinkedHashMap<>();
    for (List<String> row :
        session.queryRows(
            schemas.keySet().stream()
                .map(table -> Session.quoteText(table.schema()))
                .distinct()
                .collect(
                    Collectors.joining(
                        ", ",
                        "SELECT table_schema, table_name, index_name, IF(index_type = 'BTREE', column_name, '')"
                            + " FROM information_schema.statistics WHERE table_schema IN (",
                        ") AND index_name <> 'PRIMARY' AND is_visible = 'YES'"
                            + " ORDER BY seq_in_index")))) {
      columnsByIndex
          .computeIfAbsent(
              new Index(new TableName(row.get(0), row.get(1)), row.get(2), List.of()),
              _ -> new ArrayList<>())
          .add(row.get(3));
    }
    return columnsByIndex.entrySet().stream()
        .filter(entry -> schemas.containsKey(entry.getKey().table()))
        .map(entry -> createIndex(entry.getKey().table(), entry.getKey().name(), entry.getValue()))
        .toList();
  }

  /** This session may compute another value of a virtual column than the writer's has indexed. */
  private Index createIndex(TableName table, String name, List<String> columns) {
    TimeZoneDependence zone = new TimeZoneDependence(requireNonNull(schemas.get(table)));
    return new Index(
        table,
        name,
        columns.stream().map(column -> zone.affectsColumn(column) ? "" : column).toList());
  }

  @Override
  public Optional<IndexRotation.Slice> lookUpRows(Index index, String start) throws IOException {
    TableSchema schema = schemas.get(index.table());
    if (schema == null) {
      return Optional.empty();
    }
    byte[][] savedKey = parseKey(start);
    byte[][] lastKey = savedKey.length == schema.keyParts().size() ? savedKey : new byte[0][];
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
        return Optional.of(new IndexRotation.Slice(true, formatKey(lastKey)));
      }
      lastKey = Arrays.copyOfRange(row, 1, row.length);
    }
    return Optional.of(
        new IndexRotation.Slice(false, rows.size() < SLICE_ROW_COUNT ? "" : formatKey(lastKey)));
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

  /** Each part has a prefix, since it may be empty. */
  private static String formatKey(byte[][] parts) {
    return Arrays.stream(parts)
        .map(part -> "x" + HexFormat.of().formatHex(part))
        .collect(Collectors.joining());
  }

  private static byte[][] parseKey(String text) {
    return Arrays.stream(text.split("x", -1))
        .skip(1)
        .map(HexFormat.of()::parseHex)
        .toArray(byte[][]::new);
  }
}
