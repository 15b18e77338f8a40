package dev.catchup.simulation;

import org.junit.jupiter.params.provider.ValueSource;
import org.junit.jupiter.params.ParameterizedTest;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeylessSimulationTest {
  private static final int SEED_COUNT = 100;

  /** In each, the deficit passes to another value, since the copy runs out of the first. */
  @ParameterizedTest
  @ValueSource(ints = {139, 178, 486, 882, 928, 1171, 1240})
  void keepsEveryInvariantForEarlierFailures(int seedOffset) {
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
