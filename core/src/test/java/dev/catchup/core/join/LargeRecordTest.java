package dev.catchup.core.join;

import static dev.catchup.core.join.JoinFixture.createNode;
import static dev.catchup.core.join.JoinFixture.hashId;
import static dev.catchup.core.join.JoinFixture.hashKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.catchup.core.join.JoinFixture.Row;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinNode.Kind;
import dev.catchup.spi.copy.RowCells;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record has more cells than a round can enumerate, or than a message can hold. */
class LargeRecordTest {
  private static final long GROUP_KEY = hashKey(-1);
  private static final int MEMBER_COUNT = 300_000;

  private final JoinFixture fixture =
      new JoinFixture(
          createNode("groups", JoinNode.NO_PARENT, Kind.SINGLE, false),
          new JoinNode(
              "members",
              "members",
              0,
              List.of(),
              List.of(),
              false,
              null,
              Kind.VALUES,
              List.of("principal"),
              List.of()));
  private JoinedAudit audit;

  @ParameterizedTest
  @ValueSource(ints = {MEMBER_COUNT, 1_100_000})
  void confirmsSkippedRemoval(int memberCount) {
    createGroup(memberCount);
    putMembers(IntStream.range(0, memberCount), 0);
    audit.runRound(1, 1, 0);

    fixture.writeRow(2, 1, 7, null);
    audit.runRound(2, 2, 1);

    assertThat(audit.listConfirmedGroups(2, 2))
        .extracting(GapGroup::kind, GapGroup::fromPosition)
        .containsExactly(tuple(GapKind.STALE, 2L));
    putMembers(IntStream.range(0, memberCount).filter(member -> member != 7), 0);
    assertThat(audit.runRound(2, 2, 3).gaps().groups()).isEmpty();
  }

  @Test
  void confirmsNoMixtureOfPendingChanges() {
    createGroup(MEMBER_COUNT);
    fixture.writeRow(2, 1, 7, null);
    fixture.writeRow(3, 1, 8, null);
    putMembers(IntStream.range(0, MEMBER_COUNT).filter(member -> member != 8), 0);
    audit.runRound(1, 3, 0);

    assertThat(audit.runRound(1, 3, 100).gaps().groups())
        .extracting(GapGroup::status)
        .containsExactly(GapStatus.UNDECIDABLE);
    audit.runRound(3, 3, 101);
    assertThat(audit.listConfirmedGroups(3, 102)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {MEMBER_COUNT, 1_100_000})
  void confirmsNoRecordOfStoreThatDropsRepeats(int memberCount) {
    createGroup(memberCount);
    fixture.writeRow(2, 1, memberCount, new Row(GROUP_KEY, hashKey(7), 0));
    putMembers(IntStream.range(0, memberCount), RowCells.DISTINCT_ELEMENT);
    audit.runRound(2, 2, 0);

    assertThat(audit.listConfirmedGroups(2, 100)).isEmpty();
  }

  private void createGroup(int memberCount) {
    fixture.writeRow(1, 0, 1, new Row(BaseVersion.ROOT_KEY, 5, GROUP_KEY));
    for (int member = 0; member < memberCount; member++) {
      fixture.writeRow(1, 1, member, new Row(GROUP_KEY, hashKey(member), 0));
    }
    fixture.shards.forEach(shard -> shard.trimHistory(2, 1));
    audit = new JoinedAudit(fixture.createMaintainer(1), true);
  }

  private void putMembers(IntStream members, long element) {
    RowCells.Builder cells = new RowCells.Builder();
    cells.addTerm(0, 0, 5);
    members.forEach(member -> cells.addTerm(1, element, hashKey(member)));
    audit.putRecord(hashId(1), cells.drainCells());
  }
}
