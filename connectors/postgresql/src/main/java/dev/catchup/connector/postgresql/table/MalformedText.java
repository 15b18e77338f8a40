package dev.catchup.connector.postgresql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;

/**
 * Represents bytes that are no UTF-8, which only a database in SQL_ASCII has. Each gets its own
 * character, so values stay distinct.
 */
final class MalformedText {
  /** In the Private Use Area. */
  private static final int ESCAPE_BASE = 0xF700;

  private MalformedText() {}

  static byte[] escapeBytes(byte[] value) {
    ByteBuffer input = ByteBuffer.wrap(value);
    CharBuffer text = CharBuffer.allocate(value.length);
    CharsetDecoder decoder = UTF_8.newDecoder();
    while (decoder.decode(input, text, true).isError()) {
      text.put((char) (ESCAPE_BASE + Byte.toUnsignedInt(input.get())));
    }
    return text.flip().toString().getBytes(UTF_8);
  }

  static boolean hasEscapes(String text) {
    return text.chars().anyMatch(MalformedText::isEscape);
  }

  static byte[] restoreBytes(String text) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (int codePoint : text.codePoints().toArray()) {
      if (isEscape(codePoint)) {
        bytes.write(codePoint - ESCAPE_BASE);
      } else {
        bytes.writeBytes(Character.toString(codePoint).getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }

  private static boolean isEscape(int codePoint) {
    return codePoint >= ESCAPE_BASE + 0x80 && codePoint <= ESCAPE_BASE + 0xFF;
  }
}
