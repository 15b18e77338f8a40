package dev.catchup.connector.postgresql.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.server.SlotLostException;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import dev.catchup.spi.SourceSink;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the tables of one database from one slot, each as a shard. A position is the end LSN of
 * a commit. See journal/postgresql-shards.md.
 */
final class PostgresSourceReader implements SourceReader {
  /** An open session, with what belongs to it. */
  private record Session(ServerSession server, SnapshotLock lock, SlotRetention retention) {}

  private interface SessionStep {
    void run() throws SQLException, IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresSourceReader.class);

  private final List<SourceTable> tables;
  private final TableGroup group;
  private final SharedFeed feed;
  private final SlotStarter slotStarter;
  private final BulkReader bulkReader;

  /** Null unless the tables are read from a standby. */
  private final @Nullable PrimaryHead primaryHead;

  private @Nullable Session session;
  private @Nullable PublicationSwitch publicationSwitch;
  private boolean hasSlot;

  PostgresSourceReader(
      List<SourceTable> tables,
      SharedFeed feed,
      SlotStarter slotStarter,
      ScrubPolicy scrubPolicy,
      @Nullable PrimaryHead primaryHead) {
    this.primaryHead = primaryHead;
    this.tables = tables;
    this.feed = feed;
    group = new TableGroup(tables);
    this.slotStarter = slotStarter;
    bulkReader = new BulkReader(tables, scrubPolicy);
  }

  @Override
  public void readEntries(SourceSink sink, Duration timeout) throws IOException {
    tables.forEach(table -> table.beginRead(sink));
    if (!hasEveryTableFailed()) {
      useSession(() -> readServer(sink, timeout));
    }
    if (hasEveryTableFailed()) {
      // No table needs the slot, and the next session may choose another publication.
      close();
      if (tables.size() == 1) {
        throw requireNonNull(tables.getFirst().getFailure());
      }
    }
    group.reportFailures(sink);
  }

  @Override
  public void acknowledge(int shard, ResumePoint point) throws IOException {
    tables.stream()
        .filter(table -> table.getShard() == shard)
        .forEach(table -> table.acknowledgeCheckpoint(point));
    if (session != null) {
      useSession(session.retention()::releaseWal);
    }
  }

  @Override
  public void checkIdleResources() {
    try {
      if (session != null && hasSlot) {
        useSession(session.server()::keepSlot);
      } else {
        close();
      }
    } catch (IOException e) {
      LOGGER.info("Closing the idle session of the source: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    try (var _ = feed.acquireLock()) {
      closeSession(false);
    }
  }

  /** A failure ends the session. */
  private void useSession(SessionStep step) throws IOException {
    try (var _ = feed.acquireLock()) {
      try {
        step.run();
      } catch (SQLException | IOException e) {
        throw handleFailure(e);
      }
    }
  }

  private void readServer(SourceSink sink, Duration timeout) throws SQLException, IOException {
    if (publicationSwitch != null && publicationSwitch.trySwitchTables()) {
      slotStarter.setMinStartPosition(publicationSwitch.getPosition());
      closeSession(false);
      tables.forEach(table -> table.beginRead(sink));
    }
    Session current = session == null ? openSession() : session;
    if (hasEveryTableFailed()) {
      return;
    }
    // A verdict of an added table tells the operator that the former publication may be dropped.
    if (publicationSwitch == null
        && tables.stream().noneMatch(SourceTable::hasUnsavedPublication)) {
      startTables(current, sink, timeout);
    } else {
      for (SourceTable table : group.listTables(SourceTable::isStarting)) {
        sink.markRebuilding(
            table.getShard(),
            "it changes to another publication once the open write transactions have ended"
                + " and a checkpoint is written");
      }
    }
    if (current.server().getSlot().isStreaming()
        || tables.stream().anyMatch(SourceTable::hasFollower)) {
      readFeed(current, sink, timeout);
    } else {
      current.server().sendHeartbeat();
    }
    if (tables.stream().noneMatch(SourceTable::needsSnapshotLock)) {
      // The next agent starts, now that this one has states to transfer.
      current.lock().unlock();
    }
    bulkReader.continueScrubs();
  }

  private Session openSession() throws SQLException, IOException {
    ServerSession server =
        ServerSession.openSession(tables.stream().map(SourceTable::getLocation).toList());
    session =
        new Session(server, slotStarter.createLock(server), new SlotRetention(server, tables));
    if (primaryHead != null) {
      primaryHead.checkHistory(server);
    }
    tables.forEach(table -> table.joinSession(server));
    hasSlot = slotStarter.adoptSlot(server, tables);
    publicationSwitch = PublicationSwitch.planSwitch(server, tables);
    return session;
  }

  private void startTables(Session current, SourceSink sink, Duration timeout)
      throws SQLException, IOException {
    for (SourceTable table : group.listTables(SourceTable::isStarting)) {
      table.tryResume();
    }
    List<SourceTable> starting = group.listTables(SourceTable::isStarting);
    if (starting.isEmpty() || !group.tryLockSnapshots(current.lock(), sink)) {
      return;
    }
    if (!hasSlot) {
      slotStarter.createSlot(current.server());
      hasSlot = true;
    }
    for (SourceTable table : starting) {
      table.continueTransfer();
    }
    boolean isFeedRead = tables.stream().anyMatch(SourceTable::hasFollower);
    bulkReader.continueSnapshots(isFeedRead ? timeout.dividedBy(2) : timeout, sink);
  }

  private void readFeed(Session current, SourceSink sink, Duration timeout)
      throws SQLException, IOException {
    ServerSession server = current.server();
    server.getEarlierValues().beginRead();
    long requestedNanos = System.nanoTime();
    Optional<String> standbyProblem =
        primaryHead == null
            ? Optional.empty()
            : primaryHead.awaitReplay(server, requestedNanos + timeout.toNanos() / 2);
    ServerStatus status = server.checkSlot();
    server
        .getRouter()
        .readToHead(status, System.nanoTime() + timeout.toNanos(), group::applyMessages);
    SharedFeed.Head head = new SharedFeed.Head(server, status, requestedNanos, standbyProblem);
    group.synchronizeTables(head, sink, timeout);
    feed.setHead(head);
    current.retention().reportRetention(status, sink);
  }

  private boolean hasEveryTableFailed() {
    return tables.stream().allMatch(table -> table.getFailure() != null);
  }

  private IOException handleFailure(Exception cause) {
    slotStarter.recordFailure(cause);
    closeSession(cause instanceof SnapshotRequiredException);
    return switch (cause) {
      case SQLException e -> Database.convertException(e);
      case SnapshotRequiredException _, SlotLostException _ ->
          new IOException("reading the source again, because " + cause.getMessage(), cause);
      default -> (IOException) cause;
    };
  }

  private void closeSession(boolean isSnapshotRequired) {
    feed.setHead(null);
    publicationSwitch = null;
    tables.forEach(table -> table.leaveSession(isSnapshotRequired));
    if (session != null) {
      session.server().close();
      session = null;
    }
    if (primaryHead != null) {
      primaryHead.close();
    }
  }
}
