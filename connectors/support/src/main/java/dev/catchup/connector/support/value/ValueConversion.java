package dev.catchup.connector.support.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Converts the text form of a copy's value to that of the source's type, where they differ. */
public interface ValueConversion {
  ValueConversion IDENTITY = new Identity();

  byte[] convertValue(byte[] value);

  /** Returns the text forms in which a copy may store {@code sourceValue}. */
  List<String> listStoredForms(String sourceValue);

  /** Leaves the text as it is. */
  sealed interface SameText extends ValueConversion {
    @Override
    default byte[] convertValue(byte[] value) {
      return value;
    }

    @Override
    default List<String> listStoredForms(String sourceValue) {
      return List.of(sourceValue);
    }
  }

  /** Both types are as in SQL. */
  static ValueConversion chooseConversion(String copyType, String sourceType) {
    TypeFamily copy = TypeFamily.classifyType(copyType);
    TypeFamily source = TypeFamily.classifyType(sourceType);
    if (EnumSet.of(copy, source)
        .equals(EnumSet.of(TypeFamily.TIMESTAMP, TypeFamily.ZONED_TIMESTAMP))) {
      return new UtcOffset(source == TypeFamily.ZONED_TIMESTAMP);
    }
    if (sourceType.replace("[]", "").equals("money")
        && (copy == TypeFamily.ARRAY) == (source == TypeFamily.ARRAY)
        && TypeFamily.classifyType(copyType.replace("[]", "")) == TypeFamily.STRING) {
      return new MoneyText();
    }
    if (copy == TypeFamily.ARRAY
        && source == TypeFamily.ARRAY
        && chooseConversion(copyType.replace("[]", ""), sourceType.replace("[]", ""))
            instanceof Parsing(TypeFamily family)) {
      return new ElementParsing(family);
    }
    if (source == TypeFamily.NUMBER && (copy == TypeFamily.BOOLEAN || copyType.startsWith("bit"))) {
      return new BitsAsNumber(
          copyType.matches("bit\\(\\d+\\)") ? Integer.parseInt(copyType.replaceAll("\\D", "")) : 1);
    }
    if (copyType.equals(sourceType) || copy != TypeFamily.STRING) {
      return IDENTITY;
    }
    if (source == TypeFamily.JSON || source == TypeFamily.NUMBER || source == TypeFamily.BOOLEAN) {
      return new Parsing(source);
    }
    if (source == TypeFamily.ZONED_TIMESTAMP || sourceType.matches("interval\\b[^\\[]*")) {
      return new TemporalText(source != TypeFamily.ZONED_TIMESTAMP);
    }
    if (sourceType.equals("uuid")) {
      return new LowerCase();
    }
    int length = parsePaddedLength(sourceType);
    return length > 0 || (source == TypeFamily.STRING && parsePaddedLength(copyType) > 0)
        ? new Padding(length)
        : IDENTITY;
  }

  /** Returns 0 unless {@code type} is {@code character(n)}. */
  private static int parsePaddedLength(String type) {
    return type.matches("character\\(\\d+\\)") ? Integer.parseInt(type.replaceAll("\\D", "")) : 0;
  }

  record Identity() implements SameText {}

  /** For a string that holds the text of a value of {@code family}; the encoder parses it. */
  record Parsing(TypeFamily family) implements SameText {}

  /** Like {@link Parsing}, for each element of an array of strings. */
  record ElementParsing(TypeFamily family) implements SameText {}

  /**
   * For a string, or each string of an array, that holds an amount in a currency with cents, as the
   * publisher's locale formats it. The result is a number, which the encoder parses.
   */
  record MoneyText() implements ValueConversion {
    private static final Pattern AMOUNT =
        Pattern.compile("\\D{0,6}\\d[\\d.,'’\\h]{0,24}[.,]\\d\\d\\D{0,6}");

    @Override
    public byte[] convertValue(byte[] value) {
      String text = new String(value, UTF_8);
      if (!AMOUNT.matcher(text).matches()) {
        return value;
      }
      BigDecimal amount = new BigDecimal(new BigInteger(text.replaceAll("\\D", "")), 2);
      return (text.matches(".*[-(].*") ? amount.negate() : amount).toPlainString().getBytes(UTF_8);
    }

    @Override
    public List<String> listStoredForms(String sourceValue) {
      return List.of(sourceValue);
    }
  }

  /** For a string that holds an interval or a zoned timestamp as a publisher formats it. */
  record TemporalText(boolean isInterval) implements ValueConversion {
    @Override
    public byte[] convertValue(byte[] value) {
      String text = new String(value, UTF_8);
      String converted =
          isInterval ? TemporalFormat.convertInterval(text) : TemporalFormat.convertTimestamp(text);
      return converted.equals(text) ? value : converted.getBytes(UTF_8);
    }

    @Override
    public List<String> listStoredForms(String sourceValue) {
      return List.of(sourceValue);
    }
  }

  /** Takes a timestamp without a time zone to be in UTC, on either side. */
  record UtcOffset(boolean isAdded) implements ValueConversion {
    @Override
    public List<String> listStoredForms(String sourceValue) {
      return List.of(sourceValue);
    }

    @Override
    public byte[] convertValue(byte[] value) {
      String text = new String(value, UTF_8);
      return (isAdded ? text.replaceFirst("(\\d)( BC)?$", "$1+00$2") : text.replace("+00", ""))
          .getBytes(UTF_8);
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
      int end = text.length();
      while (end > 0 && text.charAt(end - 1) == ' ') {
        end--;
      }
      return text.substring(0, end);
    }
  }

  /** For a boolean or a string of {@code width} bits that holds a number, as MySQL has those. */
  record BitsAsNumber(int width) implements ValueConversion {
    @Override
    public byte[] convertValue(byte[] value) {
      String digits = "0" + new String(value, UTF_8).replace('t', '1').replace('f', '0');
      return new BigInteger(digits, 2).toString().getBytes(UTF_8);
    }

    @Override
    public List<String> listStoredForms(String sourceValue) {
      String digits =
          sourceValue.matches("\\d{1,20}") ? new BigInteger(sourceValue).toString(2) : sourceValue;
      return List.of("0".repeat(Math.max(0, width - digits.length())) + digits);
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
