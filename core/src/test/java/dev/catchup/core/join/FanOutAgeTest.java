package dev.catchup.core.join;

import static dev.catchup.core.join.JoinFixture.createNode;
import static dev.catchup.core.join.JoinFixture.hashId;
import static dev.catchup.core.join.JoinFixture.hashKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.join.JoinFixture.Row;
import dev.catchup.core.report.GapGroup;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinNode.Kind;
import dev.catchup.spi.copy.RowCells;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The copy lacks every record of a fan-out that has more keys than one reply can add. */
class FanOutAgeTest {
  private static final int SKIP_INTERVAL = 100;

  private final JoinFixture fixture =
      new JoinFixture(
          createNode("documents", JoinNode.NO_PARENT, Kind.SINGLE, false),
          createNode("folders", 0, Kind.VALUES, true));
  private JoinedAudit audit;

  /** In the second case, the copy writes more records during a round than a snapshot can list. */
  @ParameterizedTest
  @CsvSource({"266144, 11", "560000, 31"})
  void datesEveryGapFromTheFirstRoundThatReadIt(int recordCount, int nextRoundSecond) {
    fixture.writeRow(1, 1, 1, new Row(hashKey(1), 0, 0));
    fixture.writeRow(1, 0, recordCount, new Row(BaseVersion.ROOT_KEY, 5, hashKey(1)));
    for (int id = 0; id < recordCount; id++) {
      fixture.writeRow(1, 0, id, new Row(BaseVersion.ROOT_KEY, 5, hashKey(2)));
    }
    fixture.shards.forEach(shard -> shard.trimHistory(2, 1));
    audit = new JoinedAudit(fixture.createMaintainer(1), false);
    putRecord(recordCount);
    countConfirmedRecords(1, 0);
    fixture.writeRow(2, 1, 2, new Row(hashKey(2), 0, 0));
    countConfirmedRecords(2, 1);
    for (int id = 0; id < recordCount; id++) {
      if (id % SKIP_INTERVAL != 0) {
        putRecord(id);
      }
    }
    countConfirmedRecords(2, nextRoundSecond);

    assertThat(countConfirmedRecords(2, 45)).isZero();
    assertThat(countConfirmedRecords(2, 47)).isEqualTo(Math.ceilDiv(recordCount, SKIP_INTERVAL));
  }

  private void putRecord(int id) {
    RowCells.Builder cells = new RowCells.Builder();
    cells.addTerm(0, 0, 5);
    audit.putRecord(hashId(id), cells.drainCells());
  }

  private long countConfirmedRecords(long head, long second) {
    return audit.listConfirmedGroups(head, second).stream().mapToLong(GapGroup::recordCount).sum();
  }
}
