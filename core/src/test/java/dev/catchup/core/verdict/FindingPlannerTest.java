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
import dev.catchup.core.command.Command;
import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.ClosedFinding;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.FindingKeys;
import dev.catchup.core.finding.FindingMetadata;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.finding.GroupDetails;
import dev.catchup.core.finding.KeyOrigin;
import dev.catchup.core.finding.OwnedKey;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.inventory.Throttle;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Adoption;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which results change findings, and what the leader writes to the log for them. */
class FindingPlannerTest {
  private static final ViewShard OTHER = new ViewShard("search", 1);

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
  void closesAFindingOnlyOnALaterResultWhateverTheOtherKeysAre() {
    monitor.commitResult(buildResult(1, 5, createGap(1, 41), createGap(2, 50)));

    monitor.commitResult(buildResult(1, 4));
    assertOpenFindings(1L, 2L);
    monitor.commitResult(buildResult(1, 7, createGap(2, 50)).withComplete(false));

    assertOpenFindings(2L);
    assertResolutions(Resolution.REPAIRED);
    assertThat(monitor.commitResult(buildResult(1, 6, createGap(1, 41)))).isZero();
  }

  @Test
  void ignoresAnotherTableUntilItHasAdoptedThePresentFindings() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));
    monitor.commitResult(buildResult(2, 1));
    FindingOffer outdated = monitor.takeOffer();
    monitor.commitResult(buildResult(1, 2, createGap(1, 41), createGap(2, 50)));

    monitor.commitResult(buildResult(2, 2, createGap(9, 90)).withAdoptionOf(outdated));
    assertOpenFindings(1L, 2L);
    monitor.commitResult(buildResult(2, 3, createGap(2, 50)).withAdoptionOf(monitor.takeOffer()));

    assertOpenFindings(2L);
  }

  @Test
  void ignoresItsOwnTableAfterThatHasAdoptedTheOfferOfADeposedLeader() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));

    monitor.commitResult(buildResult(1, 2).withAdoption(new Adoption(77, 2, 0)));

    assertOpenFindings(1L);
    assertThat(monitor.takeOffer().findings()).hasSize(1);
  }

  @Test
  void offersNoKeysToTheTableThatFoundThemAndNothingOnceItHasTheNotes() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));
    FindingOffer offer = monitor.takeOffer();
    assertThat(offer.findings()).isEmpty();
    monitor.commitResult(
        buildResult(1, 2, createGap(1, 41))
            .withAdoption(new Adoption(0, 0, offer.metadataRevision())));
    assertThat(monitor.takeOffer()).isNull();

    addNote(1);

    assertThat(monitor.takeOffer().metadataByGroupId().get(1L).notes()).hasSize(1);
  }

  @Test
  void keepsAlertingWhenTheOwnerNoLongerKnowsOfAMatch() {
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));

    monitor.commitResult(buildResult(1, 2, createGap(1, 41).withKind(GapKind.UNMATCHED)));

    assertThat(monitor.getVerdict().status()).isEqualTo(Status.MISSING);
  }

  @Test
  void passesTheNotesOfAMergedFindingToItsSuccessorsOnly() {
    monitor.commitResult(buildResult(1, 1, createGroup(1, 10, 19, true, 0)));
    addNote(1);

    monitor.commitResult(
        buildResult(1, 2, createGap(7, 12), createGap(8, 500))
            .withSuccessorIds(Map.of(1L, List.of(7L))));

    assertResolutions(Resolution.MERGED);
    assertThat(monitor.state.getAnnotation(2).notes())
        .containsExactly(new Annotation.Note(5, "henrike", "reindex"));
    assertThat(monitor.state.getAnnotation(3).notes()).isEmpty();
  }

  @Test
  void passesTheFirstSeenTimeOfAMergedFindingToItsSuccessorsOnly() {
    GapGroup range = createGroup(1, 10, 19, true, 0);
    monitor.commitResult(buildResult(1, 1, range));
    long firstSeenMillis = monitor.state.listOpenFindings().getFirst().firstSeenMillis();
    monitor.advanceMillis(30_000);
    monitor.commitResult(buildResult(1, 2, range, createGap(7, 12)));
    monitor.advanceMillis(30_000);

    monitor.commitResult(
        buildResult(1, 3, createGap(7, 12), createGap(8, 17), createGap(9, 20))
            .withSuccessorIds(Map.of(1L, List.of(7L, 8L))));

    assertResolutions(Resolution.MERGED);
    assertThat(monitor.state.listOpenFindings())
        .extracting(finding -> finding.firstSeenMillis() - firstSeenMillis)
        .containsExactly(0L, 0L, 60_002L);
  }

  @Test
  void mergesAFindingOnlyAfterSeveralBatchesOfSuccessorsAreCommitted() {
    int successorCount = 2 * Batch.MAX_COMMAND_COUNT + 1;
    List<Long> groupIds = LongStream.range(100, 100 + successorCount).boxed().toList();
    monitor.commitResult(buildResult(1, 1, createGroup(1, 100, 99 + successorCount, true, 0)));
    addNote(1);
    monitor.recordResult(
        buildResult(1, 2, groupIds.stream().map(id -> createGap(id, id)).toArray(GapGroup[]::new))
            .withSuccessorIds(Map.of(1L, groupIds)));

    for (int batchIndex = 0; batchIndex < 2; batchIndex++) {
      monitor.state.applyBatch(monitor.planBatch().orElseThrow(), monitor.nowNanos);
      assertThat(monitor.state.listOpenFindings().getFirst().id()).isOne();
    }
    monitor.commitBatches();

    assertResolutions(Resolution.MERGED);
    assertThat(monitor.state.listOpenFindings())
        .hasSize(successorCount)
        .allSatisfy(
            finding -> assertThat(monitor.state.getAnnotation(finding.id()).notes()).hasSize(1));
  }

  @Test
  void commitsEachNoteOnceToTheFindingOfAMovedKey() {
    GapGroup moved = createGap(7, 41);
    GapGroup other = createGap(8, 50);
    monitor.commitResult(buildResult(1, 1, moved, other));
    List<Annotation.Note> notes =
        List.of(
            new Annotation.Note(1, "henrike", "before the move"),
            new Annotation.Note(2, "henrike", "after the move"));

    List<Integer> batchCounts = new ArrayList<>();
    for (int noteCount : new int[] {1, 2, 2}) {
      GroupDetails details =
          new GroupDetails(
              FindingKeys.createUnlisted(moved, KeyOrigin.UNKNOWN),
              new FindingMetadata(1, 0, notes.subList(0, noteCount)));
      batchCounts.add(
          monitor.commitResult(
              buildResult(1, 2 + batchCounts.size(), moved, other)
                  .withDetails(Map.of(7L, details))));
    }

    assertThat(batchCounts).containsExactly(1, 1, 0);
    assertThat(monitor.state.getAnnotation(1).notes()).isEqualTo(notes);
    assertThat(monitor.state.getAnnotation(2).notes()).isEmpty();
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
    monitor.state.applySettings(createSettings(Map.of(VIEW_SHARD, OWNER, OTHER, OWNER)));
    monitor.commitBatches();
    GapGroup[] flood =
        LongStream.rangeClosed(1, 5_000).mapToObj(id -> createGap(id, id)).toArray(GapGroup[]::new);
    monitor.recordResult(buildResult(1, 1, flood));
    monitor.recordReport(
        OWNER, createReport(OTHER, buildResult(2, 1, createGap(1, 41)).build(), 0));

    for (int batchIndex = 0; batchIndex < 2; batchIndex++) {
      Batch batch = monitor.planBatch().orElseThrow();
      assertThat(batch.commands()).hasSize(Batch.MAX_COMMAND_COUNT);
      monitor.state.applyBatch(batch, monitor.nowNanos);
    }

    assertThat(monitor.state.listOpenFindings().getLast().viewShard()).isEqualTo(OTHER);
    monitor.commitBatches();
    assertThat(monitor.state.listOpenFindings()).hasSize(5_001);
  }

  @Test
  void opensNoFindingFromAReadDuringAPause() {
    monitor.applyCommand(
        new Command.SetThrottle(
            new Throttle("search", Throttle.PAUSED, "", 0, Throttle.NO_EXPIRY)));
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));
    monitor.recordResult(buildResult(1, 2, createGap(1, 41)));
    monitor.applyCommand(new Command.RemoveThrottle("search"));
    monitor.commitBatches();
    assertOpenFindings();
    assertThat(monitor.getVerdict().status()).isEqualTo(Status.UNKNOWN);

    monitor.commitResult(buildResult(1, 3, createGap(1, 41)));

    assertOpenFindings(1L);
  }

  @Test
  void logsOnlyTheKeysThatHaveChanged() {
    monitor.commitResult(buildListedResult(1, 0, 999));

    monitor.recordResult(buildListedResult(2, 1, 1_000));
    Batch batch = monitor.planBatch().orElseThrow();
    monitor.commitBatches();

    Command.UpdateFinding update = (Command.UpdateFinding) batch.commands().getFirst();
    assertThat(update.finding().keys().listed())
        .extracting(OwnedKey::getId)
        .containsExactly(new KeyId(0, 1_000));
    assertThat(update.removedKeys()).containsExactly(new KeyId(0, 0));
    assertThat(monitor.state.listOpenFindings().getFirst().keys().listed()).hasSize(1_000);
    // The agent sends unchanged details once.
    assertThat(monitor.commitResult(buildResult(1, 3, createGroup(1, 1, 1_000, true, 0)))).isZero();
  }

  @Test
  void listsKeysUpToOneLimitForAllViewShardsAndAgainOnceThereIsRoom() {
    Map<ViewShard, String> owners = new TreeMap<>();
    IntStream.range(0, 130).forEach(shard -> owners.put(new ViewShard("search", shard), OWNER));
    monitor.state.applySettings(createSettings(owners));
    monitor.commitBatches();
    AuditResult flood = buildListedResult(1, 0, 4_095).build();
    owners
        .keySet()
        .forEach(viewShard -> monitor.recordReport(OWNER, createReport(viewShard, flood, 0)));
    monitor.commitBatches();
    assertThat(monitor.state.listOpenFindings()).hasSize(130);
    assertThat(listUnlistedShards()).containsExactly(128, 129);

    monitor.commitResult(buildResult(1, 2));
    monitor.recordReport(OWNER, createReport(new ViewShard("search", 129), flood, 0));
    monitor.commitBatches();

    assertThat(listUnlistedShards()).containsExactly(128);
  }

  @Test
  void asksForAllReportsAgainIfItLacksTheKeysOfAGroup() {
    monitor.commitResult(buildListedResult(1, 0, 9));
    assertThat(monitor.state.recordRenewals(OWNER, List.of(), 0, 0)).isFalse(); // For the backup.

    monitor.recordResult(buildResult(1, 2, createGroup(1, 0, 9, true, 0)));
    assertThat(monitor.state.recordRenewals(OWNER, List.of(), 0, 0)).isTrue();
    monitor.recordResult(buildResult(1, 3, createGap(2, 41)));
    assertThat(monitor.state.recordRenewals(OWNER, List.of(), 0, 0)).isFalse();
  }

  @Test
  void returnsTheBackupOnlyToAnAgentThatMayHaveRestarted() {
    TableBackup backup = new TableBackup(new byte[] {1});
    monitor.recordReport(
        OWNER,
        new ViewShardReport(
            "search",
            ShardId.of(0),
            buildResult(1, 1).build(),
            0,
            "source-0",
            null,
            0,
            0,
            null,
            backup));
    monitor.recordResult(buildResult(1, 2));
    assertThat(monitor.state.listBackups(OWNER)).isEmpty();

    monitor.state.recordCallFailure(OWNER, "refused", monitor.nowNanos);

    assertThat(monitor.state.listBackups(OWNER)).containsExactly(Map.entry(VIEW_SHARD, backup));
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

  /** Returns a result whose only group lists one key for each position of a range. */
  private static MonitorFixture.ResultBuilder buildListedResult(
      long roundNumber, long from, long to) {
    List<OwnedKey> keys =
        LongStream.rangeClosed(from, to)
            .mapToObj(position -> new OwnedKey(createGap(1, position).firstKey().withName(null), 0))
            .toList();
    FindingKeys listed =
        new FindingKeys(
            KeyOrigin.UNKNOWN, keys, Positions.NONE, 1, roundNumber, false, false, false);
    return buildResult(1, roundNumber, createGroup(1, from, to, true, 0))
        .withDetails(Map.of(1L, new GroupDetails(listed, null)));
  }

  private List<Integer> listUnlistedShards() {
    return monitor.state.listOpenFindings().stream()
        .filter(finding -> finding.keys().hasUnlistedKeys())
        .map(finding -> finding.viewShard().shard().number())
        .toList();
  }

  private void addNote(long findingId) {
    monitor.applyCommand(
        new Command.AcknowledgeFinding(VIEW_SHARD, findingId, "henrike", "reindex"));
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
