package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GapFloodTest {
  private static final int RECORD_COUNT = 40_000;

  @Test
  void keepsRecordFromAboveTheHeadOutOfARange() {
    AuditFixture fixture = GapConfirmationTest.createVerifiedCopy(true);
    fixture.putRecord(500, fixture.head - 1, 1);
    fixture.putRecord(501, fixture.head + 10, 1);

    assertThat(fixture.runRounds(50).gaps())
        .extracting(GapGroup::recordCount)
        .containsExactly(1L, 1L);
  }

  @Test
  void narrowsLargeLossOverSeveralRounds() {
    AuditFixture fixture = createSource(GapLimits.createForMemory(1L << 30));
    forEachKey(0, 2, key -> fixture.putRecord(key, key, key));
    fixture.recordBudget = 2000;
    fixture.maxQueryCountPerRound = 4;

    AuditResult partial = fixture.runRounds(3);
    AuditResult complete = fixture.runRounds(30);

    assertThat(partial.isComplete()).isFalse();
    assertThat(partial.verifiedPosition()).isEqualTo(Positions.NONE);
    assertThat(listConfirmed(partial)).isNotEmpty();
    assertThat(complete.isComplete()).isTrue();
    assertThat(listConfirmed(complete)).hasSizeLessThan(1100);
    assertThat(listConfirmed(complete).stream().mapToLong(GapGroup::recordCount).sum())
        .isEqualTo(RECORD_COUNT / 2);
  }

  @Test
  void countsLossExactlyWhileSourceChangesDuringRounds() {
    AuditFixture fixture = createSource(GapLimits.createForMemory(1L << 30));
    forEachKey(0, 2, key -> fixture.putRecord(key, key, key));
    AtomicInteger stepCount = new AtomicInteger();
    fixture.lockYielder =
        () -> {
          int step = stepCount.incrementAndGet();
          if (step % 64 == 0) {
            // Overwrites keys of both kinds, and inserts enough to resize the index.
            fixture.commitEntry(fixture.head + 1, step / 64 * 7, -step);
            fixture.source.trimHistory(fixture.nowNanos + 1, RECORD_COUNT - 1);
          }
          return true;
        };

    AuditResult result = fixture.runRounds(50);

    assertThat(fixture.head).isGreaterThan(2L * RECORD_COUNT);
    assertThat(result.isComplete()).isTrue();
    assertThat(listConfirmed(result).stream().mapToLong(GapGroup::recordCount).sum())
        .isEqualTo(RECORD_COUNT / 2);
  }

  @Test
  void closesUnchangedGapOnceSourceDeletesItsKeyAboveWatermark() {
    AuditFixture fixture = createSource(GapLimits.createForMemory(1L << 30));
    fixture.runRounds(5);
    assertThat(fixture.session.hasGap(AuditFixture.hashKey(7))).isTrue();

    fixture.commitEntry(fixture.head + 1, 7, null);
    fixture.runRound();

    assertThat(fixture.session.hasGap(AuditFixture.hashKey(7))).isFalse();
    assertThat(fixture.session.streamGapKeys().count()).isEqualTo(RECORD_COUNT - 1);
  }

  @Test
  void cancelsRoundIfHistoryIsTrimmedPastCopy() {
    AuditFixture fixture = createSource(GapLimits.createForMemory(1L << 30));
    fixture.commitEntry(fixture.head + 1, 0, 1);
    fixture.lockYielder =
        () -> {
          fixture.source.markCompacted(fixture.head);
          return true;
        };

    assertThatThrownBy(fixture::runRound).isInstanceOf(CancellationException.class);
  }

  @Test
  void coversLossBeyondKeyLimitWithRangeUntilRepair() {
    AuditFixture fixture = createSource(GapLimits.createForMemory(0));
    fixture.putRecord(0, 0, 0);

    AuditResult result = fixture.runRounds(5);

    assertCoveredByRange(fixture, result, 1);
    assertRecoversAfterRepair(fixture);
  }

  @Test
  void boundsMemoryWhileEveryWriteIsDropped() {
    AuditFixture fixture = new AuditFixture(true, GapLimits.createForMemory(0));
    AuditResult result = null;
    for (int key = 0; key < RECORD_COUNT; key++) {
      fixture.skipWrite(key, key);
      if (key % 1000 == 999) {
        result = fixture.runRound();
      }
    }

    assertCoveredByRange(fixture, result, 0);
    assertRecoversAfterRepair(fixture);
  }

  @Test
  void confirmsFloodWhoseTrackedKeysAreRepairedFirst() {
    AuditFixture fixture = new AuditFixture(false, GapLimits.createForMemory(0));
    for (int key = 0; key < 1_000; key++) {
      fixture.skipWrite(key, key);
    }
    fixture.runRounds(40);
    Set<KeyId> trackedKeys =
        fixture
            .session
            .streamGapKeys()
            .map(key -> key.evidence().key())
            .collect(Collectors.toSet());
    IntStream.range(0, 1_000)
        .filter(key -> trackedKeys.contains(AuditFixture.hashKey(key)))
        .forEach(key -> fixture.putRecord(key, key, key));

    assertThat(listConfirmed(fixture.runRounds(15))).isNotEmpty();
  }

  private static void assertCoveredByRange(
      AuditFixture fixture, AuditResult result, long fromPosition) {
    assertThat(fixture.session.streamGapKeys().count()).isLessThanOrEqualTo(256);
    assertThat(result.isComplete()).isFalse();
    assertThat(listConfirmed(result))
        .anyMatch(
            gap -> gap.fromPosition() <= fromPosition && gap.toPosition() == RECORD_COUNT - 1);
  }

  private static void assertRecoversAfterRepair(AuditFixture fixture) {
    forEachKey(0, 1, key -> fixture.putRecord(key, key, key));
    AuditResult result = fixture.runRounds(2);
    assertThat(result.isComplete()).isTrue();
    assertThat(result.gaps()).isEmpty();
    assertThat(result.verifiedPosition()).isEqualTo(RECORD_COUNT - 1);
  }

  private static AuditFixture createSource(GapLimits limits) {
    AuditFixture fixture = new AuditFixture(true, limits);
    forEachKey(0, 1, key -> fixture.skipWrite(key, key));
    return fixture;
  }

  private static void forEachKey(int firstKey, int step, IntConsumer action) {
    for (int key = firstKey; key < RECORD_COUNT; key += step) {
      action.accept(key);
    }
  }
}
