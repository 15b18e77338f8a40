package dev.catchup.connector.mysql.hash;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Maps;
import dev.catchup.connector.mysql.follow.ServerFollower;
import dev.catchup.connector.mysql.server.HostSelector;
import dev.catchup.connector.mysql.server.ServerOptions;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.Column;
import dev.catchup.connector.mysql.table.SchemaReader;
import dev.catchup.connector.mysql.table.TableLocator;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.connector.support.key.KeyLookupScan;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.verify.RowHashReader;
import dev.catchup.spi.verify.TableLayout;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads row hashes with nothing but SELECT. It hashes the packets of the rows, since the server's
 * own functions are either a CRC or slower than sending the row.
 */
public final class MysqlRowHashReader implements RowHashReader {
  /** Reads the position of the tables on the server of {@code session}, on any thread. */
  public interface PositionQuery extends AutoCloseable {
    OptionalLong readPosition(Session session) throws IOException;

    @Override
    default void close() {}
  }

  private static final int RANGE_COUNT = 64;
  private static final int MAX_PAGE_ROW_COUNT = 100_000;

  /** The rest of a range of keys. {@code lastKey} is empty before its first page. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Cursor(String condition, byte[] @Nullable [] lastKey) {}

  private final ServerOptions server;
  private final boolean requiresPrimary;
  private final TableLocator locator;
  private final Hasher64 hasher;
  private final PositionQuery positionQuery;
  private final Queue<HostSelector> idleHosts = new ConcurrentLinkedQueue<>();
  private final Map<ShardId, TableSchema> schemas = new ConcurrentHashMap<>();

  /** An equal layout has equal key columns. */
  private final Map<TableLayout, TableSchema> keySchemas = new ConcurrentHashMap<>();

  public MysqlRowHashReader(
      ServerOptions server,
      boolean requiresPrimary,
      TableLocator locator,
      long seed,
      PositionQuery positionQuery) {
    this.server = server;
    this.requiresPrimary = requiresPrimary;
    this.locator = locator;
    this.positionQuery = positionQuery;
    hasher = Hashing.xxh3_64(seed);
  }

  @Override
  public TableLayout readLayout(ShardId shard) throws IOException {
    TableName name = locator.locateTable(shard);
    return runOperation(
        session -> {
          TableSchema schema = SchemaReader.readQueriedSchema(session, name);
          // The cached statistics may be a day old.
          session.queryRows("SET information_schema_stats_expiry = 0");
          List<String> status =
              session
                  .queryRows(
                      "SELECT DATA_LENGTH, TABLE_ROWS FROM information_schema.TABLES WHERE TABLE_SCHEMA = %s AND TABLE_NAME = %s"
                          .formatted(
                              Session.quoteText(name.schema()), Session.quoteText(name.table())))
                  .getFirst();
          SequencedMap<String, String> forms = new LinkedHashMap<>();
          schema.columns().forEach(column -> forms.put(foldName(column), describeForm(column)));
          TableLayout layout =
              new TableLayout(
                  schema.storeId(),
                  schema.listKeyNames(),
                  forms,
                  List.of(),
                  true,
                  Long.parseLong(status.get(0)),
                  Long.parseLong(status.get(1)));
          schemas.put(shard, schema);
          keySchemas.put(layout, schema.selectKeyColumns());
          return layout;
        });
  }

  @Override
  public OptionalLong readPosition(ShardId shard) throws IOException {
    return runOperation(positionQuery::readPosition);
  }

  @Override
  public Scan beginScan(Request request) throws IOException {
    TableSchema schema = selectColumns(request);
    int keyCount = schema.keyParts().size();
    List<byte[]> keyHandles = request.keyHandles();
    if (keyHandles != null) {
      return new KeyLookupScan(
          request.layout(),
          keyHandles,
          (batch, consumer) ->
              readRows(
                  schema.formatResultLookupQuery(
                      batch.stream().map(handle -> decodeKey(handle, keyCount)).toList()),
                  keyCount,
                  consumer));
    }
    return new PageScan(
        schema, request, request.isOrdered() ? List.of("TRUE") : splitTable(schema, request));
  }

  @Override
  public Optional<String> formatKey(TableLayout layout, byte[] keyHandle) {
    TableSchema keySchema = requireNonNull(keySchemas.get(layout));
    return Optional.of(
        new String(
            keySchema.parseResult(decodeKey(keyHandle, keySchema.keyParts().size())).key(), UTF_8));
  }

  @Override
  public void close() {
    idleHosts.forEach(HostSelector::close);
    positionQuery.close();
  }

  /** Reads ranges of keys in pages. Each page is a transaction. */
  private final class PageScan implements Scan {
    private final TableSchema schema;
    private final Deque<Cursor> cursors = new ConcurrentLinkedDeque<>();

    private final int pageRowCount;

    PageScan(TableSchema schema, Request request, List<String> conditions) {
      this.schema = schema;
      conditions.forEach(condition -> cursors.add(new Cursor(condition, new byte[0][])));
      long rowByteCount = request.layout().estimateRowByteCount();
      pageRowCount = Math.clamp(request.stepByteCount() / rowByteCount, 1000, MAX_PAGE_ROW_COUNT);
    }

    @Override
    public long runStep(RowConsumer consumer) throws IOException {
      Cursor cursor = cursors.poll();
      if (cursor == null) {
        return -1;
      }
      int keyCount = schema.keyParts().size();
      Page page =
          readRows(
              schema.formatPageQuery(cursor.condition(), cursor.lastKey(), pageRowCount),
              keyCount,
              consumer);
      if (page.rowCount == pageRowCount) {
        cursors.addFirst(new Cursor(cursor.condition(), decodeKey(page.lastRow, keyCount)));
      }
      return page.byteCount;
    }

    @Override
    public Optional<RowHashReader.Scan> lookUpKeys(List<byte[]> keyHandles) {
      return Optional.empty();
    }

    @Override
    public void close() {}
  }

  private static final class Page {
    /** What InnoDB reads for a row, besides its values. */
    static final int ROW_OVERHEAD_BYTE_COUNT = 20;

    byte[] lastRow = {};
    int rowCount;
    long byteCount;
  }

  @SuppressWarnings("ByteBufferBackingArray") // A packet wraps a whole array.
  private Page readRows(String sql, int keyCount, RowConsumer consumer) throws IOException {
    Page page = new Page();
    return runOperation(
        session -> {
          session.streamPackets(
              sql,
              (packet, _) -> {
                for (int index = 0; index < keyCount; index++) {
                  int length = (int) Session.readPackedLong(packet);
                  packet.position(packet.position() + length);
                }
                byte[] row = packet.array();
                page.lastRow = row;
                page.rowCount++;
                page.byteCount += Page.ROW_OVERHEAD_BYTE_COUNT + packet.limit();
                consumer.acceptRow(
                    row,
                    packet.position(),
                    hasher.hashBytesToLong(row, 0, packet.position()),
                    hasher.hashBytesToLong(row));
              });
          return page;
        });
  }

  /** Returns the source's columns, with those of the key first. */
  private TableSchema selectColumns(Request request) {
    TableSchema schema =
        requireNonNull(schemas.get(request.shard()), "readLayout has not been called");
    TableSchema keySchema = schema.selectKeyColumns();
    Map<String, Column> columnsByName =
        Maps.uniqueIndex(schema.columns(), MysqlRowHashReader::foldName);
    Set<Column> columns = new LinkedHashSet<>(keySchema.columns());
    request
        .layout()
        .formsByColumn()
        .keySet()
        .forEach(name -> columns.add(requireNonNull(columnsByName.get(name))));
    return new TableSchema(schema.name(), List.copyOf(columns), keySchema.keyParts());
  }

  /**
   * Returns conditions of which each row meets one. Only a key that begins with a number is split.
   */
  private List<String> splitTable(TableSchema schema, Request request) throws IOException {
    Column first = schema.columns().getFirst();
    if (!first.type().matches("\\w*int\\b.*")
        || request.layout().byteCount() <= request.stepByteCount()) {
      return List.of("TRUE");
    }
    String column = Session.quoteIdentifier(first.name());
    List<String> bounds =
        runOperation(
                session ->
                    session.queryRows(
                        "SELECT COALESCE(MIN(%1$s), 0), COALESCE(MAX(%1$s), 0) FROM %2$s"
                            .formatted(column, schema.name().formatSql())))
            .getFirst();
    BigInteger min = new BigInteger(bounds.get(0));
    BigInteger width =
        new BigInteger(bounds.get(1))
            .subtract(min)
            .divide(BigInteger.valueOf(RANGE_COUNT))
            .add(BigInteger.ONE);
    List<String> conditions = new ArrayList<>();
    String lowerCondition = "TRUE";
    for (int index = 1; index < RANGE_COUNT; index++) {
      BigInteger bound = min.add(width.multiply(BigInteger.valueOf(index)));
      conditions.add(lowerCondition + " AND " + column + " < " + bound);
      lowerCondition = column + " >= " + bound;
    }
    conditions.add(lowerCondition);
    return conditions;
  }

  private <T> T runOperation(ServerFollower.Operation<T> operation) throws IOException {
    HostSelector hosts =
        Objects.requireNonNullElseGet(
            idleHosts.poll(), () -> new HostSelector(server, requiresPrimary));
    try {
      return operation.run(hosts.getSession());
    } catch (IOException e) {
      hosts.close();
      throw e;
    } finally {
      idleHosts.add(hosts);
    }
  }

  private static String describeForm(Column column) {
    if (column.isComputedOnRead()) {
      return column.expression(); // No query reads its values.
    }
    if (column.kind() == Column.Kind.TEXT) {
      return "text " + column.characterSet();
    }
    return column.type().matches("\\w*int(\\(\\d+\\))?( unsigned)?")
        ? "integer"
        : column.type() + " " + column.characterSet() + " " + column.labels();
  }

  /** The names of columns ignore case. */
  private static String foldName(Column column) {
    return column.name().toLowerCase(Locale.ROOT);
  }

  private static byte[] @Nullable [] decodeKey(byte[] keyHandle, int keyCount) {
    return Session.readValues(ByteBuffer.wrap(keyHandle), keyCount);
  }
}
