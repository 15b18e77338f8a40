package dev.catchup.testbed.runner.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.catchup.testbed.common.document.KeyKind;
import dev.catchup.testbed.common.scenario.Workload;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final Workload WORKLOAD =
      new Workload(
          0,
          1_000,
          1,
          0.99,
          new Workload.HotShards(1, 500),
          0.1,
          new Workload.Mix(0.2, 0.7, 0.1),
          new Workload.ValueBytes(200, 400),
          "",
          0);

  @Test
  void dividesRateAmongHotSkewedAndIdleShards() {
    double[] rates = ShardRates.computeRates(WORKLOAD, 20);

    assertThat(Arrays.stream(rates).sum()).isCloseTo(1_500, within(1e-6));
    assertThat(rates[0] - 500).isCloseTo(2 * rates[1], within(1e-6));
    assertThat(Arrays.copyOfRange(rates, 18, 20)).containsOnly(0);
  }

  @Test
  void writesSameKeysForSameSeed() {
    assertThat(generateKeys(7)).isEqualTo(generateKeys(7)).isNotEqualTo(generateKeys(8));
  }

  @Test
  void writesColdKeysOnceAndHotKeyMost() {
    Map<String, Long> writeCounts =
        generateKeys(7).stream().collect(Collectors.groupingBy(key -> key, Collectors.counting()));

    assertThat(writeCounts.keySet().stream().filter(KeyKind.COLD::matchesKey).map(writeCounts::get))
        .containsOnly(1L);
    assertThat(Collections.max(writeCounts.entrySet(), Map.Entry.comparingByValue()).getKey())
        .isEqualTo(KeyKind.HOT.createKey(0, 0));
  }

  @Test
  void sendsRequestedWriteInPlaceOfScheduledOne() {
    ShardLoad load = new ShardLoad(0, createWrites(7), new ShardSchedule(100, 0, 10));
    load.addRequest(WriteKind.COLD_INSERT, 1, 0, new CompletableFuture<>());

    ShardLoad.DueWrite due = load.takeNextWrite();

    assertThat(due.write().key).matches(KeyKind.COLD::matchesKey);
    assertThat(due.isScheduled()).isTrue();
  }

  @Test
  void sendsRequestedWriteOnIdleShard() {
    ShardLoad load = new ShardLoad(0, createWrites(7), new ShardSchedule(0, 0, 10));
    load.addRequest(WriteKind.COLD_INSERT, 1, 3, new CompletableFuture<>());

    ShardLoad.DueWrite due = load.takeNextWrite();

    assertThat(due.time()).isBetween(3.0, 3.5);
    assertThat(due.isScheduled()).isFalse();
    assertThat(load.getNextTime()).isEqualTo(ShardSchedule.NEVER);
  }

  private static ShardWrites createWrites(long seed) {
    return new ShardWrites(0, WORKLOAD, new SplittableRandom(seed));
  }

  private static List<String> generateKeys(long seed) {
    ShardWrites writes = createWrites(seed);
    return IntStream.range(0, 5_000)
        .mapToObj(
            index ->
                (index < 500 ? writes.createInitialWrite(index) : writes.createWorkloadWrite()).key)
        .toList();
  }
}
