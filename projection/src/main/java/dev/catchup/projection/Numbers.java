package dev.catchup.projection;

import java.math.BigDecimal;

/** Parses numbers exactly. */
final class Numbers {
  /** Bounds the time of a parse, which is quadratic. The JSON parser has the same limit. */
  private static final int MAX_LENGTH = 1000;

  private Numbers() {}

  /** Returns the value without trailing zeros, so that equal numbers have one representation. */
  static BigDecimal parseDecimal(CharSequence text) {
    if (text.length() > MAX_LENGTH) {
      throw new InvalidValueException("number is longer than " + MAX_LENGTH + " characters");
    }
    try {
      return new BigDecimal(text.toString()).stripTrailingZeros();
    } catch (NumberFormatException | ArithmeticException e) {
      throw new InvalidValueException("value is not a decimal number");
    }
  }

  static double parseDouble(CharSequence text) {
    return switch (text.toString()) {
      case "NaN" -> Double.NaN;
      case "Infinity" -> Double.POSITIVE_INFINITY;
      case "-Infinity" -> Double.NEGATIVE_INFINITY;
      default -> convertToDouble(parseDecimal(text));
    };
  }

  static double convertToDouble(BigDecimal value) {
    double result = value.doubleValue();
    if (Double.isInfinite(result)) {
      throw new InvalidValueException("number is outside the range of a double");
    }
    return result;
  }
}
