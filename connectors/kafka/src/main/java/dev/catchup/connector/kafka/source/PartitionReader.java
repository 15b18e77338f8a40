package dev.catchup.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.kafka.client.BatchClient.Connection;
import dev.catchup.connector.kafka.source.BrokerChannel.Item;
import dev.catchup.connector.kafka.source.ReadResult.Failure;
import dev.catchup.connector.kafka.source.ReadResult.Fetched;
import dev.catchup.connector.kafka.source.ReadResult.Retry;
import dev.catchup.connector.kafka.source.ReadResult.SizeChecked;
import dev.catchup.connector.kafka.source.ReadResult.Verified;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/** Makes the requests that one {@link PartitionLog} needs, and passes their results to it. */
final class PartitionReader {
  private enum State {
    /** It is read at each interval. */
    FOLLOWING,

    /** Its next request need not wait for an interval. */
    URGENT,
    SUSPENDED
  }

  /** A transient failure, such as a change of the leader, is a problem only after this time. */
  private static final long FAILURE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(400).toNanos();
  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A shorter catch-up is no problem, on which a standby agent would begin to read too. */
  private static final Duration SHORT_CATCH_UP = Duration.ofSeconds(3);

  private static final Failure NO_PROOF =
      new Failure(
          Failure.Kind.UNREADABLE,
          "it does not follow the controller quorum, and not all other replicas confirm that it is the leader");

  private final ShardId shard;
  private final PartitionLog log;
  private final BrokerBudgets budgets;
  private State state = State.URGENT;
  private @Nullable PartitionRoute route;
  private LeaderProof proof = new LeaderProof(System.nanoTime());

  /** The connection on which the leader has shown that it has the log that was read. */
  private @Nullable Connection verifiedConnection;

  /** The result of any other request is outdated. */
  private @Nullable ReadRequest pendingRequest;

  private @Nullable Long failingSinceNanos;
  private long retryNanos = System.nanoTime();
  private long progressNanos = retryNanos;

  /** Estimated from the last page. */
  private long bytesPerOffset = 256;

  PartitionReader(ShardId shard, PartitionLog log, BrokerBudgets budgets) {
    this.shard = shard;
    this.log = log;
    this.budgets = budgets;
  }

  ShardId getShard() {
    return shard;
  }

  PartitionLog getLog() {
    return log;
  }

  @Nullable PartitionRoute getRoute() {
    return route;
  }

  LeaderProof getProof() {
    return proof;
  }

  /** Returns as of when the reached head is proved to be current, or null. */
  @Nullable Long findHeadNanos() {
    Long reachedNanos = log.findReachedNanos();
    return reachedNanos == null ? null : proof.findProvedNanos(reachedNanos);
  }

  boolean isSuspended() {
    return state == State.SUSPENDED;
  }

  boolean isFailing() {
    return !isSuspended() && (route == null || failingSinceNanos != null);
  }

  /** Takes a null {@code newRoute} for a partition without a leader. */
  void setRoute(@Nullable PartitionRoute newRoute) {
    if (route != null && newRoute != null) {
      if (newRoute.leaderEpoch() < route.leaderEpoch() && !isFailing()) {
        return; // The description is from a broker that has missed an election.
      }
      if (newRoute.hasSameLeader(route)) {
        route = newRoute;
        proof.setReplicas(newRoute.otherReplicas(), System.nanoTime());
        return;
      }
    }
    route = newRoute;
    if (newRoute == null) {
      log.interruptRead();
    }
    log.forgetHeads(); // The next leader's proof says nothing about them.
    restartRequests();
  }

  boolean canSuspend() {
    return log.isIdle() && !isFailing();
  }

  void suspendReads() {
    state = State.SUSPENDED;
    pendingRequest = null;
  }

  void resumeReads(ResumePoint point) {
    state = State.URGENT;
    log.resumeFrom(point);
    restartRequests();
  }

  /** Makes the next request at once, unless the last one has failed. */
  void requestRead() {
    if (!isSuspended() && !isFailing()) {
      state = State.URGENT;
    }
  }

  /** Returns null if the partition is not to be read. */
  BrokerChannel.@Nullable ChannelKey findChannelKey() {
    return route == null || isSuspended()
        ? null
        : new BrokerChannel.ChannelKey(route.leader(), log.hasBacklog());
  }

  boolean isReady(long nowNanos) {
    return pendingRequest == null && nowNanos - retryNanos >= 0;
  }

  boolean isUrgent() {
    return state == State.URGENT;
  }

  boolean isAwaitingBudget() {
    return isUrgent() && !isFailing() && log.isPositioned() && log.hasBacklog();
  }

  boolean needsSizeCheck() {
    return log.findSizeCheck() != null;
  }

  /** Returns whether it waits for the budget, and must learn what has become free meanwhile. */
  boolean needsNewHead() {
    return pendingRequest == null
        && !needsSizeCheck()
        && System.nanoTime() - log.getBacklog().getHeadNanos() > PROGRESS_INTERVAL_NANOS;
  }

  /** Returns about how much the next request may fetch free of charge. */
  long countFreeBytes() {
    ReplicaSizeCheck check = log.findSizeCheck();
    if (check != null) {
      // What was written since the reader's head is free, so that a pass ends at any write rate.
      return check.getNextOffset() >= log.getNextOffset() ? Integer.MAX_VALUE : 0;
    }
    return log.getBacklog().isEmpty() || !isVerified()
        ? Integer.MAX_VALUE
        : log.getBacklog().countFreeOffsets(log.getNextOffset()) * bytesPerOffset;
  }

  /** States at most once per second how far a read has come that waits for {@code budget}. */
  void reportProgress(ReadBudget budget, SourceBatch output) {
    ReplicaSizeCheck check = log.findSizeCheck();
    Backlog backlog = log.getBacklog();
    if (System.nanoTime() - progressNanos < 0
        || isFailing()
        || (check == null && backlog.isEmpty())) {
      return;
    }
    progressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
    long totalCount = check == null ? backlog.getInitialOffsetCount() : log.getNextOffset();
    long doneCount =
        check == null
            ? totalCount - backlog.getOffsetCount()
            : Math.min(totalCount, check.getNextOffset());
    String subject =
        check == null
            ? "the backlog of partition " + log.getPartition()
            : "partition " + log.getPartition() + " a second time, to check its size";
    SourceBatch.Shard target = output.getShard(shard);
    if (check != null || !backlog.endsWithin(SHORT_CATCH_UP)) {
      target.setProblem(
          ShardProblem.rebuilding(
              budget.describeProgress(subject, (double) doneCount / Math.max(1, totalCount))));
    }
    target.addEvent(new SourceEvent.Backlog(doneCount, totalCount));
  }

  Item createRequest(int maxByteCount) {
    ReplicaSizeCheck check = log.findSizeCheck();
    if (check != null) {
      return beginRequest(new ReadRequest.CheckSize(requireNonNull(route), check));
    }
    return isVerified()
        ? beginRequest(
            log.createFetch(
                requireNonNull(route), requireNonNull(verifiedConnection), maxByteCount))
        : createVerification();
  }

  Item createVerification() {
    return beginRequest(log.createVerification(requireNonNull(route), verifiedConnection));
  }

  Item createEpochCheck(Node replica, long nowNanos) {
    proof.recordRequest(replica, nowNanos);
    return new Item(this, new ReadRequest.CheckEpoch(requireNonNull(route), replica));
  }

  /** Returns whether {@code result} confirms the present leader. */
  boolean acceptEpochCheck(ReadRequest.CheckEpoch check, ReadResult result) {
    if (isSuspended()
        || route == null
        || !route.hasSameLeader(check.route())
        || !(result instanceof ReadResult.EpochChecked checked)) {
      return false;
    }
    if (checked.hasLaterEpoch()) {
      proof.recordLaterEpoch();
    } else {
      proof.recordConfirmation(check.replica(), checked.requestedNanos());
    }
    return !checked.hasLaterEpoch();
  }

  /**
   * Returns {@code result}, unless its broker may have been deposed for too long.
   *
   * @param appliedNanos a time of which the broker had applied all elections before it answered
   */
  ReadResult checkLeader(ReadResult result, long startNanos, @Nullable Long appliedNanos) {
    if (!(result instanceof Verified || result instanceof Fetched)) {
      return result;
    }
    if (appliedNanos != null) {
      proof.recordControllerProof(appliedNanos);
    }
    if (proof.isOverdue(startNanos)) {
      return NO_PROOF;
    }
    // The log of a deposed leader lacks what was read from its successor.
    boolean isShorter =
        result instanceof Verified verified
            && (verified.isTruncated() || verified.head().endOffset() < log.getNextOffset());
    return isShorter && !proof.wasCurrentAtStart() ? Retry.AT_NEXT_INTERVAL : result;
  }

  /** Returns false if the result of {@code request} is outdated, and must not be passed on. */
  @SuppressWarnings("ReferenceEquality")
  boolean endRequest(ReadRequest request) {
    if (request != pendingRequest) {
      return false;
    }
    pendingRequest = null;
    if (log.isPositioned() || request instanceof ReadRequest.Verify) {
      return true;
    }
    requestRead();
    return false;
  }

  void acceptResult(ReadRequest request, ReadResult result, long startNanos, SourceBatch batch) {
    SourceBatch.Shard output = batch.getShard(shard);
    switch (result) {
      case Verified verified -> acceptVerification(verified, output);
      case Fetched fetched -> acceptPage((ReadRequest.Fetch) request, fetched, output);
      case SizeChecked checked -> acceptSizeCheck(request.route(), checked, output);
      case ReadResult.EpochChecked _ -> throw new IllegalArgumentException("result: " + result);
      case Retry.AFTER_VERIFICATION -> {
        verifiedConnection = null;
        state = State.URGENT;
      }
      case Retry.WITH_INSPECTION -> {
        log.requestInspection(((ReadRequest.Fetch) request).followers());
        state = State.URGENT;
      }
      case Retry.AT_NEXT_INTERVAL -> state = State.FOLLOWING;
      case Failure failure -> {
        if (request instanceof ReadRequest.Fetch fetch && fetch.followers().hasExclusions()) {
          log.requestInspection(fetch.followers());
        }
        acceptFailure(failure, startNanos, output);
      }
    }
  }

  private void restartRequests() {
    verifiedConnection = null;
    pendingRequest = null;
    retryNanos = System.nanoTime();
    proof = new LeaderProof(retryNanos);
    proof.setReplicas(route == null ? List.of(Node.noNode()) : route.otherReplicas(), retryNanos);
    state = isSuspended() ? state : State.URGENT;
  }

  private boolean isVerified() {
    return verifiedConnection != null && log.isPositioned();
  }

  private Item beginRequest(ReadRequest request) {
    pendingRequest = request;
    state = State.FOLLOWING;
    return new Item(this, request);
  }

  private void acceptVerification(Verified verified, SourceBatch.Shard output) {
    if (verified.isTruncated()) {
      log.recordTruncation();
    }
    boolean isAwaitingPeer = !log.acceptPosition(verified.head(), output);
    verifiedConnection = log.isPositioned() ? verified.connection() : null;
    state = isAwaitingPeer ? State.FOLLOWING : State.URGENT;
    if (isAwaitingPeer) {
      failingSinceNanos = null;
      retryNanos = System.nanoTime() + ReadScheduler.INTERVAL_NANOS / 2;
    }
  }

  private void acceptPage(ReadRequest.Fetch fetch, Fetched fetched, SourceBatch.Shard output) {
    long startLookupByteCount = log.getWriter().getLookupByteCount();
    try {
      log.acceptPage(fetch, fetched, output);
      failingSinceNanos = null;
      state = log.isBehind() ? State.URGENT : state;
    } catch (IOException e) {
      acceptFailure(
          new Failure(Failure.Kind.UNREADABLE, String.valueOf(e.getMessage())),
          System.nanoTime(),
          output);
    }
    long offsetCount = fetched.page().endOffset() - fetch.offset();
    if (offsetCount > 0) {
      bytesPerOffset = Math.max(1, fetched.byteCount() / offsetCount);
    }
    // A search for a TOAST value may take several reads that deliver nothing.
    Backlog backlog = log.getBacklog();
    double paidFraction =
        log.getNextOffset() == fetch.offset() && !backlog.isEmpty()
            ? 1
            : backlog.recordRead(fetch.offset(), log.getNextOffset());
    long lookupByteCount = log.getWriter().getLookupByteCount() - startLookupByteCount;
    budgets.chargeBytes(
        fetch.route().leader(), (long) (paidFraction * (fetched.byteCount() + lookupByteCount)));
  }

  private void acceptSizeCheck(
      PartitionRoute checkedRoute, SizeChecked checked, SourceBatch.Shard output) {
    if (countFreeBytes() == 0) {
      budgets.chargeBytes(checkedRoute.leader(), checked.byteCount());
    }
    state = State.URGENT;
    switch (checked.outcome()) {
      case UNDECIDED -> {}
      case NOT_FOUND -> log.endSizeCheck();
      case FOUND ->
          acceptFailure(
              new Failure(
                  Failure.Kind.UNREADABLE,
                  "a base offset is corrupt: the log has bytes that no fetch returns"),
              System.nanoTime(),
              output);
    }
  }

  private void acceptFailure(Failure failure, long startNanos, SourceBatch.Shard output) {
    long nowNanos = System.nanoTime();
    long sinceNanos = failingSinceNanos == null ? startNanos : failingSinceNanos;
    failingSinceNanos = sinceNanos;
    state = State.FOLLOWING;
    verifiedConnection = null;
    log.interruptRead();
    switch (failure.kind()) {
      case TRANSIENT -> {
        if (nowNanos - sinceNanos < FAILURE_TIMEOUT_NANOS) {
          retryNanos = nowNanos + ReadScheduler.INTERVAL_NANOS / 4;
          return;
        }
      }
      case UNREADABLE -> {}
      case CORRUPT_OFFSET -> log.recordCorruption();
      case LOST_FOLLOWER -> log.discardHistory();
    }
    retryNanos = nowNanos + RETRY_DELAY_NANOS;
    output.setProblem(
        ShardProblem.unavailable(
            "partition %s on broker %d: %s"
                .formatted(
                    log.getPartition(), requireNonNull(route).leader().id(), failure.detail())));
  }
}
