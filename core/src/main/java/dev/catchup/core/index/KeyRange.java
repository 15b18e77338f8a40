package dev.catchup.core.index;

/**
 * The key IDs whose high halves begin with the same bits. They are neighbours in a {@link
 * KeyTable}, so visiting them costs their number and not the table's size.
 *
 * @param prefix the leading {@code bitCount} bits; its other bits are zero
 */
public record KeyRange(long prefix, int bitCount) implements Comparable<KeyRange> {
  public static final KeyRange ALL = new KeyRange(0, 0);

  /** A split adds this many bits. */
  public static final int BUCKET_BITS = 6;

  private static final int MAX_BIT_COUNT = 60;

  public KeyRange {
    if (bitCount < 0 || bitCount > MAX_BIT_COUNT || prefix << bitCount != 0) {
      throw new IllegalArgumentException(
          "invalid range: prefix=%x, bitCount=%d".formatted(prefix, bitCount));
    }
  }

  public long getLastKeyHigh() {
    return prefix | -1L >>> bitCount;
  }

  public boolean containsKey(long keyHigh) {
    return Long.numberOfLeadingZeros(keyHigh ^ prefix) >= bitCount;
  }

  public boolean canSplit() {
    return bitCount + BUCKET_BITS <= MAX_BIT_COUNT;
  }

  public KeyRange getBucket(int index) {
    return new KeyRange(
        prefix | (long) index << (Long.SIZE - bitCount - BUCKET_BITS), bitCount + BUCKET_BITS);
  }

  public int getBucketIndex(long keyHigh) {
    return (int) (keyHigh << bitCount >>> (Long.SIZE - BUCKET_BITS));
  }

  @Override
  public int compareTo(KeyRange other) {
    return Long.compareUnsigned(prefix, other.prefix);
  }
}
