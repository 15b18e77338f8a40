package dev.catchup.agent.copy;

import static dev.catchup.agent.copy.TestAudit.PREFERRED;
import static dev.catchup.agent.copy.TestAudit.STANDBY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.copy.TestAudit.Request;
import dev.catchup.agent.copy.link.LinkEvent;
import dev.catchup.config.NodeAddress;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.core.round.SourceMessage.Refusal;
import dev.catchup.spi.ShardId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which source agent the rounds of a view-shard go to. */
class FailoverTest extends AuditTestBase {
  @BeforeEach
  void verifyShard() {
    addShards(1);
  }

  @Test
  void leavesSilentAgentWithoutReportingAFailure() {
    openRound();

    rounds.audit.acceptEvent(PREFERRED, UNREACHABLE);

    assertNewSessionAt(STANDBY);
    assertThat(createReport(0).failure()).isNull();
  }

  @Test
  void staysWithAgentThatIsBehind() {
    Request request = openRound();
    for (int count = 0; count < 20; count++) {
      rounds.sendReply(
          request,
          request.createReply(createRefusal(Reason.SOURCE_AGENT_BEHIND)).setIsInterim(true));
      assertThat(runAudit(3_000)).isZero();
    }
    assertThat(createReport(0).failure().reason()).isEqualTo(Reason.SOURCE_AGENT_BEHIND);

    answerRequest(request);

    assertThat(createReport(0).failure()).isNull();
    assertThat(openRound().agent()).isEqualTo(PREFERRED);
  }

  @Test
  void leavesAgentThatAnswersOnlyPings() {
    openRound();
    assertThat(runAudit(30_000)).isZero();

    assertNewSessionAt(STANDBY);
  }

  @Test
  void repeatsRoundAtOnceAfterReset() {
    openRound();

    rounds.audit.acceptEvent(PREFERRED, new LinkEvent.Reset());

    assertNewSessionAt(PREFERRED);
  }

  @Test
  void reportsRefusalOnlyOnceBothAgentsHaveRefused() {
    Request first = openRound();
    rounds.sendReply(first, first.createReply(createRefusal(Reason.REBUILDING)));
    assertThat(createReport(0).failure()).isNull();

    Request second = assertNewSessionAt(STANDBY);
    rounds.sendReply(second, second.createReply(createRefusal(Reason.SOURCE_UNREACHABLE)));

    assertThat(createReport(0).failure().reason()).isEqualTo(Reason.SOURCE_UNREACHABLE);
    assertThat(runAudit(800)).as("requests before the interval has passed").isZero();
  }

  @Test
  void reportsOutageOfBothAgentsAtOnceAndResumesWithTheFirstThatReturns() {
    rounds.audit.acceptEvent(PREFERRED, UNREACHABLE);
    assertNewSessionAt(STANDBY);
    rounds.audit.acceptEvent(STANDBY, UNREACHABLE);
    readAfter(25);
    assertThat(createReport(0).failure().detail())
        .isEqualTo("source agent standby at 127.0.0.1:2: no answer");

    rounds.audit.acceptEvent(PREFERRED, new LinkEvent.Connected());

    assertNewSessionAt(PREFERRED);
  }

  @Test
  void returnsAfterDelayOnlyToAgentThatAnswers() {
    rounds.audit.acceptEvent(PREFERRED, UNREACHABLE);
    runAudit(60_000);
    Request request = openRound();
    assertThat(request.agent()).isEqualTo(STANDBY);
    assertThat(request.proto().getMessage().getSnapshot().hasStart()).isFalse();
    answerRequest(request);

    rounds.audit.acceptEvent(PREFERRED, new LinkEvent.Connected());

    assertNewSessionAt(PREFERRED);
  }

  @Test
  void keepsSessionWithStandbyBeforeTheDelay() {
    rounds.audit.acceptEvent(PREFERRED, UNREACHABLE);
    runAudit(1_000);
    rounds.audit.acceptEvent(PREFERRED, new LinkEvent.Connected());

    runAudit(30_000);

    assertThat(createReport(0).sourceAgent()).isEqualTo(STANDBY.name());
  }

  @Test
  void leavesOnlyThePresentAgentAfterFailedLookup() {
    rounds.audit.leaveSourceAgent(ShardId.of(0), STANDBY);
    assertThat(rounds.audit.listSourceAgents(ShardId.of(0))).containsExactly(PREFERRED, STANDBY);

    rounds.audit.leaveSourceAgent(ShardId.of(0), PREFERRED);

    assertNewSessionAt(STANDBY);
  }

  /** The reply to a small answer may be a flood that delays the pings behind it. */
  @Test
  void waitsForSilentAgentOnlyAfterSilenceDuringNarrowing() {
    Request first = openRound();
    rounds.sendReply(first, first.createReply(Query.createForRoot(List.of())));
    rounds.requests.clear();
    rounds.audit.acceptEvent(PREFERRED, UNREACHABLE);
    Request second = assertNewSessionAt(STANDBY);
    rounds.audit.acceptEvent(PREFERRED, new LinkEvent.Connected());

    rounds.audit.acceptEvent(STANDBY, UNREACHABLE);

    assertThat(runAudit(10_000)).isZero();
    answerRequest(second);
    answerRequests();
    assertThat(createReport(0).sourceAgent()).isEqualTo(STANDBY.name());
  }

  private Request openRound() {
    readAfter(1_000);
    return rounds.requests.remove();
  }

  /** A link that is first needed in one read has connected by the next. */
  private Request assertNewSessionAt(NodeAddress agent) {
    readAfter(25);
    readAfter(25);
    Request request = rounds.requests.remove();
    assertThat(request.agent()).isEqualTo(agent);
    assertThat(request.proto().getMessage().getSnapshot().hasStart()).isTrue();
    return request;
  }

  private static Refusal createRefusal(Reason reason) {
    return new Refusal(new Problem(reason, "a cause"));
  }
}
