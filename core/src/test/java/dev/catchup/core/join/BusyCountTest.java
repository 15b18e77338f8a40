package dev.catchup.core.join;

import static dev.catchup.core.join.JoinFixture.hashId;
import static dev.catchup.core.join.JoinFixture.hashKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.join.JoinFixture.Row;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinNode.Kind;
import dev.catchup.spi.Positions;
import dev.catchup.spi.copy.RowCells;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One record counts rows that are only inserted, so its count at a position is that position. */
class BusyCountTest {
  private static final long JOIN_KEY = hashKey(1);
  private static final long UNIT = hashKey(10) | 1;
  private static final int PENDING_ROW_COUNT = 20;

  private final Random random = new Random(1);
  private final JoinFixture fixture =
      new JoinFixture(
          JoinFixture.createNode("folders", JoinNode.NO_PARENT, Kind.SINGLE, false),
          new JoinNode(
              "documents",
              "documents",
              0,
              List.of(),
              List.of(),
              false,
              null,
              Kind.COUNT,
              List.of("count"),
              List.of()));
  private JoinedAudit audit;
  private long head;
  private long second;

  @Test
  void verifiesNoPendingRowThatACountSeemsToInclude() {
    startAudit(false);
    long watermark = head;
    insertRows(1);

    assertThat(runRound(watermark, head).progress().verifiedPosition()).isEqualTo(watermark);
    assertThat(runRound(head, head).progress().verifiedPosition()).isEqualTo(head);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, -1, -7})
  void reportsSteadyOffsetAsOverdueUntilTheCountIsExact(int offset) {
    startAudit(false);

    List<AuditResult> results = runBusyRounds(120, () -> offset);

    assertThat(results).noneMatch(BusyCountTest::hasFinding);
    assertThat(results.subList(45, 120)).allMatch(BusyCountTest::isOverdue);
    assertThat(runBusyRounds(30, () -> 0).getLast().problem()).isNull();
  }

  @Test
  void reportsOffsetThatSomeReadsDoNotShow() {
    startAudit(true);

    List<AuditResult> results = runBusyRounds(120, () -> random.nextInt(10) == 0 ? 0 : 1);

    assertThat(results.subList(60, 120)).allMatch(BusyCountTest::isOverdue);
  }

  @Test
  void acceptsCountThatIsAheadOrBehindByChangingNumbers() {
    startAudit(false);

    assertThat(runBusyRounds(300, () -> random.nextInt(-3, 4)))
        .allMatch(result -> result.problem() == null && !hasFinding(result));
  }

  @Test
  void acceptsThePresentCountUnderATrailingWatermark() {
    startAudit(true);

    assertThat(runBusyRounds(120, () -> PENDING_ROW_COUNT))
        .allMatch(result -> result.problem() == null && !hasFinding(result));
  }

  @Test
  void takesCountOfStalledApplierForLag() {
    startAudit(true);
    runBusyRounds(10, () -> 0);
    long watermark = head - PENDING_ROW_COUNT;

    for (int round = 0; round < 120; round++) {
      insertRows(5);
      assertThat(runRound(watermark, watermark + 3).problem()).isNull();
    }
  }

  @Test
  void findsCountThatIsAlwaysBelowAContiguousWatermark() {
    startAudit(true);

    assertThat(runBusyRounds(50, () -> -random.nextInt(1, 5)).getLast())
        .matches(BusyCountTest::hasFinding);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesFindingOfBusyCountOnlyOnceItIsExactAtTheWatermark(boolean isContiguous) {
    startAudit(isContiguous);
    for (int round = 0; round < 50; round++) {
      runRound(head, head - 1);
    }
    long groupId = runRound(head, head - 1).gaps().groups().getFirst().id();
    assertThat(groupId).isNotEqualTo(GapGroup.NO_ID);

    // The applier is up to three rows ahead, so a third of these reads are exact by chance.
    assertThat(runBusyRounds(200, () -> random.nextInt(0, 3)))
        .allSatisfy(
            result ->
                assertThat(result.gaps().groups())
                    .extracting(GapGroup::id)
                    .containsExactly(groupId));

    assertThat(runBusyRounds(45, () -> 0).getLast().gaps().groups()).isEmpty();
  }

  private void startAudit(boolean isContiguous) {
    fixture.writeRow(0, 0, 0, new Row(BaseVersion.ROOT_KEY, hashKey(2), JOIN_KEY));
    insertRows(100);
    audit = new JoinedAudit(fixture.createMaintainer(Positions.NONE), isContiguous);
    assertThat(runRound(head, head).progress().verifiedPosition()).isEqualTo(head);
  }

  private void insertRows(int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      head++;
      fixture.writeRow(head, 1, (int) head, new Row(JOIN_KEY, UNIT, 0), second * 1_000_000_000);
    }
  }

  /** {@code offsets} supplies the stored count's difference from the source's at the watermark. */
  private List<AuditResult> runBusyRounds(int roundCount, IntSupplier offsets) {
    return IntStream.range(0, roundCount)
        .mapToObj(
            _ -> {
              insertRows(PENDING_ROW_COUNT + 10);
              long watermark = head - PENDING_ROW_COUNT;
              return runRound(watermark, watermark + offsets.getAsInt());
            })
        .toList();
  }

  private AuditResult runRound(long watermark, long count) {
    RowCells.Builder cells = new RowCells.Builder();
    cells.addTerm(0, 0, hashKey(2));
    cells.addTerm(1, 0, count * UNIT);
    audit.putRecord(hashId(0), cells.drainCells());
    return audit.runRound(watermark, head, ++second);
  }

  private static boolean hasFinding(AuditResult result) {
    return result.gaps().groups().stream().anyMatch(GapGroup::isConfirmed);
  }

  private static boolean isOverdue(AuditResult result) {
    return result.problem() != null && result.problem().reason() == Reason.RECORD_OVERDUE;
  }
}
