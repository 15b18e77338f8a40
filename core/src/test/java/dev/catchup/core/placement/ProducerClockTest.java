package dev.catchup.core.placement;

import static dev.catchup.core.placement.KeyHolder.TOLERANCE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The agent reads a key in shard 0 at 10 s, and in shard 1 at 13 s. The copy holds the latter. */
class ProducerClockTest {
  private static final long COPY_FINGERPRINT = 2;

  @Test
  void overwritesEarlierVersionIfClocksAgree() {
    assertThat(listOverwrittenShards(0)).containsExactly(0);
  }

  @Test
  @ExpectedToFail(value = "K25", withExceptions = AssertionError.class)
  void overwritesEarlierVersionDespiteSlowProducerClock() {
    assertThat(listOverwrittenShards(-4_000)).containsExactly(0);
  }

  private static List<Integer> listOverwrittenShards(long skewMillis) {
    List<KeyHolder> holders =
        List.of(
            createHolder(0, 1, 10_000, 0), createHolder(1, COPY_FINGERPRINT, 13_000, skewMillis));
    return Placement.placeRecord(holders, _ -> true).overwritten().stream()
        .map(KeyHolder::shard)
        .toList();
  }

  private static KeyHolder createHolder(
      int shard, long fingerprint, long readMillis, long skewMillis) {
    CommitTime time = new CommitTime(readMillis - TOLERANCE_MILLIS, readMillis + TOLERANCE_MILLIS);
    return new KeyHolder(shard, 0, fingerprint, time, null)
        .withExactTime(readMillis + skewMillis, COPY_FINGERPRINT);
  }
}
