package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;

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

  @Test
  void confirmsLostRowWithPendingUpdatesInTime() {
    Simulation.runSeed(Simulation.FIRST_KEYLESS_SEED + 748, null);
  }

  /** In each, a new snapshot has the wrong number of equal rows that the copy had before it. */
  @ParameterizedTest
  @ValueSource(ints = {10029, 10216})
  void verifiesNoDamagedPositionBelowASnapshot(int seedOffset) {
    Simulation.runSeed(Simulation.FIRST_KEYLESS_SEED + seedOffset, null);
  }

  /** In each, the key of a finding becomes correct while the copy is behind a new snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {10129, 10271, 10931, 20073})
  void keepsFindingOfEqualRowsThroughANewSnapshot(int seedOffset) {
    Simulation.runSeed(Simulation.FIRST_KEYLESS_SEED + seedOffset, null);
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
