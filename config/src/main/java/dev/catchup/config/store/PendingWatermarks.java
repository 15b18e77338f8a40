package dev.catchup.config.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** Withholds external watermarks until the store shows the writes that they cover. */
final class PendingWatermarks {
  private static final int MAX_SAMPLE_COUNT = 1024;

  private record Sample(long nanos, Map<Integer, Long> watermarks) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Map<Integer, Long> releasedWatermarks = new HashMap<>();

  /** Adds the watermarks by shard that were read before {@code nanos}. */
  void addWatermarks(long nanos, Map<Integer, Long> watermarks) {
    if (samples.size() == MAX_SAMPLE_COUNT) {
      // The oldest samples are the next to be released.
      samples.removeLast();
    }
    samples.addLast(new Sample(nanos, watermarks));
  }

  /** Returns the newest watermark of each shard whose read time passes {@code isVisible}. */
  Map<Integer, Long> releaseWatermarks(LongPredicate isVisible) {
    while (!samples.isEmpty() && isVisible.test(samples.getFirst().nanos())) {
      releasedWatermarks.putAll(samples.removeFirst().watermarks());
    }
    return releasedWatermarks;
  }
}
