package dev.catchup.core.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;

/** The text form in which operators see a record's key. */
public final class KeyNames {
  private KeyNames() {}

  /** Returns the key itself if it is valid UTF-8, and otherwise {@code 0x} and its hex digits. */
  public static String formatKey(byte[] key) {
    String text = new String(key, UTF_8);
    return Arrays.equals(text.getBytes(UTF_8), key) ? text : "0x" + HexFormat.of().formatHex(key);
  }
}
