package dev.catchup.agent.source;

import dev.catchup.agent.support.Environment;
import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.audit.RoundContext;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.gap.SharedLimit;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.CopyMessage.Answer;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Refusal;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.RequiredPositions;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceShardCodec;
import dev.catchup.core.source.SourceShardWriter;
import dev.catchup.projection.SourcePaths;
import dev.catchup.protocol.SchemaCodec;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One source shard and its audit sessions, shared by its follower and by audit requests. A round
 * with many gaps releases this object's lock at intervals, so that it delays no other view.
 */
public final class FollowedShard {
  /** Identifies a session. After a move, the old and the new owner have one each. */
  public record SessionKey(String view, String agentName) {}

  /** The last head through which the shard was read. */
  private record Synchronization(long head, long requestedNanos, long timeMillis, String token) {}

  private final class Session {
    final AuditSession audit;
    final LockSlice slice = new LockSlice(FollowedShard.this, environment);
    long lastUseNanos;

    /** Whether a thread is in a call of {@code audit}; it may have released the lock. */
    boolean isBusy;

    boolean isDiscarded;

    Session(ViewPolicy policy) {
      audit = new AuditSession(getState(), policy, keyLimit, this::yieldLock);
    }

    void discard() {
      isDiscarded = true;
      audit.releaseLimits();
    }

    private boolean yieldLock() {
      boolean hasYielded = slice.yieldIfDue();
      if (isDiscarded) {
        throw new CancellationException("the session was discarded during the round");
      }
      return hasYielded;
    }
  }

  /** A request waits this long for a head that was read after it arrived. */
  private static final long SYNCHRONIZATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A shard this far behind is refused at once, so that it does not delay the rest of a batch. */
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long SESSION_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final long MAX_ENTRY_AGE_MILLIS = Duration.ofDays(3650).toMillis();

  private final SharedLimit keyLimit;
  private final Environment environment;
  private final Map<SessionKey, Session> sessions = new HashMap<>();
  private final PathUsage pathUsage = new PathUsage();
  private RequiredPositions requiredPositions = new RequiredPositions();
  private boolean isCheckpointRequested;
  private volatile boolean hasForeignDeletion;

  /** The history floor of the last checkpoint. */
  private long savedFloor = Positions.NONE;

  private @Nullable SourceShard state;
  private @Nullable Synchronization synchronization;
  private @Nullable ResumePoint restoredPoint;
  private @Nullable Problem failure;
  private @Nullable Duration compactionAge;

  /** The top-level members of the source's documents; null if the source has no schema. */
  private volatile @Nullable Set<String> memberNames;

  private volatile @Nullable SourceSchema schema;
  private volatile long retainedByteCount;

  public FollowedShard(SharedLimit keyLimit, Environment environment) {
    this.environment = environment;
    this.keyLimit = keyLimit;
  }

  public synchronized void beginHistory(SourceShard newState) {
    retainRequiredPositions(newState);
    replaceState(newState);
    hasForeignDeletion = false;
    restoredPoint = null;
    synchronization = null;
    failure = null;
  }

  public synchronized void beginSnapshot(
      SourceShard newState, long position, Set<String> newMemberNames) {
    retainRequiredPositions(newState);
    newState.beginSnapshot(position, state);
    state = null;
    beginHistory(newState);
    memberNames = newMemberNames;
  }

  /** Adopts a state that holds every entry which the reader has delivered. */
  synchronized void replaceState(SourceShard newState) {
    sessions.values().forEach(Session::discard);
    sessions.clear();
    if (state != null) {
      state.releaseMemory();
    }
    state = newState;
    isCheckpointRequested = true;
  }

  /** Adopts a checkpoint. The shard judges no copy until its reader has reached a new head. */
  synchronized void restoreState(SavedShard saved) {
    beginHistory(saved.state());
    restoredPoint = saved.resumePoint();
    saved.requiredPositions().getReportsByView().forEach(requiredPositions::addReport);
    pathUsage.addUsage(saved.pathUsage());
  }

  /**
   * Prepares for entries whose fingerprints are those of {@code projectionIds}, which are at least
   * as many as the shard's. Until {@link #changeProjections}, it ignores those that it lacks.
   */
  synchronized void retireProjections(List<Long> projectionIds) {
    List<Long> oldIds = state == null ? List.of() : state.getProjectionIds();
    invalidateProjections(
        projection -> !oldIds.get(projection).equals(projectionIds.get(projection)));
  }

  /** Requires {@link #retireProjections}, unless the shard has no sessions. Sessions continue. */
  synchronized void changeProjections(List<Long> projectionIds, ChunkPool pool) {
    if (state != null) {
      state.changeProjections(projectionIds, pool);
    }
  }

  synchronized void updateSchema(Set<String> newMemberNames, List<Integer> staleProjections) {
    memberNames = newMemberNames;
    invalidateProjections(staleProjections::contains);
  }

  /** Returns whether the shard has a state that cannot yet judge the projection at an index. */
  synchronized boolean lacksProjection(int projection, long projectionId) {
    return state != null
        && !(state.isProjectionBuilt(projection)
            && state.getProjectionIds().get(projection) == projectionId);
  }

  public synchronized void restorePosition(KeyId key) {
    getState().restorePosition(key);
  }

  /** Describes a path that the source's schema lacks. */
  Optional<String> findUnknownColumn(SourcePaths paths) {
    return Optional.ofNullable(memberNames).flatMap(paths::findUnknownColumn);
  }

  long getRetainedByteCount() {
    return retainedByteCount;
  }

  void setRetainedByteCount(long byteCount) {
    retainedByteCount = byteCount;
  }

  void setSchema(SourceSchema newSchema) {
    schema = newSchema;
  }

  /** Returns the source's schema unless it has none, or has the one with {@code fingerprint}. */
  Optional<SourceSchema> findOtherSchema(long fingerprint) {
    return Optional.ofNullable(schema)
        .filter(present -> SchemaCodec.computeFingerprint(present) != fingerprint);
  }

  PathUsage getPathUsage() {
    return pathUsage;
  }

  public void appendEntry(
      long position,
      KeyId key,
      byte[] keyBytes,
      long @Nullable [] fingerprints,
      long commitTimeMillis) {
    appendEntries(
        List.of(
            new ProjectedEntry(position, key, keyBytes, fingerprints, commitTimeMillis, Map.of())));
  }

  /** Adds a few consecutive entries, whose cache misses then overlap. */
  synchronized void appendEntries(List<ProjectedEntry> entries) {
    SourceShard target = getState();
    if (hasForeignDeletion
        && synchronization != null
        && entries.getFirst().position() == synchronization.head()) {
      // The deletion took this entry's position, which the sessions take for complete.
      Set.copyOf(sessions.keySet()).forEach(this::discardSession);
    }
    long[] keyHighs = new long[entries.size()];
    Arrays.setAll(keyHighs, index -> entries.get(index).key().high());
    target.prefetchKeys(keyHighs);
    SourceShardCodec.ClockReading now = readClocks();
    for (ProjectedEntry entry : entries) {
      target.appendEntry(
          entry.position(),
          entry.key(),
          entry.keyBytes(),
          entry.fingerprints(),
          estimateCommitNanos(entry.commitTimeMillis(), now));
      entry
          .reasonsByProjection()
          .forEach(
              (projection, reason) -> target.addUndecodableReason(entry.key(), projection, reason));
    }
  }

  synchronized void deleteAllRecords(long position, long commitTimeMillis) {
    getState().deleteAllRecords(position, estimateCommitNanos(commitTimeMillis, readClocks()));
  }

  void markForeignDeletion() {
    hasForeignDeletion = true;
  }

  boolean hasForeignDeletion() {
    return hasForeignDeletion;
  }

  public synchronized void markCompacted(long position) {
    SourceShard target = getState();
    if (synchronization == null && target.getSnapshotPosition() != Positions.NONE) {
      // A snapshot that overlapped writes hides the versions through its end.
      target.beginSnapshot(position, null);
    }
    target.markCompacted(position);
  }

  public synchronized void markSynchronized(long head, long requestedNanos, String token) {
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(environment.readNanos() - requestedNanos);
    synchronization =
        new Synchronization(head, requestedNanos, environment.readWallMillis() - ageMillis, token);
    failure = null;
    notifyAll();
  }

  public synchronized void markUnavailable(Problem problem) {
    failure = problem;
    notifyAll();
  }

  public synchronized void setCompactionAge(Duration age) {
    compactionAge = age;
  }

  synchronized boolean mayBeCompacted() {
    return compactionAge != null;
  }

  synchronized Optional<ResumePoint> findResumePoint() {
    return Optional.ofNullable(synchronization)
        .map(last -> new ResumePoint(getState().getHistoryId(), last.head(), last.token()))
        .or(() -> Optional.ofNullable(restoredPoint));
  }

  /** Returns the resume point if a head has been read, and the history reaches back to it. */
  public synchronized Optional<ResumePoint> findCheckpointPoint() {
    return findResumePoint()
        .filter(
            point -> synchronization != null && getState().getHistoryFloor() <= point.position());
  }

  synchronized Optional<Problem> findFailure() {
    return Optional.ofNullable(failure);
  }

  /** Returns false if the shard has not been read through {@code position} in time. */
  synchronized boolean waitForHead(long position, Duration timeout) throws InterruptedException {
    long deadlineNanos = environment.readNanos() + timeout.toNanos();
    while (synchronization == null || synchronization.head() < position) {
      long remainingNanos = deadlineNanos - environment.readNanos();
      if (remainingNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }

  synchronized void requestCheckpoint() {
    isCheckpointRequested = true;
  }

  /** Returns whether a checkpoint was requested, or the last one lacks history that is needed. */
  public synchronized boolean drainCheckpointRequest() {
    boolean isRequested =
        isCheckpointRequested
            || Math.max(getRequiredPosition(), getState().getHistoryFloor()) < savedFloor;
    isCheckpointRequested = false;
    return isRequested;
  }

  synchronized void setSavedFloor(long position) {
    savedFloor = position;
  }

  /** Returns the position above which a copy needs the history, on this agent or on a peer. */
  synchronized long getRequiredPosition() {
    return streamSessions()
        .mapToLong(AuditSession::getLastWatermark)
        .reduce(requiredPositions.getLowestPosition(), Math::min);
  }

  /** The caller must hold this object's lock while it uses the result. */
  RequiredPositions getRequiredPositions() {
    return requiredPositions;
  }

  /**
   * Writes a checkpoint, and releases this object's lock between the blocks of the history.
   *
   * @throws CancellationException if the shard has no state to save, or lost it meanwhile
   */
  public SourceShardWriter writeCheckpoint(CheckpointOutput output) throws IOException {
    SourceShardWriter writer;
    synchronized (this) {
      ResumePoint point =
          findCheckpointPoint()
              .orElseThrow(() -> new CancellationException("the shard has reached no head"));
      requiredPositions.writeCheckpoint(output);
      pathUsage.writeCheckpoint(output);
      writer =
          SourceShardWriter.writeIndex(
              output, getState(), point, getRequiredPosition(), readClocks());
    }
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    CheckpointOutput blockOutput = new CheckpointOutput(block);
    for (boolean hasNextBlock = true; hasNextBlock; block.reset()) {
      synchronized (this) {
        hasNextBlock = writer.writeHistoryBlock(blockOutput);
      }
      block.writeTo(output);
    }
    return writer;
  }

  public void readCheckpoint(CheckpointInput input, int projectionCount, ChunkPool pool)
      throws IOException {
    readCheckpoint(input, SourceShard.createProjectionIds(projectionCount), pool);
  }

  /** Restores the shard from a checkpoint of this host. */
  void readCheckpoint(CheckpointInput input, List<Long> projectionIds, ChunkPool pool)
      throws IOException {
    SourceShardCodec.ClockReading now = readClocks();
    SavedShard saved =
        SavedShard.readShard(input, projectionIds, pool, now.nanos(), now::convertToNanos);
    synchronized (this) {
      restoreState(saved);
      isCheckpointRequested = false;
    }
  }

  /** Blocks until {@link #tryAcceptSnapshot} has a reply. */
  synchronized SourceMessage acceptSnapshot(
      SessionKey key, ViewPolicy policy, Snapshot snapshot, long snapshotNanos, long arrivalNanos)
      throws InterruptedException {
    while (true) {
      SourceMessage reply = tryAcceptSnapshot(key, policy, snapshot, snapshotNanos, arrivalNanos);
      if (reply != null) {
        return reply;
      }
      TimeUnit.NANOSECONDS.timedWait(
          this, arrivalNanos + SYNCHRONIZATION_TIMEOUT_NANOS - environment.readNanos());
    }
  }

  /**
   * Opens a round if the shard has been read through a head that is newer than the snapshot.
   * Anything that the copy holds above that head was never committed.
   *
   * @return null if the request must wait for such a head
   */
  public synchronized @Nullable SourceMessage tryAcceptSnapshot(
      SessionKey key, ViewPolicy policy, Snapshot snapshot, long snapshotNanos, long arrivalNanos) {
    Synchronization last = synchronization;
    if (failure != null) {
      return new Refusal(failure);
    }
    if (last == null) {
      String origin = restoredPoint == null ? "the start" : "its checkpoint";
      return new Refusal(new Problem(Reason.REBUILDING, "it is reading the shard from " + origin));
    }
    if (!getState().isProjectionBuilt(policy.projection())) {
      return new Refusal(ProjectionBuilder.BUILDING);
    }
    if (last.requestedNanos() - arrivalNanos >= 0
        && getState().getHistoryFloor() <= last.head()
        && !isBusy(key)) {
      RoundContext context =
          new RoundContext(
              last.head(), last.timeMillis(), snapshotNanos, arrivalNanos, compactionAge);
      return callSession(
          key, openSession(key, policy), audit -> audit.acceptSnapshot(snapshot, context));
    }
    if (environment.readNanos() - arrivalNanos >= SYNCHRONIZATION_TIMEOUT_NANOS
        || arrivalNanos - last.requestedNanos() > MAX_DELAY_NANOS) {
      return new Refusal(
          new Problem(
              Reason.SOURCE_AGENT_BEHIND,
              isBusy(key)
                  ? "it is still evaluating an earlier round"
                  : "it has not reached the source head since position " + last.head()));
    }
    return null;
  }

  public synchronized SourceMessage acceptAnswer(SessionKey key, Answer answer) {
    Session session = sessions.get(key);
    return session == null || session.isBusy
        ? new Restart()
        : callSession(key, session, audit -> audit.acceptAnswer(answer));
  }

  /**
   * Returns why the shard has no head that is at most {@code maxAgeMillis} old. The caller holds
   * this object's lock while it relies on the answer.
   */
  synchronized Optional<Problem> findHeadProblem(long maxAgeMillis) {
    if (failure != null) {
      return Optional.of(failure);
    }
    if (synchronization == null) {
      return Optional.of(new Problem(Reason.REBUILDING, "it is reading a shard from the start"));
    }
    return getHeadAgeMillis() > maxAgeMillis
        ? Optional.of(
            new Problem(Reason.SOURCE_AGENT_BEHIND, "it has not reached the head of a shard"))
        : Optional.empty();
  }

  /** Returns 0 before the first head. */
  synchronized long getHeadAgeMillis() {
    return synchronization == null
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(environment.readNanos() - synchronization.requestedNanos());
  }

  /**
   * Waits until no call of the session is in progress. The caller must hold this object's lock
   * while it uses the session.
   */
  synchronized @Nullable AuditSession findSession(SessionKey key) throws InterruptedException {
    while (isBusy(key)) {
      wait();
    }
    Session session = sessions.get(key);
    return session == null ? null : session.audit;
  }

  /** The caller must hold this object's lock while it uses the sessions. Some may be busy. */
  Stream<AuditSession> streamSessions() {
    return sessions.values().stream().map(session -> session.audit);
  }

  synchronized void discardSession(SessionKey key) {
    Session session = sessions.remove(key);
    if (session != null) {
      session.discard();
    }
  }

  /**
   * Drops history older than {@code cutoffNanos}; if {@code keepsNeeded}, none that a copy needs.
   */
  public synchronized void trimHistory(long cutoffNanos, boolean keepsNeeded) {
    long maxPosition = synchronization == null ? Positions.MAX : synchronization.head();
    for (Map.Entry<SessionKey, Session> entry : Map.copyOf(sessions).entrySet()) {
      if (environment.readNanos() - entry.getValue().lastUseNanos > SESSION_TIMEOUT_NANOS) {
        discardSession(entry.getKey());
      }
    }
    if (state != null) {
      state.trimHistory(
          cutoffNanos, keepsNeeded ? Math.min(maxPosition, getRequiredPosition()) : maxPosition);
    }
  }

  /** Positions of another history mean nothing in the new one. */
  private void retainRequiredPositions(SourceShard newState) {
    if (state != null && !state.getHistoryId().equals(newState.getHistoryId())) {
      requiredPositions = new RequiredPositions();
    }
  }

  private void invalidateProjections(IntPredicate isInvalid) {
    if (state != null) {
      IntStream.range(0, state.getProjectionIds().size())
          .filter(isInvalid)
          .forEach(state::invalidateProjection);
    }
    Map.copyOf(sessions)
        .forEach(
            (key, session) -> {
              if (isInvalid.test(session.audit.getPolicy().projection())) {
                discardSession(key);
              }
            });
  }

  SourceShardCodec.ClockReading readClocks() {
    return new SourceShardCodec.ClockReading(environment.readNanos(), environment.readWallMillis());
  }

  private Session openSession(SessionKey key, ViewPolicy policy) {
    Session session = sessions.get(key);
    if (session == null || !session.audit.getPolicy().equals(policy)) {
      discardSession(key);
      session = new Session(policy);
      sessions.put(key, session);
    }
    session.lastUseNanos = environment.readNanos();
    return session;
  }

  private boolean isBusy(SessionKey key) {
    Session session = sessions.get(key);
    return session != null && session.isBusy;
  }

  private SourceMessage callSession(
      SessionKey key, Session session, Function<AuditSession, SourceMessage> call) {
    session.isBusy = true;
    session.slice.beginSlice();
    try {
      SourceMessage reply = call.apply(session.audit);
      if (reply instanceof SourceMessage.Evaluation) {
        requiredPositions.addReport(
            key.view(),
            new RequiredPositions.Report(session.audit.getLastWatermark(), session.lastUseNanos));
      }
      return reply;
    } catch (CancellationException _) {
      if (!session.isDiscarded) {
        discardSession(key);
      }
      return new Restart();
    } finally {
      session.isBusy = false;
      notifyAll(); // An inspection or a repeated request may be waiting for this session.
    }
  }

  /**
   * Places a commit on this process's monotonic clock. The entry lies above the last head, so it
   * was committed between that read and now; the source's wall clock only chooses within that.
   */
  private long estimateCommitNanos(long commitTimeMillis, SourceShardCodec.ClockReading now) {
    long nowNanos = now.nanos();
    long ageMillis = Math.clamp(now.wallMillis() - commitTimeMillis, 0, MAX_ENTRY_AGE_MILLIS);
    long ageNanos = TimeUnit.MILLISECONDS.toNanos(ageMillis);
    return synchronization == null
        ? nowNanos - ageNanos
        : nowNanos - Math.min(ageNanos, nowNanos - synchronization.requestedNanos());
  }

  /** The caller must hold this object's lock while it uses the state. */
  Optional<SourceShard> findState() {
    return Optional.ofNullable(state);
  }

  /** The caller must hold this object's lock while it uses the state. */
  SourceShard getState() {
    return Objects.requireNonNull(state, "the connector did not call beginHistory");
  }
}
