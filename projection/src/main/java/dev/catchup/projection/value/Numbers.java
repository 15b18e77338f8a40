package dev.catchup.projection.value;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.OptionalDouble;
import tools.jackson.core.io.NumberInput;

/** Parses numbers exactly. */
public final class Numbers {
  /** Bounds the time of a parse. PostgreSQL's longest numeric has 147,455 digits. */
  public static final int MAX_LENGTH = 150_000;

  /** From here on, the JDK's quadratic parser is slower than Jackson's. */
  private static final int LONG_NUMBER_LENGTH = 1000;

  private Numbers() {}

  /** Returns the value without trailing zeros, so that equal numbers have one representation. */
  public static BigDecimal parseDecimal(CharSequence text) {
    if (text.length() > MAX_LENGTH) {
      throw new InvalidValueException("number is longer than " + MAX_LENGTH + " characters");
    }
    try {
      BigDecimal value =
          text.length() < LONG_NUMBER_LENGTH
              ? new BigDecimal(text.toString())
              : NumberInput.parseBigDecimal(text.toString(), true);
      return value.stripTrailingZeros();
    } catch (NumberFormatException | ArithmeticException e) {
      throw new InvalidValueException("value is not a decimal number");
    }
  }

  /** Recognizes NaN and the infinities as Java, PostgreSQL and C spell them. */
  public static OptionalDouble findNonFiniteValue(CharSequence text) {
    if (text.isEmpty() || !Character.isLetter(text.charAt(text.length() - 1))) {
      return OptionalDouble.empty();
    }
    return switch (text.toString().toLowerCase(Locale.ROOT)) {
      case "nan" -> OptionalDouble.of(Double.NaN);
      case "infinity", "+infinity", "inf", "+inf" -> OptionalDouble.of(Double.POSITIVE_INFINITY);
      case "-infinity", "-inf" -> OptionalDouble.of(Double.NEGATIVE_INFINITY);
      default -> OptionalDouble.empty();
    };
  }

  public static double convertToDouble(BigDecimal value) {
    double result = value.doubleValue();
    if (Double.isInfinite(result)) {
      throw new InvalidValueException("number is outside the range of a double");
    }
    return result;
  }
}
