package dev.catchup.core.digest;

/**
 * An aligned power-of-two range of positions or, within one position, of key IDs. A record that
 * claims no position lies at position 0.
 *
 * @param position the first position
 * @param positionBits the range covers 2^positionBits positions
 * @param keyPrefix the leading {@code keyBits} bits of the key IDs; its other bits are zero
 * @param keyBits 0 unless {@code positionBits} is 0
 */
public record RecordRange(long position, int positionBits, long keyPrefix, int keyBits)
    implements Comparable<RecordRange> {
  static final int BUCKET_BITS = 6;

  /** The highest number of buckets into which a range splits. */
  public static final int BUCKET_COUNT = 1 << BUCKET_BITS;

  private static final int MAX_POSITION_BITS = 62;
  private static final int MAX_KEY_BITS = 60;

  public RecordRange {
    if (position < 0
        || positionBits < 0
        || positionBits > MAX_POSITION_BITS
        || keyBits < 0
        || keyBits > (positionBits == 0 ? MAX_KEY_BITS : 0)) {
      throw new IllegalArgumentException(
          "invalid range: position=%d, positionBits=%d, keyBits=%d"
              .formatted(position, positionBits, keyBits));
    }
  }

  public long getLastPosition() {
    return position + (1L << positionBits) - 1;
  }

  public boolean canSplit() {
    return keyBits + BUCKET_BITS <= MAX_KEY_BITS;
  }

  public RecordRange getBucket(int index) {
    if (positionBits > 0) {
      int shift = getPositionShift();
      return new RecordRange(position + ((long) index << shift), shift, 0, 0);
    }
    long prefix = keyPrefix | ((long) index << getKeyShift());
    return new RecordRange(position, 0, prefix, keyBits + BUCKET_BITS);
  }

  @Override
  public int compareTo(RecordRange other) {
    return compareStart(other.position, other.keyPrefix);
  }

  /** Compares the start of this range with a record. */
  int compareStart(long recordPosition, long keyHigh) {
    int order = Long.compare(position, Math.max(recordPosition, 0));
    return order != 0 ? order : Long.compareUnsigned(keyPrefix, keyHigh);
  }

  boolean containsRecord(long recordPosition, long keyHigh) {
    return (Math.max(recordPosition, 0) - position) >>> positionBits == 0
        && Long.numberOfLeadingZeros(keyHigh ^ keyPrefix) >= keyBits;
  }

  int getBucketIndex(long recordPosition, long keyHigh) {
    return positionBits > 0
        ? (int) ((Math.max(recordPosition, 0) - position) >>> getPositionShift())
        : (int) (keyHigh >>> getKeyShift()) & (BUCKET_COUNT - 1);
  }

  private int getPositionShift() {
    return Math.max(positionBits - BUCKET_BITS, 0);
  }

  private int getKeyShift() {
    return Long.SIZE - keyBits - BUCKET_BITS;
  }
}
