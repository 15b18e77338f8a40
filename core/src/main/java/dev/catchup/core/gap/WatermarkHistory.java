package dev.catchup.core.gap;

import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The recent watermarks of one copy. An entry may be in flight from when the watermark passes it,
 * however old its commit is. Not thread-safe.
 */
public final class WatermarkHistory {
  /** The watermark has not been below {@code position} for {@code ageNanos}. */
  record Claim(long position, long ageNanos) {}

  /** Bounds the samples. A position settles up to this fraction of the timeout late. */
  private static final int MAX_SAMPLE_COUNT = 16;

  /** The last rise of the watermark within one interval. */
  private static final class Sample {
    final long startNanos;
    long nanos;
    long position;

    Sample(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long lastPosition = Positions.NONE;
  private long settledPosition = Positions.NONE;

  /** Records a watermark that was read no later than {@code nowNanos}. */
  public void recordWatermark(long position, long nowNanos, Duration timeout) {
    if (position < lastPosition) {
      settledPosition = Math.min(settledPosition, position);
      samples.forEach(sample -> sample.position = Math.min(sample.position, position));
    } else if (position > lastPosition) {
      if (samples.isEmpty()
          || nowNanos - samples.getLast().startNanos >= timeout.toNanos() / MAX_SAMPLE_COUNT) {
        samples.addLast(new Sample(nowNanos));
      }
      samples.getLast().nanos = nowNanos;
      samples.getLast().position = position;
    }
    lastPosition = position;
    while (!samples.isEmpty() && nowNanos - samples.getFirst().nanos >= timeout.toNanos()) {
      settledPosition = samples.removeFirst().position;
    }
  }

  /** Returns a position that the watermark has not been below for the timeout, or NONE. */
  public long getSettledPosition() {
    return settledPosition;
  }

  /** Returns for at least how long the watermark has not been below {@code position}. */
  long measureClaimNanos(long position, long nowNanos) {
    if (position <= settledPosition) {
      return Long.MAX_VALUE;
    }
    return samples.stream()
        .filter(sample -> sample.position >= position)
        .mapToLong(sample -> nowNanos - sample.nanos)
        .findFirst()
        .orElse(0);
  }

  /** Lists what {@link #measureClaimNanos} knows at {@code nowNanos}, the oldest first. */
  List<Claim> listClaims(long nowNanos) {
    List<Claim> claims = new ArrayList<>(List.of(new Claim(settledPosition, Long.MAX_VALUE)));
    samples.forEach(sample -> claims.add(new Claim(sample.position, nowNanos - sample.nanos)));
    return claims;
  }

  /** Makes an empty history continue from {@code claims}, which were listed at {@code nanos}. */
  void restoreClaims(List<Claim> claims, long nanos, Duration timeout) {
    for (Claim claim : claims) {
      long ageNanos = Math.clamp(claim.ageNanos(), -timeout.toNanos(), timeout.toNanos());
      recordWatermark(claim.position(), nanos - ageNanos, timeout);
    }
  }

  /** Forgets every watermark, and continues from a settled {@code position}, which may be NONE. */
  public void resetTo(long position) {
    samples.clear();
    lastPosition = position;
    settledPosition = position;
  }
}
