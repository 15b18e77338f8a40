package dev.catchup.connector.rocksdb.key;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A half-open range of storage keys in bytewise order. */
public final class KeyRange {
  private final byte[] start;
  private final byte[] end;

  public KeyRange(byte[] start, byte[] end) {
    this.start = start;
    this.end = end;
  }

  public static KeyRange createClosed(byte[] firstKey, byte[] lastKey) {
    return new KeyRange(firstKey, computeSuccessor(lastKey));
  }

  /** Covers the keys that start with {@code prefix}, which must start with UTF-8 text. */
  static KeyRange createForPrefix(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xff) { // UTF-8 has no such byte, so this ends.
      length--;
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
