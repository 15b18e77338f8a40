package dev.catchup.core.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** The text form in which operators see a record's key. */
public final class KeyNames {
  private KeyNames() {}

  /** Returns the key itself if it is valid UTF-8, and otherwise {@code 0x} and its hex digits. */
  public static String formatKey(byte[] key) {
    String text = new String(key, UTF_8);
    return Arrays.equals(text.getBytes(UTF_8), key) ? text : "0x" + HexFormat.of().formatHex(key);
  }

  /** Returns the keys that may have {@code name}: its text, and the bytes of its hex digits. */
  public static List<byte[]> parseKey(String name) {
    return name.matches("0x(?:[0-9a-f]{2})++")
        ? List.of(name.getBytes(UTF_8), HexFormat.of().parseHex(name, 2, name.length()))
        : List.of(name.getBytes(UTF_8));
  }
}
