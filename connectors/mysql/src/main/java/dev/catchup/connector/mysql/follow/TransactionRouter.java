package dev.catchup.connector.mysql.follow;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.mysql.binlog.BinlogStream;
import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.connector.mysql.binlog.RowsEvent;
import dev.catchup.connector.mysql.binlog.Statement;
import dev.catchup.connector.mysql.binlog.TransactionStart;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.connector.mysql.token.LogPoint;
import dev.catchup.connector.support.ClockLead;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts the transactions of one stream, and passes their events to the tables. */
final class TransactionRouter {
  private final Map<TableName, List<FollowedTable>> tablesByName = new HashMap<>();
  private final List<FollowedTable> resumingTables = new ArrayList<>();
  private final GtidSet gtids;
  private final IntConsumer rowCounter;
  private long position;
  private @Nullable TransactionStart last;
  private @Nullable TransactionStart open;
  private final Set<FollowedTable> changedTables = new HashSet<>();
  private boolean isXa;
  private ClockLead clockLead = ClockLead.NONE;

  /** Takes ownership of {@code start}. {@code rowCounter} gets a bound of each event's rows. */
  TransactionRouter(GtidSet start, Collection<FollowedTable> tables, IntConsumer rowCounter) {
    this.rowCounter = rowCounter;
    gtids = start;
    position = start.countGtids();
    tables.forEach(this::addTable);
  }

  void addTable(FollowedTable table) {
    tablesByName.computeIfAbsent(table.getName().foldCase(), _ -> new ArrayList<>(1)).add(table);
    if (table.getResumePoint() != null) {
      resumingTables.add(table);
    }
  }

  void removeTable(FollowedTable table) {
    tablesByName.computeIfPresent(
        table.getName().foldCase(),
        (_, tables) -> {
          tables.remove(table);
          return tables.isEmpty() ? null : tables;
        });
    resumingTables.remove(table);
  }

  void setClockLead(ClockLead newLead) {
    clockLead = newLead;
  }

  long getPosition() {
    return position;
  }

  /** Returns the complete transactions. Do not modify the result. */
  GtidSet getGtids() {
    return gtids;
  }

  boolean hasOpenTransaction() {
    return open != null;
  }

  LogPoint createPoint() {
    LogPoint.Builder point = LogPoint.newBuilder().setGtidSet(gtids.toString());
    if (last != null) {
      point.setLastGtid(last.gtid().toString()).setLastCommitMicros(last.commitMicros());
    }
    return point.build();
  }

  /** The next stream repeats the rows of the open transaction. */
  void abortTransaction() {
    changedTables.forEach(FollowedTable::abortTransaction);
  }

  void commitTransaction() {
    if (open == null) {
      return;
    }
    TransactionStart committed = open;
    gtids.addGtid(committed.gtid());
    position++;
    last = committed;
    open = null;
    isXa = false;
    changedTables.clear();
    if (!resumingTables.isEmpty()) {
      String gtid = committed.gtid().toString();
      for (FollowedTable table : resumingTables) {
        LogPoint point = table.getResumePoint();
        if (point != null && point.getLastGtid().equals(gtid) && point.equals(createPoint())) {
          table.confirmResumePoint();
        }
      }
      resumingTables.removeIf(table -> table.getResumePoint() == null);
    }
  }

  BinlogStream.Listener createListener(RowSink sink) {
    return new BinlogStream.Listener() {
      @Override
      public void beginTransaction(TransactionStart start) {
        commitTransaction();
        open = start;
      }

      @Override
      public void commitTransaction() {
        TransactionRouter.this.commitTransaction();
      }

      @Override
      public void acceptRows(RowsEvent event) {
        TableName name = event.table().name();
        int rowCount = event.getMaxRowCount();
        for (FollowedTable table : tablesByName.getOrDefault(name.foldCase(), List.of())) {
          // The schema has the server's own spelling of the name.
          boolean isNamed = table.findSchema().map(TableSchema::name).orElse(name).equals(name);
          if (isNamed && !isXa && table.getResumePoint() == null) {
            changedTables.add(table);
            TransactionStart start = requireNonNull(open);
            long commitTimeMillis = clockLead.convertTime(start.commitMicros() / 1000);
            rowCount = table.applyRows(event, start, position + 1, commitTimeMillis, sink);
          }
        }
        rowCounter.accept(rowCount);
      }

      @Override
      public void acceptStatement(Statement statement) {
        applyStatement(statement);
      }

      @Override
      public void acceptUnknownChange(String cause) {
        invalidateTables(cause);
      }
    };
  }

  private void applyStatement(Statement statement) {
    switch (statement.getEffect()) {
      case NONE -> {}
      case XA_START -> isXa = true;
      case XA_COMMIT -> invalidateTables(Statement.XA_CAUSE);
      case ROLLBACK ->
          changedTables.forEach(table -> table.invalidateRows("the binlog has a rollback"));
      case DEFINITION ->
          listNamedTables(statement)
              .forEach(table -> table.invalidateRows("a DDL statement named it"));
      case DROP ->
          listNamedTables(statement)
              .forEach(
                  table ->
                      table.endHistory(
                          String.valueOf(requireNonNull(open).gtid()),
                          "a DROP statement named it"));
      case UNKNOWN -> invalidateTables("a session wrote with a binlog_format other than ROW");
    }
  }

  private void invalidateTables(String cause) {
    streamCurrentTables().forEach(table -> table.invalidateRows(cause));
  }

  private List<FollowedTable> listNamedTables(Statement statement) {
    return streamCurrentTables().filter(table -> statement.mayNameTable(table.getName())).toList();
  }

  private Stream<FollowedTable> streamCurrentTables() {
    return tablesByName.values().stream()
        .flatMap(List::stream)
        .filter(table -> table.getResumePoint() == null);
  }
}
