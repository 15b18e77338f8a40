package dev.catchup.agent.copy;

import static dev.catchup.agent.copy.SharedCopyAudit.DELETED;
import static dev.catchup.agent.copy.SharedCopyAudit.KEY;
import static dev.catchup.agent.copy.SharedCopyAudit.UNDECODABLE;
import static dev.catchup.agent.copy.SharedCopyAudit.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.copy.SharedCopyAudit.Kind;
import dev.catchup.agent.copy.audit.ShardGaps;
import dev.catchup.core.explain.RecordState;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One key moves among three shards, for which the copy holds one record. */
class MovedKeyTest {
  private static final int DAMAGED = 99;
  private static final KeyId OTHER_KEY = createKey(1);

  @TempDir private Path directory;
  private SharedCopyAudit audit;

  @BeforeEach
  void startAudit() throws IOException {
    audit = new SharedCopyAudit(directory, Kind.TOPIC, 3);
  }

  @AfterEach
  void stopAudit() {
    audit.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {DELETED, 2})
  void verifiesNoPendingDeleteThatAnotherEntryFollows(int nextValue) throws IOException {
    audit.replicateEntry(0, 1);
    audit.appendEntry(1, KEY, DELETED);
    audit.appendEntry(1, KEY, nextValue);
    audit.runAudit(4);
    assertThat(audit.getVerifiedPosition(1)).isZero();
    assertThat(audit.findGaps(KEY)).isEmpty();

    audit.watermarks.set(1, 1L);
    audit.runAudit(60);
    assertThat(audit.describeGaps(KEY)).containsExactly("1 confirmed unexpected");
  }

  @Test
  void verifiesNoDeleteThatArrivesBetweenReadAndRound() throws IOException {
    audit.replicateEntry(0, 1);
    audit.readCopy();
    audit.appendEntry(1, KEY, DELETED);
    audit.runRounds();
    assertThat(audit.getVerifiedPosition(1)).isZero();
    assertThat(audit.source.inspectKey(1, KEY, 1).state()).isEqualTo(RecordState.UNKNOWN);

    audit.storeValue(KEY, DELETED);
    audit.runAudit(1);
    assertThat(audit.getVerifiedPosition(1)).isOne();
  }

  @Test
  void verifiesNoMoveAfterRestoreToBeforeReturn() throws IOException {
    audit.replicateEntry(0, 1);
    audit.replicateEntry(1, 2);
    audit.replicateEntry(0, 3);
    audit.watermarks.set(0, 1L);
    audit.watermarks.set(1, 0L);
    audit.runAudit(2);
    audit.storeValue(KEY, 1);
    audit.runAudit(4);
    assertThat(audit.getVerifiedPosition(1)).isZero();
    assertThat(audit.findGaps(KEY)).isEmpty();
  }

  @Test
  void reportsLagIfMoveAndReturnAreInBacklog() throws IOException {
    audit.replicateEntry(0, 1);
    audit.watermarks.set(1, audit.appendEntry(1, KEY, 2));
    audit.appendEntry(0, KEY, 3);
    audit.storeValue(KEY, 2);
    audit.runAudit(4);
    assertThat(audit.findGaps(KEY)).isEmpty();
    assertThat(audit.getVerifiedPosition(0)).isOne();
  }

  @Test
  void confirmsNoReturnAtWatermarkThatMayBeNextToRead() throws IOException {
    audit.replicateEntry(0, 1);
    audit.replicateEntry(1, 2);
    audit.trimHistories();
    audit.isWatermarkMeaningDeclared = false;
    audit.skipEntry(0, 3);
    audit.runAudit(60);
    assertThat(audit.describeGaps(KEY)).containsExactly("0 overdue stale");
  }

  @Test
  void reportsSkippedWriteInAnotherShardAsStale() throws IOException {
    audit.replicateEntry(0, 1);
    audit.skipEntry(1, 2);
    assertThat(audit.describeGaps(KEY)).containsExactly("1 confirmed stale");
    assertThat(audit.getVerifiedPosition(1)).isZero();

    audit.storeValue(KEY, 2);
    audit.runAudit(3);
    assertIntact();
  }

  /** The bugs stress-1, and K24 with an applied delete. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void remembersDeleteInAnotherShardWithoutHistoryOrDisk(boolean isSkipped) throws IOException {
    audit.replicateEntry(0, 1);
    audit.storeValue(KEY, isSkipped ? 1 : DELETED);
    audit.skipEntry(2, DELETED);
    audit.trimHistories();
    audit.source.restartAgent();
    audit.trimHistories();
    audit.loseCopyAgentDisk();
    audit.runAudit(60);
    if (isSkipped) {
      assertThat(audit.describeGaps(KEY)).containsExactly("2 confirmed unexpected");
    } else {
      assertIntact();
    }
  }

  @Test
  void keepsExpiredDeleteThatPendingWriteFollows() throws IOException {
    audit.replicateEntry(0, 1);
    audit.replicateEntry(2, DELETED);
    audit.trimHistories();
    audit.appendEntry(2, KEY, 2);
    audit.loseCopyAgentDisk();
    audit.runAudit(60);
    assertThat(audit.findGaps(KEY)).isEmpty();
    assertThat(audit.getVerifiedPosition(2)).isOne();
  }

  /** The bug engines-5. */
  @Test
  void ordersVersionsThatHaveLeftBothHistories() throws IOException {
    audit.replicateEntry(2, 1);
    audit.replicateEntry(0, 2);
    audit.trimHistories();
    audit.source.restartAgent();
    audit.loseCopyAgentDisk();
    audit.runAudit(4);
    assertIntact();

    audit.storeValue(KEY, 1);
    audit.runAudit(60);
    assertThat(audit.describeGaps(KEY)).containsExactly("0 confirmed corrupt");
  }

  /** The bug engines-6. */
  @Test
  void reportsLossOnceNewHistoryLacksDeleteInOtherShard() throws IOException {
    audit.replicateEntry(0, 1);
    audit.replicateEntry(1, DELETED);
    assertIntact();
    audit.source.beginHistory(1, "second");
    audit.watermarks.set(1, audit.appendEntry(1, createKey(-2), 1));
    audit.runAudit(60);
    assertThat(audit.describeGaps(KEY)).containsExactly("0 confirmed absent");
  }

  /** The bug stress-3. */
  @Test
  void findsDamageBesideSkippedDeleteWithoutWatermark() throws IOException {
    replaceAudit(Kind.TOPIC_WITHOUT_WATERMARK);
    audit.replicateEntry(0, 1);
    audit.appendEntry(2, OTHER_KEY, 1);
    audit.storeValue(OTHER_KEY, 1);
    audit.skipEntry(2, DELETED);
    audit.storeValue(OTHER_KEY, DAMAGED);
    audit.runAudit(55);
    assertThat(audit.describeGaps(OTHER_KEY)).containsExactly("2 confirmed corrupt");

    audit.storeValue(OTHER_KEY, 1);
    audit.runAudit(60);
    assertThat(audit.findGaps(KEY).values()).noneMatch(GapGroup::isConfirmed);
    assertThat(audit.getVerifiedPosition(2)).isOne();
  }

  /** The bug stress-4. */
  @Test
  void keepsFindingWhoseDeleteIsSkippedBeforeShardIsAdded() throws IOException {
    audit.replicateEntry(0, 1);
    audit.storeValue(KEY, DAMAGED);
    long groupId = waitForFinding(0);
    audit.addShard();
    audit.skipEntry(3, DELETED);
    assertFindingLastsUntilDelete(0, groupId);
  }

  /**
   * Both partitions have had the value, so the second was verified before the delete was applied.
   */
  @Test
  void confirmsNoPendingInsertOnceDeleteBeforeItHasExpiredWithoutWatermark() throws IOException {
    replaceAudit(Kind.TOPIC_WITHOUT_WATERMARK);
    audit.replicateEntry(0, 1);
    long deletePosition = audit.appendEntry(0, KEY, DELETED);
    audit.appendEntry(1, KEY, 1);
    audit.runAudit(4);
    audit.watermarks.set(0, deletePosition);
    audit.storeValue(KEY, DELETED);
    audit.runAudit(4);
    audit.trimHistories();
    audit.restartCopyAgent();
    audit.runAudit(120);
    assertThat(audit.describeGaps(KEY)).containsExactly("1 overdue absent");
  }

  /** The bug stress-5. */
  @ParameterizedTest
  @EnumSource(names = {"TOPIC", "TABLES"})
  void keepsFindingOfForgottenDeleteWhenSecondIsSkipped(Kind kind) throws IOException {
    replaceAudit(kind);
    audit.replicateEntry(1, 1);
    audit.skipEntry(1, DELETED);
    long groupId = waitForFinding(1);
    audit.trimHistories();
    audit.skipEntry(2, DELETED);
    assertFindingLastsUntilDelete(1, groupId);
  }

  /**
   * The bug moves-6: a new owner reports the row in the lowest shard, before it has the finding.
   */
  @Test
  void keepsFindingOfForgottenDeleteThatLowestShardHasConfirmed() throws IOException {
    audit.replicateEntry(2, 1);
    audit.skipEntry(2, DELETED);
    long groupId = waitForFinding(2);
    audit.trimHistories();
    ShardGaps gaps = audit.getGaps(2);
    audit.loseCopyAgentDisk();
    waitForFinding(0);
    audit.restoreGaps(2, gaps);
    assertFindingLastsUntilDelete(2, groupId);
  }

  @Test
  void keepsFindingOfSkippedDeleteWhileLaterInsertIsPending() throws IOException {
    audit.replicateEntry(0, 1);
    audit.skipEntry(1, DELETED);
    long groupId = waitForFinding(1);
    audit.appendEntry(0, KEY, 2);
    audit.runAudit(60);
    assertThat(audit.describeGaps(KEY)).containsExactly("1 confirmed unexpected");
    assertThat(audit.findGaps(KEY).get(1).id()).isEqualTo(groupId);
  }

  @Test
  void keepsFindingOfSkippedDeleteAfterWatermarkRewind() throws IOException {
    audit.replicateEntry(0, 1);
    audit.skipEntry(1, DELETED);
    long groupId = waitForFinding(1);
    audit.watermarks.set(1, 0L);
    assertFindingLastsUntilDelete(1, groupId);
  }

  /** The bug stress-6: a new projection cannot be built for a version that a delete has ended. */
  @Test
  void reportsNoGapForMovedRowWhoseVersionIsUndecodable() throws IOException {
    replaceAudit(Kind.TABLES);
    audit.replicateEntry(0, 1);
    audit.skipEntry(0, DELETED);
    audit.loseCopyAgentDisk();
    audit.storeValue(KEY, 2);
    audit.skipEntry(1, UNDECODABLE);
    audit.appendEntry(1, KEY, DELETED);
    audit.runAudit(60);
    assertThat(audit.describeGaps(KEY)).containsExactly("1 undecidable corrupt");
  }

  @Test
  void makesOnlyLaterUndecodableVersionUndecidable() throws IOException {
    audit.replicateEntry(0, 1);
    audit.storeValue(KEY, 2);
    audit.appendEntry(1, KEY, UNDECODABLE);
    audit.runAudit(60);
    assertThat(audit.findGaps(KEY)).containsOnlyKeys(1);
    assertThat(audit.findProblem(1).reason()).isEqualTo(Reason.UNDECODABLE_RECORD);
    assertThat(audit.getVerifiedPosition(0)).isOne();
  }

  /** The bug K25, where the agent has seen the entries arrive far apart. */
  @ParameterizedTest
  @ValueSource(longs = {-60_000, 60_000})
  void prefersObservedOrderToSkewedTimestamps(long skewMillis) throws IOException {
    audit.skewMillis = Math.max(0, skewMillis);
    audit.replicateEntry(0, 1);
    audit.advanceTime(10);
    audit.skewMillis = Math.min(0, skewMillis);
    audit.replicateEntry(1, 2);
    audit.trimHistories();
    audit.source.restartAgent();
    audit.runAudit(60);
    assertIntact();

    audit.storeValue(KEY, 1);
    waitForFinding(1);
  }

  /** The bug K25: the second timestamp equals or precedes the first, which arrived 1 s earlier. */
  @ParameterizedTest
  @CsvSource({"-1000, 1", "-1000, 2", "-4000, 1", "-4000, 2"})
  void makesOnlyKeyOfUnknownOrderUndecidable(long skewMillis, int storedValue) throws IOException {
    audit.watermarks.set(0, audit.appendEntry(0, KEY, 1));
    audit.skewMillis = skewMillis;
    audit.watermarks.set(1, audit.appendEntry(1, KEY, 2));
    audit.skewMillis = 0;
    audit.storeValue(KEY, storedValue);
    int shard = storedValue == 1 ? 1 : 0;
    audit.watermarks.set(shard, audit.appendEntry(shard, OTHER_KEY, 1));
    audit.runAudit(60);
    assertThat(audit.describeGaps(KEY)).containsExactly(shard + " undecidable corrupt");
    assertThat(audit.findProblem(shard).detail()).contains("Which version is newer is not known");
    assertThat(audit.describeGaps(OTHER_KEY)).containsExactly(shard + " confirmed absent");

    audit.storeValue(OTHER_KEY, 1);
    audit.replicateEntry(1, 3);
    assertIntact();
  }

  /** Entries that one read delivers look the same if they were committed in the other order. */
  @Test
  void confirmsNoGapOfSkewedEntriesThatArriveTogether() throws IOException {
    audit.advanceTime(120);
    audit.skewMillis = -30_000;
    audit.watermarks.set(0, audit.appendUnobservedEntry(0, KEY, 1));
    audit.skewMillis = -60_000;
    audit.watermarks.set(1, audit.appendUnobservedEntry(1, KEY, 2));
    audit.storeValue(KEY, 2);
    audit.runAudit(60);
    assertThat(audit.describeGaps(KEY)).noneMatch(gap -> gap.contains(" confirmed"));
  }

  /** An earlier design could keep a false finding after this sequence. */
  @Test
  void catchesUpAfterCoalescedWriteAndDeleteInFormerShard() throws IOException {
    audit.replicateEntry(1, 1);
    audit.replicateEntry(2, DELETED);
    audit.appendEntry(1, KEY, 2);
    audit.runAudit(60);
    audit.appendEntry(1, KEY, DELETED);
    audit.runAudit(60);
    assertThat(audit.findGaps(KEY)).isEmpty();
    audit.watermarks.set(1, 3L);
    audit.runAudit(60);
    assertIntact();
  }

  @Test
  void confirmsNoGapThatUnavailableShardMayExplain() throws IOException {
    audit.replicateEntry(0, 1);
    audit.source.unavailableShards.add(1);
    audit.replicateEntry(1, 2);
    audit.runAudit(60);
    assertThat(audit.describeGaps(KEY)).containsExactly("0 undecidable corrupt");

    audit.source.unavailableShards.clear();
    audit.runAudit(3);
    assertIntact();
  }

  /** The bug network-1. */
  @Test
  void keepsFindingOfExtraRowAcrossRescanWhileOtherShardIsUnavailable() throws IOException {
    audit.storeValue(KEY, 1);
    long groupId = waitForFinding(0);
    audit.source.unavailableShards.add(1);
    audit.restartCopyAgent();
    for (int round = 0; round < 60; round++) {
      audit.runAudit(1);
      assertThat(audit.findGaps(KEY).get(0).id()).isEqualTo(groupId);
      assertThat(audit.getVerifiedPosition(0)).isNegative();
    }
    audit.source.unavailableShards.clear();
    assertFindingLastsUntilDelete(0, groupId);
  }

  @Test
  void reportsRecordThatCameAndWentWithinOneReadWithoutWatermark() throws IOException {
    replaceAudit(Kind.TOPIC_WITHOUT_WATERMARK);
    audit.appendEntry(1, KEY, 1);
    audit.storeValue(KEY, 1);
    audit.storeValue(KEY, DELETED);
    audit.runAudit(60);
    assertThat(audit.describeGaps(KEY)).containsExactly("1 confirmed absent");
  }

  @Test
  void reportsRecordThatCameAndWentWhileItsShardWasUnavailable() throws IOException {
    storeAndRemoveRecordDuringOutage(1);
    assertThat(audit.describeGaps(KEY)).containsExactly("1 confirmed absent");
  }

  @Test
  void acceptsDeleteThatWasAppliedWhileItsShardWasUnavailable() throws IOException {
    storeAndRemoveRecordDuringOutage(1, DELETED);
    assertIntact();
  }

  @Test
  void confirmsNoLateInsertAfterDeleteWhileItsShardWasUnavailable() throws IOException {
    storeAndRemoveRecordDuringOutage(1, DELETED, 2);
    assertThat(audit.describeGaps(KEY)).noneMatch(gap -> gap.contains(" confirmed"));
  }

  private void storeAndRemoveRecordDuringOutage(int... sourceValues) throws IOException {
    replaceAudit(Kind.TOPIC_WITHOUT_WATERMARK);
    audit.source.unavailableShards.addAll(List.of(0, 1, 2));
    for (int value : sourceValues) {
      audit.appendEntry(1, KEY, value);
    }
    audit.storeValue(KEY, 1);
    audit.runAudit(2);
    audit.storeValue(KEY, DELETED);
    audit.runAudit(2);
    audit.source.unavailableShards.clear();
    audit.runAudit(60);
  }

  @Test
  void fetchesNoVersionsOfKeysThatStayInOneShard() throws IOException {
    for (int number = 0; number < 300_000; number++) {
      audit.watermarks.set(number % 3, audit.appendEntry(number % 3, createKey(number), 1));
      audit.storeValue(createKey(number), 1);
    }
    audit.runAudit(3);
    assertIntact();

    audit.trimHistories();
    audit.loseCopyAgentDisk();
    audit.runAudit(3);
    assertIntact();
    assertThat(audit.source.lookupCount).isZero();
  }

  private void replaceAudit(Kind kind) throws IOException {
    audit.close();
    audit = new SharedCopyAudit(directory, kind, 3);
  }

  private long waitForFinding(int shard) throws IOException {
    audit.runAudit(50);
    assertThat(audit.findGaps(KEY)).containsOnlyKeys(shard);
    assertThat(audit.findGaps(KEY).get(shard).isConfirmed()).isTrue();
    return audit.findGaps(KEY).get(shard).id();
  }

  private void assertFindingLastsUntilDelete(int shard, long groupId) throws IOException {
    audit.runAudit(60);
    assertThat(audit.findGaps(KEY)).containsKey(shard);
    assertThat(audit.findGaps(KEY).get(shard).id()).isEqualTo(groupId);
    audit.storeValue(KEY, DELETED);
    audit.runAudit(3);
    assertIntact();
  }

  private void assertIntact() {
    assertThat(audit.describeGaps(KEY)).isEmpty();
    assertThat(audit.isCaughtUp()).as("every shard is verified through its head").isTrue();
  }
}
