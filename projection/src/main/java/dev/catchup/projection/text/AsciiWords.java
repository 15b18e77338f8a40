package dev.catchup.projection.text;

import static dev.catchup.projection.value.ValueHasher.MAX_SHORT_TERM_LENGTH;

import dev.catchup.projection.value.ValueHasher;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Finds and hashes the short words of a text that have only ASCII letters and digits. It handles
 * eight characters at a time, because a branch on the end of a word is mispredicted in most words.
 */
final class AsciiWords {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final char MAX_ASCII = 0x7F;

  /** Added to eight codes, it sets the high bit of each letter and digit. */
  private static final long TERM_CODE_BIAS = (0x80 - '0') * 0x0101010101010101L;

  private static final long HIGH_BITS = 0x8080808080808080L;

  /**
   * A letter in lower case, a digit or a space stands for itself, and 0 for any other character.
   */
  private static final byte[] CODES = new byte[MAX_ASCII + 1];

  /** At index 8 + N, selects the first N of eight codes; none for a negative N. */
  private static final long[] MASKS = new long[Long.BYTES + MAX_SHORT_TERM_LENGTH + 1];

  static {
    for (char character = 0; character < CODES.length; character++) {
      if (Character.isLetterOrDigit(character) || character == ' ') {
        CODES[character] = (byte) Character.toLowerCase(character);
      }
    }
    for (int length = 1; length <= MAX_SHORT_TERM_LENGTH; length++) {
      MASKS[Long.BYTES + length] = length < Long.BYTES ? (1L << (length * Byte.SIZE)) - 1 : -1;
    }
  }

  private byte[] codes = {};

  void loadText(Utf16Text text) {
    int length = text.getLength();
    if (codes.length < length + MAX_SHORT_TERM_LENGTH + 1) {
      codes = new byte[length + length / 2 + MAX_SHORT_TERM_LENGTH + 1];
    }
    byte[] target = codes;
    for (int index = 0; index < length; index++) {
      target[index] = CODES[Math.min(text.getCharacter(index), MAX_ASCII)];
    }
    target[length] = 0;
  }

  /**
   * Returns the length of the word at {@code start} without its separator, or 0 unless it is short,
   * and has only ASCII letters and digits and one separator. {@code text} must be the loaded one.
   */
  int findTermLength(Utf16Text text, int start) {
    int length = countTermCodes(start);
    length += countTermCodes(start + Long.BYTES) & -(length / Long.BYTES);
    int end = start + length;
    return (codes[end] == ' ' && codes[end + 1] > ' ') || text.isWordEnd(end) ? length : 0;
  }

  long hashTerm(ValueHasher hasher, long nameHash, int start, int length) {
    return hasher.hashShortTerm(
        nameHash,
        readCodes(start) & MASKS[Long.BYTES + length],
        readCodes(start + Long.BYTES) & MASKS[length],
        length);
  }

  /** Returns how many of the eight codes from {@code index} on precede the end of a term. */
  private int countTermCodes(int index) {
    return Long.numberOfTrailingZeros(~(readCodes(index) + TERM_CODE_BIAS) & HIGH_BITS) / Byte.SIZE;
  }

  private long readCodes(int index) {
    return (long) LONGS.get(codes, index);
  }
}
