package dev.catchup.agent.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.source.peer.HistoryComparison;
import dev.catchup.agent.source.peer.PeerStatus;
import dev.catchup.agent.source.peer.ShardStatus;
import dev.catchup.agent.source.peer.ShardStatus.Phase;
import dev.catchup.config.Address;
import dev.catchup.config.NodeAddress;
import dev.catchup.core.report.Problem;
import dev.catchup.core.source.RequiredPositions.Report;
import dev.catchup.protocol.v1.CopySnapshotProto;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryComparisonTest {
  private static final NodeAddress PEER = new NodeAddress("peer", new Address("127.0.0.1", 1));

  /** With a reason that concerns single keys, a monitor would take the last result for current. */
  @Test
  void redirectsAsAFailedRoundOnceItMeetsAHoleAfterTheLastPoll() {
    HistoryComparison comparison = new HistoryComparison(Duration.ofSeconds(1));
    ShardStatus complete = createStatus(0, false);
    comparison.compareHistories(complete, List.of(new PeerStatus(PEER, complete)), 0);
    assertThat(comparison.findRedirect(complete, "view", CopySnapshotProto.getDefaultInstance(), 0))
        .isEmpty();

    Problem redirect =
        comparison
            .findRedirect(createStatus(90, true), "view", CopySnapshotProto.getDefaultInstance(), 0)
            .orElseThrow();

    assertThat(redirect.reason().concernsSingleKeys()).isFalse();
  }

  @Test
  void redirectsRestartedCopyAgentSoonAfterARedirectInTheMiddleOfASession() {
    HistoryComparison comparison = new HistoryComparison(Duration.ofSeconds(1));
    ShardStatus own = createStatus(90, true);
    assertThat(comparison.findRedirect(own, "view", createStart(1), 0)).isEmpty();
    comparison.compareHistories(own, List.of(new PeerStatus(PEER, createStatus(0, false))), 0);
    assertThat(comparison.findRedirect(own, "view", CopySnapshotProto.getDefaultInstance(), 0))
        .isPresent();

    assertThat(comparison.findRedirect(own, "view", createStart(1), 0)).isEmpty();
    assertThat(comparison.findRedirect(own, "view", createStart(2), 0)).isPresent();
  }

  /** The bug operator-r10-4. */
  @Test
  void waitsForNoPeerWhoseHistoryConflictsUntilItMeetsAnotherHole() {
    HistoryComparison comparison = new HistoryComparison(Duration.ofSeconds(1));
    List<PeerStatus> peers = List.of(new PeerStatus(PEER, createStatus(0, false)));
    comparison.compareHistories(createStatus(90, true), peers, 0);
    assertThat(comparison.findUsableDonor(createStatus(90, true))).contains(PEER);

    comparison.recordConflict(PEER);
    comparison.compareHistories(createStatus(90, true), peers, 1);
    assertThat(comparison.findUsableDonor(createStatus(90, true))).isEmpty();

    comparison.compareHistories(createStatus(95, true), peers, 2);
    assertThat(comparison.findUsableDonor(createStatus(95, true))).contains(PEER);
  }

  private static CopySnapshotProto createStart(long instanceId) {
    CopySnapshotProto.Builder snapshot = CopySnapshotProto.newBuilder();
    snapshot.getStartBuilder().setInstanceId(instanceId);
    return snapshot.build();
  }

  private static ShardStatus createStatus(long floor, boolean startsAfterHole) {
    Map<String, Report> reports = Map.of("view", new Report(50, 0));
    return new ShardStatus(
        Phase.FOLLOWING, "history", 0, floor, startsAfterHole, Positions.NONE, 100, reports);
  }
}
