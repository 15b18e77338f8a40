package dev.catchup.core.gap;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Ages the keys beyond the key limit, which have no rows. Entries in flight exceed the limit too,
 * so time counts only while every round finds such a key behind the same earlier watermark.
 */
final class OverflowClock {
  /** A watermark, and for how long some key beyond the limit has been incorrect through it. */
  private record Claim(long watermark, long ageNanos) {}

  /** The oldest first, which also has the lowest watermark. */
  private final List<Claim> claims = new ArrayList<>();

  /** Returns the age of a key that has been correct only through {@code validUntil}, or -1. */
  long findAgeNanos(long validUntil) {
    return claims.stream()
        .filter(claim -> validUntil < claim.watermark())
        .mapToLong(Claim::ageNanos)
        .findFirst()
        .orElse(-1);
  }

  /** Begins a round. */
  void advanceTime(long elapsedNanos, long watermark) {
    claims.replaceAll(
        claim ->
            new Claim(Math.min(claim.watermark(), watermark), claim.ageNanos() + elapsedNanos));
  }

  /**
   * Ends a round that found keys beyond the limit, and returns whether one of them has timed out.
   *
   * @param validUntil the lowest position through which one of them is correct
   */
  boolean recordOverflow(long validUntil, long watermark, GapRule rule) {
    claims.removeIf(claim -> claim.watermark() <= validUntil);
    if (!claims.isEmpty() && claims.getFirst().ageNanos() >= rule.policy().gapTimeout().toNanos()) {
      return true;
    }
    if (validUntil < watermark && (claims.isEmpty() || claims.getLast().watermark() < watermark)) {
      claims.add(new Claim(watermark, -rule.readNanos()));
    }
    return false;
  }

  void clear() {
    claims.clear();
  }

  void writeClock(CheckpointOutput output) throws IOException {
    output.writeLong(claims.size());
    for (Claim claim : claims) {
      output.writeLong(claim.watermark());
      output.writeLong(claim.ageNanos());
    }
  }

  void readClock(CheckpointInput input) throws IOException {
    for (long remaining = input.readCount(2L * Long.BYTES); remaining > 0; remaining--) {
      claims.add(new Claim(input.readPosition(), input.readLong()));
    }
  }
}
