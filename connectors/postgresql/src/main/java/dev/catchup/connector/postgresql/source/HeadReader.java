package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.stream.BacklogPacer;
import dev.catchup.connector.postgresql.stream.FeedRouter;
import dev.catchup.connector.support.pacing.PacingClock;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEvent;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the heads of one session, and its feed up to each of them. */
final class HeadReader {
  /** A head that is requested this long after the last one has a backlog before it. */
  private static final long BACKLOG_NANOS = Duration.ofMillis(300).toNanos();

  /** A head that the feed has not reached, and where the feed was when it was requested. */
  private record Target(SharedFeed.Head head, long startPosition, boolean isBacklog) {}

  private final ServerSession server;
  private final TableGroup group;
  private final PacingClock clock;
  private final BacklogPacer pacer;

  /** Null unless the tables are read from a standby. */
  private final @Nullable PrimaryHead primaryHead;

  private @Nullable Target target;
  private long lastRequestNanos;

  HeadReader(
      ServerSession server,
      TableGroup group,
      ScrubPolicy policy,
      @Nullable PrimaryHead primaryHead) {
    this.server = server;
    this.group = group;
    this.primaryHead = primaryHead;
    clock = policy.getClock();
    pacer = new BacklogPacer(policy.getBudget(), clock);
    lastRequestNanos = clock.readNanos() - BACKLOG_NANOS;
  }

  /**
   * Reads towards a new head, or the one that the last call did not reach, and returns it.
   *
   * @param mayPace false if the caller wants the head at once
   */
  SharedFeed.Head readFeed(SourceBatch batch, Duration timeout, boolean mayPace)
      throws SQLException, IOException {
    server.getEarlierValues().beginRead();
    FeedRouter router = server.getRouter();
    Target current = target == null ? requestHead(timeout) : target;
    ServerStatus status = current.head().status();
    ServerStatus latestStatus = target == null ? status : server.checkSlot();
    router.setPacer(mayPace && current.isBacklog() && canPace(latestStatus) ? pacer : null);
    boolean isReached =
        router.readToHead(status, System.nanoTime() + timeout.toNanos(), group::applyMessages);
    router.setPacer(null);
    target = isReached || router.isAtHead(status) ? null : current;
    if (target != null) {
      long totalByteCount = Math.max(1, status.head() - current.startPosition());
      long doneByteCount = Math.min(totalByteCount, router.getPosition() - current.startPosition());
      group.addEvent(
          batch, SourceTable::isFollowing, new SourceEvent.Backlog(doneByteCount, totalByteCount));
    }
    return current.head();
  }

  private Target requestHead(Duration timeout) throws SQLException, IOException {
    boolean isBacklog = clock.readNanos() - lastRequestNanos >= BACKLOG_NANOS;
    pacer.beginBacklog();
    lastRequestNanos = clock.readNanos();
    long requestedNanos = System.nanoTime();
    Optional<String> standbyProblem =
        primaryHead == null
            ? Optional.empty()
            : primaryHead.awaitReplay(server, requestedNanos + timeout.toNanos() / 2);
    return new Target(
        new SharedFeed.Head(server, server.checkSlot(), requestedNanos, standbyProblem),
        server.getRouter().getPosition(),
        isBacklog);
  }

  /**
   * Returns false if the WAL that is written during a paced catch-up could cost the slot, or while
   * the feed only repeats what every table has.
   */
  private boolean canPace(ServerStatus status) {
    long position = server.getRouter().getPosition();
    long finalByteCount = 2 * status.head() - status.slotPosition() - position;
    return finalByteCount >> 20 < server.getMaxWalMib() / 2
        && group.tables().stream().anyMatch(table -> !table.hasDelivered(position + 1));
  }
}
