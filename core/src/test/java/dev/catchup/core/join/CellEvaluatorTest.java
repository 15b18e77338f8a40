package dev.catchup.core.join;

import static dev.catchup.core.join.JoinFixture.hashId;
import static dev.catchup.core.join.JoinFixture.hashKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.join.JoinFixture.Row;
import dev.catchup.core.join.cells.CellEvaluator;
import dev.catchup.core.join.cells.CellVerdict;
import dev.catchup.core.report.Cause;
import dev.catchup.core.round.RecordCells;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinNode.Kind;
import dev.catchup.spi.Positions;
import dev.catchup.spi.copy.RowCells;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The cases that the simulation's small tables lack. */
class CellEvaluatorTest {
  private static final long JOIN_KEY = hashKey(1);

  private JoinFixture fixture;
  private long position;

  @Test
  void comparesRowsThatHoldArraysAsAWhole() {
    createRoot(Kind.VALUES);
    writeChild(1, hashKey(10) + hashKey(11));
    long watermark = writeChild(2, hashKey(12));
    writeChild(2, hashKey(13));
    long lastPosition = writeChild(1, hashKey(14));

    CellVerdict verdict = evaluateRecord(watermark, 0, hashKey(10), hashKey(11), hashKey(13));

    assertThat(verdict.validUntil()).isEqualTo(lastPosition - 1);
  }

  @Test
  void doesNotVerifyALookupThatHasNeitherTheOldNorTheNewValue() {
    createRoot(Kind.VALUES);
    long watermark = writeChild(1, hashKey(10));
    long updatePosition = writeChild(1, hashKey(11));

    CellVerdict verdict = evaluateRecord(watermark, 0);

    assertThat(verdict.validUntil()).isLessThan(watermark);
    assertThat(verdict.state().unexplainedPosition()).isEqualTo(updatePosition);
  }

  @Test
  void requiresOneVersionOfEachRowOfACollection() {
    createRoot(Kind.VALUES);
    writeChild(2, hashKey(20));
    long insertPosition = writeChild(1, hashKey(10));
    long watermark = writeChild(1, hashKey(11));
    writeChild(1, hashKey(12));

    CellVerdict verdict = evaluateRecord(watermark, 0, hashKey(20));

    assertThat(verdict.validUntil()).isEqualTo(insertPosition - 1);
    assertThat(verdict.state().cause()).isEqualTo(new Cause("child", "1", Cause.Change.INSERT));
    assertThat(evaluateRecord(watermark, 0, hashKey(20), hashKey(12)).validUntil())
        .isEqualTo(Positions.MAX);
  }

  @Test
  void acceptsOneOfSeveralEqualValuesOnlyFromAStoreThatDropsRepeats() {
    createRoot(Kind.VALUES);
    writeChild(1, hashKey(10));
    long watermark = writeChild(2, hashKey(10));

    assertThat(evaluateRecord(watermark, RowCells.DISTINCT_ELEMENT, hashKey(10)).validUntil())
        .isEqualTo(Positions.MAX);
    assertThat(evaluateRecord(watermark, 0, hashKey(10)).state().cause())
        .isEqualTo(new Cause("child", "2", Cause.Change.INSERT));
  }

  @Test
  void findsAStaleValueAmongHundredsOfPendingRows() {
    createRoot(Kind.VALUES);
    writeChild(1, hashKey(10));
    fixture.writeRow(++position, 1, 1, null);
    long watermark = position;
    IntStream.range(100, 600).forEach(id -> writeChild(id, hashKey(id)));

    CellVerdict verdict = evaluateRecord(watermark, 0, hashKey(10), hashKey(150), hashKey(599));

    assertThat(verdict.isUndecidable()).isFalse();
    assertThat(verdict.state().unexplainedPosition()).isEqualTo(watermark);
    assertThat(verdict.state().cause()).isEqualTo(new Cause("child", "1", Cause.Change.DELETE));
    assertThat(verdict.fieldNames()).containsExactly("field");
  }

  @Test
  void leavesUnknownContentUndecidableBeyondTheLimitOfCombinations() {
    createRoot(Kind.VALUES);
    long watermark = position;
    IntStream.range(100, 112).forEach(id -> writeChild(id, hashKey(id)));
    assertThat(evaluateRecord(watermark, 0, hashKey(99)).isUndecidable()).isFalse();

    writeChild(112, hashKey(112));

    assertThat(evaluateRecord(watermark, 0, hashKey(99)).isUndecidable()).isTrue();
  }

  @Test
  void datesACountByThousandsOfPendingRows() {
    createRoot(Kind.COUNT);
    long watermark = position;
    long unit = hashKey(10) | 1;
    IntStream.range(0, 20_000).forEach(id -> writeChild(id, unit));

    CellVerdict verdict = evaluateRecord(watermark, 0, 12_345 * unit);

    assertThat(verdict.validUntil()).isEqualTo(watermark + 12_345);
    assertThat(verdict.state().cause())
        .isEqualTo(new Cause("child", "12345", Cause.Change.INCREMENT));
    assertThat(evaluateRecord(position, 0, 20_001 * unit).isCorrupt()).isTrue();
  }

  /** A parallel applier has added the array of the new key, and not yet removed that of the old. */
  @Test
  void excusesBothArraysOfAMoveUntilItsPosition() {
    createRoot(Kind.VALUES);
    writeChild(1, hashKey(10) + hashKey(11));
    writeChild(2, hashKey(12));
    fixture.writeRow(++position, 1, 3, new Row(hashKey(7), hashKey(13) + hashKey(14), 0));
    fixture.writeRow(++position, 1, 4, new Row(hashKey(7), hashKey(12), 0));
    for (long joinKey : List.of(hashKey(7), JOIN_KEY, hashKey(7))) {
      fixture.writeRow(++position, 0, 0, new Row(BaseVersion.ROOT_KEY, hashKey(2), joinKey));
    }

    CellVerdict verdict =
        evaluateRecord(
            position - 1,
            0,
            IntStream.rangeClosed(10, 14).mapToLong(JoinFixture::hashKey).toArray());

    assertThat(verdict.state().unexplainedPosition()).isEqualTo(position);
  }

  private void createRoot(Kind childKind) {
    fixture =
        new JoinFixture(
            JoinFixture.createNode("root", JoinNode.NO_PARENT, Kind.SINGLE, false),
            new JoinNode(
                "child",
                "child",
                0,
                List.of(),
                List.of(),
                false,
                null,
                childKind,
                List.of("field"),
                List.of()));
    fixture.writeRow(++position, 0, 0, new Row(BaseVersion.ROOT_KEY, hashKey(2), JOIN_KEY));
  }

  private long writeChild(int id, long hash) {
    fixture.writeRow(++position, 1, id, new Row(JOIN_KEY, hash, 0));
    return position;
  }

  private CellVerdict evaluateRecord(long watermark, long element, long... childHashes) {
    JoinMaintainer maintainer = fixture.createMaintainer(Positions.NONE);
    boolean isReached = false;
    while (!isReached) {
      isReached = maintainer.advanceTo(position, Integer.MAX_VALUE / 64);
    }
    RowCells.Builder cells = new RowCells.Builder();
    cells.addTerm(0, 0, hashKey(2));
    LongStream.of(childHashes).forEach(hash -> cells.addTerm(1, element, hash));
    return new CellEvaluator(maintainer, maintainer.getDerivedShard())
        .evaluateRecord(new RecordCells(hashId(0), List.of(cells.drainCells())), watermark);
  }
}
