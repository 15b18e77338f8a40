package dev.catchup.projection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tokens of RFC 8259 from UTF-8, and leaves ASCII strings where they are. It replaces a
 * library's parser, which was most of the cost of a stored row (journal/hot-paths.md).
 *
 * <p>Malformed input causes an {@link InvalidValueException}. Confined to one thread.
 */
final class JsonLexer {
  /** What {@link #peekToken} returns at the end of the input. */
  static final int END = -1;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private byte[] json = {};
  private int index;
  private int endIndex;

  /** Starts on new input, after its byte order mark. */
  void setInput(byte[] newJson, int offset, int length) {
    json = newJson;
    index = offset;
    endIndex = offset + length;
    if (peekByte() == 0xef) {
      readLiteral("\u00ef\u00bb\u00bf");
    }
  }

  byte[] getInput() {
    return json;
  }

  int getIndex() {
    return index;
  }

  /** Returns a part of the input that is known to be ASCII. */
  String getAsciiText(int offset, int length) {
    return new String(json, offset, length, ISO_8859_1);
  }

  /** Returns at most 8 bytes of the input, in little-endian order. */
  long getWord(int offset, int length) {
    if (length > 0 && offset <= json.length - Long.BYTES) {
      return (long) LONGS.get(json, offset) & (-1L >>> (Long.SIZE - Byte.SIZE * length));
    }
    long word = 0;
    for (int next = offset + length - 1; next >= offset; next--) {
      word = word << Byte.SIZE | (json[next] & 0xff);
    }
    return word;
  }

  /** Skips whitespace, and returns the first byte of the next token. */
  int peekToken() {
    int next = peekByte();
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
      index++;
      next = peekByte();
    }
    return next;
  }

  /** Reads the next token if it is {@code token}, and returns whether it was. */
  boolean skipToken(char token) {
    if (peekToken() != token) {
      return false;
    }
    index++;
    return true;
  }

  void readToken(char token) {
    checkSyntax(skipToken(token));
  }

  void readLiteral(String literal) {
    for (int offset = 0; offset < literal.length(); offset++) {
      checkSyntax(skipByte(literal.charAt(offset)));
    }
  }

  /** Reads the integer part of a number. The result overflows for more than 18 digits. */
  long readInteger() {
    boolean isNegative = skipByte('-');
    long value = skipByte('0') ? 0 : readDigits();
    return isNegative ? -value : value;
  }

  /** Reads the fraction and the exponent of a number, and returns whether it has either. */
  boolean skipFractionAndExponent() {
    int startIndex = index;
    if (skipByte('.')) {
      readDigits();
    }
    if (skipByte('e') || skipByte('E')) {
      index += peekByte() == '+' || peekByte() == '-' ? 1 : 0;
      readDigits();
    }
    return index > startIndex;
  }

  /**
   * Reads a string from after its opening quote through its closing quote.
   *
   * @return null if the bytes between the quotes are the text, in ASCII
   */
  @Nullable String readString() {
    int startIndex = index;
    skipPlainBytes();
    return skipByte('"') ? null : decodeString(startIndex);
  }

  private static void checkSyntax(boolean isValid) {
    if (!isValid) {
      throw createSyntaxException();
    }
  }

  /** Stops at a quote, a backslash, a control character or a byte that is not ASCII. */
  private void skipPlainBytes() {
    int next = index;
    for (; next <= endIndex - Long.BYTES; next += Long.BYTES) {
      long word = (long) LONGS.get(json, next);
      // A subtraction borrows from a byte's high bit if it is zero, or below a space. The borrow
      // can also mark higher bytes, but never a lower one.
      long marks =
          (word
                  | (word - LOW_BITS * ' ')
                  | ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                  | ((word ^ (LOW_BITS * '\\')) - LOW_BITS))
              & HIGH_BITS;
      if (marks != 0) {
        index = next + (Long.numberOfTrailingZeros(marks) >>> 3);
        return;
      }
    }
    while (next < endIndex && json[next] >= ' ' && json[next] != '"' && json[next] != '\\') {
      next++;
    }
    index = next;
  }

  private String decodeString(int startIndex) {
    boolean hasEscape = false;
    for (int next = peekByte(); next != '"'; next = peekByte()) {
      checkSyntax(next >= ' ');
      hasEscape |= next == '\\';
      index += next == '\\' ? 2 : 1;
    }
    int length = index++ - startIndex;
    try {
      CharBuffer text = decoder.decode(ByteBuffer.wrap(json, startIndex, length));
      return hasEscape ? replaceEscapes(text.array(), text.limit()) : text.toString();
    } catch (CharacterCodingException e) {
      throw createSyntaxException();
    }
  }

  private static String replaceEscapes(char[] text, int length) {
    int size = 0;
    for (int next = 0; next < length; next++) {
      char character = text[next];
      if (character == '\\' && text[++next] == 'u') {
        checkSyntax(next + 4 < length);
        character = 0;
        for (int digit = 0; digit < 4; digit++) {
          checkSyntax(HexFormat.isHexDigit(text[++next]));
          character = (char) (character << 4 | HexFormat.fromHexDigit(text[next]));
        }
      } else if (character == '\\') {
        int escapeIndex = "\"\\/bfnrt".indexOf(text[next]);
        checkSyntax(escapeIndex >= 0);
        character = "\"\\/\b\f\n\r\t".charAt(escapeIndex);
      }
      text[size++] = character;
    }
    return new String(text, 0, size);
  }

  private long readDigits() {
    int next = index;
    long value = 0;
    for (; next < endIndex && json[next] >= '0' && json[next] <= '9'; next++) {
      value = 10 * value + (json[next] - '0');
    }
    checkSyntax(next > index);
    index = next;
    return value;
  }

  private boolean skipByte(char expected) {
    if (peekByte() != expected) {
      return false;
    }
    index++;
    return true;
  }

  private int peekByte() {
    return index < endIndex ? json[index] & 0xff : END;
  }

  /** The message does not quote the input, since documents must not leave the agent. */
  private static InvalidValueException createSyntaxException() {
    return new InvalidValueException("document is not valid JSON");
  }
}
