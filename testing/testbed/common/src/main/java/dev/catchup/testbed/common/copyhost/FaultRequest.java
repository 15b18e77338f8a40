package dev.catchup.testbed.common.copyhost;

import java.time.Duration;
import java.util.List;

/**
 * A fault for some view-shards of one host.
 *
 * @param faultId repeated in the ground truth; also seeds the choice of records
 * @param offset the delay of {@code DELAY_APPLY}, or the age of {@code RESTORE_OLD_SNAPSHOT}
 * @param keys if not empty, the only keys that the fault may choose, in place of {@code pick}
 * @param clockOffsetMillis the sender's wall clock less its monotonic clock; lets a host with a
 *     skewed wall clock interpret the timestamps of log entries
 */
public record FaultRequest(
    int faultId,
    DataFaultKind kind,
    View view,
    List<Integer> shards,
    int count,
    KeyPick pick,
    Duration offset,
    Duration duration,
    List<String> keys,
    long clockOffsetMillis) {
  public FaultRequest {
    if (count < 0 || offset.isNegative() || duration.isNegative()) {
      throw new IllegalArgumentException(
          "count, offset and duration must not be negative: count=%d, offset=%s, duration=%s"
              .formatted(count, offset, duration));
    }
  }

  public static FaultRequest create(
      int faultId, DataFaultKind kind, View view, List<Integer> shards, int count, KeyPick pick) {
    long clockOffsetMillis = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
    return new FaultRequest(
        faultId,
        kind,
        view,
        shards,
        count,
        pick,
        Duration.ZERO,
        Duration.ZERO,
        List.of(),
        clockOffsetMillis);
  }

  public FaultRequest withTiming(Duration offset, Duration duration) {
    return new FaultRequest(
        faultId, kind, view, shards, count, pick, offset, duration, keys, clockOffsetMillis);
  }

  public FaultRequest withKeys(List<String> keys) {
    return new FaultRequest(
        faultId, kind, view, shards, count, pick, offset, duration, keys, clockOffsetMillis);
  }
}
