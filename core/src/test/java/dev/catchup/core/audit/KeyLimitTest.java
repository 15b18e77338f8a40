package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.finding.Finding;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.SharedLimit;
import dev.catchup.core.round.SourceMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Losses beyond a source agent's limit of tracked keys. */
class KeyLimitTest {
  private static final int KEY_LIMIT = 5_000;
  private static final int RECORD_COUNT = 30_000;
  private static final int SHARD_COUNT = 30;
  private static final int SHARD_RECORD_COUNT = 6_000;

  /** The limit, its transient part, and what each session may have without a reservation. */
  private static final int MAX_DEVIATION_COUNT = KEY_LIMIT + 20_000 + SHARD_COUNT * 1_000;

  private final SharedLimit limit = new SharedLimit(GapLimits.GUARANTEED_KEY_COUNT, KEY_LIMIT);
  private final List<AuditFixture> shards = new ArrayList<>();

  @Test
  void boundsConcurrentRoundsOfDeletes() {
    assertBoundedRounds(fixture -> deleteRecords(fixture, SHARD_RECORD_COUNT));
  }

  @Test
  void boundsConcurrentRoundsOfSkips() {
    assertBoundedRounds(
        fixture ->
            IntStream.range(0, SHARD_RECORD_COUNT).forEach(key -> fixture.skipWrite(key, -1)));
  }

  @Test
  void boundsConcurrentSweeps() {
    assertBoundedRounds(
        fixture -> {
          deleteRecords(fixture, SHARD_RECORD_COUNT);
          fixture.copy.endSession();
        });
  }

  @Test
  void tracksNoFurtherKeysInLaterRounds() {
    AuditFixture fixture = createCopy(RECORD_COUNT, true);
    deleteRecords(fixture, RECORD_COUNT);
    fixture.runRounds(20);

    assertThat(fixture.keeper.getTable().getKeyCount())
        .isEqualTo(KEY_LIMIT + GapLimits.GUARANTEED_KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, RECORD_COUNT / 2, RECORD_COUNT})
  void keepsCountOfUnchangedCopy(int lostCount) {
    AuditFixture fixture = createCopy(RECORD_COUNT, true);
    MonitoredAudit cluster = new MonitoredAudit(fixture);
    IntStream.range(0, RECORD_COUNT).forEach(key -> fixture.putRecord(key, key, -1));
    deleteRecords(fixture, lostCount);
    long recordCount = countRecords(cluster.runRounds(5));

    assertThat(recordCount).isBetween((long) Math.max(KEY_LIMIT, lostCount), (long) RECORD_COUNT);
    for (int round = 0; round < 20; round++) {
      assertThat(countRecords(cluster.runRounds(1))).isEqualTo(recordCount);
    }
  }

  /** The adoption precedes the confirmation of the overflow, or follows it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void countsOverflowOnceAfterLostDisk(int unmonitoredRoundCount) throws IOException {
    AuditFixture fixture = createCopy(RECORD_COUNT, true);
    MonitoredAudit cluster = new MonitoredAudit(fixture);
    deleteRecords(fixture, RECORD_COUNT);
    List<Long> ids = cluster.runRounds(5).stream().map(Finding::id).toList();

    fixture.restartCopyAgent(null);
    for (int round = 0; round < unmonitoredRoundCount; round++) {
      fixture.runRound();
    }
    List<Finding> findings = cluster.runRounds(10);

    assertThat(findings).extracting(Finding::id).containsExactlyElementsOf(ids);
    assertThat(countRecords(findings)).isEqualTo(RECORD_COUNT);
  }

  @Test
  void shrinksLargeFindingWithoutWatermarkAfterLostDisk() throws IOException {
    AuditFixture fixture = createCopy(KEY_LIMIT, false);
    MonitoredAudit cluster = new MonitoredAudit(fixture);
    deleteRecords(fixture, KEY_LIMIT);
    assertThat(countRecords(cluster.runRounds(55))).isEqualTo(KEY_LIMIT);

    fixture.restartCopyAgent(fixture.keeper.getBackup());
    cluster.runRounds(55);
    IntStream.range(10, KEY_LIMIT).forEach(key -> fixture.putRecord(key, key, key));

    assertThat(countRecords(cluster.runRounds(10))).isEqualTo(10);
  }

  /**
   * Every round reaches its last step before any ends; afterwards each view-shard has a finding.
   */
  private void assertBoundedRounds(Consumer<AuditFixture> damage) {
    for (int index = 0; index < SHARD_COUNT; index++) {
      shards.add(createCopy(SHARD_RECORD_COUNT, true));
    }
    shards.forEach(damage);
    List<RoundTask> tasks = new ArrayList<>();
    for (AuditFixture fixture : shards) {
      fixture.advanceTime(Duration.ofSeconds(1));
      tasks.add(openRound(fixture));
    }
    while (tasks.stream().anyMatch(task -> task != null)) {
      for (int index = 0; index < SHARD_COUNT; index++) {
        if (tasks.get(index) != null) {
          tasks.set(index, runStep(shards.get(index), tasks.get(index)));
        }
      }
      assertThat(shards.stream().mapToInt(fixture -> fixture.session.getDeviationCount()).sum())
          .isLessThan(MAX_DEVIATION_COUNT);
    }
    for (AuditFixture fixture : shards) {
      assertThat(GapConfirmationTest.listConfirmed(fixture.runRounds(4))).isNotEmpty();
    }
  }

  private static RoundTask openRound(AuditFixture fixture) {
    return fixture.session.acceptSnapshot(
        fixture.takeSnapshot(),
        new RoundContext(
            fixture.head, fixture.wallMillis, fixture.nowNanos, fixture.nowNanos, null));
  }

  /** Returns the task that continues the round, or null at its end. */
  private static RoundTask runStep(AuditFixture fixture, RoundTask task) {
    return switch (task.runStep(500)) {
      case null -> task;
      case SourceMessage.Restart _ -> openRound(fixture);
      case SourceMessage.Query query ->
          fixture.session.acceptAnswer(fixture.copy.answerQuery(query, 100_000).orElseThrow());
      default -> null;
    };
  }

  /** The last record stays intact, so that the view keeps a match. */
  private AuditFixture createCopy(int recordCount, boolean hasWatermark) {
    AuditFixture fixture = new AuditFixture(hasWatermark);
    fixture.sourceKeyLimit = limit;
    fixture.replaceSession();
    for (int key = 0; key <= recordCount; key++) {
      fixture.commitEntry(key, key, key);
      fixture.putRecord(key, key, key);
    }
    if (hasWatermark) {
      fixture.copy.setWatermark(recordCount);
    }
    fixture.runRounds(3);
    return fixture;
  }

  private static void deleteRecords(AuditFixture fixture, int recordCount) {
    IntStream.range(0, recordCount).forEach(fixture::deleteRecord);
  }

  private static long countRecords(List<Finding> findings) {
    return findings.stream().mapToLong(finding -> finding.group().recordCount()).sum();
  }
}
