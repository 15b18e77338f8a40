package dev.catchup.agent.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.copy.TestAudit.Request;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.Watermark;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When rounds open, and in which order. */
class RoundPacingTest extends AuditTestBase {
  @Test
  void opensOneRoundInEachIntervalWithoutChanges() {
    addShards(1);

    assertThat(runAudit(10_000)).isEqualTo(10);
  }

  @Test
  void confirmsSkipOnTheFirstReadAfterTheDelayWithoutNewHead() {
    addShards(1);
    skipRecord(0, 2);
    runAudit(200);
    assertThat(hasFinding(0)).isFalse();

    replicateRecord(0, 3);
    readAfter(100);

    assertThat(rounds.requests.element().proto().getReusesHead()).isTrue();
    answerRequests();
    assertThat(hasFinding(0)).isTrue();
    assertThat(createReport(0).resultAgeMillis()).as("the age of the first read").isEqualTo(200);
  }

  @Test
  void confirmsSkipUnderMaxAppliedWithinTwoReadsOfItsTimeout() {
    Duration timeout = Duration.ofMillis(10_450);
    rounds.audit.applySettings(
        new GapPolicy(false, false, timeout, Duration.ofSeconds(1)),
        _ -> List.of(TestAudit.PREFERRED, TestAudit.STANDBY));
    addShards(1);
    skipRecord(0, 2);

    runAudit(10_500);
    assertThat(hasFinding(0)).isFalse();
    runAudit(200);

    assertThat(hasFinding(0)).isTrue();
  }

  @Test
  void confirmsNoGapWhoseKeyIsWrittenBeforeTheSecondRead() {
    addShards(1);
    long position = skipRecord(0, 2);
    runAudit(200);
    storeRecord(0, 2, position);

    runAudit(100);

    assertThat(createReport(0).result().gaps().groups()).isEmpty();
    assertThat(createReport(0).result().progress().verifiedPosition()).isEqualTo(position);
  }

  @Test
  void confirmsNoGapAboveAWatermarkThatIsRewoundBeforeTheSecondRead() {
    addShards(1);
    long position = skipRecord(0, 2);
    runAudit(200);
    shards.getFirst().setWatermark(Watermark.of(position - 1));

    runAudit(100);

    assertThat(hasFinding(0)).isFalse();
  }

  @Test
  void schedulesTheSecondReadOfAStoreThatIsReadSlowly() {
    addShards(1);
    for (int count = 0; count < 40; count++) {
      readSlowly();
      answerRequests();
    }
    assertThat(rounds.audit.getNextReadNanos() - clock.readNanos()).isEqualTo(800_000_000);

    skipRecord(0, 2);
    readSlowly();
    answerRequests();

    assertThat(rounds.audit.getNextReadNanos() - clock.readNanos()).isEqualTo(200_000_000);
  }

  @Test
  void followsTheFirstReadAfterARequestForFreshEvidenceWithARoundAndARenewal() {
    addShards(1);
    runAudit(300);
    long earlierNanos = clock.readNanos();
    clock.advanceMillis(10);
    rounds.audit.requestFreshEvidence();
    rounds.finishRead(earlierNanos);
    answerRequests();
    assertThat(rounds.hurriedAgents).isEmpty();

    runAudit(100);

    assertThat(createReport(0).resultAgeMillis()).isZero();
    assertThat(rounds.hurriedAgents).containsExactly(TestAudit.PREFERRED);
    assertThat(runAudit(800)).isZero();
  }

  @Test
  void opensNoRoundForOutdatedRead() {
    addShards(1);
    shards.getFirst().setConditions(List.of(new CopyCondition.Outdated()));
    assertThat(runAudit(2_000)).isZero();

    shards.getFirst().setConditions(List.of());
    assertThat(runAudit(100)).isOne();
  }

  @Test
  void startsTheRoundOfALossBeforeThoseOfManyWritesAndLimitsThose() {
    addShards(200);
    IntStream.range(0, 200).forEach(shard -> replicateRecord(shard, 2));
    loseRecord(199, 0);

    readAfter(100);
    assertThat(rounds.requests).hasSizeGreaterThan(1);
    assertThat(rounds.requests.element().proto().getShard()).isEqualTo(199);
    assertThat(rounds.requests.element().proto().getIsUrgent()).isTrue();
    answerRequests();
    runAudit(1_000);

    int requestCount = 0;
    for (int read = 0; read < 50; read++) {
      int record = 3 + read;
      IntStream.range(0, 199).forEach(shard -> replicateRecord(shard, record));
      requestCount += runAudit(100);
    }
    assertThat(requestCount).isBetween(1_000, 1_250);
  }

  @Test
  void startsTheRoundOfASkipButNotOfEarlierWritesWhenAllWatermarksMoveAtOnce() {
    addShards(200);
    long[] watermarks = new long[200];
    for (int shard = 0; shard < 200; shard++) {
      long previous = shards.get(shard).getSession().getWatermark();
      replicateRecord(shard, 2);
      source.appendEntry(shard, createKey(0), Fingerprints.ABSENT, clock.readWallMillis());
      loseRecord(shard, 0);
      if (shard == 150) {
        skipRecord(shard, 3);
      }
      replicateRecord(shard, 2);
      watermarks[shard] = shards.get(shard).getSession().getWatermark();
      shards.get(shard).setWatermark(Watermark.of(previous));
    }
    runAudit(1_200);

    IntStream.range(0, 200)
        .forEach(shard -> shards.get(shard).setWatermark(Watermark.of(watermarks[shard])));
    readAfter(100);

    assertThat(rounds.requests).hasSizeLessThan(20);
    assertThat(rounds.requests.element().proto().getShard()).isEqualTo(150);
  }

  @Test
  void startsFewerEarlyRoundsWhileRepliesAreSlow() {
    addShards(200);
    readAfter(1_000);
    clock.advanceMillis(5_000);
    answerRequests();
    readAfter(0);
    clock.advanceMillis(100);
    List<Request> dueRequests = List.copyOf(rounds.requests);
    rounds.requests.clear();
    dueRequests.subList(0, 20).forEach(this::answerRequest);
    IntStream.range(0, 20).forEach(shard -> replicateRecord(shard, 2));

    readAfter(0);

    assertThat(rounds.requests).as("of 10 that a full budget allows").hasSizeLessThan(3);
  }

  @Test
  void handlesALoneFaultBeforeTheRepliesOfFloodsThatCameEarlier() {
    addShards(3);
    for (int record = 2; record < 400; record++) {
      skipRecord(0, record);
      skipRecord(1, record);
    }
    runAudit(3_000);
    skipRecord(2, 2);
    readAfter(3_000);
    assertThat(rounds.requests)
        .extracting(each -> each.proto().getShard())
        .startsWith(2)
        .hasSize(3);

    while (!rounds.requests.isEmpty()) {
      answerRequest(rounds.requests.removeLast());
    }

    assertThat(createReport(2).resultAgeMillis()).isZero();
    assertThat(createReport(1).resultAgeMillis()).isPositive();
    answerRequests();
    assertThat(createReport(1).resultAgeMillis()).isZero();
  }

  @Test
  void addsNoDelayAfterSlowRoundOfFlood() {
    addShards(1);
    IntStream.range(2, 400).forEach(record -> skipRecord(0, record));
    runAudit(3_000);
    assertThat(hasFinding(0)).isTrue();
    readAfter(3_000);
    clock.advanceMillis(1_500);
    answerRequests();

    readAfter(100);
    assertThat(rounds.requests).as("1.6 s after the snapshot").isEmpty();
    readAfter(400);

    assertThat(rounds.requests).as("2 s after the snapshot").hasSize(1);
  }

  @Test
  void addsNoDelayWhileFloodHasGapsToConfirm() {
    addShards(1);
    IntStream.range(2, 400).forEach(record -> skipRecord(0, record));
    runAudit(3_000);
    skipRecord(0, 400);
    readAfter(3_000);
    answerRequests();

    readAfter(1_000);

    assertThat(rounds.requests).hasSize(1);
  }

  @Test
  void countsNoDelayOfItsOwnAsLag() {
    addShards(1);
    source.appendEntry(0, createKey(2), 1, clock.readWallMillis());
    long startNanos = clock.readNanos();
    clock.advanceMillis(7_000);
    rounds.finishRead(startNanos + 1_000_000_000);

    assertThat(rounds.requests.element().snapshotAgeMillis()).isEqualTo(6_000);
    clock.advanceMillis(2_000);
    answerRequests();
    // This source agent takes the arrival for the snapshot's time.
    assertThat(createReport(0).result().progress().lag().millis()).isEqualTo(7_000);
    assertThat(createReport(0).resultAgeMillis()).isEqualTo(8_000);
  }

  private void readSlowly() {
    clock.advanceMillis(800);
    long startNanos = clock.readNanos();
    clock.advanceMillis(200);
    rounds.finishRead(startNanos);
  }
}
