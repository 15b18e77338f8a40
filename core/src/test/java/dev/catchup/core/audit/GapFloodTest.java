package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.source.RowCountLimit;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GapFloodTest {
  private static final int RECORD_COUNT = 40_000;

  @Test
  void keepsRecordFromAboveTheHeadOutOfARange() {
    AuditFixture fixture = GapConfirmationTest.createVerifiedCopy(true);
    fixture.putRecord(500, fixture.head - 1, 1);
    fixture.putRecord(501, fixture.head + 10, 1);

    assertThat(fixture.runRounds(50).gaps().groups())
        .extracting(GapGroup::recordCount)
        .containsExactly(1L, 1L);
  }

  @Test
  void narrowsLargeLossOverSeveralRounds() {
    AuditFixture fixture = createSource(1L << 30);
    forEachKey(0, 2, key -> fixture.putRecord(key, key, key));
    fixture.recordBudget = 2000;
    fixture.maxQueryCountPerRound = 4;

    AuditResult partial = fixture.runRounds(3);
    AuditResult complete = fixture.runRounds(30);

    assertThat(partial.gaps().isComplete()).isFalse();
    assertThat(partial.progress().verifiedPosition()).isEqualTo(Positions.NONE);
    assertThat(listConfirmed(partial)).isNotEmpty();
    assertThat(complete.gaps().isComplete()).isTrue();
    assertThat(listConfirmed(complete)).hasSizeLessThan(1100);
    assertThat(listConfirmed(complete).stream().mapToLong(GapGroup::recordCount).sum())
        .isEqualTo(RECORD_COUNT / 2);
  }

  @Test
  void countsLossExactlyWhileSourceChangesDuringRounds() {
    AuditFixture fixture = createSource(1L << 30);
    forEachKey(0, 2, key -> fixture.putRecord(key, key, key));
    AtomicInteger stepCount = new AtomicInteger();
    fixture.betweenSteps =
        () -> {
          int step = stepCount.incrementAndGet();
          if (step % 4 == 0) {
            // Overwrites keys of both kinds, and inserts enough to resize the index.
            fixture.commitEntry(fixture.head + 1, step / 4 * 7, -step);
            fixture.source.trimHistory(fixture.nowNanos + 1, RECORD_COUNT - 1);
          }
        };

    AuditResult result = fixture.runRounds(50);

    assertThat(fixture.head).isGreaterThan(2L * RECORD_COUNT);
    assertThat(result.gaps().isComplete()).isTrue();
    assertThat(listConfirmed(result).stream().mapToLong(GapGroup::recordCount).sum())
        .isEqualTo(RECORD_COUNT / 2);
  }

  @Test
  void closesUnchangedGapOnceSourceDeletesItsKeyAboveWatermark() {
    AuditFixture fixture = createSource(1L << 30);
    fixture.runRounds(5);
    assertThat(fixture.session.hasGap(AuditFixture.hashKey(7))).isTrue();

    fixture.commitEntry(fixture.head + 1, 7, null);
    fixture.runRound();

    assertThat(fixture.session.hasGap(AuditFixture.hashKey(7))).isFalse();
    assertThat(fixture.listGaps().size()).isEqualTo(RECORD_COUNT - 1);
  }

  @Test
  void cancelsRoundIfHistoryIsTrimmedPastCopy() {
    AuditFixture fixture = createSource(1L << 30);
    fixture.commitEntry(fixture.head + 1, 0, 1);
    fixture.betweenSteps = () -> fixture.source.markCompacted(fixture.head);

    assertThatThrownBy(fixture::runRound).isInstanceOf(CancellationException.class);
  }

  @Test
  void coversLossBeyondKeyLimitWithRangeUntilRepair() {
    AuditFixture fixture = createSource(0);
    fixture.putRecord(0, 0, 0);

    AuditResult result = fixture.runRounds(48);

    assertCoveredByRange(fixture, result, 1);
    assertRecoversAfterRepair(fixture);
  }

  @Test
  void boundsMemoryWhileEveryWriteIsDropped() {
    AuditFixture fixture = new AuditFixture(true, 0);
    for (int key = 0; key < RECORD_COUNT; key++) {
      fixture.skipWrite(key, key);
      if (key % 1000 == 999) {
        fixture.runRound();
      }
    }

    assertCoveredByRange(fixture, fixture.runRounds(45), 0);
    assertRecoversAfterRepair(fixture);
  }

  @Test
  void confirmsFloodWhoseTrackedKeysAreRepairedFirst() {
    AuditFixture fixture = new AuditFixture(false, 0);
    for (int key = 0; key < 1_000; key++) {
      fixture.skipWrite(key, key);
    }
    fixture.runRounds(40);
    Set<KeyId> trackedKeys =
        fixture.listGaps().stream().map(gap -> gap.firstKey().id()).collect(Collectors.toSet());
    IntStream.range(0, 1_000)
        .filter(key -> trackedKeys.contains(AuditFixture.hashKey(key)))
        .forEach(key -> fixture.putRecord(key, key, key));

    assertThat(listConfirmed(fixture.runRounds(15))).isNotEmpty();
  }

  @Test
  void confirmsNoEntriesInFlightBeyondKeyLimit() {
    AuditFixture fixture = new AuditFixture(false, 0);
    fixture.skipWrite(0, 0);

    for (int round = 0; round < 100; round++) {
      int firstKey = 1 + 400 * round;
      IntStream.range(firstKey, firstKey + 400).forEach(key -> fixture.skipWrite(key, key));
      AuditResult result = fixture.runRound();
      assertThat(result.gaps().isComplete()).isFalse();
      assertThat(listConfirmed(result))
          .allMatch(gap -> gap.toPosition() == 0)
          .hasSize(round < 45 ? 0 : 1);
      IntStream.range(firstKey, firstKey + 400).forEach(key -> fixture.putRecord(key, key, key));
    }
  }

  @Test
  void keepsAgeBeyondKeyLimitThroughRestart() throws IOException {
    AuditFixture fixture = createSource(0);
    fixture.runRounds(40);

    fixture.restartCopyAgent(fixture.keeper.getBackup());

    assertCoveredByRange(fixture, fixture.runRounds(12), 0);
  }

  @Test
  void groupsASkippedRunOfASelectiveView() {
    AuditFixture fixture = GapConfirmationTest.createVerifiedCopy(true);
    for (int key = 1000; key < 6000; key++) {
      fixture.commitFingerprint(
          fixture.head + 1, key, key % 100 == 0 ? Fingerprints.computeRowTerm(key) : 0L);
    }
    fixture.copy.setWatermark(fixture.head);

    assertThat(listConfirmed(fixture.runRounds(3)))
        .extracting(GapGroup::recordCount)
        .containsExactly(50L);
  }

  @Test
  void placesAnOverflowWithoutPositionsInTheRetainedLog() {
    AuditFixture fixture =
        new AuditFixture(new ViewPolicy(0, AuditFixture.GAP_TIMEOUT, null, true), true, 1, 1000);
    for (int key = 1000; key < 9000; key++) {
      fixture.commitEntry(key, key, key);
      fixture.putRecord(key, Positions.NONE, key);
    }
    fixture.copy.setWatermark(fixture.head);
    fixture.runRound();
    fixture.copy.reset();
    fixture.copy.setWatermark(fixture.head);
    fixture.putRecord(1000, Positions.NONE, 1000);

    assertThat(listConfirmed(fixture.runRounds(50)))
        .filteredOn(group -> group.addedCount() == 0)
        .extracting(GapGroup::fromPosition, GapGroup::toPosition)
        .containsExactly(tuple(1000L, 8999L));
  }

  @Test
  void confirmsALossWhileTrailingKeysFillTheTableAndItsSample() {
    AuditFixture fixture = new AuditFixture(false, 0);
    int hotKeyCount = 600;
    fixture.replicateWrite(hotKeyCount, 0);
    List<GapGroup> confirmed = List.of();
    for (int round = 0; round < 65; round++) {
      for (int key = 0; key < hotKeyCount; key++) {
        fixture.skipWrite(key, round);
        if (round > 0) {
          fixture.putRecord(key, fixture.head - hotKeyCount, round - 1);
        }
      }
      if (round == 10) {
        fixture.deleteRecord(hotKeyCount);
      }
      confirmed = listConfirmed(fixture.runRound());
      assertThat(confirmed).hasSizeLessThanOrEqualTo(round < 55 ? 0 : 1);
    }

    assertThat(confirmed).extracting(GapGroup::fromPosition).containsExactly(0L);
  }

  @Test
  void confirmsALossAboveMoreCompactedEntriesThanTheTableAndItsSampleHold() {
    assertLossAboveCompactedEntriesIsConfirmed(false, 2_000);
  }

  /** A new session is not told of the removal, and one round cannot list all the differences. */
  @ParameterizedTest
  @ValueSource(ints = {2_000, 20_000})
  void confirmsALossAboveCompactedEntriesThatOnlyNarrowingShows(int compactedCount) {
    assertLossAboveCompactedEntriesIsConfirmed(true, compactedCount);
  }

  private static void assertLossAboveCompactedEntriesIsConfirmed(
      boolean hasFailover, int compactedCount) {
    AuditFixture fixture = new AuditFixture(false, 0);
    fixture.compactionAge = Duration.ZERO;

    for (int key = 0; key < compactedCount; key++) {
      fixture.skipWrite(key, 0);
      fixture.removedPositions.add(fixture.head);
    }
    IntStream.range(compactedCount, 2 * compactedCount)
        .forEach(key -> fixture.replicateWrite(key, 0));
    IntStream.range(0, compactedCount)
        .forEach(key -> fixture.commitEntry(fixture.head + 1, key, 1));
    assertThat(listConfirmed(fixture.runRounds(50))).isEmpty();

    fixture.deleteRecord(2 * compactedCount - 1);
    if (hasFailover) {
      fixture.replaceSession();
    }

    assertThat(listConfirmed(fixture.runRounds(60)))
        .extracting(gap -> gap.firstKey().id())
        .containsExactly(AuditFixture.hashKey(2 * compactedCount - 1));
  }

  @Test
  void callsNoLostRowADuplicateWhenTheRowCountWraps() {
    AuditFixture fixture = GapConfirmationTest.createVerifiedCopy(true);
    fixture.commitFingerprint(100, 500, 256 * Fingerprints.computeRowTerm(1));
    for (int row = 0; row < 255; row++) {
      fixture.copy.getIndex().addRow(AuditFixture.hashKey(500), 100, 1);
    }
    fixture.copy.setWatermark(100);

    assertThat(listConfirmed(fixture.runRounds(3)))
        .extracting(GapGroup::kind)
        .containsExactly(GapKind.CORRUPT);
  }

  @Test
  void callsNoLostRowsDuplicatesBeyondTheRowCountLimit() {
    AuditFixture fixture = GapConfirmationTest.createVerifiedCopy(true);
    fixture.commitFingerprint(100, 500, 300 * Fingerprints.computeRowTerm(1));
    new RowCountLimit(fixture.source).markExceeded(0);
    for (int row = 0; row < 100; row++) {
      fixture.copy.getIndex().addRow(AuditFixture.hashKey(500), 100, 1);
    }
    fixture.copy.setWatermark(100);

    assertThat(listConfirmed(fixture.runRounds(3)))
        .extracting(GapGroup::kind)
        .containsExactly(GapKind.CORRUPT);
  }

  @Test
  void coversLossBeyondKeyLimitWithoutTimeoutUnderContiguousWatermark() {
    AuditFixture fixture = createSource(0);
    fixture.putRecord(0, 0, 0);

    assertCoveredByRange(fixture, fixture.runRounds(4), 1);
  }

  @Test
  void groupsSkippedRunWhoseKeysAreRewrittenBetweenReads() {
    AuditFixture fixture = GapConfirmationTest.createVerifiedCopy(true);
    Random random = new Random(1);
    for (int round = 0; round < 5; round++) {
      random
          .ints(2_000, 1_000, 11_000)
          .forEach(
              key ->
                  fixture.skipWrite(
                      key, key % 10 == 0 && random.nextBoolean() ? null : random.nextInt()));
      random
          .ints(200, 1_000, 11_000)
          .forEach(key -> fixture.commitEntry(fixture.head + 1, key, random.nextInt()));
      fixture.runRound();
    }

    assertThat(listConfirmed(fixture.runRounds(2)).size()).isOne();
  }

  private static void assertCoveredByRange(
      AuditFixture fixture, AuditResult result, long fromPosition) {
    assertThat(fixture.listGaps().size()).isLessThanOrEqualTo(256);
    assertThat(result.gaps().isComplete()).isFalse();
    assertThat(listConfirmed(result))
        .anyMatch(
            gap -> gap.fromPosition() <= fromPosition && gap.toPosition() == RECORD_COUNT - 1);
  }

  private static void assertRecoversAfterRepair(AuditFixture fixture) {
    forEachKey(0, 1, key -> fixture.putRecord(key, key, key));
    AuditResult result = fixture.runRounds(2);
    assertThat(result.gaps().isComplete()).isTrue();
    assertThat(result.gaps().groups()).isEmpty();
    assertThat(result.progress().verifiedPosition()).isEqualTo(RECORD_COUNT - 1);
  }

  /** A round omits the rows that it cannot change, and takes their summary instead. */
  @Test
  void summarizesGroupsExactlyWhileKeysAreRepairedRewrittenAndLost() {
    AuditFixture fixture = GapConfirmationTest.createVerifiedCopy(true);
    Map<Integer, Long> positions = new HashMap<>();
    for (int key = 1_000; key < 1_600; key++) {
      fixture.skipWrite(key, key);
      positions.put(key, fixture.head);
    }
    Random random = new Random(1);
    for (int round = 0; round < 400; round++) {
      int key = round % 10 == 9 ? 1_000 + round / 10 : random.nextInt(1_000, 1_600);
      switch (random.nextInt(4)) {
        case 0 -> fixture.deleteRecord(key);
        case 1 -> {
          fixture.skipWrite(key, key);
          positions.put(key, fixture.head);
        }
        default -> fixture.putRecord(key, positions.get(key), key);
      }

      List<GapGroup> groups = listConfirmed(fixture.runRound());

      Map<Long, List<GapGroup>> keysByGroupId =
          fixture.listGaps().stream()
              .filter(GapGroup::isConfirmed)
              .collect(Collectors.groupingBy(GapGroup::id));
      assertThat(groups).hasSize(keysByGroupId.size());
      for (GapGroup group : groups) {
        List<GapGroup> keys = keysByGroupId.get(group.id());
        assertThat(
                List.of(
                    group.recordCount(),
                    group.fromPosition(),
                    group.toPosition(),
                    group.validUntil(),
                    group.ageMillis()))
            .as("round %d", round)
            .containsExactly(
                (long) keys.size(),
                keys.stream().mapToLong(GapGroup::fromPosition).min().orElseThrow(),
                keys.stream().mapToLong(GapGroup::toPosition).max().orElseThrow(),
                keys.stream().mapToLong(GapGroup::validUntil).min().orElseThrow(),
                keys.stream().mapToLong(GapGroup::ageMillis).max().orElseThrow());
      }
    }
  }

  private static AuditFixture createSource(long gapByteCount) {
    AuditFixture fixture = new AuditFixture(true, gapByteCount);
    forEachKey(0, 1, key -> fixture.skipWrite(key, key));
    return fixture;
  }

  private static void forEachKey(int firstKey, int step, IntConsumer action) {
    for (int key = firstKey; key < RECORD_COUNT; key += step) {
      action.accept(key);
    }
  }
}
