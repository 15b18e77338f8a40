package dev.catchup.connector.mysql.repair;

import com.github.shyiko.mysql.binlog.network.ServerException;
import com.google.common.collect.Lists;
import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.connector.mysql.copy.GtidWatermark;
import dev.catchup.connector.mysql.server.HostSelector;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.spi.repair.TablePair;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** A table of the primary and its copy. */
final class MysqlTablePair implements TablePair<ResultRow> {
  /** A deadlock, a timeout and NOWAIT. */
  private static final Set<Integer> LOCK_ERROR_CODES = Set.of(1205, 1213, 3572);

  private static final int PACKET_TOO_LARGE = 1153;

  /** The server ends a paused repair's session, which would block the applier. */
  private static final String SHORT_IDLE_TIMEOUT =
      "SET wait_timeout = " + LOCK_RELEASE_TIMEOUT.toSeconds();

  private final ColumnMapping mapping;
  private final HostSelector sourceHosts;
  private final Session primary;
  private final Session writer;
  private final Session reader;
  private final Optional<GtidWatermark> watermark;
  private final Closeable resources;
  private final CopyWriter copyWriter;
  private boolean hasTransaction;

  /** {@code reader} has the agent's privileges, which the watermark needs. */
  MysqlTablePair(
      ColumnMapping mapping,
      HostSelector sourceHosts,
      Session primary,
      Session writer,
      Session reader,
      Optional<GtidWatermark> watermark,
      Closeable resources)
      throws IOException {
    this.mapping = mapping;
    this.sourceHosts = sourceHosts;
    this.primary = primary;
    this.writer = writer;
    this.reader = reader;
    this.watermark = watermark;
    this.resources = resources;
    copyWriter = new CopyWriter(mapping, primary, writer);
  }

  @Override
  public boolean hasWriteVersions() {
    return false;
  }

  @Override
  public boolean hasKey() {
    return true;
  }

  @Override
  public Optional<String> findDeleteProblem() {
    return mapping.findLossyKey();
  }

  @Override
  public String convertKey(String findingKey) {
    return findingKey;
  }

  @Override
  public List<KeyState> readSourceStates(List<String> keys) throws IOException {
    return readStates(primary, mapping.source(), keys);
  }

  @Override
  public List<KeyState> readCopyStates(List<String> keys) throws IOException {
    return readStates(writer, mapping.copy(), keys);
  }

  @Override
  public List<List<ResultRow>> readSourceRows(List<String> keys) throws IOException {
    return readRows(primary, mapping.source(), keys, "", row -> row);
  }

  @Override
  public List<KeyState> rereadSourceStates(List<String> keys, List<List<ResultRow>> rows)
      throws IOException {
    return readSourceStates(keys);
  }

  /** A transaction owns its GTID from before it is in the binlog until after queries see it. */
  @Override
  public Barrier createBarrier() throws IOException {
    GtidSet owned =
        GtidSet.parse(
            primary
                .queryRows("SELECT @@global.gtid_owned")
                .getFirst()
                .getFirst()
                .replaceAll("#\\d+", ""));
    GtidSet executed = GtidSet.parse(sourceHosts.readExecutedGtids(primary));
    long head = executed.countGtids() + owned.subtract(executed).countGtids();
    return new Barrier() {
      @Override
      public long getHead() {
        return head;
      }

      @Override
      public boolean haveWritersEnded() throws IOException {
        return executed.containsAll(owned)
            || GtidSet.parse(sourceHosts.readExecutedGtids(primary)).containsAll(owned);
      }
    };
  }

  @Override
  public Set<String> listFollowerFacts() throws IOException {
    return ReplicaStatus.readStatus(reader).listFacts();
  }

  @Override
  public long readLogEnd() throws IOException {
    return createBarrier().getHead();
  }

  @Override
  public boolean hasWatermark() {
    return watermark.isPresent();
  }

  @Override
  public long readWatermark() throws IOException {
    return watermark.orElseThrow().readWatermark(reader).position();
  }

  @Override
  public List<List<ResultRow>> lockCopyRows(List<String> keys) throws IOException {
    writer.queryRows(SHORT_IDLE_TIMEOUT);
    writer.queryRows("BEGIN");
    hasTransaction = true;
    try {
      return readRows(writer, mapping.copy(), keys, " FOR UPDATE NOWAIT", row -> row);
    } catch (ServerException e) {
      throw convertException(e);
    }
  }

  @Override
  public void writeRows(Changes<ResultRow> changes) throws IOException {
    try {
      copyWriter.writeRows(changes);
    } catch (ServerException e) {
      throw convertException(e);
    }
    List<ResultRow> written =
        Stream.concat(changes.updates().stream().map(Update::values), changes.inserts().stream())
            .toList();
    if (!Lists.transform(
            readCopyStates(Lists.transform(written, ResultRow::key)), KeyState::version)
        .equals(Lists.transform(written, ResultRow::version))) {
      throw new RejectedRowException(
          "the type or the expression of a column keeps it from having the source's values");
    }
  }

  @Override
  public void keepTransactionOpen() throws IOException {
    writer.queryRows("DO 0");
  }

  @Override
  public void commitWrites() throws IOException {
    endTransaction("COMMIT");
  }

  @Override
  public void rollBackWrites() throws IOException {
    if (hasTransaction && writer.isOpen()) {
      endTransaction("ROLLBACK");
    }
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private void endTransaction(String statement) throws IOException {
    hasTransaction = false;
    writer.queryRows(statement);
    writer.queryRows("SET wait_timeout = DEFAULT");
  }

  private static List<KeyState> readStates(Session session, TableSchema table, List<String> keys)
      throws IOException {
    return readRows(
            session, table, keys, "", row -> new KeyState(row.version(), "", 1, row.byteCount()))
        .stream()
        .map(KeyState::combineStates)
        .toList();
  }

  private static <T> List<List<T>> readRows(
      Session session,
      TableSchema table,
      List<String> keys,
      String lockingClause,
      Function<ResultRow, T> converter)
      throws IOException {
    List<List<T>> rowsByKey = new ArrayList<>();
    keys.forEach(_ -> rowsByKey.add(new ArrayList<>(1)));
    KeyLookup.readRows(
        session,
        table,
        keys,
        lockingClause,
        (values, index) ->
            rowsByKey
                .get(index)
                .add(converter.apply(ResultRow.create(table, keys.get(index), values))));
    return rowsByKey;
  }

  /** A message may quote a value, which no output may. */
  private static IOException convertException(ServerException exception) {
    int code = exception.getErrorCode();
    if (LOCK_ERROR_CODES.contains(code)) {
      return new LockConflictException(exception);
    }
    if (exception.getSqlState().startsWith("42") || code == 1290 || code == PACKET_TOO_LARGE) {
      return new IOException(
          String.valueOf(exception.getMessage()).replaceFirst("(?s) near '.*", ""), exception);
    }
    return new RejectedRowException(
        exception.getSqlState().startsWith("23")
            ? "it violates a unique index or another constraint (error " + code + ")"
            : "a value does not fit the table (error " + code + ")");
  }
}
