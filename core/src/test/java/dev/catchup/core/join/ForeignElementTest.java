package dev.catchup.core.join;

import static dev.catchup.core.join.JoinFixture.hashId;
import static dev.catchup.core.join.JoinFixture.hashKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.join.JoinFixture.Row;
import dev.catchup.core.report.GapGroup;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinNode.Kind;
import dev.catchup.spi.copy.RowCells;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A record has a reader that the source never had, while another leaves in every second. */
class ForeignElementTest {
  private static final int READER_COUNT = 100;
  private static final long DOCUMENT_KEY = hashKey(1);
  private static final long USER_KEY = hashKey(2);

  private final JoinFixture fixture =
      new JoinFixture(
          JoinFixture.createNode("documents", JoinNode.NO_PARENT, Kind.SINGLE, false),
          new JoinNode(
              "acl",
              "acl",
              0,
              List.of(),
              List.of(),
              false,
              null,
              Kind.VALUES,
              List.of("readers"),
              List.of()),
          JoinFixture.createNode("users", 1, Kind.VALUES, true));

  @Test
  void findsItWhileNewReadersComeAndGo() {
    assertThat(replaceReaders(second -> READER_COUNT + second - 1)).anyMatch(GapGroup::isConfirmed);
  }

  @Test
  @ExpectedToFail(value = "joins-r10-1", withExceptions = AssertionError.class)
  void findsItWhileReadersFromBeforeTheHistoryLeave() {
    assertThat(replaceReaders(second -> second)).anyMatch(GapGroup::isConfirmed);
  }

  /** Returns the gaps after a minute, in which the copy always lacks the last transaction. */
  private List<GapGroup> replaceReaders(IntUnaryOperator leavingReaders) {
    fixture.writeRow(1, 0, 0, new Row(BaseVersion.ROOT_KEY, hashKey(3), DOCUMENT_KEY));
    fixture.writeRow(1, 2, 0, new Row(USER_KEY, 0, 0));
    IntStream.rangeClosed(0, READER_COUNT).forEach(reader -> addReader(1, reader));
    fixture.shards.forEach(shard -> shard.trimHistory(2, 1));
    JoinedAudit audit = new JoinedAudit(fixture.createMaintainer(1), true);
    List<GapGroup> groups = List.of();
    for (int second = 1; second <= 60; second++) {
      RowCells.Builder cells = new RowCells.Builder();
      cells.addTerm(0, 0, hashKey(3));
      cells.addTerm(1, 0, hashKey(4));
      fixture.rows.get(1).values().forEach(row -> cells.addTerm(1, 0, row.cellHash()));
      audit.putRecord(hashId(0), cells.drainCells());
      fixture.writeRow(second + 1, 1, leavingReaders.applyAsInt(second), null);
      addReader(second + 1, READER_COUNT + second);
      groups = audit.runRound(second, second + 1, second).gaps().groups();
    }
    return groups;
  }

  private void addReader(long position, int reader) {
    fixture.writeRow(position, 1, reader, new Row(DOCUMENT_KEY, hashKey(100 + reader), USER_KEY));
  }
}
