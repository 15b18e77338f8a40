package dev.catchup.connector.kafka.client;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The limits beyond which a broker may remove a replica's first segment from its disk.
 *
 * @param byteCount the size that the other segments must have
 * @param isTiered whether a replica may also lack whatever the remote storage has
 */
public record Retention(Duration age, long byteCount, boolean isTiered) {
  public static final Retention UNLIMITED =
      new Retention(Duration.ofMillis(Long.MAX_VALUE), Long.MAX_VALUE, false);

  /** Returns the limits that permit the removals of both. */
  public Retention combine(Retention other) {
    return new Retention(
        Comparators.min(age, other.age),
        Math.min(byteCount, other.byteCount),
        isTiered || other.isTiered);
  }

  /** Returns the age below which no record was removed from a replica that has this size now. */
  public Duration computeMinAge(long replicaByteCount) {
    // The last tenth covers a truncation after the removal.
    return replicaByteCount >= byteCount - byteCount / 10 ? Duration.ZERO : age;
  }
}
