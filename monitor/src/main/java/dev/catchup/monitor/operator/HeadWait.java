package dev.catchup.monitor.operator;

import com.google.common.collect.Streams;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.verdict.Measurement;
import dev.catchup.core.verdict.MonitorState;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.monitor.state.SharedState;
import dev.catchup.protocol.EvidenceClock;
import dev.catchup.protocol.v1.FreshEvidenceRequest;
import dev.catchup.protocol.v1.FreshEvidenceResponse;
import dev.catchup.protocol.v1.StoreServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Waits until view-shards are verified through heads that were read after this object was created.
 * Each view-shard keeps the first such head, so a copy that always trails the source passes too.
 */
public final class HeadWait {
  /**
   * The state of the selected view-shards.
   *
   * @param isListed whether the source's tables have been listed since the start
   * @param pending the verdicts that are not verified through their heads
   */
  public record Result(boolean isListed, int viewShardCount, List<Verdict> pending) {
    public boolean isVerified() {
      return isListed && viewShardCount > 0 && pending.isEmpty();
    }
  }

  /** {@code isFirstHistory} if no head of another history preceded it in this wait. */
  private record Head(String historyId, long position, boolean isFirstHistory) {}

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A wait for many view-shards holds the state's lock for at most a quarter of the time. */
  private static final int POLL_DELAY_FACTOR = 3;

  private final OperatorContext context;
  private final Predicate<ViewShard> filter;
  private final Set<Integer> numbers;
  private final CommitBounds commitBounds;
  private final long startNanos = EvidenceClock.SYSTEM.readNanos();
  private final Map<ViewShard, Head> heads = new ConcurrentHashMap<>();

  /** {@code numbers} has each shard number that {@code filter} may select. */
  public HeadWait(OperatorContext context, Predicate<ViewShard> filter, Set<Integer> numbers) {
    this.numbers = numbers;
    this.context = context;
    this.filter = filter;
    commitBounds = new CommitBounds(context, numbers);
    commitBounds.requestBounds();
    context.tables().requestNewListings();
    context.state().getReportDemand().recordWait();
    requestFreshEvidence();
  }

  /** A failed call costs only time, since each agent renews its evidence once per round. */
  private void requestFreshEvidence() {
    Set<String> owners = new HashSet<>();
    context
        .state()
        .read(
            state ->
                state.listViewShards(
                    (viewShard, owner) -> filter.test(viewShard) && owners.add(owner)));
    for (String owner : owners) {
      var _ =
          context
              .agents()
              .<StoreServiceGrpc.StoreServiceStub, FreshEvidenceResponse>callAgent(
                  owner,
                  StoreServiceGrpc::newStub,
                  CALL_TIMEOUT,
                  (stub, observer) ->
                      stub.requestFreshEvidence(
                          FreshEvidenceRequest.getDefaultInstance(), observer));
    }
  }

  /**
   * Returns the first result that is verified or has no view-shard, or else that at the deadline.
   */
  public Result waitForHeads(long deadlineNanos) throws InterruptedException {
    while (true) {
      long passNanos = System.nanoTime();
      boolean isLate = passNanos - deadlineNanos >= 0;
      if (isLate || isFinal(checkViewShards(OptionalLong.empty()))) {
        // The other monitors are asked only for a result that is about to be returned.
        Result result = checkViewShards(context.awaitReadBarrier());
        if (isLate || isFinal(result)) {
          return result;
        }
      }
      commitBounds.requestBounds();
      context.state().getReportDemand().recordWait();
      long delayNanos =
          Math.max(MIN_POLL_INTERVAL_NANOS, POLL_DELAY_FACTOR * (System.nanoTime() - passNanos));
      TimeUnit.NANOSECONDS.sleep(Math.min(delayNanos, deadlineNanos - System.nanoTime()));
    }
  }

  private static boolean isFinal(Result result) {
    return result.isListed() && result.pending().isEmpty();
  }

  private Result checkViewShards(OptionalLong noQuorumSinceNanos) {
    // Precedes the verdicts, which then have the listed tables.
    boolean isListed = context.tables().isListedSince(startNanos, numbers);
    List<Verdict> pending = new ArrayList<>();
    Iterator<Integer> counts =
        context
            .state()
            .readInSlices(
                (state, slice) -> {
                  List<Verdict> verdicts =
                      state.listVerdicts(
                          slice,
                          (viewShard, _) -> filter.test(viewShard),
                          SharedState.readTime(noQuorumSinceNanos));
                  verdicts.stream()
                      .filter(verdict -> !isVerified(verdict, state))
                      .forEach(pending::add);
                  return verdicts.size();
                });
    int viewShardCount = Streams.stream(counts).mapToInt(Integer::intValue).sum();
    return new Result(isListed, viewShardCount, pending);
  }

  private boolean isVerified(Verdict verdict, MonitorState state) {
    Measurement measurement = verdict.measurement();
    if (measurement == null
        || !verdict.hasCurrentEvidence()
        || !state.hasEvidenceSince(verdict.viewShard(), startNanos)) {
      return false;
    }
    // A position of another history means nothing, and a restored source may never reach it again.
    Head head =
        heads.merge(
            verdict.viewShard(),
            new Head(measurement.historyId(), measurement.head(), true),
            (first, latest) ->
                first.historyId().equals(latest.historyId())
                    ? first
                    : new Head(latest.historyId(), latest.position(), false));
    OptionalLong bound =
        head.isFirstHistory()
            ? commitBounds.findBound(verdict.viewShard().shard())
            : OptionalLong.of(head.position());
    return bound.isPresent()
        && verdict.isVerifiedThrough(Math.max(head.position(), bound.getAsLong()));
  }
}
