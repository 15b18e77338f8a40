package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEvent;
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
  boolean tryLockSnapshots(SnapshotLock lock, SourceBatch batch) throws SQLException {
    if (lock.tryLock()) {
      return true;
    }
    for (SourceTable table : listTables(SourceTable::isStarting)) {
      batch
          .getShard(table.getShard())
          .setProblem(
              ShardProblem.rebuilding(
                  "it waits while another source agent reads table %s; the source's option %s limits the speed"
                      .formatted(table.getLocation().name(), ReadBudget.OPTION_NAME)));
    }
    return false;
  }

  /** Lets the tables that resume use a cached schema. These versions follow their resume points. */
  void stateCatalogVersions(ServerSession server) throws SQLException {
    List<SourceTable> resuming =
        listTables(table -> table.getStarter().findResumePosition().isPresent());
    Map<String, String> versions = readVersions(server, resuming);
    for (SourceTable table : resuming) {
      table.getSchemaCache().setPresentVersion(versions.get(table.getLocation().name()));
    }
  }

  /** Returns false if some channel has more messages. */
  boolean applyMessages() throws IOException {
    boolean areAllEmpty = true;
    for (SourceTable table : tables) {
      areAllEmpty &= table.applyMessages();
    }
    return areAllEmpty;
  }

  /**
   * States {@code head} for each table that has reached it.
   *
   * @param timeout for the verifications
   */
  void synchronizeTables(SharedFeed.Head head, SourceBatch batch, Duration timeout)
      throws SQLException, IOException {
    ServerSession server = head.server();
    for (SourceTable table : listTables(SourceTable::isFollowing)) {
      table.finishChanges(head.status());
    }
    server.getEarlierValues().endRead();

    List<SourceTable> following = listTables(SourceTable::isFollowing);
    Map<String, String> versions = readVersions(server, following);
    for (SourceTable table : following) {
      table.checkSchema(versions.get(table.getLocation().name()));
      if (server.getRouter().isWaitingForVisibility()) {
        batch
            .getShard(table.getShard())
            .setProblem(
                ShardProblem.unavailable(
                    "a commit is not visible yet; it may wait for a synchronous standby"));
      }
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // A verification must not delay the heads of the other tables.
    for (SourceTable table :
        following.stream().sorted(Comparator.comparing(SourceTable::needsVerification)).toList()) {
      if (head.problem().isPresent()) {
        batch.getShard(table.getShard()).setProblem(ShardProblem.unavailable(head.problem().get()));
      } else {
        table.synchronizeShard(head.status(), head.requestedNanos(), deadlineNanos);
      }
    }
  }

  void addEvent(SourceBatch batch, Predicate<SourceTable> condition, SourceEvent event) {
    listTables(condition).forEach(table -> batch.getShard(table.getShard()).addEvent(event));
  }

  void reportFailures(SourceBatch batch) {
    for (SourceTable table : tables) {
      IOException failure = table.getFailure();
      if (failure != null) {
        batch.getShard(table.getShard()).setProblem(ShardProblem.fromException(failure));
      }
    }
  }

  private static Map<String, String> readVersions(ServerSession server, List<SourceTable> selected)
      throws SQLException {
    return server
        .getCatalogWatch()
        .readVersions(selected.stream().map(table -> table.getLocation().name()).toList());
  }
}
