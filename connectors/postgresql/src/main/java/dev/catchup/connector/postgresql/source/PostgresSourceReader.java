package dev.catchup.connector.postgresql.source;

import static dev.catchup.connector.postgresql.source.SourceListener.SHARD;

import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.follow.SlotLostException;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.server.SlotCatalog;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import dev.catchup.spi.SourceSink;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Delivers one table of a primary as shard 0. A position is the end LSN of a commit. */
final class PostgresSourceReader implements SourceReader {
  /** A follower that has started, with what belongs to it. */
  private record Feed(TableFollower follower, SourceScrubSchedule scrubSchedule) {}

  private final TableLocation table;
  private final ScrubPolicy scrubPolicy;
  private final FeedStarter starter;
  private @Nullable TableSession session;
  private @Nullable Feed feed;

  /** The position through which the slot may drop its WAL. */
  private long releasedPosition;

  PostgresSourceReader(TableLocation table, ScrubPolicy scrubPolicy, FeedStarter starter) {
    this.table = table;
    this.scrubPolicy = scrubPolicy;
    this.starter = starter;
  }

  @Override
  public void readEntries(SourceSink sink, Duration timeout) throws IOException {
    try {
      readTable(sink, timeout);
    } catch (SQLException | IOException e) {
      throw handleFailure(e);
    }
  }

  @Override
  public void acknowledge(int shard, ResumePoint point) throws IOException {
    if (session == null
        || feed == null
        || !session.getSlot().isDurable()
        || !point.historyId().equals(starter.getHorizon().getHistoryId())
        || point.position() <= releasedPosition
        || point.position() > feed.follower().getResumePosition()) {
      return;
    }
    try {
      session.getSlot().releaseWal(point.position());
      releasedPosition = point.position();
    } catch (SQLException e) {
      throw handleFailure(e);
    }
  }

  @Override
  public void close() {
    if (feed != null) {
      feed.follower().close();
      feed = null;
    }
    if (session != null) {
      session.close();
      session = null;
    }
  }

  private void readTable(SourceSink sink, Duration timeout) throws SQLException, IOException {
    if (session == null) {
      session = TableSession.openSession(table, TableSchema::selectPublishedColumns);
    }
    if (feed == null) {
      TableFollower follower = starter.startFollower(session, sink);
      if (follower == null) {
        return;
      }
      feed = new Feed(follower, new SourceScrubSchedule(follower, scrubPolicy));
      releasedPosition = 0;
    }
    TableFollower follower = feed.follower();
    SourceListener listener = new SourceListener(sink, session, starter.getHorizon());
    if (follower.finishSnapshot(timeout, listener) && readToHead(feed, timeout, listener)) {
      starter.releaseLock();
      feed.scrubSchedule().continueScrub(listener);
    } else if (follower.getFeed().isWaitingForVisibility()) {
      sink.markUnavailable(
          SHARD, "a commit is not visible yet; it may wait for a synchronous standby");
    }
  }

  /** Returns false unless the shard is synchronized. */
  private boolean readToHead(Feed current, Duration timeout, SourceListener listener)
      throws SQLException, IOException {
    TableFollower follower = current.follower();
    follower.getEarlierValues().beginRead();
    long requestedNanos = System.nanoTime();
    ServerStatus status = follower.readStatus();
    boolean isAtHead = follower.readChanges(status, timeout, listener);
    follower.getEarlierValues().endRead();
    if (!isAtHead || !current.scrubSchedule().finishVerification(timeout, listener)) {
      return false;
    }
    // The feed stops at the head, at the end of the transaction that spans it, or before the
    // unflushed record that spans it. Its position is a record boundary in each case.
    long head = follower.getFeed().getPosition();
    String token =
        ResumeToken.formatToken(listener.horizon().advanceHorizon(head, status), follower);
    listener.sink().markSynchronized(SHARD, head, requestedNanos, token);
    reportRetention(
        listener.session(),
        listener.sink(),
        head - Math.max(releasedPosition, status.slotPosition()));
    return true;
  }

  /** Asks for a checkpoint long before either limit on the slot's WAL is reached. */
  private void reportRetention(TableSession current, SourceSink sink, long unreleasedByteCount)
      throws SQLException {
    sink.setRetainedByteCount(SHARD, SlotCatalog.readMaxRetainedByteCount(current.getConnection()));
    long maxMib = current.getMaxWalMib();
    if (current.getSlot().isDurable() && unreleasedByteCount >> 20 >= Math.max(1, maxMib / 4)) {
      sink.requestCheckpoint(SHARD);
    }
  }

  private IOException handleFailure(Exception cause) {
    starter.recordFailure(feed == null ? null : feed.follower(), cause);
    close();
    return switch (cause) {
      case SQLException e -> Database.convertException(e);
      case SnapshotRequiredException _, SlotLostException _ ->
          new IOException(
              "reading table %s again, because %s".formatted(table.name(), cause.getMessage()),
              cause);
      default -> (IOException) cause;
    };
  }
}
