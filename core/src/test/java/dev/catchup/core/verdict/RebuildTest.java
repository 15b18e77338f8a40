package dev.catchup.core.verdict;

import static dev.catchup.core.verdict.MonitorFixture.OWNER;
import static dev.catchup.core.verdict.MonitorFixture.VIEW_SHARD;
import static dev.catchup.core.verdict.MonitorFixture.buildResult;
import static dev.catchup.core.verdict.MonitorFixture.createGap;
import static dev.catchup.core.verdict.MonitorFixture.createGroup;
import static dev.catchup.core.verdict.MonitorFixture.createReport;
import static dev.catchup.core.verdict.MonitorFixture.createSettings;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.command.Batch;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.ViewShardReport;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Verdicts after a start with an empty or possibly old log. */
class RebuildTest {
  private static final ViewShard OTHER = new ViewShard("search", 1);
  private static final LogPosition LOG_END = new LogPosition(2, 8);

  @Test
  void withholdsOnlyTheViewShardsOfAnAbsentAgentEvenAfterARestart() {
    MonitorFixture monitor = new MonitorFixture(Map.of(VIEW_SHARD, OWNER, OTHER, "copy-1"));
    assertThat(monitor.state.listIncompleteViewShards()).containsExactly(VIEW_SHARD, OTHER);
    monitor.state.reserveFindingIds(7);
    monitor.commitBatches();
    monitor.state.recordCallFailure(OWNER, "connection refused", 0);
    monitor.recordReport("copy-1", createReport(OTHER, buildResult(1, 1).build(), 0));
    monitor.commitBatches();

    monitor.advanceMillis(3_600_000);
    monitor.state.restoreSnapshot(monitor.state.createSnapshot(), monitor.nowNanos);

    assertWithheld(monitor);
    assertThat(monitor.getVerdict().problem().detail())
        .startsWith("copy_agent_unreachable: connection refused");
  }

  @Test
  void namesAMismatchOnlyAsTheCauseBecauseLostDisksLookLikeANewCluster() {
    MonitorFixture monitor = new MonitorFixture(Map.of(VIEW_SHARD, OWNER));
    monitor.commitBatches();

    monitor.recordReport(OWNER, createFailureReport(Reason.SOURCE_UNREACHABLE));
    assertWithheld(monitor);
    assertThat(monitor.state.findMismatch(VIEW_SHARD)).isEmpty();
    monitor.recordReport(OWNER, createFailureReport(Reason.CONFIGURATION_MISMATCH));

    assertWithheld(monitor);
    assertThat(monitor.getVerdict().problem().detail())
        .startsWith("configuration_mismatch: no result");
    assertThat(monitor.state.findMismatch(VIEW_SHARD)).isPresent();
  }

  @Test
  void waitsUntilTheGapsOfANewTableAreConfirmed() {
    MonitorFixture monitor = new MonitorFixture(Map.of(VIEW_SHARD, OWNER));
    monitor.state.reserveFindingIds(7);
    monitor.commitBatches();

    monitor.commitResult(
        buildResult(1, 1, createGroup(0, 41, 41, false, 0)).withResolvedInitialGaps(false));
    assertWithheld(monitor);
    monitor.recordResult(buildResult(1, 2, createGap(1, 41)));
    assertWithheld(monitor);
    monitor.commitBatches();

    assertThat(monitor.getVerdict().status()).isEqualTo(Status.MISSING);
    assertThat(monitor.state.listIncompleteViewShards()).isEmpty();
  }

  @Test
  void recordsALossOnceAndIgnoresEarlierEvidence() {
    MonitorFixture monitor = new MonitorFixture();
    monitor.recordResult(buildResult(1, 1));

    monitor.state.suspectLoss(LOG_END);
    assertThat(monitor.state.hasUnrecordedLoss()).isTrue();
    monitor.commitBatches();
    monitor.recordReport(OWNER, createReport(VIEW_SHARD, buildResult(1, 1).build(), 500));
    monitor.commitBatches();
    assertWithheld(monitor);

    monitor.commitResult(buildResult(1, 2));
    monitor.state.restoreSnapshot(monitor.state.createSnapshot(), monitor.nowNanos);
    assertThat(monitor.state.hasUnrecordedLoss()).isFalse();
    assertThat(monitor.getVerdict().status()).isEqualTo(Status.CAUGHT_UP);
  }

  @Test
  void endsOnlyAfterTheFindingsOfAnOldLogHaveMerged() {
    MonitorFixture monitor = new MonitorFixture();
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));
    monitor.state.suspectLoss(LOG_END);
    monitor.commitBatches();
    monitor.recordResult(buildResult(2, 1, createGroup(2, 20, 30, true, 0)));

    monitor.state.applyBatch(monitor.planBatch().orElseThrow(), monitor.nowNanos);
    assertWithheld(monitor);
    monitor.commitBatches();

    assertThat(monitor.getVerdict().status()).isEqualTo(Status.MISSING);
    assertThat(monitor.state.listOpenFindings()).extracting(Finding::id).containsExactly(2L);
  }

  @Test
  void coversEveryBatchOfTheInventory() {
    Map<ViewShard, String> owners = new HashMap<>();
    for (int shard = 0; shard <= Batch.MAX_COMMAND_COUNT; shard++) {
      owners.put(new ViewShard("search", shard), OWNER);
    }
    MonitorFixture monitor = new MonitorFixture(owners);

    assertThat(monitor.commitBatches()).isEqualTo(2);
    assertThat(monitor.state.listIncompleteViewShards()).hasSameSizeAs(owners.keySet());
  }

  @Test
  void doesNotWithholdAViewShardThatIsAddedLater() {
    MonitorFixture monitor = new MonitorFixture();

    monitor.state.applySettings(createSettings(Map.of(VIEW_SHARD, OWNER, OTHER, OWNER)));
    monitor.commitBatches();

    assertThat(monitor.state.listIncompleteViewShards()).isEmpty();
  }

  private static ViewShardReport createFailureReport(Reason reason) {
    Problem failure = new Problem(reason, "no result");
    return new ViewShardReport("search", 0, null, 0, "", failure, 0, -1, null, null);
  }

  private static void assertWithheld(MonitorFixture monitor) {
    assertThat(monitor.getVerdict().status()).isEqualTo(Status.UNKNOWN);
    assertThat(monitor.getVerdict().problem().reason()).isEqualTo(Reason.NO_QUORUM);
    assertThat(monitor.getVerdict().canProveKeys()).isFalse();
    assertThat(monitor.state.listIncompleteViewShards()).containsExactly(VIEW_SHARD);
  }
}
