package dev.catchup.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class ReadQuorumTest {
  private static final LogPosition COMMITTED = new LogPosition(1, 5);
  private static final LogPosition IN_FLIGHT = new LogPosition(1, 6);
  private static final LogPosition NEXT_TERM = new LogPosition(2, 6);

  private final ReadQuorum quorum = new ReadQuorum(Membership.of(Set.of("a", "b", "c")));

  @Test
  void needsAMajorityEvenIfTheLeaderResponds() {
    quorum.recordResponse("a", COMMITTED, COMMITTED);
    quorum.recordResponse("a", COMMITTED, COMMITTED);
    quorum.recordResponse("removed", COMMITTED, null);

    assertThat(quorum.findReadPosition()).isEmpty();
  }

  @Test
  void waitsForAnEntryInFlightUnlessItsLeaderResponds() {
    quorum.recordResponse("b", IN_FLIGHT, null);
    quorum.recordResponse("c", COMMITTED, null);
    assertThat(quorum.findReadPosition()).contains(IN_FLIGHT);

    quorum.recordResponse("a", IN_FLIGHT, COMMITTED);
    assertThat(quorum.findReadPosition()).contains(COMMITTED);
  }

  @Test
  void ignoresTheCommitBoundOfADeposedLeader() {
    quorum.recordResponse("a", new LogPosition(1, 9), COMMITTED);
    quorum.recordResponse("b", NEXT_TERM, null);

    assertThat(quorum.findReadPosition()).contains(NEXT_TERM);
  }

  @Test
  void usesTheCommitBoundOfTheLaterOfTwoLeaders() {
    quorum.recordResponse("b", NEXT_TERM, COMMITTED);
    quorum.recordResponse("a", COMMITTED, new LogPosition(1, 4));

    assertThat(quorum.findReadPosition()).contains(COMMITTED);
  }

  @Test
  void keepsThePositionOfTheFirstMajorityIfALaterResponseIsHigher() {
    quorum.recordResponse("b", COMMITTED, null);
    quorum.recordResponse("c", COMMITTED, null);
    quorum.recordResponse("a", IN_FLIGHT, IN_FLIGHT);

    assertThat(quorum.findReadPosition()).contains(COMMITTED);
  }
}
