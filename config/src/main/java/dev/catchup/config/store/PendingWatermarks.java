package dev.catchup.config.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;

/** Withholds external watermarks until the store shows the writes that they cover. */
final class PendingWatermarks {
  private static final int MAX_SAMPLE_COUNT = 1024;

  private record Sample(long nanos, Map<Integer, Long> watermarks) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Map<Integer, Long> lastWatermarks = new HashMap<>();
  private final Map<Integer, Long> releasedWatermarks = new HashMap<>();

  /** Adopts the watermarks that an earlier reader of the same store has released. */
  void restoreReleased(Map<Integer, Long> watermarks) {
    releasedWatermarks.putAll(watermarks);
  }

  Map<Integer, Long> getReleased() {
    return Map.copyOf(releasedWatermarks);
  }

  void withdrawReleased() {
    releasedWatermarks.clear();
  }

  /** Adds the watermarks by shard that were read before {@code nanos}. */
  void addWatermarks(long nanos, Map<Integer, Long> watermarks) {
    if (samples.size() == MAX_SAMPLE_COUNT) {
      // The oldest samples are the next to be released.
      samples.removeLast();
    }
    watermarks.forEach(this::applyRewind);
    samples.addLast(new Sample(nanos, new HashMap<>(watermarks)));
  }

  /** Returns the newest watermark of each shard whose read time passes {@code isVisible}. */
  Map<Integer, Long> releaseWatermarks(LongPredicate isVisible) {
    while (!samples.isEmpty() && isVisible.test(samples.getFirst().nanos())) {
      releasedWatermarks.putAll(samples.removeFirst().watermarks());
    }
    return releasedWatermarks;
  }

  /** A replay writes the entries above {@code watermark} again, so no earlier value covers them. */
  private void applyRewind(int shard, long watermark) {
    Long previous = lastWatermarks.put(shard, watermark);
    if (previous == null || watermark < previous) {
      BiFunction<Integer, Long, Long> limit = (_, earlier) -> Math.min(earlier, watermark);
      releasedWatermarks.computeIfPresent(shard, limit);
      samples.forEach(sample -> sample.watermarks().computeIfPresent(shard, limit));
    }
  }
}
