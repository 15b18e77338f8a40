package dev.catchup.core.join;

import static dev.catchup.core.join.JoinFixture.createNode;
import static dev.catchup.core.join.JoinFixture.hashId;
import static dev.catchup.core.join.JoinFixture.hashKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.join.JoinFixture.Row;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapStatus;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinNode.Kind;
import dev.catchup.spi.Positions;
import dev.catchup.spi.copy.RowCells;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A joined view without a watermark. Record 1 was changed and changed back, record 2 was inserted
 * and deleted, and the history has dropped those entries.
 */
class DroppedRecordTest {
  private static final long CELL_HASH = 5;
  private static final long FORMER_CELL_HASH = 6;
  private static final long FOREIGN_CELL_HASH = 7;

  @Test
  void callsAnInsertThatAStalledStreamAppliesOverdue() {
    assertThat(auditWrite(2, FORMER_CELL_HASH, FORMER_CELL_HASH))
        .extracting(GapGroup::status)
        .containsExactly(GapStatus.OVERDUE);
  }

  @Test
  void confirmsARecordWhoseKeyNeverExisted() {
    assertThat(auditWrite(3, FORMER_CELL_HASH, FORMER_CELL_HASH))
        .extracting(GapGroup::status)
        .containsExactly(GapStatus.CONFIRMED);
  }

  @Test
  void cannotTellAStalledStreamFromDamageToAChangedRecord() {
    assertThat(auditWrite(1, FORMER_CELL_HASH, FORMER_CELL_HASH))
        .isEqualTo(auditWrite(1, FORMER_CELL_HASH, FOREIGN_CELL_HASH))
        .extracting(GapGroup::status)
        .containsExactly(GapStatus.OVERDUE);
  }

  @Test
  @ExpectedToFail(value = "L5", withExceptions = AssertionError.class)
  void confirmsDamageToAChangedRecord() {
    assertThat(auditWrite(1, FOREIGN_CELL_HASH, FORMER_CELL_HASH))
        .extracting(GapGroup::status)
        .containsExactly(GapStatus.CONFIRMED);
  }

  /** Returns the gaps a minute after the copy has written {@code writtenHash} to one record. */
  private static List<GapGroup> auditWrite(int id, long writtenHash, long droppedHash) {
    JoinFixture fixture =
        new JoinFixture(
            createNode("documents", JoinNode.NO_PARENT, Kind.SINGLE, false),
            createNode("folders", 0, Kind.VALUES, false));
    fixture.writeRow(1, 0, 1, createRow(CELL_HASH));
    fixture.shards.forEach(shard -> shard.trimHistory(2, 1));
    JoinMaintainer join = fixture.createMaintainer(1);
    JoinedAudit audit = new JoinedAudit(join, false);
    putRecord(audit, 1, CELL_HASH);
    fixture.writeRow(2, 0, 1, createRow(droppedHash));
    fixture.writeRow(3, 0, 2, createRow(droppedHash));
    fixture.writeRow(4, 0, 1, createRow(CELL_HASH));
    fixture.writeRow(5, 0, 2, null);
    runRounds(audit, 0);
    fixture.shards.forEach(shard -> shard.trimHistory(6, 5));
    join.trimHistory();
    runRounds(audit, 60);

    putRecord(audit, id, writtenHash);
    return runRounds(audit, 120);
  }

  private static List<GapGroup> runRounds(JoinedAudit audit, int firstSecond) {
    for (int second = firstSecond; second < firstSecond + 59; second++) {
      audit.runRound(Positions.NONE, 5, second);
    }
    return audit.runRound(Positions.NONE, 5, firstSecond + 59).gaps().groups();
  }

  private static Row createRow(long cellHash) {
    return new Row(BaseVersion.ROOT_KEY, cellHash, hashKey(1));
  }

  private static void putRecord(JoinedAudit audit, int id, long cellHash) {
    RowCells.Builder cells = new RowCells.Builder();
    cells.addTerm(0, 0, cellHash);
    audit.putRecord(hashId(id), cells.drainCells());
  }
}
