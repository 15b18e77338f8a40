package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.follow.FollowerState;
import dev.catchup.connector.postgresql.follow.SlotLostException;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.server.SlotCatalog;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ReadBudget;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceSink;
import dev.catchup.spi.TransferResult;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Starts a source's follower in the way that keeps the most history:
 *
 * <ol>
 *   <li>after the agent's own resume point, if its durable slot still has every commit above that;
 *   <li>after another agent's state, which is newer than a slot that is created for it;
 *   <li>with a snapshot.
 * </ol>
 */
final class FeedStarter {
  /** Empty for a reader that must leave no slot. */
  private final String durableReaderName;

  private final ReadBudget budget;
  private @Nullable SnapshotLock heldLock;
  private TransactionHorizon horizon;
  private @Nullable ResumePoint resumePoint;
  private boolean needsNewSlot;

  /** Set by damage, which another agent's state has too. */
  private boolean needsSnapshot;

  /** The position of the slot that the session has created while a transfer is pending. */
  private long slotPosition = Positions.NONE;

  FeedStarter(String durableReaderName, ReadBudget budget, @Nullable ResumePoint resumePoint) {
    this.budget = budget;
    this.durableReaderName = durableReaderName;
    this.resumePoint = resumePoint;
    horizon = new TransactionHorizon(resumePoint);
  }

  TransactionHorizon getHorizon() {
    return horizon;
  }

  /**
   * Returns null while a transfer or another agent's snapshot is pending; the caller repeats the
   * call with the same session.
   */
  @Nullable TableFollower startFollower(TableSession session, SourceSink sink)
      throws SQLException, IOException {
    if (slotPosition == Positions.NONE) {
      TableFollower follower = resumeOrCreateSlot(session, sink);
      if (follower != null || slotPosition == Positions.NONE) {
        return follower;
      }
    }
    if (!needsSnapshot) {
      String historyId = session.formatHistoryId(session.readSchema(""));
      TransferResult result = sink.requestTransfer(SourceListener.SHARD, historyId, slotPosition);
      if (result instanceof TransferResult.Pending) {
        session.sendHeartbeat();
        return null;
      }
      if (result instanceof TransferResult.Completed(ResumePoint point)) {
        resumePoint = point;
        horizon = new TransactionHorizon(point);
        TableFollower follower = tryResume(session, sink, slotPosition);
        if (follower != null) {
          return follower;
        }
      }
    }
    resumePoint = null;
    needsSnapshot = false;
    return TableFollower.takeSnapshot(
        session,
        slotPosition,
        new SnapshotPacer(session, budget, sink),
        new SourceListener(sink, session, horizon));
  }

  /** Lets the next agent start, now that this one has a state to transfer. */
  void releaseLock() throws SQLException {
    if (heldLock != null) {
      heldLock.unlock();
      heldLock = null;
    }
  }

  /** Remembers where the next session continues. {@code follower} is null if none was started. */
  void recordFailure(@Nullable TableFollower follower, Exception cause) {
    heldLock = null;
    slotPosition = Positions.NONE;
    needsNewSlot |= cause instanceof SlotLostException || isUnreadableSlot(cause);
    needsSnapshot |= cause instanceof SnapshotRequiredException;
    if (needsSnapshot) {
      resumePoint = null;
    } else if (follower != null && follower.hasFinishedSnapshot()) {
      resumePoint =
          new ResumePoint(
              horizon.getHistoryId(),
              follower.getResumePosition(),
              ResumeToken.formatToken(horizon.formatHorizon(), follower));
    }
  }

  /** Returns null after it has created a slot, or while another agent holds the lock. */
  private @Nullable TableFollower resumeOrCreateSlot(TableSession session, SourceSink sink)
      throws SQLException, IOException {
    Connection connection = session.getConnection();
    String durableName = null;
    if (!durableReaderName.isEmpty()) {
      String name =
          SlotCatalog.deriveDurableName(connection, durableReaderName, session.getTable().name());
      OptionalLong confirmedPosition = SlotCatalog.acquireSlot(connection, name);
      // Without the server's bound, the slot of a dead agent would fill the disk.
      durableName = session.getSettings().boundsSlots() ? name : null;
      if (confirmedPosition.isPresent() && durableName != null && !needsNewSlot) {
        session.getSlot().adoptSlot(name);
        TableFollower follower = tryResume(session, sink, confirmedPosition.getAsLong());
        if (follower != null) {
          return follower;
        }
      }
      SlotCatalog.dropSlot(connection, name);
    }
    SnapshotLock lock = SnapshotLock.createLock(session, !durableReaderName.isEmpty());
    if (!lock.tryLock()) {
      session.sendHeartbeat();
      sink.markRebuilding(
          SourceListener.SHARD,
          "it waits while another source agent reads table %s; the source's option %s limits the speed"
              .formatted(session.getTable().name(), ReadBudget.OPTION_NAME));
      return null;
    }
    heldLock = lock;
    needsNewSlot = false;
    slotPosition = session.getSlot().createSlot(durableName, connection);
    return null;
  }

  /** Returns null unless the resume point fits the table and a slot at {@code minPosition}. */
  private @Nullable TableFollower tryResume(TableSession session, SourceSink sink, long minPosition)
      throws SQLException, IOException {
    ResumePoint point = resumePoint;
    if (point == null) {
      return null;
    }
    ResumeToken token = ResumeToken.parseToken(point.token());
    FollowerState state = token.state();
    TableSchema schema = session.readSchema(token.publication());
    // The server would skip to the slot's position without an error.
    if (state == null
        || point.position() < minPosition
        || point.position() > session.readStatus().head()
        || !point.historyId().equals(session.formatHistoryId(schema))
        || !state.schema().hasSameFeed(schema)) {
      return null;
    }
    new SourceListener(sink, session, horizon)
        .changeColumns(schema, state.schema().compareColumns(schema));
    return TableFollower.resumeFeed(session, schema, point.position(), state);
  }

  /**
   * Returns whether the server would fail at the same point of the slot again: it was invalidated
   * (class 55), its WAL is missing (58) or damaged (XX), or the publication did not exist (42704).
   */
  private static boolean isUnreadableSlot(Exception cause) {
    return cause instanceof SQLException exception
        && String.valueOf(exception.getSQLState()).matches("55000|58...|XX...|42704");
  }
}
