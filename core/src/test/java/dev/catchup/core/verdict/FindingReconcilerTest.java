package dev.catchup.core.verdict;

import static dev.catchup.core.verdict.MonitorFixture.OWNER;
import static dev.catchup.core.verdict.MonitorFixture.VIEW_SHARD;
import static dev.catchup.core.verdict.MonitorFixture.buildResult;
import static dev.catchup.core.verdict.MonitorFixture.createGap;
import static dev.catchup.core.verdict.MonitorFixture.createGroup;
import static dev.catchup.core.verdict.MonitorFixture.createReport;
import static dev.catchup.core.verdict.MonitorFixture.createSettings;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.spi.Positions;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FindingReconcilerTest {
  private final MonitorFixture monitor = new MonitorFixture();

  @Test
  void shrinksAFindingOnAPartialRepairAndIgnoresItsAge() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 10, 19, true, 0)));

    assertThat(monitor.commitResult(buildResult(1, 2, createGroup(1, 10, 19, true, 1_000))))
        .isZero();
    monitor.commitResult(buildResult(1, 3, createGroup(1, 15, 19, true, 2_000)));

    assertOpenFindings(1L);
    assertThat(monitor.state.listOpenFindings().getFirst().group().recordCount()).isEqualTo(5);
  }

  @Test
  void rebindsAFindingToTheGroupOfANewTracker() {
    monitor.commitResult(buildResult(1, 9, createGap(1, 41)));
    long firstSeenMillis = monitor.state.listOpenFindings().getFirst().firstSeenMillis();

    monitor.commitResult(buildResult(2, 1, createGap(1, 30), createGap(2, 41)));

    assertOpenFindings(1L, 2L);
    Finding finding = monitor.state.listOpenFindings().getFirst();
    assertThat(finding.group()).isEqualTo(createGap(2, 41));
    assertThat(finding.firstSeenMillis()).isEqualTo(firstSeenMillis);
  }

  @Test
  void keepsThePositionOfAFindingUntilItsRecordChanges() {
    GapGroup original = createGap(1, 41);
    monitor.commitResult(buildResult(1, 9, original));

    monitor.commitResult(buildResult(2, 1, createUndatedGap(original, 0)));
    assertThat(monitor.commitResult(buildResult(2, 2, createUndatedGap(original, 0)))).isZero();
    assertThat(monitor.state.listOpenFindings().getFirst().group()).isEqualTo(createGap(2, 41));

    monitor.commitResult(buildResult(3, 1, createUndatedGap(original, 7)));
    assertThat(monitor.state.listOpenFindings().getFirst().group().fromPosition()).isEqualTo(900);
  }

  @Test
  void closesOnlyFindingsThatTheTrackerKnowsWhileKeysAreDeferred() {
    monitor.commitResult(buildResult(1, 5, createGap(1, 41)));
    monitor.commitResult(buildResult(2, 1, createGap(2, 42)).withDeferredKeys());
    assertOpenFindings(1L, 2L);

    monitor.commitResult(buildResult(2, 2).withDeferredKeys());
    assertOpenFindings(1L);

    monitor.commitResult(buildResult(2, 3).withDeferredKeys(1L));
    assertOpenFindings();
  }

  @Test
  void closesAFindingInsideAnUnconfirmedRangeOnlyIfTheTrackerJudgedIt() {
    GapGroup range = MonitorFixture.createGroup(0, 30, 50, false, 0);
    monitor.commitResult(buildResult(1, 5, createGap(1, 41)));
    monitor.commitResult(buildResult(2, 1, range));
    assertOpenFindings(1L);

    monitor.commitResult(buildResult(2, 2, range).withDeferredKeys(1L).withComplete(true));
    assertOpenFindings();
  }

  @Test
  void closesAFindingOnlyOnALaterCompleteResult() {
    monitor.commitResult(buildResult(1, 5, createGap(1, 41)));

    monitor.commitResult(buildResult(1, 4));
    monitor.commitResult(buildResult(1, 6).withComplete(false));
    monitor.recordReport(OWNER, createReport(VIEW_SHARD, buildResult(2, 1).build(), 1_000));
    monitor.commitBatches();
    assertOpenFindings(1L);

    monitor.commitResult(buildResult(1, 7));
    assertResolutions(Resolution.REPAIRED);
    assertThat(monitor.commitResult(buildResult(1, 6, createGap(1, 41)))).isZero();
  }

  @Test
  void keepsAFindingThatANewTrackerCannotRuleOut() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));

    monitor.commitResult(buildResult(2, 1).withWatermark(40));
    monitor.commitResult(buildResult(2, 2, createGroup(7, 41, 41, false, 0)));
    monitor.commitResult(buildResult(2, 3, createGroup(8, 30, 50, false, 0)));
    assertOpenFindings(1L);

    monitor.commitResult(buildResult(2, 4, createGroup(9, 30, 40, false, 0)));
    assertResolutions(Resolution.REPAIRED);
  }

  @Test
  void keepsARangeWhileANewTrackerHasNotConfirmedAllOfIt() {
    monitor.commitResult(buildResult(1, 1, createGroup(2, 30, 50, true, 0)));

    monitor.commitResult(
        buildResult(2, 1, createGroup(2, 30, 40, true, 0), createGroup(0, 41, 50, false, 0)));

    assertThat(monitor.state.listOpenFindings())
        .extracting(finding -> finding.group().toPosition())
        .containsExactly(50L);
  }

  @Test
  void returnsEveryUnconfirmedGapToARestartedAgent() {
    monitor.recordResult(
        buildResult(
            1, 1, createGroup(0, 30, 30, false, 9_000), createGroup(0, 40, 40, false, 9_000)));

    monitor.state.recordCallFailure(MonitorFixture.OWNER, "refused", monitor.nowNanos);

    assertThat(
            monitor
                .state
                .listKnownGaps(MonitorFixture.OWNER, monitor.nowNanos)
                .get(MonitorFixture.VIEW_SHARD)
                .gaps())
        .hasSize(2);
  }

  @Test
  void closesAKeyThatWasRepairedDuringFailoverInsideAnotherFinding() {
    GapGroup range = createGroup(2, 30, 50, true, 0);
    monitor.commitResult(buildResult(1, 1, createGap(1, 41), range));

    monitor.commitResult(buildResult(2, 1, range));
    monitor.commitResult(buildResult(2, 2, range));

    assertResolutions(Resolution.MERGED);
  }

  @Test
  void mergesARangeOnlyAfterItsSuccessorsAreCommitted() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 10, 19, true, 0)));
    monitor.recordResult(buildResult(2, 1, createGap(7, 12), createGap(8, 17)));

    monitor.state.applyBatch(monitor.planBatch().orElseThrow(), monitor.nowNanos);
    assertOpenFindings(1L, 2L, 3L);
    monitor.commitBatches();

    assertOpenFindings(2L, 3L);
    assertResolutions(Resolution.MERGED);
  }

  @Test
  void closesAFindingOfAnotherHistoryOnlyOnceTheCopyIsVerified() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));

    monitor.commitResult(
        buildResult(2, 1, createGroup(7, 900, 900, false, 0)).withHistoryId("history-2"));
    assertOpenFindings(1L);

    monitor.commitResult(buildResult(2, 2).withHistoryId("history-2").withWatermark(5));
    assertResolutions(Resolution.REPAIRED);
  }

  @Test
  void ignoresABatchThatWasDerivedFromAnEarlierVersion() {
    monitor.recordResult(buildResult(1, 1, createGap(1, 41)));
    Batch delayed = monitor.planBatch().orElseThrow();
    monitor.commitBatches();
    monitor.commitResult(buildResult(1, 2));

    monitor.state.applyBatch(delayed, monitor.nowNanos);

    assertOpenFindings();
  }

  @Test
  void commitsALoneFindingDuringAFlood() {
    ViewShard other = new ViewShard("search", 1);
    monitor.state.applySettings(createSettings(Map.of(VIEW_SHARD, OWNER, other, OWNER)));
    monitor.commitBatches();
    GapGroup[] flood =
        LongStream.range(0, 5_000).mapToObj(id -> createGap(id, id)).toArray(GapGroup[]::new);
    monitor.recordResult(buildResult(1, 1, flood));
    monitor.recordReport(
        OWNER, createReport(other, buildResult(2, 1, createGap(1, 41)).build(), 0));

    for (int batchIndex = 0; batchIndex < 2; batchIndex++) {
      Batch batch = monitor.planBatch().orElseThrow();
      assertThat(batch.commands()).hasSize(Batch.MAX_COMMAND_COUNT);
      monitor.state.applyBatch(batch, monitor.nowNanos);
    }

    assertThat(monitor.state.listOpenFindings().getLast().viewShard()).isEqualTo(other);
    monitor.commitBatches();
    assertThat(monitor.state.listOpenFindings()).hasSize(5_001);
  }

  private void assertOpenFindings(Long... expectedIds) {
    assertThat(monitor.state.listOpenFindings())
        .extracting(Finding::id)
        .containsExactly(expectedIds);
  }

  private void assertResolutions(Resolution... expected) {
    assertThat(monitor.state.listClosedFindings())
        .extracting(ClosedFinding::resolution)
        .containsExactly(expected);
  }

  /** Returns the gap of the same key as a source agent with a snapshot at 900 reports it. */
  private static GapGroup createUndatedGap(GapGroup original, long foundFingerprint) {
    GapKey key =
        new GapKey(
            original.firstKey().id(), null, GapKind.CORRUPT, 900, Positions.NONE, foundFingerprint);
    return new GapGroup(2, GapKind.CORRUPT, 900, 900, 1, Positions.NONE, 0, true, key);
  }
}
