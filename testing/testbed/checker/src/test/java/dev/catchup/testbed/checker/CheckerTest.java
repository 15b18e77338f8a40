package dev.catchup.testbed.checker;

import static dev.catchup.testbed.checker.truth.Limits.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.testbed.checker.SimulatedAuditor.Defect;
import dev.catchup.testbed.common.events.Damage;
import dev.catchup.testbed.common.events.Outage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

final class CheckerTest {
  @TempDir Path directory;

  @Test
  void passesCorrectAuditorAndReportsDetectionTimes() throws IOException {
    CheckResult result = runAllFaults(Defect.NONE);

    assertThat(result.violations()).isEmpty();
    assertThat(result.passed()).isTrue();
    assertThat(result.freshVerdictFraction()).isEqualTo(1);
    assertThat(result.faults().outcomeCounts()).isEqualTo(Map.of("detected", 2L));
    // The apply is at 0.1 s, the confirming round at 1.3 s and the reply at 1.5 s.
    assertThat(result.detectionSeconds().get("skip_contiguous"))
        .isEqualTo(new CheckResult.Distribution(1, 1.4, 1.4, 1.4));
    assertThat(result.detectionSeconds().get("engine_damage").count()).isEqualTo(1);
    assertThat(result.detectionSecondsWithoutOutage()).isEqualTo(result.detectionSeconds());
  }

  @ParameterizedTest
  @CsvSource({
    "TRUSTS_WATERMARK, P1/verified_too_high P2/gap_not_reported Status/healthy_with_gap Status/wrong_lag",
    "CALLS_LAG_MISSING, P2/false_finding",
    "SERVES_STALE_VERDICTS, P3/expired_verdict P3/unreachable_not_unknown",
    "UNDERSTATES_AGE, P3/unreachable_not_unknown P3/wrong_source_position Status/wrong_lag",
    "FORGETS_FINDINGS, P4/finding_forgotten Status/healthy_with_gap",
    "NEVER_CLOSES_FINDINGS, P4/finding_not_closed",
    "CLOSES_FINDINGS_ON_REWIND, P4/finding_forgotten",
    "VERIFIES_ONE_TOO_FAR, P1/verified_too_high",
    "NAMES_WRONG_POSITION, P2/inexact_finding",
    "UNDERSTATES_LAG, Status/wrong_lag",
    "OVERSTATES_WATERMARK, Status/wrong_watermark",
    "ALWAYS_UNKNOWN, Useful/too_few_fresh_verdicts Useful/unfresh_too_long"
  })
  void rejectsDefectiveAuditorForExactlyTheExpectedRules(Defect defect, String expectedRules)
      throws IOException {
    CheckResult result = runAllFaults(defect);

    assertThat(result.passed()).isFalse();
    assertThat(result.violationCounts().keySet())
        .containsExactlyInAnyOrder(expectedRules.split(" "));
  }

  @ParameterizedTest
  @CsvSource({"NONE, true", "IGNORES_GAP_TIMEOUT, false"})
  void requiresGapTimeoutUnderMaxAppliedWatermark(Defect defect, boolean expectedToPass)
      throws IOException {
    SimulatedRun run = new SimulatedRun(directory, defect, false, 1);
    run.skipNewKey("skipped");
    run.advanceSeconds(70);

    CheckResult result = run.checkRun();

    assertThat(result.violationCounts().keySet())
        .isEqualTo(expectedToPass ? Set.of() : Set.of("P2/false_finding"));
    assertThat(result.detectionSeconds().get("skip_max_applied").count()).isEqualTo(1);
  }

  @Test
  void stopsDetectionClockWhileCopyIsUnreachable() throws IOException {
    SimulatedRun run = new SimulatedRun(directory, Defect.NONE, true, 1);
    run.damageKey(Damage.Kind.REMOVED, "cold-3");
    run.killCopyHost(80);
    run.advanceSeconds(5);

    CheckResult result = run.checkRun();

    assertThat(result.violations()).isEmpty();
    assertThat(result.detectionSeconds().get("engine_damage").max()).isGreaterThan(80);
    assertThat(result.detectionSecondsWithoutOutage().get("engine_damage").count()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, 3 5 83 85, ''",
    "NONE, 3 5 10 12, P2/gap_not_reported",
    "UNDERSTATES_AGE, 3 5 83 85, P3/unreachable_not_unknown"
  })
  void appliesExternalOutages(Defect defect, String times, String expectedRules)
      throws IOException {
    SimulatedRun run = new SimulatedRun(directory, defect, true, 1);
    run.damageKey(Damage.Kind.REMOVED, "cold-3");
    run.stopCopyHost(80);
    run.advanceSeconds(5);
    assertThat(run.checkRun().passed()).isFalse();
    Path file =
        Files.writeString(
            directory.resolve("faults"), "# From 4 s to 84 s.\r\ncopy_host:0 down " + times);

    CheckResult result = Checker.recheck(directory, file);

    assertThat(result.passed()).isEqualTo(expectedRules.isEmpty());
    assertThat(String.join(" ", result.violationCounts().keySet())).contains(expectedRules);
  }

  @Test
  void rejectsExternalOutageWithUnorderedTimes() throws IOException {
    new SimulatedRun(directory, Defect.NONE, true, 1).checkRun();
    Path file = Files.writeString(directory.resolve("faults"), "\nmonitor:0 down 1 2 4 3");

    assertThatThrownBy(() -> Checker.recheck(directory, file))
        .hasMessage(file + ":2: the four times must be in ascending order");
  }

  @Test
  void exemptsUnscrubbedBitFlipFromP1ButNotFromP2() throws IOException {
    SimulatedRun run = new SimulatedRun(directory, Defect.NONE, true, 1);
    run.damageKey(Damage.Kind.BIT_FLIPPED, "cold-3");
    run.advanceSeconds(65);

    CheckResult result = run.checkRun();

    assertThat(result.violationCounts()).containsOnlyKeys("P2/gap_not_reported");
    assertThat(result.faults().outcomeCounts()).isEqualTo(Map.of("undetected", 1L));
    assertThat(result.detectionSeconds().get("bit_flip").max()).isInfinite();
  }

  @Test
  void rejectsFindingOfIntactKey() throws IOException {
    SimulatedRun run = new SimulatedRun(directory, Defect.NAMES_INTACT_KEY, true, 1);
    run.advanceSeconds(20);

    assertThat(run.checkRun().violationCounts()).containsKey("P2/false_finding");
  }

  @Test
  void rejectsFindingOfIntactKeyAfterBitFlipInAnotherKey() throws IOException {
    SimulatedRun run = new SimulatedRun(directory, Defect.NAMES_INTACT_KEY, true, 1);
    run.damageKey(Damage.Kind.BIT_FLIPPED, "cold-3");
    run.advanceSeconds(20);

    assertThat(run.checkRun().violationCounts()).containsKey("P2/false_finding");
  }

  @Test
  void acceptsButDoesNotRequireFindingOfKeyInDamagedBlock() throws IOException {
    SimulatedRun run = new SimulatedRun(directory, Defect.NAMES_INTACT_KEY, true, 1);
    run.damageKey(Damage.Kind.IN_DAMAGED_BLOCK, "cold-4");
    run.damageKey(Damage.Kind.IN_DAMAGED_BLOCK, "cold-5");
    run.advanceSeconds(70);

    assertThat(run.checkRun().violations()).isEmpty();
  }

  @Test
  void rejectsFindingOfWrongKind() throws IOException {
    SimulatedRun run = new SimulatedRun(directory, Defect.NAMES_WRONG_KIND, true, 1);
    run.damageKey(Damage.Kind.REMOVED, "cold-3");
    run.advanceSeconds(20);

    assertThat(run.checkRun().violationCounts()).containsOnlyKeys("P2/wrong_kind");
  }

  @ParameterizedTest
  @CsvSource({"15, true", "18, false"})
  void rejectsViewShardWithGapThatIsUnfreshForOverTenSeconds(int seconds, boolean expectedToPass)
      throws IOException {
    SimulatedRun run = new SimulatedRun(directory, Defect.STALLS_WHILE_FINDING_IS_OPEN, true, 1);
    run.damageKey(Damage.Kind.REMOVED, "cold-3");
    run.advanceSeconds(seconds);

    assertThat(run.checkRun().violationCounts().keySet())
        .isEqualTo(expectedToPass ? Set.of() : Set.of("Useful/unfresh_too_long"));
  }

  @ParameterizedTest
  @CsvSource({"DOWN, true", "PAUSED, false", "CUT_OFF, false"})
  void allowsTimeForAStartOnlyAfterAKill(Outage.Kind kind, boolean expectedToPass)
      throws IOException {
    SimulatedRun run = new SimulatedRun(directory, Defect.NONE, true, 1);
    run.advanceSeconds(10);
    run.interruptCopyHost(kind, 15);
    run.stopCopyHost(15);
    run.advanceSeconds(20);

    assertThat(run.checkRun().violationCounts().containsKey("Useful/unfresh_too_long"))
        .isNotEqualTo(expectedToPass);
  }

  @Test
  void listsFaultThatNeverFired() throws IOException {
    SimulatedRun run = new SimulatedRun(directory, Defect.NONE, true, 1);
    run.skipKey("never-written");
    run.advanceSeconds(5);

    assertThat(run.checkRun().faults().neverFired())
        .isEqualTo(List.of("skip_key on replica-a/0 at 3.000s"));
  }

  @Test
  void rejectsStoreChangeThatTheJournalLacks() throws IOException {
    SimulatedRun run = new SimulatedRun(directory, Defect.NONE, true, 1);
    run.copy.rows.remove("cold-3");

    assertThat(run.checkRun().violations())
        .containsExactly(
            new Violation(
                "GroundTruth",
                "journal_contradicted",
                "replica-a",
                0,
                "key=cold-3 is absent in the store, but as of position 3 by the journal"));
  }

  /** Holds the incremental replay against the auditor's brute-force definitions. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void passesCorrectAuditorUnderRandomFaults(long seed) throws IOException {
    Random random = new Random(seed);
    SimulatedRun run = new SimulatedRun(directory, Defect.NONE, seed % 2 == 0, seed);
    for (int step = 0; step < 20; step++) {
      String key =
          random.nextBoolean()
              ? "hot-" + random.nextInt(SimulatedRun.HOT_KEY_COUNT)
              : "cold-" + random.nextInt(SimulatedRun.COLD_KEY_COUNT + 2);
      switch (random.nextInt(7)) {
        case 0 -> run.skipKey(key);
        case 1 -> run.damageKey(Damage.Kind.REMOVED, key);
        case 2 -> run.damageKey(Damage.Kind.ALTERED, key);
        case 3 -> run.copy.applyDelay = random.nextInt(3) * 10L * SECOND;
        case 4 -> run.copy.rewindWatermark(random.nextInt(30));
        case 5 -> run.killCopyHost(random.nextInt(20));
        default -> run.copy.repairKeys();
      }
      run.advanceSeconds(1 + random.nextInt(20));
    }

    assertThat(run.checkRun().violations()).isEmpty();
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, 100);
  }

  private CheckResult runAllFaults(Defect defect) throws IOException {
    SimulatedRun run = new SimulatedRun(directory, defect, true, 1);
    run.copy.applyDelay = 20 * SECOND;
    run.advanceSeconds(30);
    run.copy.applyDelay = 0;
    run.killCopyHost(20);
    run.advanceSeconds(5);
    run.skipNewKey("skipped");
    run.damageKey(Damage.Kind.REMOVED, "cold-3");
    run.advanceSeconds(30);
    run.auditor.restartMonitors();
    run.advanceSeconds(40);
    run.copy.applyDelay = 100 * SECOND;
    run.copy.rewindWatermark(150);
    run.advanceSeconds(3);
    run.copy.applyDelay = 0;
    run.advanceSeconds(5);
    run.copy.repairKeys();
    run.advanceSeconds(20);
    return run.checkRun();
  }
}
