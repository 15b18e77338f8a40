package dev.catchup.connector.mysql.follow;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.mysql.binlog.BinlogStream;
import dev.catchup.connector.mysql.binlog.DamagedLogException;
import dev.catchup.connector.mysql.binlog.Gtid;
import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.connector.mysql.binlog.LogOffset;
import dev.catchup.connector.mysql.server.HostSelector;
import dev.catchup.connector.mysql.server.ServerOptions;
import dev.catchup.connector.mysql.server.ServerSettings;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.token.LogPoint;
import dev.catchup.connector.support.ClockLead;
import dev.catchup.connector.support.pacing.Backoff;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.verify.KeySubset;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Follows the tables of one server, for a source or a copy, with one stream and one session for
 * queries. It takes no lock, writes nothing and holds no transaction open. Not thread-safe.
 */
public final class ServerFollower implements Closeable {
  /** Bounds the time for which pages delay the next head. */
  private static final long SCAN_SLICE_NANOS = Duration.ofMillis(100).toNanos();

  private static final long SETTINGS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Each snapshot in progress holds a hash of each of its rows. */
  private static final int MAX_SNAPSHOT_COUNT = 8;

  /** The state that ends with the connection. */
  private static final class Feed {
    final Session session;
    final BinlogStream stream;
    final TransactionRouter router;
    final CommitVisibility visibility;
    final String resetCount;
    final String serverRun;
    GtidSet executed;
    long settingsNanos = System.nanoTime();

    /** The time spent reading since the stream last advanced. */
    long stalledNanos;

    Feed(
        Session session,
        BinlogStream stream,
        TransactionRouter router,
        GtidSet executed,
        String resetCount,
        String serverRun) {
      this.serverRun = serverRun;
      this.resetCount = resetCount;
      this.session = session;
      this.stream = stream;
      this.router = router;
      visibility = new CommitVisibility(router);
      this.executed = executed;
    }
  }

  private final ServerOptions options;
  private final HostSelector hosts;
  private final ReadBudget budget;
  private final Map<ShardId, KeySubset> subsetsByShard;
  private final Map<ShardId, FollowedTable> tables = new TreeMap<>();
  private final Backoff backoff =
      new Backoff(Duration.ofMillis(250), Duration.ofSeconds(10), System::nanoTime);
  private long maxLoggedRowCount;
  private @Nullable Feed feed;

  public ServerFollower(
      ServerOptions options,
      boolean requiresPrimary,
      ReadBudget budget,
      Map<ShardId, KeySubset> subsetsByShard) {
    this.subsetsByShard = subsetsByShard;
    this.options = options;
    this.budget = budget;
    hosts = new HostSelector(options, requiresPrimary);
  }

  /** One use of the server. */
  public interface Operation<T> {
    T run(Session session) throws IOException;
  }

  public Collection<FollowedTable> getTables() {
    return tables.values();
  }

  public Optional<FollowedTable> findTable(ShardId shard) {
    return Optional.ofNullable(tables.get(shard));
  }

  public void addTable(FollowedTable table) {
    removeTable(table.getShard());
    table.selectKeys(subsetsByShard.get(table.getShard()));
    if (table.getResumePoint() != null) {
      // The stream must start again from the earliest point.
      close();
    }
    tables.put(table.getShard(), table);
    if (feed != null) {
      table.acceptServerRun(feed.serverRun, hosts.requiresPrimary());
      feed.router.addTable(table);
    }
  }

  public void removeTable(ShardId shard) {
    FollowedTable table = tables.remove(shard);
    if (table != null && feed != null) {
      feed.router.removeTable(table);
    }
  }

  /** Valid after {@link #readToEnd} has returned true. */
  public long getPosition() {
    return requireNonNull(feed).router.getPosition();
  }

  /** Valid after {@link #readToEnd} has returned true. */
  public LogPoint createPoint() {
    return requireNonNull(feed).router.createPoint();
  }

  /** Returns an upper bound of the rows that all streams have changed, in any table. */
  public long getMaxLoggedRowCount() {
    return maxLoggedRowCount;
  }

  /** Connects if necessary. A failure closes the connections, and delays the next attempt. */
  public <T> T runOperation(Operation<T> operation) throws IOException {
    Optional<IOException> failure = backoff.findFailure();
    if (failure.isPresent()) {
      throw failure.get();
    }
    long startNanos = System.nanoTime();
    try {
      Session session = hosts.getSession();
      if (feed == null || !feed.session.equals(session)) {
        closeFeed();
        feed = openFeed(session);
        measureClock(feed);
      }
      return operation.run(session);
    } catch (IOException e) {
      close();
      throw backoff.recordFailure(startNanos, e);
    }
  }

  /**
   * Delivers every change that was committed before this call.
   *
   * @return false if {@code timeout} passed first; the next call continues
   */
  public boolean readToEnd(RowSink sink, Duration timeout) throws IOException {
    return runOperation(
        session -> {
          Feed current = requireNonNull(feed);
          if (System.nanoTime() - current.settingsNanos >= SETTINGS_INTERVAL_NANOS) {
            ServerSettings.checkSettings(session);
            // A reset binlog can reach the same GTIDs and size, and its old stream shows nothing.
            if (!readResetCount(session).equals(current.resetCount)) {
              throw new IOException(
                  "%s has executed a RESET statement".formatted(session.getHost()));
            }
            measureClock(current);
            current.settingsNanos = System.nanoTime();
          }
          GtidSet executed = GtidSet.parse(hosts.readExecutedGtids());
          LogOffset end = LogOffset.readEnd(session);
          if (!executed.containsAll(current.executed) || end.isBefore(current.stream.getOffset())) {
            throw new IOException("the binlog of %s was reset".formatted(session.getHost()));
          }
          current.executed = executed;
          if (!readEvents(current, end, sink, timeout)) {
            return false;
          }
          completeRead(current, sink);
          return true;
        });
  }

  public boolean hasSnapshotWork() {
    return feed != null
        && tables.values().stream()
            .anyMatch(
                table ->
                    table.hasSnapshotWork()
                        || (table.isInSnapshot() && table.findFailure().isEmpty()));
  }

  /** Continues the snapshots, and then the scrub of {@code scrubbed}, for a short time. */
  public void readPages(RowSink sink, @Nullable FollowedTable scrubbed) throws IOException {
    if (scrubbed == null && !hasSnapshotWork()) {
      return;
    }
    runOperation(
        session -> {
          long deadlineNanos = System.nanoTime() + SCAN_SLICE_NANOS;
          // The first page is exempt from the deadline, so that a slow server still makes progress.
          boolean isFirst = true;
          for (FollowedTable table = chooseTable(scrubbed);
              table != null && waitForBudget(deadlineNanos, isFirst);
              table = chooseTable(scrubbed)) {
            table.startScrub();
            if (!waitUntilVisible(session, table)) {
              return false;
            }
            budget.chargeBytes(
                table.isExact()
                    ? table.readPage(session, _ -> {})
                    : table.readSnapshotPage(session, getPosition(), sink));
            isFirst = false;
          }
          return true;
        });
  }

  /**
   * Reads one page of a scrub, outside of the read budget, and returns its size. A failure of the
   * table alone is left in {@link FollowedTable#findFailure}.
   *
   * @param mayBeLocked spends a query to wait less for a lock
   */
  public long readScrubPage(FollowedTable table, boolean mayBeLocked) throws IOException {
    return runOperation(
        session -> {
          if (mayBeLocked && table.findFailure().isEmpty()) {
            table.probeLock(session);
          }
          return table.findFailure().isEmpty()
                  && table.hasScrubPages()
                  && waitUntilVisible(session, table)
              ? table.readPage(session, _ -> {})
              : 0L;
        });
  }

  /** The follower may be used again, and then reconnects. */
  @Override
  public void close() {
    closeFeed();
    hosts.close();
  }

  private Feed openFeed(Session session) throws IOException {
    ServerSettings.checkSettings(session);
    ServerSettings.checkTopology(session);
    String resetCount = readResetCount(session);
    List<String> status =
        session
            .queryRows("SELECT @@global.gtid_executed, @@global.gtid_purged, @@server_uuid")
            .getFirst();
    GtidSet executed = GtidSet.parse(status.get(0));
    GtidSet purged = GtidSet.parse(status.get(1));
    GtidSet start = GtidSet.parse(status.get(0));
    // Reading the last transaction again gives an idle server a point that can be verified. The
    // server searches its binlog for it, so only a primary's own may be in an earlier file.
    GtidSet earlier = LogOffset.readEarlierGtids(session);
    for (Gtid gtid : executed.listLastGtids()) {
      boolean isOwn = hosts.requiresPrimary() && gtid.origin().equals(status.get(2));
      if (!purged.containsGtid(gtid) && (isOwn || !earlier.containsGtid(gtid))) {
        start.removeGtid(gtid);
      }
    }
    String serverRun = status.get(2) + "/" + readStartTime(session);
    long startCount = Long.MAX_VALUE;
    for (FollowedTable table : tables.values()) {
      table.acceptServerRun(serverRun, hosts.requiresPrimary());
      LogPoint point = table.getResumePoint();
      if (point == null) {
        continue;
      }
      GtidSet gtids = GtidSet.parse(point.getGtidSet());
      boolean isVerifiable = !point.getLastGtid().isEmpty() && executed.containsAll(gtids);
      if (isVerifiable) {
        gtids.removeGtid(Gtid.parse(point.getLastGtid()));
      }
      if (!isVerifiable || !gtids.containsAll(purged)) {
        table.endHistory(
            point + "\n" + executed, "the binlog lacks the last transaction that was read");
        continue;
      }
      table.verifySchema(session);
      if (gtids.countGtids() < startCount) {
        start = gtids;
        startCount = gtids.countGtids();
      }
    }
    BinlogStream stream =
        BinlogStream.openStream(Session.openSession(options, session.getHost()), start);
    return new Feed(
        session,
        stream,
        new TransactionRouter(start, tables.values(), count -> maxLoggedRowCount += count),
        executed,
        resetCount,
        serverRun);
  }

  /** Both terms are as of the start of the statement, so their difference is constant. */
  private static String readStartTime(Session session) throws IOException {
    return session
        .queryRows(
            "SELECT UNIX_TIMESTAMP() - VARIABLE_VALUE FROM performance_schema.global_status"
                + " WHERE VARIABLE_NAME = 'Uptime'")
        .toString();
  }

  /** Only a source's commit times are used. */
  private void measureClock(Feed current) throws IOException {
    if (hosts.requiresPrimary()) {
      long startMillis = System.currentTimeMillis();
      String millis =
          current
              .session
              .queryRows("SELECT FLOOR(UNIX_TIMESTAMP(NOW(3)) * 1000)")
              .getFirst()
              .getFirst();
      current.router.setClockLead(ClockLead.measureLead(Long.parseLong(millis), startMillis));
    }
  }

  private static String readResetCount(Session session) throws IOException {
    return session.queryRows("SHOW GLOBAL STATUS LIKE 'Com_reset'").getFirst().getLast();
  }

  private void closeFeed() {
    if (feed != null) {
      feed.stream.close();
      feed.router.abortTransaction();
      LogPoint point = feed.router.createPoint();
      tables.values().forEach(table -> table.suspendAt(point));
      feed = null;
    }
  }

  private boolean readEvents(Feed current, LogOffset end, RowSink sink, Duration timeout)
      throws IOException {
    BinlogStream.Listener listener = current.router.createListener(sink);
    long startNanos = System.nanoTime();
    long previousNanos = startNanos;
    while (current.stream.getOffset().isBefore(end)) {
      LogOffset previous = current.stream.getOffset();
      try {
        current.stream.readEvent(listener);
      } catch (DamagedLogException e) {
        throw abandonFeed(current, String.valueOf(e.getMessage()));
      }
      long nowNanos = System.nanoTime();
      // After a reset, the server may send heartbeats from a file that it has deleted.
      current.stalledNanos =
          previous.isBefore(current.stream.getOffset())
              ? 0
              : current.stalledNanos + nowNanos - previousNanos;
      previousNanos = nowNanos;
      if (current.stalledNanos > Session.READ_TIMEOUT.toNanos()) {
        throw new IOException("the binlog stream stays at %s, before %s".formatted(previous, end));
      }
      if (nowNanos - startNanos > timeout.toNanos() && current.stream.getOffset().isBefore(end)) {
        return false;
      }
    }
    return true;
  }

  private void completeRead(Feed current, RowSink sink) throws IOException {
    // The end of the binlog is never inside a transaction.
    current.router.commitTransaction();
    if (!current.router.getGtids().containsAll(current.executed)) {
      throw abandonFeed(current, "gtid_executed has transactions that the binlog lacks");
    }
    for (FollowedTable table : tables.values()) {
      LogPoint point = table.getResumePoint();
      if (point != null) {
        table.endHistory(
            point + "\n" + createPoint(), "the binlog has diverged from the one that was read");
      }
      table.completeScan(current.router.getPosition(), sink);
    }
  }

  /** Makes the next stream start at the end of the binlog, with new histories. */
  private IOException abandonFeed(Feed current, String cause) {
    current.stream.close();
    feed = null;
    tables.values().forEach(table -> table.endHistory(current.executed.toString(), cause));
    return new IOException(cause);
  }

  private boolean waitUntilVisible(Session session, FollowedTable table) throws IOException {
    Feed current = requireNonNull(feed);
    return current.visibility.waitUntilVisible(
        session, current.executed, table.getRequiredPosition());
  }

  private @Nullable FollowedTable chooseTable(@Nullable FollowedTable scrubbed) {
    boolean canStart =
        tables.values().stream()
                .filter(table -> table.isInSnapshot() && table.findFailure().isEmpty())
                .count()
            < MAX_SNAPSHOT_COUNT;
    return tables.values().stream()
        .filter(table -> table.hasSnapshotWork() && (canStart || table.isInSnapshot()))
        .min(Comparator.comparingLong(FollowedTable::countScannedBytes))
        .orElse(
            scrubbed != null && scrubbed.hasScrubPages() && scrubbed.findFailure().isEmpty()
                ? scrubbed
                : null);
  }

  private boolean waitForBudget(long deadlineNanos, boolean isFirst) {
    LockSupport.parkNanos(Math.min(budget.getDelayNanos(), deadlineNanos - System.nanoTime()));
    return !budget.isExhausted() && (isFirst || deadlineNanos - System.nanoTime() > 0);
  }
}
