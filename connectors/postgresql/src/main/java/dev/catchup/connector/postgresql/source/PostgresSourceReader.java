package dev.catchup.connector.postgresql.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.SlotLostException;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.support.pacing.PacingClock;
import dev.catchup.spi.IdleMaintenance;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.source.LogRetention;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.ShardSelection;
import dev.catchup.spi.source.ShardVerification;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.SourceReader;
import dev.catchup.spi.source.Suspendable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the tables of one database from one slot, each as a shard. A position is the end LSN of
 * a commit. See journal/postgresql-shards.md.
 */
public final class PostgresSourceReader
    implements SourceReader,
        ShardSelection,
        ShardVerification,
        LogRetention.Reader,
        IdleMaintenance,
        Suspendable {
  /** An open session, with what belongs to it. */
  private record Session(
      ServerSession server, SnapshotLock lock, SlotRetention retention, HeadReader heads) {}

  private interface SessionStep {
    void run() throws SQLException, IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresSourceReader.class);
  private static final Duration SUSPENSION_RETRY_INTERVAL = Duration.ofMinutes(1);

  private final List<SourceTable> tables;
  private final BiFunction<Set<ShardId>, Map<ShardId, ResumePoint>, List<SourceTable>> tableFactory;
  private final TableGroup group;
  private final SharedFeed feed;
  private final SlotStarter slotStarter;
  private final BulkReader bulkReader;
  private final ScrubPolicy policy;
  private final PacingClock clock;
  private final ReadSchedule schedule;

  /** Null unless the tables are read from a standby. */
  private final @Nullable PrimaryHead primaryHead;

  private @Nullable Session session;
  private @Nullable PublicationSwitch publicationSwitch;
  private boolean hasSlot;
  private @Nullable Suspension suspension;

  /** After a resumption, the next session takes over the connections of {@code suspension}. */
  private boolean isSuspended;

  private long earliestSuspensionNanos;

  /** Whether a shard was added or removed during {@code suspension}. */
  private boolean hasOtherTables;

  PostgresSourceReader(
      List<SourceTable> initialTables,
      BiFunction<Set<ShardId>, Map<ShardId, ResumePoint>, List<SourceTable>> tableFactory,
      SharedFeed feed,
      SlotStarter slotStarter,
      ScrubPolicy scrubPolicy,
      @Nullable PrimaryHead primaryHead) {
    this.primaryHead = primaryHead;
    tables = new ArrayList<>(initialTables);
    this.tableFactory = tableFactory;
    this.feed = feed;
    group = new TableGroup(tables);
    this.slotStarter = slotStarter;
    bulkReader = new BulkReader(tables, scrubPolicy);
    policy = scrubPolicy;
    clock = scrubPolicy.getClock();
    schedule = new ReadSchedule(clock);
    earliestSuspensionNanos = clock.readNanos();
  }

  @Override
  public void poll(SourceBatch batch, Duration maxWait, Duration readTimeout) throws IOException {
    long deadlineNanos = clock.readNanos() + maxWait.toNanos();
    if (suspension != null && isSuspended) {
      if (hasOtherTables) {
        // The problem makes the agent resume.
        group.addEvent(
            batch,
            _ -> true,
            new SourceEvent.Interruption(
                ShardProblem.rebuilding("the tables of the source have changed")));
      }
      suspension.maintainSlot(event -> group.addEvent(batch, _ -> true, event));
      schedule.sleepUntil(deadlineNanos);
      return;
    }
    boolean isImmediate = maxWait.isZero();
    if (session == null && !isImmediate && !schedule.waitUntilDue(deadlineNanos)) {
      return;
    }
    tables.forEach(table -> table.beginRead(batch));
    if (!hasEveryTableFailed()) {
      Duration bulkTime =
          isImmediate ? readTimeout.dividedBy(2) : schedule.computeBulkTime(maxWait);
      long bulkEndNanos = clock.readNanos() + bulkTime.toNanos();
      useSession(() -> startSession(batch, bulkTime));
      continueScrubs(bulkEndNanos);
      if (!hasEveryTableFailed() && (isImmediate || schedule.waitUntilDue(deadlineNanos))) {
        schedule.beginRead(tables.size());
        useSession(() -> readServer(batch, readTimeout, isImmediate));
        schedule.endRead();
      }
    }
    if (hasEveryTableFailed()) {
      // No table needs the slot, and the next session may choose another publication.
      releaseSession();
      schedule.delayRetry();
      if (tables.size() == 1 && !tables.getFirst().getLocation().isListed()) {
        throw requireNonNull(tables.getFirst().getFailure());
      }
    }
    group.reportFailures(batch);
  }

  @Override
  public void addShards(Set<ShardId> shards, Map<ShardId, ResumePoint> resumePoints) {
    try (var _ = feed.acquireLock()) {
      for (SourceTable table : tableFactory.apply(shards, resumePoints)) {
        tables.add(table);
        if (session != null) {
          table.joinSession(session.server());
        }
      }
      hasOtherTables = true;
    }
  }

  @Override
  public void removeShards(Set<ShardId> shards) {
    try (var _ = feed.acquireLock()) {
      group
          .listTables(table -> shards.contains(table.getShard()))
          .forEach(table -> table.leaveSession(false));
      tables.removeIf(table -> shards.contains(table.getShard()));
      shards.forEach(feed::removeInitialValues);
      hasOtherTables = true;
      if (publicationSwitch != null) {
        closeSession(false);
      }
    }
  }

  @Override
  public void requestVerification(ShardId shard) {
    try (var _ = feed.acquireLock()) {
      group
          .listTables(table -> table.getShard().equals(shard))
          .forEach(SourceTable::requestVerification);
    }
  }

  @Override
  public void acknowledge(ShardId shard, ResumePoint point) throws IOException {
    tables.stream()
        .filter(table -> table.getShard().equals(shard))
        .forEach(table -> table.acknowledgeCheckpoint(point));
    if (suspension != null) {
      suspension.acknowledgeCheckpoint(shard, point);
    } else if (session != null) {
      useSession(session.retention()::releaseWal);
    }
  }

  /** One WAL sender serves all tables, so it suspends all that can be audited, or none. */
  @Override
  public Set<ShardId> suspendShards(Set<ShardId> shards) {
    List<SourceTable> offered =
        group.listTables(table -> shards.contains(table.getShard()) && table.canSuspend());
    try (var _ = feed.acquireLock()) {
      if (session == null
          || offered.isEmpty()
          || publicationSwitch != null
          || !slotStarter.isDurableReader()
          || session.server().getRouter().hasBackfillChannel()
          || clock.readNanos() - earliestSuspensionNanos < 0
          || offered.size() + group.listTables(SourceTable::hasFailed).size() < tables.size()) {
        return Set.of();
      }
      suspension = new Suspension(session.server(), tables, feed, clock);
      isSuspended = true;
      hasOtherTables = false;
      closeSession(false);
      return suspension.listShards();
    } catch (SQLException | IOException e) {
      LOGGER.warn("Keeping a WAL sender instead of following a peer: {}", e.getMessage());
      earliestSuspensionNanos = clock.readNanos() + SUSPENSION_RETRY_INTERVAL.toNanos();
      return Set.of();
    }
  }

  @Override
  public void resumeShards(Map<ShardId, ResumePoint> points) {
    if (suspension != null && isSuspended) {
      isSuspended = false;
      Set<ShardId> shards = suspension.listShards();
      for (SourceTable table : group.listTables(each -> shards.contains(each.getShard()))) {
        table.getStarter().setResumePoint(points.get(table.getShard()));
      }
      slotStarter.skipDeliveredCommits();
    }
  }

  @Override
  public void checkIdleResources() {
    try {
      if (suspension != null) {
        suspension.maintainSlot(_ -> {});
      } else if (session != null && hasSlot) {
        useSession(session.server()::keepSlot);
      } else {
        releaseSession();
      }
    } catch (IOException e) {
      LOGGER.info("Closing the idle session of the source: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    String slotName = suspension == null ? null : suspension.getDurableName();
    if (session != null && session.server().getSlot().isDurable()) {
      slotName = session.server().getSlot().getName();
    }
    if (slotName != null) {
      LOGGER.warn(
          "The replication slot {} stays, and retains WAL up to max_slot_wal_keep_size. Unless this"
              + " agent will run again, release it with 'catchup release-agent --config FILE AGENT',"
              + " or with: SELECT pg_drop_replication_slot('{}')",
          slotName,
          slotName);
    }
    if (suspension != null) {
      suspension.close();
    }
    releaseSession();
  }

  private void releaseSession() {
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

  /** Opens the session if there is none, and starts the tables that it does not follow yet. */
  private void startSession(SourceBatch batch, Duration bulkTime) throws SQLException, IOException {
    if (publicationSwitch != null && publicationSwitch.trySwitchTables()) {
      // A table whose resumption was deferred has passed an earlier switch to that publication.
      Optional<String> newName = Optional.of(publicationSwitch.getPublication());
      slotStarter.setMinStartPosition(
          tables.stream()
              .filter(table -> table.getStarter().findResumePublication().equals(newName))
              .flatMapToLong(table -> table.getStarter().findResumePosition().stream())
              .reduce(publicationSwitch.getPosition(), Math::min));
      closeSession(false);
      tables.forEach(table -> table.beginRead(batch));
    }
    Session current = session == null ? openSession() : session;
    if (publicationSwitch == null
        && current
            .server()
            .shouldReviewPublication(
                () -> tables.stream().map(SourceTable::getLocation).toList())) {
      publicationSwitch = PublicationSwitch.planSwitch(current.server(), tables);
    }
    if (hasEveryTableFailed()) {
      return;
    }
    // A verdict of an added table tells the operator that the former publication may be dropped.
    if (publicationSwitch == null
        && tables.stream().noneMatch(SourceTable::hasUnsavedPublication)) {
      startTables(current, batch, bulkTime);
    } else {
      for (SourceTable table : group.listTables(SourceTable::isStarting)) {
        batch
            .getShard(table.getShard())
            .setProblem(
                ShardProblem.rebuilding(
                    "it changes to another publication once the open write transactions have ended"
                        + " and a checkpoint is written"));
      }
    }
  }

  /** Releases the lock between the steps, which a backfill needs too. */
  private void continueScrubs(long endNanos) throws IOException {
    do {
      OptionalLong nextNanos;
      try (var _ = feed.acquireLock()) {
        nextNanos = bulkReader.runScrubStep();
      }
      if (nextNanos.isEmpty() || nextNanos.getAsLong() - endNanos >= 0) {
        return;
      }
      schedule.sleepUntil(nextNanos.getAsLong());
    } while (clock.readNanos() - endNanos < 0);
  }

  private void readServer(SourceBatch batch, Duration timeout, boolean isImmediate)
      throws SQLException, IOException {
    Session current = requireNonNull(session);
    // The feed is read during a scan too, so that the slot retains no WAL for it.
    if (current.server().getSlot().isStreaming()
        || tables.stream()
            .anyMatch(table -> table.hasFollower() || table.getStarter().isScanning())) {
      SharedFeed.Head head = current.heads().readFeed(batch, timeout, !isImmediate);
      group.synchronizeTables(head, batch, isImmediate ? timeout : ServerSession.POLL_INTERVAL);
      feed.setHead(head);
      feed.setSlotHost(new SharedFeed.SlotHost(current.server()));
      current.retention().reportRetention(head.status(), batch);
    } else {
      current.server().sendHeartbeat();
    }
    if (tables.stream().noneMatch(SourceTable::needsSnapshotLock)) {
      // The next agent starts, now that this one has states to transfer.
      current.lock().unlock();
    }
  }

  private Session openSession() throws SQLException, IOException {
    ServerSession server = suspension == null ? null : suspension.releaseSession();
    suspension = null;
    if (server == null) {
      server = ServerSession.openSession(tables.stream().map(SourceTable::getLocation).toList());
    }
    session =
        new Session(
            server,
            slotStarter.createLock(server),
            new SlotRetention(server, tables),
            new HeadReader(server, group, policy, primaryHead));
    if (primaryHead != null) {
      primaryHead.checkHistory(server);
    }
    for (SourceTable table : tables) {
      table.joinSession(server);
    }
    group.stateCatalogVersions(server);
    try {
      hasSlot = slotStarter.adoptSlot(server, tables);
    } finally {
      tables.forEach(table -> table.getSchemaCache().setPresentVersion(null));
    }
    publicationSwitch = PublicationSwitch.planSwitch(server, tables);
    return session;
  }

  private void startTables(Session current, SourceBatch batch, Duration bulkTime)
      throws SQLException, IOException {
    for (SourceTable table : group.listTables(SourceTable::isStarting)) {
      table.tryResume();
    }
    List<SourceTable> starting = group.listTables(SourceTable::isStarting);
    if (starting.isEmpty() || !group.tryLockSnapshots(current.lock(), batch)) {
      return;
    }
    if (!hasSlot) {
      slotStarter.createSlot(current.server());
      hasSlot = true;
    }
    for (SourceTable table : starting) {
      table.continueTransfer();
    }
    bulkReader.continueSnapshots(bulkTime, batch);
  }

  private boolean hasEveryTableFailed() {
    return tables.stream().allMatch(SourceTable::hasFailed);
  }

  private IOException handleFailure(Exception cause) {
    slotStarter.recordFailure(cause);
    schedule.delayRetry();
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
    feed.setSlotHost(null);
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
