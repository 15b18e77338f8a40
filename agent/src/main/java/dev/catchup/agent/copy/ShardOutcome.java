package dev.catchup.agent.copy;

import com.google.common.collect.Sets;
import dev.catchup.agent.support.Environment;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.KnownGaps;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest result of one view-shard, as monitors collect it. Thread-safe. */
public final class ShardOutcome {
  private record Judged(AuditResult result, ReadTime readTime, String sourceAgent) {}

  private record DatedGaps(KnownGaps gaps, long nanos) {}

  /** Monitors reach a restarted agent within this time of its first result. */
  private static final long HANDOVER_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final String view;
  private final int shard;
  private final Environment environment;

  /** The names that the source lacks, as found in the copy; empty if it lacks them too. */
  private final Map<KeyId, Optional<String>> keyNames = new HashMap<>();

  private @Nullable Judged judged;
  private @Nullable DatedGaps knownGaps;

  /** From a monitor, until a source agent has judged a snapshot that carried them. */
  private @Nullable DatedGaps monitorGaps;

  /** From the checkpoint of an earlier process, until a result is complete. */
  private @Nullable DatedGaps restoredGaps;

  /** Of the last result that accounted for the known gaps, without the entries in flight. */
  private @Nullable KnownGaps lastingGaps;

  private long firstResultNanos;
  private long lastResultNanos;
  private @Nullable Failure failure;

  public ShardOutcome(String view, int shard, Environment environment) {
    this.environment = environment;
    this.view = view;
    this.shard = shard;
  }

  synchronized void recordResult(AuditResult result, ReadTime readTime, String sourceAgent) {
    lastResultNanos = environment.readNanos();
    firstResultNanos = judged == null ? lastResultNanos : firstResultNanos;
    judged = new Judged(result, readTime, sourceAgent);
    if (monitorGaps != null && readTime.startNanos() - monitorGaps.nanos() > 0) {
      knownGaps = monitorGaps;
      monitorGaps = null;
    }
    failure = null;
    // An incomplete result may not have rediscovered every gap that was known before it.
    if (result.isComplete() || knownGaps == null || knownGaps.gaps().gaps().isEmpty()) {
      knownGaps =
          new DatedGaps(
              knownGaps == null
                  ? KnownGaps.createFrom(result)
                  : knownGaps.gaps().createSuccessor(result),
              lastResultNanos);
    }
    if (result.isComplete() || result.omitsOnlyDeferredKeys()) {
      List<GapGroup> gaps =
          result.gaps().stream().filter(gap -> gap.isConfirmed() || gap.ageMillis() > 0).toList();
      lastingGaps =
          gaps.isEmpty()
              ? null
              : new KnownGaps(result.historyId(), gaps, Positions.NONE, result.getJudgedPosition());
      restoredGaps = result.isComplete() ? null : restoredGaps;
    }
    if (!keyNames.isEmpty()) {
      keyNames.keySet().retainAll(listUnnamedKeys(result));
    }
  }

  synchronized void recordFailure(Problem problem) {
    failure = Failure.continueFailure(failure, problem, environment.readNanos());
  }

  /** Takes a monitor's gaps, which stem from an earlier process unless this one is long running. */
  public synchronized void acceptKnownGaps(KnownGaps gaps) {
    long nowNanos = environment.readNanos();
    if (judged == null || nowNanos - firstResultNanos < HANDOVER_NANOS) {
      monitorGaps = new DatedGaps(gaps, nowNanos);
    }
  }

  /** Returns the gaps that a checkpoint keeps: compaction can make them undetectable later. */
  synchronized Optional<KnownGaps> findLastingGaps() {
    return Optional.ofNullable(lastingGaps);
  }

  /** Takes the gaps of a checkpoint, unless a result is newer. The downtime adds no age. */
  synchronized void restoreGaps(KnownGaps gaps) {
    if (judged == null) {
      lastingGaps = gaps;
      restoredGaps = new DatedGaps(gaps, environment.readNanos());
    }
  }

  /** Returns the gaps that the next snapshot carries, with their present ages. */
  synchronized @Nullable KnownGaps getKnownGaps(boolean isSessionStarting) {
    DatedGaps dated = monitorGaps == null && isSessionStarting ? knownGaps : monitorGaps;
    DatedGaps restored = isSessionStarting ? restoredGaps : null;
    if (dated == null) {
      return restored == null ? null : restored.gaps().withGaps(advanceAges(restored).toList());
    }
    String historyId = dated.gaps().historyId();
    Stream<GapGroup> gaps = advanceAges(dated);
    if (restored != null && restored.gaps().historyId().equals(historyId)) {
      gaps = Stream.concat(advanceAges(restored), gaps);
    }
    if (isSessionStarting
        && judged != null
        && (monitorGaps != null || !judged.result().isComplete())
        && judged.result().historyId().equals(historyId)) {
      // Results stay incomplete while the copy is behind the history, and may add gaps meanwhile.
      // A monitor's list may predate the last result too.
      gaps = Stream.concat(gaps, advanceAges(judged.result().gaps(), lastResultNanos));
    }
    return dated.gaps().withGaps(gaps.toList());
  }

  /** Returns the keys whose names have yet to be looked up in the copy. */
  synchronized Set<KeyId> listKeysToName() {
    if (judged == null || judged.result().gaps().isEmpty()) {
      return Set.of();
    }
    return Sets.difference(listUnnamedKeys(judged.result()), keyNames.keySet()).immutableCopy();
  }

  synchronized void recordKeyName(KeyId key, @Nullable String name) {
    keyNames.put(key, Optional.ofNullable(name));
  }

  synchronized boolean hasUpdateSince(long nanos) {
    return judged == null || failure != null || lastResultNanos - nanos >= 0;
  }

  /** Creates a report; {@code storeFailure} takes precedence over a failure of this shard alone. */
  public synchronized ViewShardReport createReport(
      @Nullable Failure storeFailure, ScrubSchedule schedule) {
    Failure shown = storeFailure != null ? storeFailure : findFailure();
    Problem problem = shown == null ? null : shown.problem();
    long failureAgeMillis = shown == null ? 0 : computeAgeMillis(shown.sinceNanos());
    if (judged == null) {
      return new ViewShardReport(view, shard, null, 0, "", problem, failureAgeMillis, -1, null);
    }
    ReadTime readTime = judged.readTime();
    return new ViewShardReport(
        view,
        shard,
        keyNames.isEmpty()
            ? judged.result()
            : judged
                .result()
                .withGaps(judged.result().gaps().stream().map(this::addKeyName).toList()),
        computeAgeMillis(readTime.startNanos()),
        judged.sourceAgent(),
        problem,
        failureAgeMillis,
        readTime.storageCheckedNanos().isPresent()
            ? computeAgeMillis(readTime.storageCheckedNanos().getAsLong())
            : -1,
        schedule.findProblem(readTime));
  }

  /** Until the monitors' gaps have been judged, an old gap would pass for an entry in flight. */
  private @Nullable Failure findFailure() {
    if (failure != null
        || monitorGaps == null
        || monitorGaps.gaps().gaps().isEmpty()
        || judged == null
        || judged.result().gaps().stream().allMatch(GapGroup::isConfirmed)) {
      return failure;
    }
    return new Failure(
        new Problem(Reason.REBUILDING, "the copy agent is recovering the ages of gaps"),
        firstResultNanos);
  }

  private Stream<GapGroup> advanceAges(DatedGaps dated) {
    return advanceAges(dated.gaps().gaps(), dated.nanos());
  }

  private Stream<GapGroup> advanceAges(List<GapGroup> gaps, long sinceNanos) {
    long elapsedNanos = environment.readNanos() - sinceNanos;
    return gaps.stream().map(gap -> gap.advanceAge(elapsedNanos));
  }

  private GapGroup addKeyName(GapGroup gap) {
    return keyNames
        .getOrDefault(gap.firstKey().id(), Optional.empty())
        .map(gap::withKeyName)
        .orElse(gap);
  }

  private static Set<KeyId> listUnnamedKeys(AuditResult result) {
    return result.gaps().stream()
        .filter(gap -> gap.firstKey().name() == null)
        .map(gap -> gap.firstKey().id())
        .collect(Collectors.toSet());
  }

  private long computeAgeMillis(long nanos) {
    return Math.ceilDiv(environment.readNanos() - nanos, TimeUnit.MILLISECONDS.toNanos(1));
  }
}
