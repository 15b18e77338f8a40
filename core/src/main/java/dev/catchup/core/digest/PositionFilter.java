package dev.catchup.core.digest;

import static dev.catchup.core.index.KeyRange.BUCKET_BITS;

/**
 * Selects some buckets of the digests of a whole shard. A record without a position is in the
 * first.
 *
 * @param positionBits the buckets divide the positions below 2^positionBits
 * @param bucketMask has one bit for each selected bucket
 */
public record PositionFilter(int positionBits, long bucketMask) {
  public static final PositionFilter NONE = new PositionFilter(BUCKET_BITS, 0);

  public PositionFilter {
    BucketDigests.checkPositionBits(positionBits);
  }

  /** Requires a selected bucket. */
  public long getFirstPosition() {
    return (long) Long.numberOfTrailingZeros(bucketMask) << getShift();
  }

  /** Requires a selected bucket. */
  public long getLastPosition() {
    return ((long) (Long.SIZE - Long.numberOfLeadingZeros(bucketMask)) << getShift()) - 1;
  }

  boolean containsPosition(long position) {
    long index = Math.max(position, 0) >>> getShift();
    return index < Long.SIZE && (bucketMask >>> index & 1) != 0;
  }

  private int getShift() {
    return positionBits - BUCKET_BITS;
  }
}
