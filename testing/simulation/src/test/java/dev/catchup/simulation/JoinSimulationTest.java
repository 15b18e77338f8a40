package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.finding.Finding;
import dev.catchup.core.report.Cause;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.Status;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.join.Database.RowId;
import dev.catchup.simulation.join.JoinApplier;
import dev.catchup.simulation.join.JoinApplier.Behavior;
import dev.catchup.simulation.join.JoinSource;
import dev.catchup.simulation.join.JoinView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class JoinSimulationTest {
  private static final int SEED_COUNT = 200;
  private static final RowId DOCUMENT = new RowId("documents", 0);
  private static final RowId FOLDER = new RowId("folders", 0);

  private JoinWorld world;

  @Test
  void keepsEveryInvariant() {
    List<String> failures = new ArrayList<>();

    long findingCount =
        Simulation.runSeeds(Simulation.FIRST_JOIN_SEED, SEED_COUNT, failures::add).findingCount();

    assertThat(failures).isEmpty();
    assertThat(findingCount).as("findings that the faults led to").isGreaterThan(SEED_COUNT / 5);
  }

  @Test
  void keepsEveryInvariantWhileRowsKeepMoving() {
    List<String> failures = new ArrayList<>();

    Simulation.runSeeds(JoinSimulation.FIRST_BUSY_MOVE_SEED, SEED_COUNT / 5, failures::add);

    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        577, 1321, 1322, 2796, 5155, 5536, 5612, 6392, 100124, 200598, 201645, 307541, 313998,
        303785, 318711, 406363, 507117, 516584, 715217, 900775, 900777
      })
  void keepsEveryInvariantForEarlierFailures(long offset) {
    Simulation.runSeed(Simulation.FIRST_JOIN_SEED + offset, null);
  }

  @Test
  void namesARevocationInSecondsAndKeepsItsCauseAfterTrimmingAndRestarts() {
    startWorld(JoinView.PERMISSIONS, Behavior.PARALLEL, WatermarkKind.CONTIGUOUS);
    skipEntries((entry, key) -> entry.row() == null && key < 3);
    world.source.commitRows(Map.of(new RowId("acl", 1), Optional.empty()));
    long position = world.source.getHead();
    putRow("acl", 2, Map.of("folder", 0, "principal", 2, "role", 1));

    world.advanceTime(5_000);

    Cause cause = new Cause("acl", "key-1", Cause.Change.DELETE);
    assertOnlyFinding(GapKind.STALE, position, 3, cause);

    repeatWrite(count -> world.source.commitValue(new RowId("acl", 0), "role", count % 4));
    world.advanceTime(120_000);
    world.nodeFaults.restartAgents(1_000);
    world.advanceTime(30_000);
    assertOnlyFinding(GapKind.STALE, position, 3, cause);

    world.cluster.getOwner().kill();
    world.cluster.getOwner().getDisk().replace(true);
    world.cluster.getOwner().start();
    world.advanceTime(60_000);
    assertOnlyFinding(GapKind.STALE, position, 3, cause);

    world.applier.rebuildCopy();
    world.advanceTime(5_000);
    assertThat(getVerdict().status()).isEqualTo(Status.CAUGHT_UP);
  }

  @Test
  void findsASkippedRenameInARecordWhoseTitleNeverRests() {
    startWorld(JoinView.SEARCH, Behavior.PARALLEL, WatermarkKind.MAX_APPLIED);
    repeatWrite(count -> world.source.commitValue(DOCUMENT, "title", 100 + count));
    skipEntries((entry, key) -> entry.id().equals(FOLDER) && key == 0);
    world.source.commitValue(FOLDER, "name", 77);
    long position = world.source.getHead();

    assertThat(recordStatuses(44)).doesNotContain(Status.MISSING);
    world.advanceTime(6_000);

    assertOnlyFinding(
        GapKind.STALE, position, 1, new Cause("folders", "key-0", Cause.Change.UPDATE));
  }

  @Test
  void reportsALostFolderNameAsOverdueWhileTheDocumentKeepsMoving() {
    startWorld(JoinView.SEARCH, Behavior.REQUERYING, WatermarkKind.CONTIGUOUS, 3_000);
    putRow("folders", 1, Map.of("team", 0, "state", 1, "name", 2, "size", 0));
    putRow("folders", 2, Map.of("team", 0, "state", 1, "name", 3, "size", 0));
    world.advanceTime(10_000);
    skipEntries((_, key) -> key == 0);
    repeatWrite(count -> world.source.commitValue(DOCUMENT, "folder", 1 + count % 2));

    assertThat(recordStatuses(60)).doesNotContain(Status.MISSING);

    assertThat(getVerdict().problem().reason()).isEqualTo(Reason.RECORD_OVERDUE);
    assertThat(getVerdict().problem().detail()).contains("join keys");
  }

  /**
   * The applier no longer finds the document in the folder, so it keeps the old name until the
   * move.
   */
  @Test
  void takesARenameThatAPendingMoveHidesForLag() {
    startWorld(JoinView.SEARCH, Behavior.REQUERYING, WatermarkKind.CONTIGUOUS, 135_000);
    world.source.commitValue(FOLDER, "name", 77);
    world.advanceTime(100_000);
    world.source.commitValue(DOCUMENT, "folder", 1);

    assertThat(recordStatuses(130)).containsExactly(Status.LAGGING);
    world.advanceTime(10_000);

    assertThat(getVerdict().status()).isEqualTo(Status.CAUGHT_UP);
  }

  @Test
  void keepsTheFindingOfACountThatPendingRowsWouldExplain() {
    startWorld(JoinView.LISTING, Behavior.PARALLEL, WatermarkKind.CONTIGUOUS, 10_000);
    skipEntries((entry, _) -> entry.id().equals(DOCUMENT));
    world.source.commitRows(Map.of(DOCUMENT, Optional.empty()));
    world.advanceTime(15_000);
    long findingId = getVerdict().findings().getFirst().id();
    assertThat(getVerdict().findings().getFirst().group().findCause())
        .isEqualTo(new Cause("documents", "key-0", Cause.Change.DECREMENT));

    world.source.commitRows(Map.of(new RowId("documents", 1), Optional.empty()));
    world.advanceTime(5_000);
    world.source.commitRows(Map.of(new RowId("documents", 2), Optional.empty()));
    world.advanceTime(30_000);

    assertThat(getVerdict().findings()).extracting(Finding::id).containsExactly(findingId);
  }

  @ParameterizedTest
  @EnumSource(names = {"CONTIGUOUS", "MAX_APPLIED"})
  void findsWrongCountOfABusyGroupAndClosesItsFindingAfterARecount(WatermarkKind watermarkKind) {
    startWorld(JoinView.LISTING, Behavior.PARALLEL, watermarkKind, 3_000);
    repeatWrite(count -> world.source.commitValue(new RowId("documents", 1), "folder", count % 2));
    world.advanceTime(20_000);
    skipEntries((entry, _) -> entry.id().equals(DOCUMENT));
    world.source.commitRows(Map.of(DOCUMENT, Optional.empty()));

    assertThat(recordStatuses(63)).contains(Status.MISSING);
    long findingId = getVerdict().findings().getFirst().id();
    world.advanceTime(60_000);
    assertThat(getVerdict().findings()).extracting(Finding::id).containsExactly(findingId);

    world.applier.loadCopy();
    world.advanceTime(60_000);
    assertThat(recordStatuses(60)).containsExactly(Status.CAUGHT_UP);
  }

  @ParameterizedTest
  @EnumSource(names = {"CONTIGUOUS", "MAX_APPLIED"})
  void findsForeignElementWhileAnotherOneComesAndGoes(WatermarkKind watermarkKind) {
    startWorld(JoinView.CATALOG, Behavior.PARALLEL, watermarkKind, 2_000);
    for (int id = 0; id < 2; id++) {
      putRow("labels", id, Map.of("name", id));
      putRow("tags", id, Map.of("document", 0, "label", id));
    }
    world.advanceTime(10_000);
    repeatWrite(count -> world.source.commitValue(new RowId("tags", 1), "document", count % 2));
    world.advanceTime(100_000);
    world.checker.recordDataFault();

    world.applier.addForeignValue(0, "labels_name");

    assertThat(recordStatuses(60)).contains(Status.MISSING);
  }

  @Test
  void namesTheGapOfABusyRecordInTimeThroughARestartOfTheCopyAgent() {
    startWorld(JoinView.SEARCH, Behavior.PARALLEL, WatermarkKind.MAX_APPLIED);
    repeatWrite(count -> world.source.commitValue(DOCUMENT, "title", 100 + count));
    world.advanceTime(100_000);
    world.checker.recordDataFault();
    world.applier.addForeignValue(0, "folders_name");
    world.advanceTime(30_000);

    world.cluster.getOwner().kill();
    world.advanceTime(1_000);
    world.cluster.getOwner().start();

    assertThat(recordStatuses(30)).contains(Status.MISSING);
  }

  @Test
  void blamesACopyWithoutAWatermarkOnlyForRecordsWithoutDroppedVersions() {
    startWorld(JoinView.SEARCH, Behavior.ORDERED, WatermarkKind.NONE);
    world.source.commitValue(DOCUMENT, "title", 77);
    repeatWrite(count -> world.source.commitValue(new RowId("documents", 3), "title", 100 + count));
    world.advanceTime(200_000);
    world.checker.recordDataFault();

    world.applier.damageRecord(0);
    assertThat(recordStatuses(60)).doesNotContain(Status.MISSING);
    assertThat(getVerdict().problem().reason()).isEqualTo(Reason.RECORD_OVERDUE);

    world.applier.damageRecord(1);
    world.advanceTime(50_000);
    assertThat(getVerdict().findings())
        .extracting(finding -> finding.group().firstKey().name())
        .containsExactly("key-1");
  }

  private void startWorld(JoinView view, Behavior behavior, WatermarkKind watermarkKind) {
    startWorld(view, behavior, watermarkKind, 0);
  }

  /** Starts with four documents in folder 0, which two principals may read. */
  private void startWorld(
      JoinView view, Behavior behavior, WatermarkKind watermarkKind, long delayMillis) {
    Parameters parameters = new Parameters();
    parameters.watermarkKind = watermarkKind;
    long[] delaysMillis = new long[JoinApplier.WORKER_COUNT];
    Arrays.fill(delaysMillis, delayMillis);
    world =
        new JoinWorld(
            new Scheduler(null), new SplittableRandom(1), parameters, view, behavior, delaysMillis);
    putRow("folders", 0, Map.of("team", 0, "state", 1, "name", 1, "size", 0));
    for (int id = 0; id < 4; id++) {
      putRow("documents", id, Map.of("folder", 0, "title", id, "size", 0));
    }
    for (int id = 0; id < 2; id++) {
      putRow("acl", id, Map.of("folder", 0, "principal", id, "role", 0));
    }
    world.applier.loadCopy();
    world.cluster.listNodes().forEach(Node::start);
    world.advanceTime(10_000);
    assertThat(getVerdict().status()).isEqualTo(Status.CAUGHT_UP);
  }

  private void putRow(String table, int id, Map<String, Integer> values) {
    Map<String, Integer> row = new TreeMap<>(values);
    row.put("id", id);
    world.source.commitRows(Map.of(new RowId(table, id), Optional.of(row)));
  }

  private void skipEntries(BiPredicate<JoinSource.Entry, Integer> condition) {
    world.checker.recordDataFault();
    world.applier.setSkipCondition(condition);
  }

  private void repeatWrite(IntConsumer write) {
    int[] count = {0};
    world.scheduler.scheduleRepeatedly(700, () -> write.accept(count[0]++));
  }

  private Set<Status> recordStatuses(int seconds) {
    Set<Status> statuses = EnumSet.noneOf(Status.class);
    for (int second = 0; second < seconds; second++) {
      world.advanceTime(1_000);
      statuses.add(getVerdict().status());
    }
    return statuses;
  }

  private void assertOnlyFinding(GapKind kind, long position, long recordCount, Cause cause) {
    assertThat(getVerdict().findings()).hasSize(1);
    GapGroup group = getVerdict().findings().getFirst().group();
    assertThat(group.kind()).isEqualTo(kind);
    assertThat(group.fromPosition()).isEqualTo(position);
    assertThat(group.recordCount()).isEqualTo(recordCount);
    assertThat(group.findCause()).isEqualTo(cause);
  }

  private Verdict getVerdict() {
    return world.checker.getLastReply();
  }
}
