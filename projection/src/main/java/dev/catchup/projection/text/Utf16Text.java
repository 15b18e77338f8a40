package dev.catchup.projection.text;

import dev.catchup.projection.value.ValueHasher;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A range of an array of little-endian UTF-16 characters. Offsets count characters. */
public final class Utf16Text {
  private static final VarHandle CHARACTERS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  /** Each ASCII letter and digit in lower case, and 0 for the other characters. */
  private static final byte[] LOWER_CASE_ASCII = new byte[128];

  static {
    for (char character = 0; character < LOWER_CASE_ASCII.length; character++) {
      if (Character.isLetterOrDigit(character)) {
        LOWER_CASE_ASCII[character] = (byte) Character.toLowerCase(character);
      }
    }
  }

  private final byte[] bytes;
  private final int offset;
  private final int length;

  public Utf16Text(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
  }

  public boolean endsWithHighSurrogate() {
    return length > 0 && Character.isHighSurrogate(getCharacter(length - 1));
  }

  int getLength() {
    return length;
  }

  /** Returns the index of the first word after the one at {@code start}, else the length. */
  int findNextWord(int start) {
    for (int index = start; index < length - 1; index++) {
      if (isLastSeparator(index)) {
        return index + 1;
      }
    }
    return length;
  }

  /**
   * Copies the word at {@code start} in lower case, without its separator, and returns that length.
   * Returns 0 unless it has only ASCII letters and digits and one separator, and fits {@code term}.
   */
  int copyAsciiWord(int start, byte[] term) {
    int end = Math.min(length, start + term.length);
    int index = start;
    for (; index < end; index++) {
      char character = getCharacter(index);
      byte lowerCase = character < LOWER_CASE_ASCII.length ? LOWER_CASE_ASCII[character] : 0;
      if (lowerCase == 0) {
        break;
      }
      term[index - start] = lowerCase;
    }
    return index == length || isLastSeparator(index) ? index - start : 0;
  }

  long hashRange(ValueHasher hasher, int start, int end) {
    return hasher.hashBytes(
        bytes, (offset + start) * Character.BYTES, (end - start) * Character.BYTES);
  }

  /** Keeps unpaired surrogates, which a charset decoder would replace. */
  String copyRange(int start, int end) {
    char[] characters = new char[end - start];
    for (int index = start; index < end; index++) {
      characters[index - start] = getCharacter(index);
    }
    return new String(characters);
  }

  private boolean isLastSeparator(int index) {
    char character = getCharacter(index);
    return (character == ' ' || character == '\n')
        && (index + 1 == length || canStartWord(getCharacter(index + 1)));
  }

  private char getCharacter(int index) {
    return (char) CHARACTERS.get(bytes, (offset + index) * Character.BYTES);
  }

  /** Unicode's word boundary rules attach a mark, a joiner or another space to a space. */
  private static boolean canStartWord(char character) {
    if (character > ' ' && character <= '~') {
      return true;
    }
    int category = Character.getType(character);
    return category == Character.LOWERCASE_LETTER
        || category == Character.UPPERCASE_LETTER
        || category == Character.OTHER_LETTER;
  }
}
