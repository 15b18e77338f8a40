package dev.catchup.core.verdict;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** One leader with virtual time and a single view-shard, owned by {@link #OWNER}. */
final class MonitorFixture {
  static final ViewShard VIEW_SHARD = new ViewShard("search", 0);
  static final String OWNER = "copy-0";
  static final long HEAD = 1_000;

  final MonitorState state;
  long nowNanos;

  /** Creates a monitor that has committed its inventory and finished the initial rebuild. */
  MonitorFixture() {
    this(Map.of(VIEW_SHARD, OWNER));
    commitBatches();
    state.applyBatch(new Batch(1, 0, List.of(new Command.FinishRebuild(VIEW_SHARD))), 0);
  }

  /** Creates a monitor with an empty log. */
  MonitorFixture(Map<ViewShard, String> owners) {
    state = new MonitorState(createSettings(owners), 0);
  }

  static Settings createSettings(Map<ViewShard, String> owners) {
    return new Settings(
        Duration.ofSeconds(10), Map.of("search", Duration.ofSeconds(5)), new TreeMap<>(owners));
  }

  /** Returns a confirmed gap of the key that was inserted at {@code position}. */
  static GapGroup createGap(long groupId, long position) {
    return createGroup(groupId, position, position, true, 0);
  }

  static GapGroup createGroup(
      long groupId, long from, long to, boolean isConfirmed, long ageMillis) {
    GapKey key =
        new GapKey(new KeyId(0, from), "key-" + from, GapKind.ABSENT, from, Positions.NONE, 0);
    return new GapGroup(
        groupId, GapKind.ABSENT, from, to, to - from + 1, from - 1, ageMillis, isConfirmed, key);
  }

  static ResultBuilder buildResult(long trackerId, long roundNumber, GapGroup... gaps) {
    return new ResultBuilder(new Round(trackerId, roundNumber), List.of(gaps));
  }

  static ViewShardReport createReport(ViewShard viewShard, AuditResult result, long ageMillis) {
    return new ViewShardReport(
        viewShard.view(), viewShard.shard(), result, ageMillis, "source-0", null, 0, 0, null);
  }

  void advanceMillis(long millis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
  }

  void recordReport(String agent, ViewShardReport report) {
    advanceMillis(1);
    state.recordReports(agent, List.of(report), nowNanos, nowNanos);
  }

  void recordResult(ResultBuilder result) {
    recordReport(OWNER, createReport(VIEW_SHARD, result.build(), 0));
  }

  /** Returns the number of batches that the result caused. */
  int commitResult(ResultBuilder result) {
    recordResult(result);
    return commitBatches();
  }

  int commitBatches() {
    int batchCount = 0;
    for (Optional<Batch> batch = planBatch(); batch.isPresent(); batch = planBatch()) {
      state.applyBatch(batch.get(), nowNanos);
      batchCount++;
    }
    return batchCount;
  }

  Optional<Batch> planBatch() {
    return state.planBatch(nowNanos, TimeUnit.NANOSECONDS.toMillis(nowNanos));
  }

  Verdict getVerdict() {
    return state.getVerdict(VIEW_SHARD, new ReadTime(nowNanos, OptionalLong.empty())).orElseThrow();
  }

  /** Builds a complete result without lag, unless told otherwise. */
  static final class ResultBuilder {
    private final Round round;
    private final List<GapGroup> gaps;
    private String historyId = "history-1";
    private long watermark = HEAD;
    private long lagMillis;
    private boolean isComplete = true;
    private boolean omitsOnlyDeferredKeys;
    private Set<Long> inheritedGroupIds = Set.of();
    private Problem problem;
    private boolean isSettled = true;

    ResultBuilder(Round round, List<GapGroup> gaps) {
      this.round = round;
      this.gaps = gaps;
    }

    ResultBuilder withHistoryId(String value) {
      historyId = value;
      return this;
    }

    ResultBuilder withWatermark(long value) {
      watermark = value;
      return this;
    }

    ResultBuilder withLagMillis(long value) {
      lagMillis = value;
      return this;
    }

    ResultBuilder withComplete(boolean value) {
      isComplete = value;
      return this;
    }

    ResultBuilder withDeferredKeys(Long... groupIds) {
      inheritedGroupIds = Set.of(groupIds);
      omitsOnlyDeferredKeys = true;
      return withComplete(false);
    }

    ResultBuilder withProblem(Problem value) {
      problem = value;
      return this;
    }

    ResultBuilder withSettled(boolean value) {
      isSettled = value;
      return this;
    }

    AuditResult build() {
      long verifiedPosition =
          isComplete
              ? gaps.stream()
                  .mapToLong(GapGroup::validUntil)
                  .reduce(Math.min(watermark, HEAD), Math::min)
              : Positions.NONE;
      return new AuditResult(
          historyId,
          HEAD,
          0,
          watermark,
          verifiedPosition,
          lagMillis,
          0,
          isComplete,
          omitsOnlyDeferredKeys,
          inheritedGroupIds,
          isSettled,
          round.trackerId(),
          round.number(),
          gaps,
          0,
          problem);
    }
  }
}
