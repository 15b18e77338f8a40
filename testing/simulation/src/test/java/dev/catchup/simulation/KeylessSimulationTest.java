package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeylessSimulationTest {
  private static final int SEED_COUNT = 100;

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
