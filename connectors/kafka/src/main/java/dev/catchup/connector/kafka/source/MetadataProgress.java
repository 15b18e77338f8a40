package dev.catchup.connector.kafka.source;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares the brokers' offsets in the cluster's metadata log with those that the controller had
 * committed at known times. An idle controller appends a record twice per second.
 */
final class MetadataProgress {
  /** Every election before {@code nanos} is at or below {@code offset}. */
  private record Commit(long nanos, long offset) {}

  /**
   * A broker states an offset before it applies that offset's elections to its partitions, and
   * states the next one only after that. So {@code appliedOffset} is the previous one.
   */
  private record Sample(long nanos, long statedOffset, long appliedOffset) {}

  /** For a cluster without a metadata log, whose brokers are trusted. */
  static final long NO_OFFSET = -1;

  /** Lets a cluster that was formatted again begin at a lower offset. */
  private static final long SAMPLE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int MAX_COMMIT_COUNT = 32;

  private final Map<Integer, Sample> samplesByBroker = new HashMap<>();

  /** The newest first. */
  private final Deque<Commit> commits = new ArrayDeque<>();

  /** Returns whether {@code offset} is the first of the broker, or above its last. */
  boolean recordOffset(int brokerId, long offset, long nowNanos) {
    samplesByBroker.values().removeIf(sample -> nowNanos - sample.nanos() > SAMPLE_TIMEOUT_NANOS);
    Sample last = samplesByBroker.get(brokerId);
    boolean hasRisen = last == null || offset > last.statedOffset();
    if (last == null) {
      samplesByBroker.put(brokerId, new Sample(nowNanos, offset, NO_OFFSET));
    } else if (hasRisen) {
      samplesByBroker.put(brokerId, new Sample(nowNanos, offset, last.statedOffset()));
    }
    return hasRisen;
  }

  long findHighestOffset() {
    return samplesByBroker.values().stream()
        .mapToLong(Sample::statedOffset)
        .max()
        .orElse(NO_OFFSET);
  }

  void recordCommit(long nanos, long offset) {
    commits.addFirst(new Commit(nanos, offset));
    if (commits.size() > MAX_COMMIT_COUNT) {
      commits.removeLast();
    }
  }

  /**
   * Returns the latest time of which the broker had applied all elections when it stated {@code
   * offset}, or null.
   */
  @Nullable Long findAppliedNanos(int brokerId, long offset) {
    Sample sample = samplesByBroker.get(brokerId);
    long appliedOffset =
        sample == null || offset < sample.statedOffset() ? NO_OFFSET : sample.appliedOffset();
    return commits.stream()
        .filter(commit -> commit.offset() <= appliedOffset)
        .map(Commit::nanos)
        .findFirst()
        .orElse(null);
  }
}
