package dev.catchup.connector.contract.random;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * After any sequence of writes, store operations, replacements and restarts of the reader, each new
 * head must come with the records of a model, and so must a new reader's.
 */
public abstract class RandomizedSourceContract {
  protected abstract SourceFixture createFixture() throws Exception;

  /** Add each seed that has ever failed. */
  protected List<Long> listSeeds() {
    return List.of(1L, 2L, 3L);
  }

  protected int getStepCount() {
    return 60;
  }

  /** Returns whether two readers take turns, and continue from each other's states. */
  protected boolean hasPeer() {
    return false;
  }

  @TestFactory
  protected Stream<DynamicTest> followsRandomOperations() {
    return Seeds.selectSeeds(listSeeds())
        .mapToObj(seed -> DynamicTest.dynamicTest("seed=" + seed, () -> runSeed(seed)));
  }

  private void runSeed(long seed) throws Exception {
    SourceFixture fixture = createFixture();
    try (AutoCloseable _ = fixture::close;
        SourceRun run = new SourceRun(fixture, seed, hasPeer())) {
      run.runSteps(getStepCount());
    }
  }
}
