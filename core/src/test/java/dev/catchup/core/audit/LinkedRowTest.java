package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHashKey;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table without a key, whose updates give a row another key, and a copy that trails it. */
class LinkedRowTest {
  enum Claim {
    /** Contiguous, and the copy states that it has applied nothing later. */
    EXACT,
    CONTIGUOUS,
    MAX_APPLIED,
    NONE
  }

  /** Replaces one row of the value {@code before} by one of {@code after}; null stands for none. */
  private record Change(Integer before, Integer after) {}

  private record Transaction(long position, List<Change> changes) {}

  private static final List<Claim> TRAILING_CLAIMS =
      List.of(Claim.CONTIGUOUS, Claim.MAX_APPLIED, Claim.NONE);

  private final Map<Integer, Integer> sourceCounts = new HashMap<>();
  private final Map<Integer, Integer> copyCounts = new HashMap<>();
  private final Deque<Transaction> pending = new ArrayDeque<>();
  private AuditFixture fixture;
  private Claim claim;
  private int busyValue;

  @ParameterizedTest
  @EnumSource
  void keepsOneFindingForLostRowUnderUpdates(Claim watermark) {
    loadTable(watermark, 1, 2, 100);
    busyValue = 100;
    updateBusyRow(3);
    fixture.runRounds(2);

    removeCopyRow(busyValue - pending.size());
    long lossPosition = fixture.head;
    AuditResult result = null;
    for (int round = 0; round < 50; round++) {
      result = updateBusyRow(3);
      assertThat(result.progress().verifiedPosition()).isLessThan(lossPosition);
    }
    assertThat(result.gaps().groups()).singleElement().matches(GapGroup::isConfirmed);
    List<Long> groupIds = AuditFixture.listGroupIds(result);

    for (int round = 0; round < 5; round++) {
      fixture.replaceSession();
      fixture.source.trimHistory(fixture.nowNanos + 1, fixture.head - 50);
      assertThat(AuditFixture.listGroupIds(updateBusyRow(3))).isEqualTo(groupIds);
    }
    applyTransactions(0);
    assertThat(fixture.runRounds(3).gaps().groups())
        .extracting(group -> group.firstKey().id())
        .containsExactly(hashRow(busyValue, 1));

    addCopyRow(busyValue);
    result = fixture.runRounds(2);
    assertThat(result.gaps().groups()).isEmpty();
    assertThat(result.progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  @ParameterizedTest
  @EnumSource
  void verifiesNoInsertOfUpdatedRowInStoppedCopy(Claim watermark) {
    loadTable(watermark, 1, 2);
    long lastApplied = fixture.head;
    commitChanges(new Change(null, 100));
    for (int value = 100; value < 120; value++) {
      commitChanges(new Change(value, value + 1));
      AuditResult result = fixture.runRound();
      assertThat(result.progress().verifiedPosition()).isEqualTo(lastApplied);
      assertThat(result.gaps().groups()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CONTIGUOUS", "MAX_APPLIED", "NONE"})
  void confirmsNoGapOfCopyThatStopsBetweenDeleteAndInsertOfUpdate(Claim watermark) {
    loadTable(watermark, 1, 100);
    commitChanges(new Change(100, 101));
    removeCopyRow(100);

    for (int round = 0; round < 100; round++) {
      assertThat(fixture.runRound().gaps().groups()).noneMatch(GapGroup::isConfirmed);
    }
    addCopyRow(100);
    applyTransactions(0);
    assertThat(fixture.runRounds(2).progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  @ParameterizedTest
  @EnumSource(names = {"CONTIGUOUS", "MAX_APPLIED"})
  void confirmsNoGapOfCopyThatStopsWithinTwoUpdatesInARow(Claim watermark) {
    loadTable(watermark, 1, 100);
    commitChanges(new Change(100, 101));
    commitChanges(new Change(101, 102));
    removeCopyRow(100);
    fixture.runRounds(60);
    addCopyRow(100);
    applyTransactions(1);
    removeCopyRow(101);

    for (int round = 0; round < 100; round++) {
      assertThat(fixture.runRound().gaps().groups()).noneMatch(GapGroup::isConfirmed);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "-1, false", "-1, true"})
  void keepsFindingOfEqualRowsWhileTheExactPositionIsUnknown(int surplus, boolean isApplied) {
    loadTable(Claim.EXACT, 1, 1, 1, 2);
    changeCopyCount(surplus);
    List<Long> groupIds = AuditFixture.listGroupIds(fixture.runRounds(2));
    long watermark = fixture.head;
    fixture.copy.setExactPosition(Positions.NONE);
    // Either the source reaches the copy's number, or the copy reaches that at its watermark.
    boolean isInsert = surplus > 0 != isApplied;
    commitChanges(isInsert ? new Change(null, 1) : new Change(1, null));
    changeCopyCount(isApplied ? -surplus : 0);

    AuditResult result = fixture.runRounds(3);

    assertThat(AuditFixture.listGroupIds(result)).hasSize(1).isEqualTo(groupIds);
    assertThat(result.progress().verifiedPosition()).isLessThanOrEqualTo(watermark);
    changeCopyCount(isApplied ? surplus : 0);
    applyTransactions(0);
    assertThat(AuditFixture.listGroupIds(fixture.runRounds(3))).isEqualTo(groupIds);
  }

  @Test
  void followsRowThatOneTransactionUpdatesRepeatedly() {
    loadTable(Claim.CONTIGUOUS, 1, 100, 1000);
    removeCopyRow(100);
    List<Long> groupIds = AuditFixture.listGroupIds(fixture.runRounds(2));
    assertThat(groupIds).hasSize(1);

    for (int step = 0; step < 20; step += 2) {
      commitChanges(
          new Change(100 + step, 101 + step),
          new Change(1000 + step, 1001 + step),
          new Change(101 + step, 102 + step),
          new Change(1001 + step, 1002 + step));
      applyTransactions(0);
      assertThat(AuditFixture.listGroupIds(fixture.runRound())).isEqualTo(groupIds);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsFindingOfRowThatIsUpdatedWhileCopyAgentIsDown(boolean hasBackup) throws IOException {
    loadTable(Claim.CONTIGUOUS, 1, 100);
    removeCopyRow(100);
    List<Long> groupIds = AuditFixture.listGroupIds(fixture.runRounds(2));
    FindingOffer offer = fixture.createOffer();
    fixture.restartCopyAgent(hasBackup ? fixture.keeper.getBackup() : null);
    fixture.replaceSession();
    commitChanges(new Change(100, 101));
    applyTransactions(0);
    fixture.runRound();

    fixture.acceptOffer(offer);

    AuditResult result = fixture.runRounds(3);
    assertThat(AuditFixture.listGroupIds(result)).hasSize(1).isEqualTo(groupIds);
    assertThat(result.gaps().groups().getFirst().firstKey().id()).isEqualTo(hashRow(101, 1));
  }

  @Test
  void closesFindingOfRowThatIsDeletedAfterUpdates() {
    loadTable(Claim.CONTIGUOUS, 1, 100);
    removeCopyRow(100);
    assertThat(AuditFixture.listGroupIds(fixture.runRounds(2))).hasSize(1);

    commitChanges(new Change(100, 101));
    commitChanges(new Change(101, null), new Change(null, 7));
    applyTransactions(0);

    AuditResult result = fixture.runRound();
    assertThat(result.gaps().groups()).isEmpty();
    assertThat(result.progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  @ParameterizedTest
  @EnumSource(names = {"EXACT", "CONTIGUOUS", "MAX_APPLIED"})
  void keepsFindingForLostEqualRowsUnderInserts(Claim watermark) {
    loadTable(watermark, 1, 1, 1, 1, 1);
    long lossPosition = fixture.head;
    removeCopyRow(1);
    removeCopyRow(1);

    AuditResult result = null;
    for (int round = 0; round < 50; round++) {
      for (int index = 0; index < 3; index++) {
        commitChanges(new Change(null, 1));
      }
      applyTransactions(1);
      result = fixture.runRound();
      assertThat(result.progress().verifiedPosition()).isLessThanOrEqualTo(lossPosition);
    }
    assertThat(result.gaps().groups()).allMatch(GapGroup::isConfirmed);
    assertThat(result.gaps().groups().stream().mapToLong(GapGroup::recordCount).sum()).isEqualTo(2);

    addCopyRow(1);
    addCopyRow(1);
    applyTransactions(0);
    result = fixture.runRounds(2);
    assertThat(result.gaps().groups()).isEmpty();
    assertThat(result.progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  @Test
  void verifiesNoEarlierHeadOnceTheWatermarkShowsThatEqualRowsAreLost() {
    loadTable(Claim.CONTIGUOUS, 1, 1);
    long watermark = fixture.head;
    removeCopyRow(1);
    commitChanges(new Change(null, 1));
    applyTransactions(0);
    fixture.copy.setWatermark(watermark);
    long head = fixture.runRound().progress().head();

    commitChanges(new Change(null, 1));
    applyTransactions(0);

    assertThat(fixture.runRound().progress().verifiedPosition()).isLessThan(head);
  }

  @Test
  void findsNoLossInEqualRowsThatTrailTheWatermarkByVaryingCounts() {
    loadTable(Claim.MAX_APPLIED, 1);
    for (int round = 0; round < 100; round++) {
      for (int index = 0; index < 5; index++) {
        commitChanges(new Change(null, 1));
      }
      applyTransactions(1 + round % 3);
      fixture.copy.setWatermark(fixture.head);
      AuditResult result = fixture.runRound();
      assertThat(result.gaps().groups()).noneMatch(GapGroup::isConfirmed);
      assertThat(result.progress().verifiedPosition()).isGreaterThan(fixture.head - 25);
    }
  }

  @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
  void findsNoGapInCopyThatOnlyTrails(@ForAll @LongRange(max = Long.MAX_VALUE) long seed) {
    Random random = new Random(seed);
    sourceCounts.clear();
    copyCounts.clear();
    pending.clear();
    loadTable(TRAILING_CLAIMS.get(random.nextInt(3)), 0, 1, 2);
    int valueCount = random.nextBoolean() ? 4 : 1_000_000;
    int maxPendingCount = 1 << random.nextInt(6);
    long watermark = fixture.head;
    for (int round = 0; round < 60; round++) {
      for (int count = random.nextInt(8); count > 0; count--) {
        commitRandomChanges(random, valueCount);
      }
      long previousPosition = findAppliedPosition();
      applyTransactions(random.nextInt(maxPendingCount));
      if (claim != Claim.NONE) {
        watermark = random.nextBoolean() ? watermark : previousPosition;
        fixture.copy.setWatermark(watermark);
      }
      if (random.nextInt(20) == 0) {
        fixture.replaceSession();
      }

      AuditResult result = fixture.runRound();

      assertThat(result.gaps().groups()).noneMatch(GapGroup::isConfirmed);
      if (claim != Claim.NONE) {
        assertThat(result.gaps().groups()).isEmpty();
        assertThat(result.progress().verifiedPosition()).isGreaterThanOrEqualTo(watermark);
      }
    }
    applyTransactions(0);
    assertThat(fixture.runRounds(3).progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  @ParameterizedTest
  @EnumSource(names = {"CONTIGUOUS", "MAX_APPLIED"})
  void keepsFindingForExtraEqualRowsUnderDeletes(Claim watermark) {
    loadTable(watermark, IntStream.generate(() -> 1).limit(200).toArray());
    long damagePosition = fixture.head;
    addCopyRow(1);

    AuditResult result = null;
    for (int round = 0; round < 50; round++) {
      commitChanges(new Change(1, null));
      commitChanges(new Change(1, null));
      applyTransactions(1);
      result = fixture.runRound();
      assertThat(result.progress().verifiedPosition()).isLessThanOrEqualTo(damagePosition);
    }
    assertThat(result.gaps().groups()).singleElement().matches(GapGroup::isConfirmed);
  }

  /** The count of one value rises, falls or does both, and is never near 0. */
  @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
  void keepsFindingsForWrongCountAtExactPosition(@ForAll @LongRange(max = Long.MAX_VALUE) long seed)
      throws IOException {
    Random random = new Random(seed);
    sourceCounts.clear();
    copyCounts.clear();
    pending.clear();
    loadTable(Claim.EXACT, IntStream.range(0, 1000).map(index -> index % 2).toArray());
    int insertPercent = 50 * random.nextInt(3);
    int surplus = (1 + random.nextInt(3)) * (random.nextBoolean() ? 1 : -1);
    for (int round = 0; round < 10; round++) {
      AuditResult result = writeEqualRows(random, insertPercent);
      assertThat(result.gaps().groups()).isEmpty();
      assertThat(result.progress().verifiedPosition()).isEqualTo(findAppliedPosition());
    }

    long damagePosition = findAppliedPosition();
    changeCopyCount(surplus);
    List<Long> groupIds = List.of();
    for (int round = 0; round < 40; round++) {
      if (round > 2 && random.nextInt(8) == 0) {
        fixture.replaceSession();
      } else if (round > 2 && random.nextInt(8) == 0) {
        FindingOffer offer = fixture.createOffer();
        fixture.restartCopyAgent(fixture.keeper.getBackup());
        fixture.acceptOffer(offer);
      }
      AuditResult result = writeEqualRows(random, insertPercent);
      assertThat(result.progress().verifiedPosition()).isLessThanOrEqualTo(damagePosition);
      if (round == 1) {
        groupIds = AuditFixture.listGroupIds(result);
      } else if (round > 1) {
        assertThat(AuditFixture.listGroupIds(result))
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(groupIds);
        assertThat(result.gaps().groups().stream().mapToLong(GapGroup::recordCount).sum())
            .isEqualTo(Math.abs(surplus));
      }
    }

    changeCopyCount(-surplus);
    // A key that the copy has not written closes only while no write of it is pending.
    for (int round = 0; round < 10; round++) {
      writeEqualRows(random, insertPercent);
    }
    AuditResult result = writeEqualRows(random, insertPercent);
    assertThat(result.gaps().groups()).isEmpty();
    assertThat(result.progress().verifiedPosition()).isEqualTo(findAppliedPosition());
  }

  private AuditResult writeEqualRows(Random random, int insertPercent) {
    for (int count = random.nextInt(6); count > 0; count--) {
      commitChanges(
          random.nextInt(100) < insertPercent
              ? new Change(random.nextBoolean() ? null : 0, 1)
              : new Change(1, random.nextBoolean() ? null : 0));
    }
    applyTransactions(random.nextInt(6));
    return fixture.runRound();
  }

  private void changeCopyCount(int difference) {
    for (int count = Math.abs(difference); count > 0; count--) {
      if (difference > 0) {
        addCopyRow(1);
      } else {
        removeCopyRow(1);
      }
    }
  }

  private void loadTable(Claim watermark, int... values) {
    claim = watermark;
    fixture = new AuditFixture(watermark == Claim.CONTIGUOUS || watermark == Claim.EXACT);
    for (int value : values) {
      commitChanges(new Change(null, value));
    }
    applyTransactions(0);
    assertThat(fixture.runRounds(2).progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  /** Leaves the last update pending, and runs a round. */
  private AuditResult updateBusyRow(int updateCount) {
    for (int index = 0; index < updateCount; index++) {
      commitChanges(new Change(busyValue, ++busyValue));
    }
    applyTransactions(1);
    return fixture.runRound();
  }

  private void commitRandomChanges(Random random, int valueCount) {
    List<Integer> rows = new ArrayList<>();
    sourceCounts.forEach((value, count) -> random.ints(count).forEach(_ -> rows.add(value)));
    List<Change> changes = new ArrayList<>();
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      boolean isInsert = rows.isEmpty() || random.nextInt(6) == 0;
      Integer before = isInsert ? null : rows.remove(/* index */ random.nextInt(rows.size()));
      Integer after =
          !isInsert && random.nextInt(6) == 0 ? null : (Integer) random.nextInt(valueCount);
      if (after != null) {
        rows.add(after);
      }
      changes.add(new Change(before, after));
    }
    commitChanges(changes.toArray(Change[]::new));
  }

  private void commitChanges(Change... changes) {
    long position = ++fixture.head;
    for (Change change : changes) {
      boolean isUpdate = change.before() != null && change.after() != null;
      if (change.before() != null) {
        int ordinal = sourceCounts.merge(change.before(), -1, Integer::sum) + 1;
        appendEntry(change.before(), ordinal, null, isUpdate);
      }
      if (change.after() != null) {
        int ordinal = sourceCounts.merge(change.after(), 1, Integer::sum);
        long[] fingerprints = {Fingerprints.computeRowTerm(change.after())};
        appendEntry(change.after(), ordinal, fingerprints, isUpdate);
      }
    }
    pending.add(new Transaction(position, List.of(changes)));
  }

  private void appendEntry(int value, int ordinal, long[] fingerprints, boolean isUpdate) {
    KeyId key = hashRow(value, ordinal);
    fixture.source.appendEntry(
        fixture.head, key, formatKey(value, ordinal), fingerprints, fixture.nowNanos);
    if (isUpdate) {
      fixture.source.markKeyUpdate(key);
    }
  }

  /** Like a subscriber, the copy skips the update of a row that it lacks. */
  private void applyTransactions(int remainingCount) {
    while (pending.size() > remainingCount) {
      for (Change change : pending.remove().changes()) {
        if ((change.before() == null || removeCopyRow(change.before())) && change.after() != null) {
          addCopyRow(change.after());
        }
      }
    }
    if (claim != Claim.NONE) {
      fixture.copy.setWatermark(findAppliedPosition());
    }
    if (claim == Claim.EXACT) {
      fixture.copy.setExactPosition(findAppliedPosition());
    }
  }

  private long findAppliedPosition() {
    return pending.isEmpty() ? fixture.head : pending.element().position() - 1;
  }

  private void addCopyRow(int value) {
    int ordinal = copyCounts.merge(value, 1, Integer::sum);
    fixture.copy.getIndex().putRecord(hashRow(value, ordinal), Positions.NONE, value);
  }

  private boolean removeCopyRow(int value) {
    int count = copyCounts.getOrDefault(value, 0);
    if (count > 0) {
      copyCounts.put(value, count - 1);
      fixture.copy.getIndex().deleteRecord(hashRow(value, count));
    }
    return count > 0;
  }

  private KeyId hashRow(int value, int ordinal) {
    return fixture.hashKey(formatKey(value, ordinal));
  }

  private static byte[] formatKey(int value, int ordinal) {
    return new RowHashKey("%032x".formatted(value), ordinal).formatKey();
  }
}
