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
import dev.catchup.core.finding.ClosedFinding;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.Orphan;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FindingRuleTest {
  private final MonitorFixture monitor = new MonitorFixture();

  @Test
  void shrinksAFindingOnAPartialRepairAndIgnoresItsAge() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 10, 19, true, 0)));

    assertThat(monitor.commitResult(buildResult(1, 2, createGroup(1, 10, 19, true, 1_000))))
        .isZero();
    monitor.commitResult(buildResult(1, 3, shrinkGroup(createGroup(1, 10, 19, true, 2_000), 15)));

    assertOpenFindings(1L);
    assertThat(monitor.state.listOpenFindings().getFirst().group().recordCount()).isEqualTo(5);
  }

  @Test
  void rebindsAFindingToTheGroupOfANewTable() {
    monitor.commitResult(buildResult(1, 9, createGap(1, 41)));
    long firstSeenMillis = monitor.state.listOpenFindings().getFirst().firstSeenMillis();

    monitor.commitResult(buildResult(2, 1, createGap(3, 30), createGap(2, 41)));

    assertOpenFindings(1L, 2L);
    Finding finding = monitor.state.listOpenFindings().getFirst();
    assertThat(finding.group()).isEqualTo(createGap(2, 41));
    assertThat(finding.firstSeenMillis()).isEqualTo(firstSeenMillis);
  }

  @Test
  void keepsAlertingWhenTheOwnerNoLongerKnowsOfAMatch() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41), createGroup(2, 50, 59, true, 0)));

    monitor.commitResult(
        buildResult(
            2,
            1,
            createGap(7, 41).withKind(GapKind.UNMATCHED),
            createGap(8, 52).withKind(GapKind.UNMATCHED)));

    assertThat(monitor.state.listOpenFindings())
        .filteredOn(finding -> !finding.group().isUnmatched())
        .extracting(Finding::id)
        .containsExactly(1L, 2L);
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
  void keepsAFindingThatANewTableCannotRuleOut() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));

    monitor.commitResult(buildResult(2, 1).withWatermark(40));
    monitor.commitResult(buildResult(2, 2, createGroup(7, 41, 41, false, 0)));
    monitor.commitResult(buildResult(2, 3, createGroup(8, 30, 50, false, 0)));
    assertOpenFindings(1L);

    monitor.commitResult(buildResult(2, 4, createGroup(9, 42, 50, false, 0)));
    assertResolutions(Resolution.REPAIRED);
  }

  @Test
  void keepsARangeWhileANewTableHasNotConfirmedAllOfIt() {
    monitor.commitResult(buildResult(1, 1, createGroup(2, 30, 50, true, 0)));

    monitor.commitResult(
        buildResult(2, 1, createGroup(3, 30, 40, true, 0), createGroup(0, 41, 50, false, 0)));

    assertThat(monitor.state.listOpenFindings())
        .extracting(finding -> finding.group().toPosition())
        .containsExactly(50L, 40L);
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
  void passesTheFirstSeenTimeOfAMergedRangeToItsSuccessorsOnly() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 10, 19, true, 0)));
    long firstSeenMillis = monitor.state.listOpenFindings().getFirst().firstSeenMillis();
    monitor.advanceMillis(60_000);

    monitor.commitResult(buildResult(2, 1, createGap(7, 12), createGap(8, 17), createGap(9, 20)));

    assertResolutions(Resolution.MERGED);
    assertThat(monitor.state.listOpenFindings())
        .extracting(finding -> finding.firstSeenMillis() - firstSeenMillis)
        .containsExactly(0L, 0L, 60_001L);
  }

  @Test
  void offersOnlyTheSingleKeysOfALostTableToTheOwner() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41), createGroup(2, 50, 59, true, 0)));
    assertThat(monitor.state.listOrphans(OWNER).get(VIEW_SHARD)).isEmpty();
    GapGroup otherKeys = createGroup(0, 7, 8, false, 0);

    monitor.commitResult(buildResult(2, 1, otherKeys));
    assertOpenFindings(1L, 2L);
    assertThat(monitor.state.listOrphans(OWNER).get(VIEW_SHARD))
        .containsExactly(new Orphan("history-1", createGap(1, 41)));

    monitor.commitResult(buildResult(2, 2, otherKeys).withEmptyGroups(Map.of(1L, 1L)));
    assertOpenFindings(2L);
    assertResolutions(Resolution.REPAIRED);
  }

  @Test
  void defersAMergeWhileAMonitorWouldDropTheNotes() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 10, 19, true, 0)));

    monitor.state.setMayMerge(false);
    monitor.commitResult(buildResult(2, 1, createGap(7, 12)));
    assertOpenFindings(1L, 2L);

    monitor.state.setMayMerge(true);
    monitor.commitResult(buildResult(2, 2, createGap(7, 12)));
    assertOpenFindings(2L);
  }

  @Test
  void closesAFindingOfAnotherHistoryOnlyOnceTheCopyIsVerified() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));

    GapKey sameKey = new GapKey(new KeyId(0, 41), "key-41", GapKind.ABSENT, 900, Positions.NONE);
    GapGroup gap = GapGroup.createForKey(GapGroup.NO_ID, GapStatus.UNCONFIRMED, sameKey, 899, 0);
    monitor.commitResult(buildResult(2, 1, gap).withHistoryId("history-2"));
    monitor.commitResult(buildResult(2, 2).withHistoryId("history-2").withWatermark(5));
    assertOpenFindings(1L);

    monitor.commitResult(buildResult(2, 3).withHistoryId("history-2"));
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
        LongStream.rangeClosed(1, 5_000).mapToObj(id -> createGap(id, id)).toArray(GapGroup[]::new);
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

  @Test
  void closesAnEmptyGroupWhateverTheOtherKeysAre() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41), createGap(2, 50)));
    monitor.commitResult(buildResult(1, 2).withComplete(false).withEmptyGroups(Map.of(1L, 1L)));
    assertOpenFindings(2L);
    assertResolutions(Resolution.REPAIRED);
  }

  @Test
  void trustsNoGroupFromADiskThatLacksSomeOfItsKeys() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 10, 19, true, 0)));
    monitor.commitResult(
        buildResult(2, 1, createGroup(1, 10, 14, true, 0), createGroup(0, 15, 19, false, 0)));
    monitor.commitResult(buildResult(2, 2).withComplete(false).withEmptyGroups(Map.of(1L, 5L)));
    assertThat(monitor.state.listOpenFindings())
        .extracting(finding -> finding.group().recordCount())
        .containsExactly(10L);
  }

  @Test
  void keepsAFindingWhoseEntryWasTrimmedFromTheLog() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));
    monitor.commitResult(buildResult(2, 1).withFirstPosition(42));
    assertOpenFindings(1L);
  }

  @Test
  void passesTheNotesOfAMergedFindingToItsHeirs() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 10, 19, true, 0)));
    Command note = new Command.AcknowledgeFinding(VIEW_SHARD, 1, "henrike", "reindex on Monday");
    monitor.state.applyBatch(new Batch(Batch.ANY_VERSION, 5, List.of(note)), monitor.nowNanos);
    monitor.commitResult(buildResult(2, 1, createGap(7, 12), createGap(8, 500)));
    assertResolutions(Resolution.MERGED);
    assertThat(monitor.state.getAnnotation(2).notes())
        .containsExactly(new Annotation.Note(5, "henrike", "reindex on Monday"));
    assertThat(monitor.state.getAnnotation(3).notes()).isEmpty();
  }

  @Test
  void passesTheNotesToEveryHeirInTheRangeAmongManyEarlierFindings() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 500, 599, true, 0)));
    Command note = new Command.AcknowledgeFinding(VIEW_SHARD, 1, "henrike", "reindex on Monday");
    monitor.state.applyBatch(new Batch(Batch.ANY_VERSION, 5, List.of(note)), monitor.nowNanos);
    GapGroup[] gaps =
        LongStream.rangeClosed(40, 119)
            .mapToObj(index -> createGap(index, 5 * index))
            .toArray(GapGroup[]::new);

    monitor.commitResult(buildResult(2, 1, gaps));

    assertResolutions(Resolution.MERGED);
    assertThat(monitor.state.listOpenFindings())
        .filteredOn(finding -> !monitor.state.getAnnotation(finding.id()).notes().isEmpty())
        .extracting(finding -> finding.group().fromPosition())
        .containsExactlyElementsOf(LongStream.range(100, 120).mapToObj(n -> 5 * n).toList());
  }

  @Test
  void passesTheNotesToAllOfSeveralHundredHeirs() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 100, 399, true, 0)));
    addNote(1);

    monitor.commitResult(
        buildResult(
            2,
            1,
            LongStream.range(100, 400)
                .mapToObj(position -> createGap(position, position))
                .toArray(GapGroup[]::new)));

    assertThat(listNamesWithNotes()).hasSize(300);
  }

  @Test
  void passesNoNoteToAFindingOutsideTheRange() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 10, 19, true, 0)));
    addNote(1);

    monitor.commitResult(buildResult(2, 1, createGap(6, 5), createGap(7, 12), createGap(8, 17)));

    assertThat(listNamesWithNotes()).containsExactly("key-12", "key-17");
  }

  @Test
  void passesTheNoteAndFirstSeenTimeOfOneKeyByItsNameAfterANewHashSeed() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));
    long firstSeenMillis = monitor.state.listOpenFindings().getFirst().firstSeenMillis();
    addNote(1);
    monitor.advanceMillis(60_000);

    monitor.commitResult(
        buildResult(2, 1, createRehashedGap(7, "key-41", 90), createRehashedGap(8, "key-42", 90)));

    assertThat(listNamesWithNotes()).containsExactly("key-41");
    assertThat(monitor.state.listOpenFindings().getFirst().firstSeenMillis())
        .isEqualTo(firstSeenMillis);
  }

  @Test
  void passesTheNotesOfARangeToItsKeysAtTheirNewSnapshotPosition() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 10, 12, true, 0)));
    addNote(1);
    Stream<GapGroup> unrelated =
        LongStream.range(10, 30)
            .mapToObj(position -> createRehashedGap(position, "other-" + position, position));

    monitor.commitResult(
        buildResult(
            2,
            1,
            Stream.concat(unrelated, Stream.of(createRehashedGap(7, "key-11", 90)))
                .toArray(GapGroup[]::new)));

    assertThat(listNamesWithNotes()).contains("key-11");
  }

  private static GapGroup createRehashedGap(long groupId, String name, long position) {
    GapKey key = new GapKey(new KeyId(1, groupId), name, GapKind.ABSENT, position, Positions.NONE);
    return GapGroup.createForKey(groupId, GapStatus.CONFIRMED, key, Positions.NONE, 0);
  }

  private void addNote(long findingId) {
    Command note = new Command.AcknowledgeFinding(VIEW_SHARD, findingId, "henrike", "reindex");
    monitor.state.applyBatch(new Batch(Batch.ANY_VERSION, 5, List.of(note)), monitor.nowNanos);
  }

  private List<String> listNamesWithNotes() {
    return monitor.state.listOpenFindings().stream()
        .filter(finding -> !monitor.state.getAnnotation(finding.id()).notes().isEmpty())
        .map(finding -> String.valueOf(finding.group().firstKey().name()))
        .toList();
  }

  @Test
  void returnsTheBackupOnlyToAnAgentThatMayHaveRestarted() {
    TableBackup backup = new TableBackup(new byte[] {1});
    monitor.recordReport(
        OWNER,
        new ViewShardReport(
            "search", 0, buildResult(1, 1).build(), 0, "source-0", null, 0, 0, null, backup));
    monitor.recordResult(buildResult(1, 2));
    assertThat(monitor.state.listBackups(OWNER)).isEmpty();
    monitor.state.recordCallFailure(OWNER, "refused", monitor.nowNanos);
    assertThat(monitor.state.listBackups(OWNER)).containsExactly(Map.entry(VIEW_SHARD, backup));
  }

  @Test
  void offersTheBackupOfAnEarlierTableWhileItsFindingIsAnOrphan() {
    TableBackup backup = new TableBackup(new byte[] {1});
    GapGroup range = createGroup(7, 10, 12, true, 0);
    recordBackup(buildResult(1, 1, range).build(), backup);
    recordBackup(
        buildResult(2, 1).withWatermark(9).withLagMillis(1_000).build(),
        new TableBackup(new byte[] {2}));
    monitor.advanceMillis(20_000);
    monitor.commitResult(buildResult(2, 2).withWatermark(9).withLagMillis(1_000));

    assertThat(monitor.state.listBackups(OWNER)).containsExactly(Map.entry(VIEW_SHARD, backup));
    monitor.commitResult(buildResult(2, 3, range));
    assertThat(monitor.state.listBackups(OWNER)).isEmpty();
  }

  @Test
  void mergesAFindingWhoseGroupReturnsFromAnOldDisk() {
    monitor.commitResult(buildResult(1, 9, createGroup(7, 50, 69, true, 0)));
    GapGroup older = createGroup(7, 50, 59, true, 0);
    GapGroup rest = createGroup(8, 60, 69, true, 0);

    monitor.commitResult(buildResult(2, 5, older, rest));
    monitor.commitResult(buildResult(2, 6, older, rest));

    assertResolutions(Resolution.MERGED);
    assertThat(monitor.state.listOpenFindings())
        .extracting(finding -> finding.group().recordCount())
        .containsExactly(10L, 10L);
  }

  @Test
  void keepsTheFirstSeenTimeOfAKeyThatAnotherSeedRenumbers() {
    monitor.commitResult(buildResult(1, 1, createGap(7, 50)));
    long firstSeenMillis = monitor.state.listOpenFindings().getFirst().firstSeenMillis();
    monitor.advanceMillis(60_000);
    GapKey key = new GapKey(new KeyId(1, 1), "key-50", GapKind.ABSENT, 900, Positions.NONE);

    monitor.commitResult(
        buildResult(
            2, 1, new GapGroup(8, 1, GapStatus.CONFIRMED, 900, 900, 1, Positions.NONE, 0, key)));

    assertThat(monitor.state.listOpenFindings())
        .extracting(Finding::id, Finding::firstSeenMillis)
        .containsExactly(tuple(2L, firstSeenMillis));
  }

  private void recordBackup(AuditResult result, TableBackup backup) {
    monitor.recordReport(
        OWNER, new ViewShardReport("search", 0, result, 0, "source-0", null, 0, 0, null, backup));
    monitor.commitBatches();
  }

  private static GapGroup shrinkGroup(GapGroup group, long from) {
    GapGroup rest = createGroup(group.id(), from, group.toPosition(), true, group.ageMillis());
    return new GapGroup(
        rest.id(),
        group.addedCount(),
        rest.status(),
        from,
        rest.toPosition(),
        rest.recordCount(),
        rest.validUntil(),
        rest.ageMillis(),
        rest.firstKey());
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
}
