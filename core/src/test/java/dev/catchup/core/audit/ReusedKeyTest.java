package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.spi.Positions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of a table take each other's keys, as in a list that is reordered. */
class ReusedKeyTest {
  private record Move(long position, int fromKey, int toKey) {}

  private static final int WRONG_VALUE = 99;

  private final Map<Integer, Integer> sourceRows = new TreeMap<>();
  private final Map<Integer, Integer> copyRows = new TreeMap<>();
  private final Deque<Move> pending = new ArrayDeque<>();
  private AuditFixture fixture;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsFindingOfLostRowThatTakesAHeldKey(int valueCount) {
    loadTable(true, 2, valueCount);
    loseRow(0);
    List<Long> groupIds = AuditFixture.listGroupIds(fixture.runRounds(2));
    assertThat(groupIds).hasSize(1);

    moveRow(1, 2);
    moveRow(0, 1);
    assertThat(AuditFixture.listGroupIds(fixture.runRounds(3))).isEqualTo(groupIds);

    applyMoves(0, 0);
    assertThat(AuditFixture.listGroupIds(fixture.runRounds(3))).isEqualTo(groupIds);
  }

  @Test
  void keepsFindingBehindMorePendingUpdatesThanASearchReads() {
    loadTable(true, 2, 2);
    loseRow(0);
    List<Long> groupIds = AuditFixture.listGroupIds(fixture.runRounds(2));
    for (int step = 0; step < 3000; step++) {
      moveRow(step % 3, (step + 2) % 3);
    }

    fixture.replaceSession();

    assertThat(AuditFixture.listGroupIds(fixture.runRounds(3))).hasSize(1).isEqualTo(groupIds);
  }

  @Property(tries = 1000, seed = "1", shrinking = ShrinkingMode.OFF)
  void findsOnlyALostRowAndKeepsItsFinding(@ForAll @LongRange(max = Long.MAX_VALUE) long seed) {
    Random random = new Random(seed);
    int rowCount = random.nextInt(2, 6);
    int keyCount = rowCount + random.nextInt(1, 4);
    loadTable(random.nextBoolean(), rowCount, random.nextBoolean() ? rowCount : 1);
    for (int round = 0; round < 30; round++) {
      AuditResult result = reorderRows(random, keyCount);
      assertThat(result.gaps().groups()).isEmpty();
    }

    applyMoves(0, 0);
    long lossPosition = fixture.head;
    loseRow(pickKey(random, copyRows.keySet().stream().toList()));
    List<Long> groupIds = AuditFixture.listGroupIds(fixture.runRounds(50));
    assertThat(groupIds).hasSize(1).doesNotContain(GapGroup.NO_ID);
    for (int round = 0; round < 30; round++) {
      if (random.nextInt(8) == 0) {
        fixture.replaceSession();
      }
      AuditResult result = reorderRows(random, keyCount);
      assertThat(result.progress().verifiedPosition()).isLessThan(lossPosition);
      assertThat(AuditFixture.listGroupIds(result)).containsAll(groupIds);
    }

    applyMoves(0, 0);
    sourceRows.forEach(this::putCopyRow);
    AuditResult result = fixture.runRounds(3);
    assertThat(result.gaps().groups()).isEmpty();
    assertThat(result.progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  @Test
  void keepsFindingOfCorruptRowWhoseKeyIsUpdated() {
    loadTable(true, 2, 2);
    putCopyRow(0, WRONG_VALUE);
    List<Long> groupIds = AuditFixture.listGroupIds(fixture.runRounds(2));
    assertThat(groupIds).hasSize(1);

    moveRow(0, 2);
    applyMoves(0, 0);
    assertThat(AuditFixture.listGroupIds(fixture.runRounds(3))).isEqualTo(groupIds);

    putCopyRow(2, sourceRows.get(2));
    assertThat(fixture.runRounds(2).gaps().groups()).isEmpty();
  }

  /** Each round finds the row under a key that it has never had. */
  @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
  void keepsFindingOfCorruptRowUnderKeyUpdates(@ForAll @LongRange(max = Long.MAX_VALUE) long seed) {
    Random random = new Random(seed);
    loadTable(random.nextBoolean(), 2, 2);
    int maxLag = random.nextInt(1, 4);
    putCopyRow(1, WRONG_VALUE);
    int key = 1;
    List<Long> groupIds = AuditFixture.listGroupIds(fixture.runRounds(60));
    assertThat(groupIds).hasSize(1);
    for (int round = 0; round < 20; round++) {
      for (int count = random.nextInt(3, 6); count > 0; count--) {
        moveRow(key, ++key);
      }
      applyMoves(random.nextInt(maxLag), random.nextInt(maxLag));
      assertThat(AuditFixture.listGroupIds(fixture.runRound())).containsAll(groupIds);
    }

    applyMoves(0, 0);
    assertThat(AuditFixture.listGroupIds(fixture.runRounds(3))).hasSize(1);
    putCopyRow(key, sourceRows.get(key));
    assertThat(fixture.runRounds(3).gaps().groups()).isEmpty();
  }

  /** The copy trails the source, and its watermark trails the copy. */
  private AuditResult reorderRows(Random random, int keyCount) {
    for (int count = random.nextInt(6); count > 0; count--) {
      List<Integer> freeKeys = new ArrayList<>();
      for (int key = 0; key < keyCount; key++) {
        if (!sourceRows.containsKey(key)) {
          freeKeys.add(key);
        }
      }
      moveRow(pickKey(random, List.copyOf(sourceRows.keySet())), pickKey(random, freeKeys));
    }
    applyMoves(random.nextInt(6), random.nextInt(4));
    return fixture.runRound();
  }

  private static int pickKey(Random random, List<Integer> keys) {
    return keys.get(random.nextInt(keys.size()));
  }

  private void loadTable(boolean isContiguous, int rowCount, int valueCount) {
    fixture = new AuditFixture(isContiguous);
    sourceRows.clear();
    copyRows.clear();
    pending.clear();
    for (int key = 0; key < rowCount; key++) {
      sourceRows.put(key, key % valueCount);
      fixture.commitEntry(fixture.head + 1, key, key % valueCount);
      putCopyRow(key, key % valueCount);
    }
    applyMoves(0, 0);
    assertThat(fixture.runRounds(2).progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  private void moveRow(int fromKey, int toKey) {
    long position = fixture.head + 1;
    sourceRows.put(toKey, sourceRows.remove(fromKey));
    fixture.commitEntry(position, fromKey, null);
    fixture.source.markKeyUpdate(AuditFixture.hashKey(fromKey));
    fixture.commitEntry(position, toKey, sourceRows.get(toKey));
    fixture.source.markKeyUpdate(AuditFixture.hashKey(toKey));
    pending.add(new Move(position, fromKey, toKey));
  }

  /** Like a subscriber, the copy skips the update of a row that it lacks. */
  private void applyMoves(int remainingCount, int watermarkLag) {
    while (pending.size() > remainingCount) {
      Move move = pending.remove();
      Integer value = copyRows.get(move.fromKey());
      if (value != null) {
        loseRow(move.fromKey());
        putCopyRow(move.toKey(), value);
      }
    }
    long applied = pending.isEmpty() ? fixture.head : pending.element().position() - 1;
    fixture.copy.setWatermark(Math.max(fixture.copy.getWatermark(), applied - watermarkLag));
  }

  private void putCopyRow(int key, int value) {
    copyRows.put(key, value);
    fixture.putRecord(key, Positions.NONE, value);
  }

  private void loseRow(int key) {
    copyRows.remove(key);
    fixture.deleteRecord(key);
  }
}
