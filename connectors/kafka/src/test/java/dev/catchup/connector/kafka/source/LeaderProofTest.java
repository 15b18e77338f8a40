package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaderProofTest {
  private static final long SECOND = 1_000_000_000;
  private static final Node NODE = new Node(1, "first", 9092);
  private static final Node OTHER_NODE = new Node(2, "second", 9092);

  private final LeaderProof proof = new LeaderProof(0);

  @BeforeEach
  void setReplicas() {
    proof.setReplicas(List.of(NODE, OTHER_NODE), 0);
  }

  @Test
  void datesHeadByOldestConfirmation() {
    proof.recordConfirmation(NODE, 3 * SECOND);
    assertThat(proof.findProvedNanos(5 * SECOND)).isNull();
    assertThat(proof.wasCurrentAtStart()).isFalse();

    proof.recordConfirmation(OTHER_NODE, 2 * SECOND);
    assertThat(proof.findProvedNanos(5 * SECOND)).isEqualTo(2 * SECOND);
    assertThat(proof.findProvedNanos(SECOND)).isEqualTo(SECOND);
    assertThat(proof.wasCurrentAtStart()).isTrue();
    assertThat(proof.needsController(60 * SECOND)).isFalse();
  }

  @Test
  void needsConfirmationOfAddedReplica() {
    proof.setReplicas(List.of(), 0);
    assertThat(proof.findProvedNanos(SECOND)).isEqualTo(SECOND);

    proof.setReplicas(List.of(NODE), SECOND);
    assertThat(proof.findProvedNanos(2 * SECOND)).isNull();
  }

  @Test
  void datesHeadByControllerWhileReplicaIsOffline() {
    proof.setReplicas(List.of(NODE, Node.noNode()), 0);
    proof.recordConfirmation(NODE, SECOND);
    assertThat(proof.needsController(SECOND)).isTrue();

    proof.recordControllerProof(-SECOND);
    assertThat(proof.wasCurrentAtStart()).isFalse();
    proof.recordControllerProof(2 * SECOND);
    assertThat(proof.findProvedNanos(60 * SECOND)).isEqualTo(2 * SECOND);
    assertThat(proof.isOverdue(7 * SECOND)).isFalse();
    assertThat(proof.isOverdue(9 * SECOND)).isTrue();
  }

  @Test
  void asksControllerFromFirstUnansweredRequestOn() {
    proof.recordConfirmation(NODE, 0);
    proof.recordConfirmation(OTHER_NODE, 0);
    proof.recordRequest(NODE, 10 * SECOND);
    assertThat(proof.needsController(10 * SECOND)).isFalse();

    proof.recordRequest(NODE, 11 * SECOND);
    assertThat(proof.needsController(11 * SECOND)).isTrue();
    assertThat(proof.isOverdue(11 * SECOND)).isFalse();
  }
}
