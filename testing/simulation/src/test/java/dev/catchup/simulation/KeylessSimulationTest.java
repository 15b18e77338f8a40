package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeylessSimulationTest {
  private static final int SEED_COUNT = 100;

  /** In each, the deficit passes to another value, since the copy runs out of the first. */
  @ParameterizedTest
  @ValueSource(ints = {139, 178, 486, 882, 928, 1171, 1240})
  void keepsEveryInvariantForEarlierFailures(int seedOffset) {
    Simulation.runSeed(Simulation.FIRST_KEYLESS_SEED + seedOffset, null);
  }

  /** In each, the row is lost while the key of its pending update is not evaluated again. */
  @ParameterizedTest
  @ValueSource(ints = {1534, 3230})
  void verifiesNothingAfterLossOfRowWithPendingUpdate(int seedOffset) {
    Simulation.runSeed(Simulation.FIRST_KEYLESS_SEED + seedOffset, null);
  }

  /** Expected to fail (rows-r9-1). */
  @Test
  void failsToConfirmLostRowWithPendingUpdatesInTime() {
    assertThatThrownBy(() -> Simulation.runSeed(Simulation.FIRST_KEYLESS_SEED + 748, null))
        .hasMessageContaining("P2_GAP_IS_REPORTED_IN_TIME");
  }

  @Test
  void keepsEveryInvariant() {
    List<String> failures = new ArrayList<>();

    long findingCount =
        Simulation.runSeeds(Simulation.FIRST_KEYLESS_SEED, SEED_COUNT, failures::add)
            .findingCount();

    assertThat(failures).isEmpty();
    assertThat(findingCount).as("findings that the faults led to").isGreaterThan(SEED_COUNT / 3);
  }
}
