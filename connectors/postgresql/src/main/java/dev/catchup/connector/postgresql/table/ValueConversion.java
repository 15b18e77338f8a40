package dev.catchup.connector.postgresql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Locale;

/** Converts the text form of a copy's value to that of the source's type, where they differ. */
public sealed interface ValueConversion {
  ValueConversion IDENTITY = new Identity();

  byte[] convertValue(byte[] value);

  /** Returns the text forms in which a copy may store {@code sourceValue}. */
  List<String> listStoredForms(String sourceValue);

  /** Both types are as in SQL. */
  static ValueConversion chooseConversion(String copyType, String sourceType) {
    if (copyType.equals(sourceType) || !isString(copyType)) {
      return IDENTITY;
    }
    if (sourceType.equals("uuid")) {
      return new LowerCase();
    }
    int length = parsePaddedLength(sourceType);
    return length > 0 || (isString(sourceType) && parsePaddedLength(copyType) > 0)
        ? new Padding(length)
        : IDENTITY;
  }

  private static boolean isString(String type) {
    return type.equals("text") || (type.startsWith("character") && !type.endsWith("]"));
  }

  /** Returns 0 unless {@code type} is {@code character(n)}. */
  private static int parsePaddedLength(String type) {
    return type.matches("character\\(\\d+\\)") ? Integer.parseInt(type.replaceAll("\\D", "")) : 0;
  }

  record Identity() implements ValueConversion {
    @Override
    public byte[] convertValue(byte[] value) {
      return value;
    }

    @Override
    public List<String> listStoredForms(String sourceValue) {
      return List.of(sourceValue);
    }
  }

  /** Replaces the trailing spaces by as many as fill {@code length} characters. */
  record Padding(int length) implements ValueConversion {
    @Override
    public byte[] convertValue(byte[] value) {
      String text = removePadding(new String(value, UTF_8));
      int spaceCount = Math.max(0, length - text.codePointCount(0, text.length()));
      return (text + " ".repeat(spaceCount)).getBytes(UTF_8);
    }

    @Override
    public List<String> listStoredForms(String sourceValue) {
      return List.of(sourceValue, removePadding(sourceValue));
    }

    private static String removePadding(String text) {
      return CharMatcher.is(' ').trimTrailingFrom(text);
    }
  }

  /** For a UUID that is stored as a string. */
  record LowerCase() implements ValueConversion {
    @Override
    public byte[] convertValue(byte[] value) {
      return new String(value, UTF_8).toLowerCase(Locale.ROOT).getBytes(UTF_8);
    }

    @Override
    public List<String> listStoredForms(String sourceValue) {
      return List.of(sourceValue, sourceValue.toUpperCase(Locale.ROOT));
    }
  }
}
