package dev.catchup.agent.copy;

import static dev.catchup.agent.copy.TestAudit.PREFERRED;
import static dev.catchup.agent.copy.TestAudit.STANDBY;
import static dev.catchup.protocol.v1.RoundDelay.ROUND_DELAY_NONE;
import static dev.catchup.protocol.v1.RoundDelay.ROUND_DELAY_READER;
import static dev.catchup.protocol.v1.RoundDelay.ROUND_DELAY_STARVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.copy.TestAudit.Request;
import dev.catchup.config.NodeAddress;
import dev.catchup.protocol.v1.RoundDelay;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.spi.ShardId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a view-shard leaves a source agent that is late. */
class TakeoverTest extends AuditTestBase {
  private static final long LATE_MILLIS = 2_000;

  /** The agents that answer a probe with yes. */
  private final Set<NodeAddress> currentAgents = new HashSet<>();

  /** The agents whose rounds take {@link #LATE_MILLIS}, with the cause that they state. */
  private Map<NodeAddress, RoundDelay> delaysByAgent = Map.of();

  private final List<Request> probes = new ArrayList<>();
  private Request openRound;
  private long openMillis;

  @BeforeEach
  void verifyShard() {
    addShards(1);
  }

  @Test
  void movesToPeerThatIsCurrentAndTellsItTheCause() {
    delaysByAgent = Map.of(PREFERRED, ROUND_DELAY_STARVED);
    currentAgents.add(STANDBY);

    runAgents(5_000);

    assertThat(createReport(0).sourceAgent()).isEqualTo(STANDBY.name());
    assertThat(probes)
        .singleElement()
        .matches(probe -> probe.proto().getProbedDelay() == ROUND_DELAY_STARVED);
  }

  @Test
  void leavesStarvedAgentThatSendsNoReply() {
    currentAgents.add(STANDBY);
    readAfter(1_000);
    Request first = rounds.requests.remove();
    source.readHeads();
    rounds.sendReply(
        first,
        first
            .createReply(source.acceptMessage(0, first.decodeMessage()))
            .setDelay(ROUND_DELAY_STARVED));
    readAfter(1_000);
    rounds.requests.remove();

    assertThat(runAgents(2_900)).isZero();
    assertThat(runAgents(600)).isOne();
  }

  @Test
  void staysWhilePeerIsNotCurrentAndProbesOnceASecondAtMost() {
    delaysByAgent = Map.of(PREFERRED, ROUND_DELAY_READER);

    assertThat(runAgents(60_000)).isZero();

    assertThat(probes).hasSizeBetween(20, 60);
    assertThat(createReport(0).resultAgeMillis()).isLessThan(5_000);
  }

  @Test
  void sendsNoProbeAfterOneLateRoundOrForLongEvaluations() {
    currentAgents.add(STANDBY);
    delaysByAgent = Map.of(PREFERRED, ROUND_DELAY_STARVED);
    runAgents(3_000);
    delaysByAgent = Map.of();
    runAgents(5_000);
    delaysByAgent = Map.of(PREFERRED, ROUND_DELAY_NONE);

    runAgents(30_000);

    assertThat(probes).isEmpty();
  }

  @Test
  void returnsOnlyOnceThePreferredAgentIsCurrent() {
    takeOver();
    assertThat(runAgents(200_000)).isZero();

    delaysByAgent = Map.of();
    currentAgents.add(PREFERRED);
    runAgents(7_000);

    assertThat(getAgent()).isEqualTo(PREFERRED);
  }

  @Test
  void returnsLessOftenToAgentThatIsCurrentOnlyWithoutRounds() {
    takeOver();
    currentAgents.add(PREFERRED);

    // Returns after 35, 70, 140 and 280 s, and a takeover after each.
    assertThat(runAgents(600_000)).isEqualTo(8);
  }

  @Test
  void returnsIfBothAgentsAreLate() {
    takeOver();
    currentAgents.clear();
    delaysByAgent = Map.of(PREFERRED, ROUND_DELAY_STARVED, STANDBY, ROUND_DELAY_STARVED);

    assertThat(runAgents(200_000)).isOne();
    assertThat(getAgent()).isEqualTo(PREFERRED);
  }

  private void takeOver() {
    delaysByAgent = Map.of(PREFERRED, ROUND_DELAY_STARVED);
    currentAgents.add(STANDBY);
    assertThat(runAgents(5_000)).isOne();
  }

  /** Returns how often the view-shard has changed its agent. */
  private int runAgents(long millis) {
    int moveCount = 0;
    for (long elapsed = 0; elapsed < millis; elapsed += 100) {
      NodeAddress agent = getAgent();
      readAfter(100);
      moveCount += agent.equals(getAgent()) ? 0 : 1;
      while (!rounds.requests.isEmpty()) {
        acceptRequest(rounds.requests.remove());
      }
      answerRoundIfDue();
      openMillis += 100;
    }
    return moveCount;
  }

  private void acceptRequest(Request request) {
    if (request.proto().hasProbedDelay()) {
      probes.add(request);
      rounds.sendReply(
          request,
          RoundReply.newBuilder()
              .setId(request.proto().getId())
              .setIsCurrent(currentAgents.contains(request.agent())));
    } else {
      openRound = request;
      openMillis = 0;
    }
  }

  private void answerRoundIfDue() {
    RoundDelay delay = openRound == null ? null : delaysByAgent.get(openRound.agent());
    if (openRound != null && (delay == null || openMillis >= LATE_MILLIS)) {
      source.readHeads();
      rounds.sendReply(
          openRound,
          openRound
              .createReply(source.acceptMessage(0, openRound.decodeMessage()))
              .setDelay(delay == null ? ROUND_DELAY_NONE : delay));
      openRound = null;
    }
  }

  private NodeAddress getAgent() {
    return rounds.audit.listSourceAgents(ShardId.of(0)).getFirst();
  }
}
