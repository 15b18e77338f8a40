package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.table.CatalogVersions;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.ReadBudget;
import dev.catchup.spi.SourceSink;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Runs the steps of a read for all tables of one reader. */
record TableGroup(List<SourceTable> tables) {
  List<SourceTable> listTables(Predicate<SourceTable> condition) {
    return tables.stream().filter(condition).toList();
  }

  /** Returns false, and says so for each starting table, while another agent holds the lock. */
  boolean tryLockSnapshots(SnapshotLock lock, SourceSink sink) throws SQLException {
    if (lock.tryLock()) {
      return true;
    }
    for (SourceTable table : listTables(SourceTable::isStarting)) {
      sink.markRebuilding(
          table.getShard(),
          "it waits while another source agent reads table %s; the source's option %s limits the speed"
              .formatted(table.getLocation().name(), ReadBudget.OPTION_NAME));
    }
    return false;
  }

  /** Returns false if some channel has more messages. */
  boolean applyMessages() throws IOException {
    boolean areAllEmpty = true;
    for (SourceTable table : listTables(SourceTable::isFollowing)) {
      areAllEmpty &= table.applyMessages();
    }
    return areAllEmpty;
  }

  /** States {@code head} for each table that has reached it. */
  void synchronizeTables(SharedFeed.Head head, SourceSink sink, Duration timeout)
      throws SQLException, IOException {
    ServerSession server = head.server();
    for (SourceTable table : listTables(SourceTable::isFollowing)) {
      table.finishChanges(head.status());
    }
    server.getEarlierValues().endRead();

    List<SourceTable> following = listTables(SourceTable::isFollowing);
    Map<String, String> versions =
        CatalogVersions.readVersions(
            server.getConnection(),
            following.stream().map(table -> table.getLocation().name()).toList());
    for (SourceTable table : following) {
      table.checkSchema(versions.get(table.getLocation().name()));
      if (server.getRouter().isWaitingForVisibility()) {
        sink.markUnavailable(
            table.getShard(), "a commit is not visible yet; it may wait for a synchronous standby");
      }
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // A verification must not delay the heads of the other tables.
    for (SourceTable table :
        following.stream().sorted(Comparator.comparing(SourceTable::needsVerification)).toList()) {
      if (head.problem().isPresent()) {
        sink.markUnavailable(table.getShard(), head.problem().get());
      } else {
        table.synchronizeShard(head.status(), head.requestedNanos(), deadlineNanos);
      }
    }
  }

  void reportFailures(SourceSink sink) {
    for (SourceTable table : tables) {
      switch (table.getFailure()) {
        case null -> {}
        case ConfigurationMismatchException e ->
            sink.markMisconfigured(table.getShard(), String.valueOf(e.getMessage()));
        case IOException e ->
            sink.markUnavailable(table.getShard(), String.valueOf(e.getMessage()));
      }
    }
  }
}
