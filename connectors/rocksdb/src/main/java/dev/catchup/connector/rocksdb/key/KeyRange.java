package dev.catchup.connector.rocksdb.key;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A half-open range of storage keys in bytewise order. */
public final class KeyRange {
  /** Bytewise order has no last key, so this many bytes 0xff stand for the end of all keys. */
  private static final int END_KEY_LENGTH = 256;

  private final byte[] start;
  private final byte[] end;

  public KeyRange(byte[] start, byte[] end) {
    this.start = start;
    this.end = end;
  }

  public static KeyRange createClosed(byte[] firstKey, byte[] lastKey) {
    return new KeyRange(firstKey, computeSuccessor(lastKey));
  }

  /** Covers the keys that start with {@code prefix}. */
  static KeyRange createForPrefix(byte[] prefix) {
    int length = prefix.length;
    while (length > 0 && prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    if (length == 0) {
      byte[] end = new byte[prefix.length + END_KEY_LENGTH];
      Arrays.fill(end, (byte) 0xff);
      return new KeyRange(prefix, end);
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return new KeyRange(prefix, end);
  }

  public static byte[] computeSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  public byte[] getStart() {
    return start;
  }

  public byte[] getEnd() {
    return end;
  }

  public boolean containsKey(Bytes key) {
    return key.compareToKey(start) >= 0 && key.compareToKey(end) < 0;
  }

  public boolean overlapsRange(KeyRange other) {
    return Arrays.compareUnsigned(start, other.end) < 0
        && Arrays.compareUnsigned(other.start, end) < 0;
  }

  /** Requires that the ranges overlap. */
  public KeyRange intersectRange(KeyRange other) {
    return new KeyRange(
        Arrays.compareUnsigned(start, other.start) > 0 ? start : other.start,
        Arrays.compareUnsigned(end, other.end) < 0 ? end : other.end);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyRange range
        && Arrays.equals(start, range.start)
        && Arrays.equals(end, range.end);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(start) + Arrays.hashCode(end);
  }
}
