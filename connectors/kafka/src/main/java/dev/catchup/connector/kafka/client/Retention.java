package dev.catchup.connector.kafka.client;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The limits beyond which a broker may remove a replica's first segment from its disk.
 *
 * @param byteCount the size that the other segments must have
 * @param isTiered whether a replica may also lack whatever the remote storage has
 * @param isCompacted whether the cleaner may shrink a log that has exceeded {@code byteCount}
 */
public record Retention(Duration age, long byteCount, boolean isTiered, boolean isCompacted) {
  public static final Retention UNLIMITED =
      new Retention(Duration.ofMillis(Long.MAX_VALUE), Long.MAX_VALUE, false, false);

  /** Returns the limits that permit the removals of both. */
  public Retention combine(Retention other) {
    return new Retention(
        Comparators.min(age, other.age),
        Math.min(byteCount, other.byteCount),
        isTiered || other.isTiered,
        isCompacted || other.isCompacted);
  }

  /** Returns whether a replica of this size may have had {@code byteCount} at an earlier time. */
  public boolean mayHaveReachedLimit(long replicaByteCount) {
    // The last tenth covers a truncation after the removal.
    return (isCompacted && byteCount < Long.MAX_VALUE)
        || replicaByteCount >= byteCount - byteCount / 10;
  }
}
