package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.follow.FollowerState;
import dev.catchup.connector.postgresql.follow.PendingSnapshot;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.stream.FeedRouter;
import dev.catchup.connector.postgresql.stream.TableChannel;
import dev.catchup.connector.postgresql.table.InitialValues;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.Positions;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.TransferResult;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Starts the follower of one shard in the way that keeps the most history:
 *
 * <ol>
 *   <li>after the agent's own resume point, if the feed still has every commit above that;
 *   <li>after another agent's state, which is newer than a channel that is opened for it;
 *   <li>with a snapshot.
 * </ol>
 */
final class FeedStarter {
  private enum Phase {
    RESUMPTION,
    TRANSFER,
    SNAPSHOT
  }

  private final ScrubPolicy policy;
  private final AtomicReference<InitialValues> initialValues;
  private TransactionHorizon horizon;
  private @Nullable ResumePoint resumePoint;

  /** Whether this reader's own follower has left {@link #resumePoint}. */
  private boolean isOwnPoint;

  private Phase firstPhase = Phase.RESUMPTION;
  private Phase phase = firstPhase;

  /** Set by damage, which another agent's state has too. */
  private boolean needsSnapshot;

  /** Collects the changes while a transfer is pending. */
  private @Nullable TableChannel transferChannel;

  private @Nullable PendingSnapshot snapshot;
  private @Nullable SnapshotPacer pacer;

  /** The slot must keep the commits above it until the shard has a checkpoint. */
  private long startPosition = Positions.MAX;

  FeedStarter(
      ScrubPolicy policy,
      @Nullable ResumePoint resumePoint,
      AtomicReference<InitialValues> initialValues) {
    this.initialValues = initialValues;
    this.policy = policy;
    this.resumePoint = resumePoint;
    horizon = new TransactionHorizon(resumePoint);
  }

  TransactionHorizon getHorizon() {
    return horizon;
  }

  OptionalLong findResumePosition() {
    return resumePoint == null ? OptionalLong.empty() : OptionalLong.of(resumePoint.position());
  }

  /** Returns empty unless the point is from the run of the server that {@code databaseId} names. */
  OptionalLong findResumePosition(String databaseId) {
    FollowerState state =
        resumePoint == null ? null : ResumeToken.parseToken(resumePoint.token()).state();
    return state != null && state.databaseId().equals(databaseId)
        ? findResumePosition()
        : OptionalLong.empty();
  }

  /** Follows {@link #restart}; {@code point} is null if the agent has no state. */
  void setResumePoint(@Nullable ResumePoint point) {
    resumePoint = point;
    isOwnPoint = false;
    horizon = new TransactionHorizon(point);
  }

  Optional<String> findResumePublication() {
    return Optional.ofNullable(resumePoint)
        .map(point -> ResumeToken.parseToken(point.token()).publication());
  }

  /** Keeps the slot's commits for a resumption in a later session. */
  void deferResumption() {
    startPosition = 0;
  }

  /** Returns {@link Positions#MAX} while the shard needs nothing of the slot. */
  long getStartPosition() {
    return startPosition;
  }

  boolean isWaitingForSnapshot() {
    return phase == Phase.SNAPSHOT;
  }

  /** Makes this and each later start take a snapshot. */
  void skipToSnapshot() {
    firstPhase = Phase.SNAPSHOT;
    phase = firstPhase;
  }

  boolean isScanning() {
    return snapshot != null;
  }

  /**
   * Checks the table, and returns null unless the agent's own resume point fits it and the feed.
   */
  @Nullable TableFollower tryResume(SourceListener listener) throws SQLException, IOException {
    if (phase != Phase.RESUMPTION) {
      return null;
    }
    TableFollower follower = resumeFeed(listener, openChannel(listener.session()));
    if (follower != null) {
      // The checkpoint on disk may be older than the resume point.
      startPosition = 0;
    }
    phase = needsSnapshot ? Phase.SNAPSHOT : Phase.TRANSFER;
    return follower;
  }

  /** Returns null while the transfer is pending, or if there is none. Needs the snapshot lock. */
  @Nullable TableFollower continueTransfer(SourceListener listener)
      throws SQLException, IOException {
    if (phase != Phase.TRANSFER) {
      return null;
    }
    TableSession session = listener.session();
    TableChannel channel = transferChannel == null ? openChannel(session) : transferChannel;
    transferChannel = channel;
    startPosition = channel.getStartPosition();
    String historyId = session.formatHistoryId(channel.getRootOid());
    TransferResult result = listener.shard().requestTransfer(historyId, startPosition);
    if (result instanceof TransferResult.Pending) {
      return null;
    }
    transferChannel = null;
    phase = Phase.SNAPSHOT;
    if (result instanceof TransferResult.Completed(ResumePoint point)) {
      setResumePoint(point);
      TableFollower follower = resumeFeed(listener, channel);
      if (follower != null) {
        return follower;
      }
    }
    channel.close();
    startPosition = Positions.MAX;
    return null;
  }

  /** Returns null if the scan needs another call. Needs the snapshot lock. */
  @Nullable TableFollower continueSnapshot(Duration timeout, SourceListener listener)
      throws SQLException, IOException {
    if (snapshot == null || pacer == null) {
      snapshot = new PendingSnapshot(listener.session());
      pacer = new SnapshotPacer(listener, policy);
      resumePoint = null;
      needsSnapshot = false;
    }
    pacer.setListener(listener);
    TableFollower follower = snapshot.continueSnapshot(timeout, pacer, listener);
    if (follower != null) {
      // The first checkpoint follows all that the channel has.
      startPosition = listener.session().getServer().getRouter().getPosition();
      snapshot.close();
      snapshot = null;
    }
    return follower;
  }

  /** See {@link PendingSnapshot#applyMessages}. */
  boolean applyMessages(SourceListener listener) throws SQLException, IOException {
    return snapshot == null || snapshot.applyMessages(listener);
  }

  /**
   * Begins again with the next call, after a failure.
   *
   * @param follower null if none was started
   */
  void restart(@Nullable TableFollower follower, boolean isSnapshotRequired) {
    if (transferChannel != null) {
      transferChannel.close();
      transferChannel = null;
    }
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
    phase = firstPhase;
    startPosition = Positions.MAX;
    needsSnapshot |= isSnapshotRequired;
    if (needsSnapshot) {
      resumePoint = null;
    } else if (follower != null && follower.hasFinishedSnapshot()) {
      isOwnPoint = true;
      resumePoint =
          new ResumePoint(
              horizon.getHistoryId(),
              follower.getResumePosition(),
              ResumeToken.formatToken(horizon.formatHorizon(), follower));
    }
  }

  /**
   * Follows {@link #restart}, so that the feed resumes under the publication of {@code newSchema}.
   */
  void switchPublication(TableFollower follower, TableSchema newSchema) {
    TableSchema schema = follower.getSchema().withPublicationOf(newSchema);
    String token =
        ResumeToken.formatToken(
            horizon.formatHorizon(), schema, follower.createState().withPublicationOf(schema));
    resumePoint = new ResumePoint(horizon.getHistoryId(), follower.getResumePosition(), token);
  }

  private TableChannel openChannel(TableSession session) throws SQLException, IOException {
    return session.openChannel(session.readSchema(findResumePublication().orElse("")));
  }

  /** Closes {@code channel} and returns null, unless the resume point fits it and the table. */
  private @Nullable TableFollower resumeFeed(SourceListener listener, TableChannel channel)
      throws SQLException, IOException {
    TableFollower follower = null;
    try {
      TableSession session = listener.session();
      ResumePoint point = resumePoint;
      // The server would skip to the slot's position without an error.
      if (point == null
          || point.position() < channel.getStartPosition()
          || !point.historyId().equals(session.formatHistoryId(channel.getRootOid()))
          || point.position() > session.readStatus().head()) {
        // The slot may be replaced before a later attempt, and then no longer reveals a restore.
        isOwnPoint = false;
        return null;
      }
      ResumeToken token = ResumeToken.parseToken(point.token());
      FollowerState state = token.state();
      initialValues.set(token.initialValues());
      FeedRouter router = channel.getRouter();
      if (phase == Phase.RESUMPTION && state != null && router.getPublication().isEmpty()) {
        // Only the former publication continues the history; see PublicationSwitch.
        TableSchema formerSchema = session.readSchema(token.publication());
        if (state.hasSameFeed(formerSchema)) {
          router.requirePublication(formerSchema);
        }
      }
      TableSchema schema = session.readFeedSchema(token.publication());
      if (state != null && state.hasSameFeed(schema)) {
        listener.changeColumns(schema, state.schema().compareColumns(schema));
        follower =
            TableFollower.resumeFeed(session, channel, schema, point.position(), state, isOwnPoint);
      }
      return follower;
    } finally {
      if (follower == null) {
        channel.close();
      }
    }
  }
}
