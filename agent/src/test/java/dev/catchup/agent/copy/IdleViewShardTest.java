package dev.catchup.agent.copy;

import static dev.catchup.agent.copy.TestAudit.PREFERRED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.catchup.agent.copy.link.LinkEvent;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.ProgressUpdate;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.ProgressUpdateCodec;
import dev.catchup.protocol.v1.CollectResponse;
import dev.catchup.protocol.v1.ReportRenewalProto;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.Watermark;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two idle view-shards, whose results only renewals date. */
class IdleViewShardTest extends AuditTestBase {
  @BeforeEach
  void becomeIdle() {
    permitsIdle = true;
    addShards(2);
    renewResults(clock.readNanos());
  }

  @Test
  void reportsOnlyTheFiguresOfAResultUntilItsGapsChange() {
    CollectResponse first = collectReports(OptionalLong.empty());
    replicateRecord(0, 2);
    runAudit(1_000);
    CollectResponse second = collectReports(OptionalLong.of(first.getCursor()));
    assertThat(second.getReportsList()).isEmpty();
    assertThat(ProgressUpdateCodec.decodeUpdates(second.getUpdates()))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("backup")
        .containsExactly(ProgressUpdate.of(createReport(0)));

    loseRecord(0, 2);
    runAudit(1_000);

    assertThat(collectReports(OptionalLong.of(second.getCursor())).getReportsList())
        .singleElement()
        .matches(report -> report.getResult().getGroupsCount() == 1);
  }

  @Test
  void sendsNoRequestAndAgesWithoutRenewal() {
    assertThat(runAudit(20_000)).isZero();

    assertThat(createReport(0).resultAgeMillis()).isEqualTo(20_000);
  }

  @Test
  void datesResultsByTheRequestOfARenewal() {
    runAudit(5_000);
    long sentNanos = clock.readNanos();
    runAudit(700);

    renewResults(sentNanos);

    assertThat(createReport(0).resultAgeMillis()).isEqualTo(700);
    assertThat(createReport(1).result().progress().headTimeMillis())
        .isEqualTo(clock.readWallMillis());
  }

  @Test
  void listsMemberToMonitorOnlyWhenItJoinsOrLeaves() {
    runAudit(1_000);
    renewResults(clock.readNanos());
    CollectResponse first = collectReports(OptionalLong.empty());
    assertThat(first.getRenewals(0).getShardsList()).containsExactly("0", "1");

    runAudit(1_000);
    renewResults(clock.readNanos());
    CollectResponse second = collectReports(OptionalLong.of(first.getCursor()));
    assertThat(second.getReportsList()).isEmpty();
    assertThat(second.getRenewalsList())
        .containsExactly(
            first.getRenewals(0).toBuilder()
                .clearShards()
                .clearResultIds()
                .setHeadTimeMillis(clock.readWallMillis() - 1)
                .build());

    replicateRecord(0, 2);
    readAfter(100);
    CollectResponse third = collectReports(OptionalLong.of(second.getCursor()));
    assertThat(third.getRenewalsList())
        .extracting(renewal -> renewal.getGroupId() != 0, ReportRenewalProto::getShardsList)
        .containsExactly(tuple(false, List.of("0")), tuple(true, List.of()));
    assertThat(third.getRenewals(1).getGroupResultIdSum())
        .isEqualTo(first.getRenewals(0).getResultIds(1));
  }

  @Test
  void datesResultsByTheLastReadOfTheCopy() {
    clock.advanceMillis(5_000);
    renewResults(clock.readNanos());
    assertThat(createReport(0).resultAgeMillis()).isEqualTo(5_000);

    readAfter(300);

    assertThat(createReport(0).resultAgeMillis()).isEqualTo(300);
  }

  @Test
  void renewsNoViewShardThatBecameIdleAfterTheRequest() {
    replicateRecord(0, 2);
    readAfter(100);
    clock.advanceMillis(400);
    long sentNanos = clock.readNanos();
    clock.advanceMillis(100);
    answerRequests();
    assertThat(runAudit(2_000)).isZero();

    renewResults(sentNanos);

    assertThat(createReport(0).resultAgeMillis()).isEqualTo(2_500);
    assertThat(createReport(1).resultAgeMillis()).isEqualTo(2_100);
  }

  @Test
  void renewsNoWokenViewShard() {
    readAfter(500);
    rounds.audit.acceptEvent(
        PREFERRED, new LinkEvent.Replies(List.of(), List.of(answeredIds.get(0)), 0, 0));

    assertOnlyShardZeroNeedsRound();
  }

  @Test
  void renewsNoViewShardWhoseCopyHasChanged() {
    loseRecord(0, 0);
    readAfter(500);

    assertOnlyShardZeroNeedsRound();
  }

  @Test
  void renewsNoViewShardWhoseStorageIsDamaged() {
    shards.getFirst().setConditions(List.of(new CopyCondition.StorageDamaged("a block")));
    readAfter(500);

    assertOnlyShardZeroNeedsRound();
  }

  @Test
  void renewsNoViewShardWhoseReadHasAProblem() {
    shards.getFirst().addProblem(new Problem(Reason.COPY_UNREADABLE, "a file is missing"));
    readAfter(500);

    assertOnlyShardZeroNeedsRound();
    assertThat(createReport(0).failure().reason()).isEqualTo(Reason.COPY_UNREADABLE);
  }

  @Test
  void renewsNothingThroughAnotherStream() {
    rounds.audit.acceptEvent(PREFERRED, new LinkEvent.Reset());
    readAfter(500);

    renewResults(clock.readNanos());

    assertThat(createReport(1).resultAgeMillis()).isEqualTo(500);
    assertThat(rounds.requests).hasSize(2);
  }

  @Test
  void leavesTheOthersIdleWhenShardsAreAddedAndRemoved() {
    long removedId = answeredIds.get(1);
    long keptId = answeredIds.get(0);
    rounds.audit.removeShard(ShardId.of(1));
    addShards(1);
    renewResults(clock.readNanos());

    assertThat(rounds.releasedIds).containsExactly(removedId);
    assertThat(answeredIds.get(0)).isEqualTo(keptId);
    assertThat(createReport(0).resultAgeMillis()).isZero();
    assertThat(createReport(2).result().progress().verifiedPosition()).isOne();
  }

  @Test
  void followsHeadAndWatermarkOfASharedLogWithoutRounds() {
    shareLog();
    for (int second = 0; second < 5; second++) {
      long watermark = source.advanceHead(0);
      shards.getFirst().setWatermark(Watermark.of(watermark));
      assertThat(runAudit(1_000)).isZero();

      renewThrough(source.advanceHead(0));

      assertThat(createReport(0).result().progress())
          .extracting(Progress::watermark, Progress::verifiedPosition, Progress::head)
          .containsExactly(watermark, source.getHead(0), source.getHead(0));
      assertThat(createReport(0).resultAgeMillis()).isZero();
    }
  }

  @Test
  void reportsAdvanceOfSharedLogWithoutItsResults() {
    shareLog();
    runAudit(1_000);
    renewThrough(source.advanceHead(0));
    long cursor = collectReports(OptionalLong.empty()).getCursor();
    runAudit(1_000);
    renewThrough(source.advanceHead(0));

    CollectResponse response = collectReports(OptionalLong.of(cursor));

    assertThat(response.getReportsList()).isEmpty();
    assertThat(response.getRenewals(0).getShardsList()).isEmpty();
    assertThat(response.getRenewals(0).getGroupAdvancesOrThrow(0).getHead())
        .isEqualTo(source.getHead(0));
  }

  @Test
  void renewsNoWatermarkThatIsAheadOfASharedLog() {
    shareLog();
    renewResults(clock.readNanos());
    shards.getFirst().setWatermark(Watermark.of(1_000));
    runAudit(1_000);

    renewThrough(source.advanceHead(0));

    assertThat(createReport(0).resultAgeMillis()).isEqualTo(1_000);
    runAudit(100);
    assertThat(createReport(0).result().problem().reason())
        .isEqualTo(Reason.WATERMARK_AHEAD_OF_SOURCE);
  }

  @Test
  void advancesNoSharedCopyPastItsListedPosition() {
    long listedPosition = source.getHead(0);
    shards.getFirst().getSession().setListedPosition(listedPosition);
    skipRecord(0, 0); // It repeats the content, but may overwrite a record of another shard.
    runAudit(1_000);
    assertThat(createReport(0).result().progress().verifiedPosition()).isEqualTo(listedPosition);

    renewThrough(source.advanceHead(0));
    runAudit(100);

    assertThat(createReport(0).result().progress())
        .extracting(Progress::verifiedPosition, Progress::head)
        .containsExactly(listedPosition, source.getHead(0));
  }

  @Test
  void datesSharedLogByNoReadWhoseWatermarkWasNotCompared() {
    shareLog();
    clock.advanceMillis(2_000);
    long sentNanos = clock.readNanos();
    rounds.audit.acceptEvent(PREFERRED, new LinkEvent.Renewing(sentNanos));
    shards.getFirst().setWatermark(Watermark.of(1_000));
    readAfter(100);

    answerRenewal(sentNanos, Map.of(0, source.advanceHead(0)));
    readAfter(100);

    assertThat(createReport(0).resultAgeMillis()).isEqualTo(2_200);
  }

  @Test
  void findsSkipInASharedLogOnceItIsWoken() {
    shareLog();
    skipRecord(0, 2);

    rounds.audit.acceptEvent(
        PREFERRED, new LinkEvent.Replies(List.of(), List.of(answeredIds.get(0)), 0, 0));
    runAudit(300);

    assertThat(hasFinding(0)).isTrue();
  }

  private void assertOnlyShardZeroNeedsRound() {
    renewResults(clock.readNanos());
    assertThat(createReport(0).resultAgeMillis()).isEqualTo(500);
    assertThat(createReport(1).resultAgeMillis()).isZero();
    readAfter(100);
    assertThat(rounds.requests).extracting(each -> each.proto().getShard()).containsExactly(0);
  }

  private CollectResponse collectReports(OptionalLong cursor) {
    // A change at the very time of a cursor would be sent twice.
    shards.forEach(shard -> createReport(shard.getId().number()));
    clock.advanceMillis(1);
    ReportCollection collection = new ReportCollection(cursor, clock.readNanos());
    ScrubSchedule schedule = new ScrubSchedule(Duration.ofDays(1), 1, 0);
    shards.forEach(shard -> shard.getOutcome().addReport(collection, null, schedule));
    return collection.createResponse();
  }

  private void renewResults(long sentNanos) {
    rounds.audit.acceptEvent(PREFERRED, new LinkEvent.Renewing(sentNanos));
    answerRenewal(sentNanos, Map.of());
  }

  private void answerRenewal(long sentNanos, Map<Integer, Long> heads) {
    rounds.audit.acceptEvent(
        PREFERRED, new LinkEvent.Renewal(sentNanos, clock.readWallMillis(), heads));
  }

  /** Shows that the watermark of shard 0 moves without entries. */
  private void shareLog() {
    shards.getFirst().setWatermark(Watermark.of(source.advanceHead(0)));
    runAudit(300);
  }

  private void renewThrough(long head) {
    rounds.audit.acceptEvent(PREFERRED, new LinkEvent.Renewing(clock.readNanos()));
    answerRenewal(clock.readNanos(), Map.of(0, head));
  }
}
