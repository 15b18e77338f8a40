package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SimulationTest {
  private static final int SEED_COUNT = 1_500;

  @Test
  void keepsEveryInvariant() {
    List<String> failures = new ArrayList<>();

    long findingCount = Simulation.runSeeds(0, SEED_COUNT, failures::add);

    assertThat(failures).isEmpty();
    assertThat(findingCount).as("findings that the faults led to").isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        6187, 7616, 10571, 16518, 18018, 205030, 218072, 247483, 249907, 254171, 263350, 439640,
        201187, 206424, 414860, 501374, 507721, 517373, 520757, 536091, 546592, 562982, 567785,
        557867, 611866, 729951, 735781, 789902, 790235, 814919, 952122
      })
  void keepsEveryInvariantForEarlierFailures(long seed) {
    assertThatNoException().isThrownBy(() -> Simulation.runSeed(seed, null));
  }

  @Test
  @ExpectedToFail(value = "K22", withExceptions = AssertionError.class)
  void infersNoWatermarkAheadOfWorkers() {
    Simulation.runSeed(227156, null);
  }

  @Test
  @ExpectedToFail(value = "K22", withExceptions = AssertionError.class)
  void infersNoWatermarkFromBacklogThatIsCopiedByHand() {
    Simulation.runSeed(547188, null);
  }

  @Test
  @ExpectedToFail(value = "K36", withExceptions = AssertionError.class)
  void reportsRemovalsBeyondTheKeyLimit() {
    Simulation.runSeed(543761, null);
  }

  @Test
  @ExpectedToFail(value = "K22", withExceptions = AssertionError.class)
  void infersNoWatermarkAheadOfApplierThatReadsCurrentRows() {
    Simulation.runSeed(755639, null);
  }

  @Test
  @ExpectedToFail(value = "K22", withExceptions = AssertionError.class)
  void infersNoWatermarkAheadOfWorkersThatReadCurrentRows() {
    Simulation.runSeed(769146, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-4", withExceptions = AssertionError.class)
  void closesFindingOfKeyThatBothSidesDeletedBeforeSnapshot() {
    Simulation.runSeed(717926, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-4", withExceptions = AssertionError.class)
  void closesFindingOfExtraRecordThatIsRemovedAtSnapshot() {
    Simulation.runSeed(763431, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-5", withExceptions = AssertionError.class)
  void namesNoEntryThatUnseenVersionOverwrote() {
    Simulation.runSeed(772644, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-5", withExceptions = AssertionError.class)
  void namesNoEntryThatUnseenDeleteOverwrote() {
    Simulation.runSeed(722879, null);
  }

  @Test
  @ExpectedToFail(value = "K22", withExceptions = AssertionError.class)
  void confirmsNoLateDeleteOfRecordThatWasCopiedByHand() {
    Simulation.runSeed(813528, null);
  }

  @Test
  @ExpectedToFail(value = "K28", withExceptions = AssertionError.class)
  void confirmsNoLateDeleteFromBeforeSnapshot() {
    Simulation.runSeed(836589, null);
  }

  @Test
  @ExpectedToFail(value = "K36", withExceptions = AssertionError.class)
  void reportsRemovalWhileTableIsHalfFull() {
    Simulation.runSeed(818188, null);
  }

  @Test
  @ExpectedToFail(value = "K21", withExceptions = AssertionError.class)
  void confirmsNoLateVersionThatSizeLimitDropped() {
    Simulation.runSeed(808789, null);
  }

  @Test
  @ExpectedToFail(value = "K28", withExceptions = AssertionError.class)
  void confirmsNoLateDeleteFromBeforeSecondSnapshot() {
    Simulation.runSeed(918266, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-4", withExceptions = AssertionError.class)
  void closesFindingOfKeyThatIsInsertedAgainAfterSnapshot() {
    Simulation.runSeed(913691, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-4", withExceptions = AssertionError.class)
  void closesFindingOfLostKeyThatIsInsertedAgainAfterSnapshot() {
    Simulation.runSeed(947800, null);
  }

  @Test
  @ExpectedToFail(value = "K50", withExceptions = AssertionError.class)
  void keepsAgeOfGapWhoseContentChangesBehindSnapshot() {
    Simulation.runSeed(910009, null);
  }

  @Test
  @ExpectedToFail(value = "K50", withExceptions = AssertionError.class)
  void keepsAgeOfGapWhoseContentChangesDuringHole() {
    Simulation.runSeed(958707, null);
  }

  @Test
  @ExpectedToFail(value = "K35", withExceptions = AssertionError.class)
  void keepsAgeOfGapWhoseContentChangesAtLossOfHistory() {
    Simulation.runSeed(11215, null);
  }

  @Test
  @ExpectedToFail(value = "K35", withExceptions = AssertionError.class)
  void keepsAgeOfGapWhoseContentChangesAtRewind() {
    Simulation.runSeed(502784, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-8", withExceptions = AssertionError.class)
  void keepsLastRiseThroughRestart() {
    Simulation.runSeed(516556, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-8", withExceptions = AssertionError.class)
  void keepsRiseThatDirectlyPrecedesRestart() {
    Simulation.runSeed(526158, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-8", withExceptions = AssertionError.class)
  void detectsRiseLongAfterRestart() {
    Simulation.runSeed(553229, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-8", withExceptions = AssertionError.class)
  void keepsLastRiseThroughLongOutage() {
    Simulation.runSeed(559418, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-8", withExceptions = AssertionError.class)
  void detectsRiseDuringRestart() {
    Simulation.runSeed(527974, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-8", withExceptions = AssertionError.class)
  void detectsRiseAfterRestartAndUnverifiedRounds() {
    Simulation.runSeed(544362, null);
  }

  @Test
  @ExpectedToFail(value = "simulation-9", withExceptions = AssertionError.class)
  void countsKeysOfRestoredGroupInNewHistory() {
    Simulation.runSeed(10801, null);
  }

  @Test
  void repeatsTheTraceOfASeed() {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(recordTrace(seed))
          .as("seed=%d", seed)
          .hasSizeGreaterThan(100)
          .isEqualTo(recordTrace(seed));
    }
    assertThat(recordTrace(0)).isNotEqualTo(recordTrace(1));
  }

  private static List<String> recordTrace(long seed) {
    List<String> trace = new ArrayList<>();
    Simulation.runSeed(seed, trace::add);
    return trace;
  }
}
