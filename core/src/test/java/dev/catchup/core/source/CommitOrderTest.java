package dev.catchup.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CommitOrderTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  /** The first entry has the timestamp at which it arrives, 0. */
  @ParameterizedTest
  @CsvSource({
    "1,       1,     true,  false", // The clocks agree.
    "0,       0,     false, false",
    "1,       -200,  true,  false", // The reader of the second shard was earlier.
    "-1000,   3000,  false, false", // A slow producer, or a slow reader of the first shard.
    "-60000,  6000,  true,  false",
    "60000,   -6000, false, true",
    "-1000,   -1000, false, true",
  })
  void ordersEntriesByTimestampAndArrival(
      long timestampMillis, long observedMillis, boolean isFirstBefore, boolean isSecondBefore) {
    long first = CommitOrder.encodeOrder(START_MILLIS, START_MILLIS);
    long second =
        CommitOrder.encodeOrder(START_MILLIS + timestampMillis, START_MILLIS + observedMillis);
    assertThat(CommitOrder.isBefore(first, second)).isEqualTo(isFirstBefore);
    assertThat(CommitOrder.isBefore(second, first)).isEqualTo(isSecondBefore);
  }

  /** The first entry was seen to arrive 60 s after its timestamp, 0. The second was only read. */
  @ParameterizedTest
  @CsvSource({
    "7000,  70000, true,  false", // Both timestamps are event times.
    "-7000, 70000, false, true",
    "7000,  50000, false, true", // It was in the log before the first arrived.
  })
  void takesNoTimestampForAnArrival(
      long timestampMillis, long readMillis, boolean isFirstBefore, boolean isSecondBefore) {
    long first = CommitOrder.encodeOrder(START_MILLIS, START_MILLIS + 60_000);
    long second =
        CommitOrder.encodeUnobservedOrder(
            START_MILLIS + timestampMillis, START_MILLIS + readMillis);

    assertThat(CommitOrder.isBefore(first, second)).isEqualTo(isFirstBefore);
    assertThat(CommitOrder.isBefore(second, first)).isEqualTo(isSecondBefore);
  }

  @ParameterizedTest
  @CsvSource({"-1, 0", "0, 1800000000000", "9223372036854775807, 1800000000000"})
  void ordersTruncationBeforeAnyTimestamp(long timestampMillis, long observedMillis) {
    long order = CommitOrder.encodeOrder(timestampMillis, observedMillis);
    assertThat(CommitOrder.isBefore(CommitOrder.EARLIEST, order)).isTrue();
    assertThat(CommitOrder.isBefore(order, CommitOrder.EARLIEST)).isFalse();
  }

  /** The second entry is the older one, from a clock that is 30 s ahead. */
  @Test
  @ExpectedToFail(value = "K25", withExceptions = AssertionError.class)
  void doubtsSkewedTimestampsOfEntriesThatNoAgentSawArrive() {
    long newer = CommitOrder.encodeUnobservedOrder(1_000_000, 2_000_000);
    long older = CommitOrder.encodeUnobservedOrder(1_029_000, 2_000_000);

    assertThat(CommitOrder.isBefore(newer, older) && !CommitOrder.mayBeSkewed(newer, older))
        .isFalse();
  }
}
