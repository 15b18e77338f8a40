package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rounds of an idle copy, and the changes that end their renewal. */
class RenewalTest {
  private final AuditFixture fixture = new AuditFixture(true);

  @BeforeEach
  void runIdleRounds() {
    fixture.replicateWrite(0, 0);
    fixture.replicateWrite(1, 1);
    fixture.runRounds(10);
    assertThat(fixture.renewalCount).isEqualTo(8);
    fixture.renewalCount = 0;
  }

  @Test
  void evaluatesEveryRoundOfACopyThatIsBehind() {
    fixture.commitEntry(2, 0, 7);

    assertThat(fixture.runRounds(7).progress().lag().millis()).isEqualTo(7_000);
    assertThat(fixture.renewalCount).isZero();
  }

  @Test
  void findsDamageInTheNextRound() {
    fixture.deleteRecord(1);

    assertThat(fixture.runRound().gaps().groups()).hasSize(1);
    assertThat(fixture.runRound().gaps().groups().getFirst().isConfirmed()).isTrue();
  }

  @Test
  void evaluatesANewWatermark() {
    fixture.copy.setWatermark(9);

    assertThat(fixture.runRounds(4).problem()).isNotNull();
    assertThat(fixture.renewalCount).isZero();
  }

  @Test
  void evaluatesTheFirstRoundOfAnotherSourceAgent() {
    fixture.replaceSession();

    fixture.runRound();

    assertThat(fixture.renewalCount).isZero();
  }
}
