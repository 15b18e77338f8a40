package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final int SEED_COUNT = 1_500;

  /** The one seed of the range that is expected to fail. */
  private static final long K21_SEED = 636;

  @Test
  void keepsEveryInvariant() {
    List<String> failures = new ArrayList<>();

    long findingCount = Simulation.runSeeds(0, SEED_COUNT, failures::add).findingCount();

    assertThat(failures).filteredOn(line -> !line.startsWith("seed=" + K21_SEED + " ")).isEmpty();
    assertThat(findingCount).as("findings that the faults led to").isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        6187, 7616, 10571, 16518, 18018, 205030, 218072, 247483, 249907, 254171, 263350, 439640,
        201187, 206424, 414860, 501374, 507721, 517373, 520757, 536091, 546592, 562982, 567785,
        557867, 611866, 729951, 735781, 789902, 790235, 814919, 952122, 772644, 722879, 808789,
        910009, 958707, 11215, 502784, 516556, 526158, 553229, 559418, 527974, 544362, 7700343,
        7705175, 7707558, 7711325, 7717190, 7716090, 7719016, 101726, 102468, 4192, 18695, 20480,
        21019, 8001030, 8014280, 8003607, 813528, 9147727, 836589, 918266, 3003293, 9120550,
        11000398, 11013462, 11041654, 7711718, 11055001, 12007470, 12071045, 12078328, 13022295,
        20001779, 20033507, 20055058, 20066516, 20069862, 20094166, 12065306, 543761, 818188,
        30076236, 30009162, 30054823, 5219131, 17760, 19815, 40007928, 40021827, 40028618, 40030698,
        40031200, 40035165, 40043299, 40055187, 40055529, 40060496, 40095773, 40099134, 50041462,
        9034506, 11054062, 20088513, 30003734, 30010303, 40015279, 40021115, 81002082, 24300,
        71014063, 559, 1683, 210000236
      })
  void keepsEveryInvariantForEarlierFailures(long seed) {
    Simulation.runSeed(seed, null);
  }

  /** Each once kept a repaired finding open, gave it a wrong count, or seemed to drop a key. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        10801, 717926, 763431, 913691, 947800, 5101031, 5116554, 12021139, 20069039, 20072391,
        30025555, 21316, 8101296
      })
  void closesFindingsByTheirKeys(long seed) {
    Simulation.runSeed(seed, null);
  }

  /** Expected to fail (K22): the copy's writes are those of an applier that has skipped entries. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        227156, 547188, 755639, 769146, 9002630, 13043428, 20098296, 30038677, 12005480, 12098436,
        40002781
      })
  void failsForALateKeyBelowAnInferredWatermark(long seed) {
    assertThatThrownBy(() -> Simulation.runSeed(seed, null))
        .hasMessageContainingAll("P2_LAG_IS_NOT_MISSING", "watermarkKind=INFERRED");
  }

  /** Expected to fail (K21): a replay of a version that no agent knows looks like damage. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        11044030, K21_SEED, 2099, 40015118, 40028646, 40036961, 40038272, 40068278, 50005450,
        50020718, 50095856, 60000051, 70001889, 71001878
      })
  void failsToTellDamageFromAReplay(long seed) {
    assertThatThrownBy(() -> Simulation.runSeed(seed, null))
        .hasMessageFindingMatch("(is|mayBe)Replay=true");
  }

  /** Expected to fail (truth-r4-6): damage looks like a newer version that the history lacks. */
  @ParameterizedTest
  @ValueSource(longs = {50075768})
  void failsToTellDamageToALateKeyFromProgress(long seed) {
    assertThatThrownBy(() -> Simulation.runSeed(seed, null))
        .hasMessageFindingMatch("P2_GAP_IS_REPORTED_IN_TIME: key=\\d+, validUntil=-2,");
  }

  /** The last backup of the table does not show that the copy held the record. */
  @Test
  void confirmsALossThatOnlyTheMonitorsVerifiedPositionShows() {
    Simulation.runSeed(90036212, null);
  }

  /** The copy held the record only while the table overflowed, and compaction removed its entry. */
  @Test
  void confirmsALossWithoutARowDespiteCompaction() {
    Simulation.runSeed(90090276, null);
  }

  /** Expected to fail (replay-r10-2): a slow worker undoes the match, and makes the next one. */
  @ParameterizedTest
  @ValueSource(longs = {220001399, 220003020, 220004074})
  void failsForAMatchThatAnEarlierRoundTookFromTheWatermark(long seed) {
    assertThatThrownBy(() -> Simulation.runSeed(seed, null))
        .hasMessageContaining("P1_VERIFIED_POSITION_IS_REACHED");
  }

  @Test
  void tellsReplaysOfALogFromDamage() {
    List<String> failures = new ArrayList<>();

    Simulation.runSeeds(Simulation.FIRST_REPLAY_SEED, 200, failures::add);

    assertThat(failures).isEmpty();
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
