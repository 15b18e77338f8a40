package dev.catchup.core.verdict;

import static dev.catchup.core.verdict.MonitorFixture.OWNER;
import static dev.catchup.core.verdict.MonitorFixture.VIEW_SHARD;
import static dev.catchup.core.verdict.MonitorFixture.buildResult;
import static dev.catchup.core.verdict.MonitorFixture.createGap;
import static dev.catchup.core.verdict.MonitorFixture.createGroup;
import static dev.catchup.core.verdict.MonitorFixture.createReport;
import static dev.catchup.core.verdict.MonitorFixture.createSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.catchup.core.command.Batch;
import dev.catchup.core.command.Command;
import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.inventory.Throttle;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.MovedKeys;
import dev.catchup.spi.Positions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FindingPlannerTest {
  private final MonitorFixture monitor = new MonitorFixture();

  @Test
  void passesEachNoteOnceToTheFindingOfAMovedKey() {
    ViewShard other = new ViewShard("search", 1);
    monitor.state.applySettings(createSettings(Map.of(VIEW_SHARD, OWNER, other, OWNER)));
    monitor.commitBatches();
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));
    applyCommand(new Command.AcknowledgeFinding(VIEW_SHARD, 1, "henrike", "before the move"));
    monitor.recordReport(
        OWNER,
        createReport(other, buildResult(2, 1, createGap(7, 41), createGap(8, 50)).build(), 0));
    monitor.commitBatches();
    MovedKeys moved = new MovedKeys(1, other.shard(), 7);

    monitor.commitResult(buildResult(1, 2, createGap(1, 41)).withMovedKeys(moved));
    applyCommand(new Command.AcknowledgeFinding(VIEW_SHARD, 1, "henrike", "after the move"));
    monitor.commitResult(buildResult(1, 3, createGap(1, 41)).withMovedKeys(moved));

    assertThat(monitor.state.getAnnotation(2).notes())
        .extracting(Annotation.Note::text)
        .containsExactly("before the move", "after the move");
    assertThat(monitor.state.getAnnotation(3).notes()).isEmpty();
  }

  @Test
  void closesNoOrphanByPositionWhileAReplicaIsUnread() {
    MonitorFixture leader = new MonitorFixture();
    leader.commitResult(buildResult(1, 1, createGroup(7, 50, 52, true, 0)));

    leader.commitResult(buildResult(2, 1).withUnreadReplica());
    assertThat(leader.getVerdict().findings()).hasSize(1);

    leader.commitResult(buildResult(2, 2));
    assertThat(leader.getVerdict().findings()).isEmpty();
  }

  @Test
  void opensNoFindingFromAReadDuringAPause() {
    applyCommand(
        new Command.SetThrottle(
            new Throttle("search", Throttle.PAUSED, "", 0, Throttle.NO_EXPIRY)));
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));
    monitor.recordResult(buildResult(1, 2, createGap(1, 41)));
    applyCommand(new Command.RemoveThrottle("search"));
    monitor.commitBatches();
    assertThat(monitor.state.listOpenFindings()).isEmpty();
    assertThat(monitor.getVerdict().status()).isEqualTo(Status.UNKNOWN);

    monitor.commitResult(buildResult(1, 3, createGap(1, 41)));
    assertThat(monitor.state.listOpenFindings()).hasSize(1);
  }

  /**
   * A source agent that reads a trimmed log assumes that a record with an unknown key is correct.
   */
  @Test
  void closesNoFindingWhoseKeysATrimmedLogMayNotName() {
    monitor.commitResult(
        buildResult(
            1,
            1,
            createGroup(1, 100, 101, true, 0).withKind(GapKind.UNEXPECTED),
            createGroup(2, 200, 202, true, 0)));

    monitor.commitResult(buildResult(2, 1).withFirstPosition(50).withHistoryId("history-2"));
    monitor.commitResult(buildResult(2, 2).withFirstPosition(50).withHistoryId("history-2"));
    assertRecordCounts(2L, 3L);

    monitor.commitResult(buildResult(3, 1).withFirstPosition(50));
    assertRecordCounts(2L);
  }

  @Test
  void coversTheEarlierPositionsOfKeysThatANewTableFindsInASnapshot() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 10, 19, true, 0)));

    for (int round = 1; round < 3; round++) {
      monitor.commitResult(
          buildResult(2, round, createUnverifiedGap(7, 90), createUnverifiedGap(8, 95))
              .withSnapshotGroupIds(7L));
    }

    assertThat(monitor.state.listOpenFindings())
        .map(Finding::group)
        .extracting(GapGroup::fromPosition, GapGroup::toPosition)
        .containsExactly(tuple(10L, 90L), tuple(95L, 95L));
  }

  @Test
  void closesAnOrphanByPositionOnlyOnAReadAfterItWasOffered() {
    monitor.state.awaitAdoptions();
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));

    for (int round = 1; round < 3; round++) {
      monitor.commitResult(buildResult(2, round));
      assertRecordCounts(1L);
      monitor.advanceMillis(60_000);
    }

    monitor.commitResult(buildResult(2, 3));
    assertRecordCounts();
  }

  @Test
  void trustsNoGroupThatGrewFromAnOldDisk() {
    monitor.commitResult(buildResult(1, 9, createGroup(7, 50, 69, true, 0)));

    monitor.commitResult(
        buildResult(2, 5)
            .withComplete(false)
            .withEmptyGroups(Map.of(7L, 25L))
            .withRestoredCounts(Map.of(7L, 10L)));
    monitor.commitResult(
        buildResult(3, 5, createGroup(7, 50, 74, true, 0))
            .withComplete(false)
            .withRestoredCounts(Map.of(7L, 10L)));
    assertRecordCounts(20L);

    monitor.commitResult(
        buildResult(4, 10, createGroup(7, 50, 74, true, 0))
            .withComplete(false)
            .withRestoredCounts(Map.of(7L, 20L)));
    monitor.commitResult(
        buildResult(4, 11, createGroup(7, 50, 79, true, 0))
            .withComplete(false)
            .withRestoredCounts(Map.of(7L, 20L)));
    assertRecordCounts(30L);
  }

  /** The range had the keys at 10, 11 and 14. While no table existed, key 12 was damaged. */
  @Test
  @ExpectedToFail(value = "K70", withExceptions = AssertionError.class)
  void passesNoNoteToAnotherKeyInsideTheRange() {
    monitor.commitResult(
        buildResult(
            1,
            1,
            new GapGroup(1, 3, GapStatus.CONFIRMED, 10, 14, 3, 9, 0, createGap(1, 10).firstKey())));
    applyCommand(new Command.AcknowledgeFinding(VIEW_SHARD, 1, "henrike", "reindex"));

    monitor.commitResult(
        buildResult(2, 1, createGap(6, 10), createGap(7, 11), createGap(8, 12), createGap(9, 14)));

    assertThat(monitor.state.listOpenFindings())
        .filteredOn(finding -> !monitor.state.getAnnotation(finding.id()).notes().isEmpty())
        .extracting(finding -> finding.group().fromPosition())
        .containsExactly(10L, 11L, 14L);
  }

  /** The first release confirmed a late record, which the present table calls overdue. */
  @Test
  @ExpectedToFail(value = "K34", withExceptions = AssertionError.class)
  void isNotMissingForAFindingThatOnlyLagOpened() {
    GapGroup late = createGap(1, 41);
    monitor.commitResult(buildResult(1, 1, late));

    monitor.commitResult(
        buildResult(
            2,
            1,
            GapGroup.createForKey(GapGroup.NO_ID, GapStatus.OVERDUE, late.firstKey(), 40, 60_000)));

    assertThat(monitor.getVerdict().status()).isNotEqualTo(Status.MISSING);
  }

  /** Every key was written again and applied, but no table has the IDs of the finding's keys. */
  @Test
  @ExpectedToFail(value = "operations-1", withExceptions = AssertionError.class)
  void closesARepairedRangeOfATrimmedLogAfterANewHashSeed() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 40, 42, true, 0)));

    monitor.commitResult(buildResult(2, 1).withFirstPosition(50));

    assertThat(monitor.state.listOpenFindings()).isEmpty();
  }

  /**
   * The owner reports the count 0 for the group of an extra row that is deleted after a snapshot.
   */
  @Test
  @ExpectedToFail(value = "recorded-4", withExceptions = AssertionError.class)
  void passesNoNoteOfARepairedExtraRowToAnotherKey() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41).withKind(GapKind.UNEXPECTED)));
    applyCommand(new Command.AcknowledgeFinding(VIEW_SHARD, 1, "henrike", "delete it"));

    monitor.commitResult(
        buildResult(1, 2, createUnverifiedGap(2, 90).withKind(GapKind.CORRUPT))
            .withEmptyGroups(Map.of(1L, 0L)));

    assertThat(monitor.state.getAnnotation(2).notes()).isEmpty();
  }

  private static GapGroup createUnverifiedGap(long groupId, long position) {
    return GapGroup.createForKey(
        groupId, GapStatus.CONFIRMED, createGap(groupId, position).firstKey(), Positions.NONE, 0);
  }

  private void assertRecordCounts(Long... expectedCounts) {
    assertThat(monitor.state.listOpenFindings())
        .extracting(finding -> finding.group().recordCount())
        .containsExactly(expectedCounts);
  }

  private void applyCommand(Command command) {
    monitor.advanceMillis(1);
    monitor.state.applyBatch(new Batch(Batch.ANY_VERSION, 5, List.of(command)), monitor.nowNanos);
  }
}
