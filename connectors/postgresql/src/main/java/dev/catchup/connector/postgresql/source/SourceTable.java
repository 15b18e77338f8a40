package dev.catchup.connector.postgresql.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.feed.SchemaCache;
import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.InitialValues;
import dev.catchup.connector.postgresql.table.SchemaSignature;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.support.pacing.Backoff;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.Head;
import dev.catchup.spi.source.HeadCondition;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEvent;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One shard of a {@link PostgresSourceReader}. A failure of its table stays with it: its steps are
 * skipped until a delay has passed, while its channel keeps the changes.
 */
final class SourceTable {
  /** A part of a read that may fail for this table alone. */
  interface Step {
    void run(SourceListener listener) throws SQLException, IOException;
  }

  /** A follower that has started, with what belongs to it. */
  private record Feed(
      TableFollower follower, SourceScrubSchedule scrubSchedule, TokenCache tokens) {}

  private final ShardId shard;
  private final TableLocation location;
  private final ScrubPolicy scrubPolicy;
  private final FeedStarter starter;
  private final AtomicReference<InitialValues> initialValues;
  private final SchemaCache schemaCache = new SchemaCache();
  private Backoff retryBackoff = new Backoff();
  private @Nullable TableSession session;
  private @Nullable SourceBatch batch;
  private @Nullable Feed feed;
  private @Nullable IOException failure;
  private boolean hasSynchronized;

  /** As stated to the sink; it changes when the primary of a standby restarts. */
  private String primaryDatabaseId = "";

  /** Whether the last read has delivered all changes through its head. */
  private boolean isAtHead;

  /** The position of the last checkpoint that the agent has acknowledged. */
  private long checkpointPosition;

  /** The token with which the agent would resume after a crash; null if it has none. */
  private @Nullable ResumeToken checkpointToken;

  private boolean hasSwitchedPublication;

  /**
   * Lasts until the next head, since a follower may resume from a point that precedes the request.
   */
  private boolean isVerificationRequested;

  SourceTable(
      ShardId shard,
      TableLocation location,
      ScrubPolicy scrubPolicy,
      @Nullable ResumePoint resumePoint,
      AtomicReference<InitialValues> initialValues) {
    this.initialValues = initialValues;
    this.shard = shard;
    this.location = location;
    this.scrubPolicy = scrubPolicy;
    starter = new FeedStarter(scrubPolicy, resumePoint, initialValues);
    checkpointToken = resumePoint == null ? null : ResumeToken.parseToken(resumePoint.token());
  }

  ShardId getShard() {
    return shard;
  }

  TableLocation getLocation() {
    return location;
  }

  SchemaCache getSchemaCache() {
    return schemaCache;
  }

  FeedStarter getStarter() {
    return starter;
  }

  /** Returns the failure of the present read, or an earlier one whose delay has not passed. */
  @Nullable IOException getFailure() {
    return failure;
  }

  boolean hasFailed() {
    return failure != null;
  }

  boolean hasFollower() {
    return feed != null;
  }

  boolean isFollowing() {
    return feed != null && failure == null;
  }

  boolean isStarting() {
    return feed == null && failure == null;
  }

  /** Returns whether another agent should wait for this one's state, rather than scan too. */
  boolean needsSnapshotLock() {
    return !hasSynchronized && failure == null;
  }

  /** Returns the position through which the slot may drop its WAL, as far as this shard goes. */
  long getReleasablePosition() {
    return Math.max(checkpointPosition, starter.getStartPosition());
  }

  long getCheckpointPosition() {
    return checkpointPosition;
  }

  /**
   * Returns whether all that was delivered ends with a head, from which a later session resumes.
   */
  boolean canSuspend() {
    return hasSynchronized
        && findScrubSchedule().isPresent()
        && !hasUnsavedPublication()
        && !hasUnsavedInitialValues();
  }

  /** Returns the scrub of a shard that the last read has synchronized. */
  Optional<SourceScrubSchedule> findScrubSchedule() {
    return Optional.ofNullable(feed)
        .filter(current -> isAtHead && failure == null && !current.follower().needsVerification())
        .map(Feed::scrubSchedule);
  }

  void beginRead(SourceBatch newBatch) {
    batch = newBatch;
    failure = retryBackoff.findFailure().orElse(null);
    if (failure == null && feed == null && starter.findResumePosition().isEmpty()) {
      failure = location.backoff().findFailure().orElse(null);
    }
  }

  void joinSession(ServerSession server) {
    primaryDatabaseId = server.getPrimaryDatabaseId();
    session = new TableSession(server, location, this::selectAndRecordColumns, false, schemaCache);
  }

  /** Joins a session in which another reader follows this table, and begins with a snapshot. */
  void joinBackfillSession(ServerSession server) {
    primaryDatabaseId = server.getPrimaryDatabaseId();
    session =
        new TableSession(
            server,
            location,
            schema -> initialValues.get().selectColumns(schema),
            true,
            schemaCache);
    starter.skipToSnapshot();
  }

  /** Runs {@code step} unless the table has failed, and records its failure. */
  void runStep(Step step) throws InterruptedIOException {
    if (failure != null) {
      return;
    }
    long startNanos = System.nanoTime();
    try {
      step.run(
          new SourceListener(
              requireNonNull(batch).getShard(shard),
              requireNonNull(session),
              starter.getHorizon()));
    } catch (SQLException | IOException e) {
      Database.checkInterrupt();
      failure = retryBackoff.recordFailure(startNanos, describeFailure(e));
      if (e instanceof SnapshotRequiredException && feed != null && feed.follower().hasDamage()) {
        requireNonNull(batch).getShard(shard).addEvent(new SourceEvent.Contradiction());
      }
      if (feed == null
          || !feed.follower().hasFinishedSnapshot()
          || e instanceof SnapshotRequiredException) {
        stopFollowing(e instanceof SnapshotRequiredException);
      } else if (e instanceof ConfigurationMismatchException) {
        feed.follower().requireVerification();
      }
    }
  }

  void tryResume() throws InterruptedIOException {
    runStep(listener -> setFollower(starter.tryResume(listener)));
  }

  void continueTransfer() throws InterruptedIOException {
    runStep(listener -> setFollower(starter.continueTransfer(listener)));
  }

  void continueSnapshot(Duration timeout) throws InterruptedIOException {
    runStep(listener -> setFollower(starter.continueSnapshot(timeout, listener)));
  }

  /** Returns false if the channel has more messages. */
  boolean applyMessages() throws InterruptedIOException {
    boolean[] isEmpty = {true};
    runStep(
        listener ->
            isEmpty[0] =
                feed == null
                    ? starter.applyMessages(listener)
                    : feed.follower().getFeed().applyMessages(listener));
    return isEmpty[0];
  }

  /**
   * Checks, without waiting for the feed, whether the rows are those at the head of {@code status}.
   */
  void finishChanges(ServerStatus status) throws InterruptedIOException {
    isAtHead = false;
    runStep(
        listener -> {
          TableFollower follower = getFollower();
          follower.checkDamage();
          isAtHead =
              follower.finishSnapshot(Duration.ZERO, listener)
                  && follower.getFeed().readToHead(status, Duration.ZERO, listener);
        });
  }

  /** See {@link TableFollower#finishRead}. */
  void checkSchema(@Nullable String catalogVersion) throws InterruptedIOException {
    runStep(
        listener -> {
          schemaCache.setPresentVersion(catalogVersion);
          try {
            getFollower().finishRead(catalogVersion, listener);
          } finally {
            schemaCache.setPresentVersion(null);
          }
          String databaseId = listener.session().getServer().getPrimaryDatabaseId();
          if (!databaseId.equals(primaryDatabaseId)) {
            listener.changeColumns(
                getFollower().getSchema(), new SchemaSignature.Difference(Set.of(), Set.of()));
            primaryDatabaseId = databaseId;
          }
        });
  }

  /** See {@link dev.catchup.spi.source.ShardVerification}. */
  void requestVerification() {
    isVerificationRequested = true;
    if (feed != null) {
      feed.follower().requireVerification();
    }
  }

  boolean needsVerification() {
    return feed != null && feed.follower().needsVerification();
  }

  /** States the head, unless it must wait for a verification beyond {@code deadlineNanos}. */
  void synchronizeShard(ServerStatus status, long requestedNanos, long deadlineNanos)
      throws InterruptedIOException {
    runStep(
        listener -> {
          Feed current = requireNonNull(feed);
          if (isAtHead && current.scrubSchedule().continueVerification(deadlineNanos, listener)) {
            // The feed stops at the head, at the end of the transaction that spans it, or before
            // the unflushed record that spans it. Its position is a record boundary in each case.
            long head = current.follower().getFeed().getPosition();
            String horizon = listener.horizon().advanceHorizon(head, status);
            String token =
                current.tokens().formatToken(horizon, current.follower(), requestedNanos);
            String scrubProblem = current.scrubSchedule().findProblem();
            List<HeadCondition> conditions =
                List.of(
                    new HeadCondition.UnloggedChanges(current.follower().getChangePositions()),
                    new HeadCondition.Scrubbed(
                        current.scrubSchedule().getPeriod(),
                        scrubProblem,
                        current.follower().getVerifiedTimeMillis()));
            listener.shard().addEvent(new Head(head, requestedNanos, token, conditions));
            hasSynchronized = true;
            isVerificationRequested = false;
            if (hasUnsavedPublication() || hasUnsavedInitialValues()) {
              listener.shard().addEvent(new SourceEvent.CheckpointRequest());
            }
          }
        });
  }

  /** Returns whether a resumption after a crash would still need the former publication. */
  boolean hasUnsavedPublication() {
    return hasSwitchedPublication
        && isFollowingDurableSlot()
        && (checkpointToken == null
            || !checkpointToken.publication().equals(getFollower().getSchema().publication()));
  }

  void acknowledgeCheckpoint(ResumePoint point) {
    checkpointToken = ResumeToken.parseToken(point.token());
    if (feed != null
        && point.historyId().equals(starter.getHorizon().getHistoryId())
        && point.position() <= feed.follower().getResumePosition()) {
      checkpointPosition = Math.max(checkpointPosition, point.position());
    }
  }

  boolean hasDelivered(long position) {
    return feed != null && feed.follower().getResumePosition() >= position;
  }

  /** Stops following. The next session resumes under the publication of {@code newSchema}. */
  void switchPublication(TableSchema newSchema) {
    TableFollower follower = getFollower();
    stopFollowing(false);
    starter.switchPublication(follower, newSchema);
    hasSwitchedPublication = true;
  }

  /** Remembers where the next session continues. That one tries the table at once. */
  void leaveSession(boolean isSnapshotRequired) {
    stopFollowing(isSnapshotRequired);
    retryBackoff = new Backoff();
    session = null;
  }

  /** After a rewrite, only a checkpoint has the initial values. */
  private boolean hasUnsavedInitialValues() {
    return isFollowingDurableSlot()
        && checkpointToken != null
        && !checkpointToken.initialValues().equals(initialValues.get());
  }

  private boolean isFollowingDurableSlot() {
    return isFollowing() && requireNonNull(session).getServer().getSlot().isDurable();
  }

  private TableSchema selectAndRecordColumns(TableSchema schema) {
    TableSchema selected = initialValues.get().selectColumns(schema);
    initialValues.set(InitialValues.collectValues(selected));
    return selected;
  }

  private TableFollower getFollower() {
    return requireNonNull(feed).follower();
  }

  private void setFollower(@Nullable TableFollower follower) {
    if (follower != null) {
      feed = new Feed(follower, new SourceScrubSchedule(follower, scrubPolicy), new TokenCache());
      // A follower that has not finished a snapshot is reading all rows anyway.
      if (isVerificationRequested && follower.hasFinishedSnapshot()) {
        follower.requireVerification();
      }
    }
  }

  private void stopFollowing(boolean isSnapshotRequired) {
    starter.restart(feed == null ? null : feed.follower(), isSnapshotRequired);
    if (feed != null) {
      feed.follower().close();
      feed = null;
    }
    hasSynchronized = false;
    isAtHead = false;
    checkpointPosition = 0;
  }

  private IOException describeFailure(Exception cause) {
    return switch (cause) {
      case SQLException e -> Database.convertException(e);
      case SnapshotRequiredException _ ->
          new IOException(
              "reading table %s again, because %s".formatted(location.name(), cause.getMessage()),
              cause);
      default -> (IOException) cause;
    };
  }
}
