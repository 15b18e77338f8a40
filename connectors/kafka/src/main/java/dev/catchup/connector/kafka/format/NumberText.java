package dev.catchup.connector.kafka.format;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.StringNode;

/** Numbers as PostgreSQL prints them. */
final class NumberText {
  /** The most digits that PostgreSQL's {@code numeric} has on one side of the decimal point. */
  static final int MAX_SCALE = 131_072;

  /** The PostgreSQL connector writes a longer number as a string. */
  private static final int MAX_NUMBER_LENGTH = 1000;

  private NumberText() {}

  static JsonNode decodeDecimal(JsonNode unscaledBytes, int scale) {
    byte[] bytes = unscaledBytes.binaryValue();
    if (bytes.length > MAX_SCALE || scale > MAX_SCALE || scale < -MAX_SCALE) {
      throw new ArithmeticException("the decimal exceeds the limits of numeric: scale=" + scale);
    }
    BigDecimal value = new BigDecimal(new BigInteger(bytes), scale);
    String text = value.toPlainString();
    return text.length() > MAX_NUMBER_LENGTH
        ? StringNode.valueOf(text)
        : JsonNodeFactory.instance.numberNode(scale < 0 ? value.setScale(0) : value);
  }

  /** NaN and the infinities are strings, in the converter's JSON too. */
  static JsonNode decodeFloat(JsonNode payload, boolean isSinglePrecision) {
    String text = payload.asString();
    double value = isSinglePrecision ? Float.parseFloat(text) : Double.parseDouble(text);
    return Double.isFinite(value)
        ? JsonNodeFactory.instance.numberNode(findShortestDecimal(value, isSinglePrecision))
        : StringNode.valueOf(Double.toString(value));
  }

  static String formatFloat(double value, boolean isSinglePrecision) {
    if (!Double.isFinite(value) || value == 0) {
      return Double.toString(value).replace(".0", "");
    }
    BigDecimal decimal = findShortestDecimal(value, isSinglePrecision).stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    return exponent >= -4 && exponent < (isSinglePrecision ? 6 : 15)
        ? decimal.toPlainString()
        : String.format(
            Locale.ROOT,
            "%se%+03d",
            decimal.movePointLeft(exponent).stripTrailingZeros().toPlainString(),
            exponent);
  }

  /**
   * Java and PostgreSQL both print the shortest decimal that reads back as the same value. They
   * differ in two cases: Java prints two digits of a subnormal value where one would do, and
   * accepts a decimal halfway between two large values.
   */
  private static BigDecimal findShortestDecimal(double value, boolean isSinglePrecision) {
    float single = (float) value;
    double magnitude = Math.abs(isSinglePrecision ? single : value);
    if (magnitude == 0
        || (isSinglePrecision
            ? magnitude >= Float.MIN_NORMAL && magnitude < 0x1p24
            : magnitude >= Double.MIN_NORMAL && magnitude < 0x1p53)) {
      return new BigDecimal(isSinglePrecision ? Float.toString(single) : Double.toString(value));
    }
    BigDecimal exact = new BigDecimal(magnitude);
    BigDecimal below =
        new BigDecimal(
            isSinglePrecision ? Math.nextDown((float) magnitude) : Math.nextDown(magnitude));
    BigDecimal step = new BigDecimal(isSinglePrecision ? Math.ulp(single) : Math.ulp(value));
    BigDecimal lowerBound = exact.add(below).divide(BigDecimal.TWO);
    BigDecimal upperBound = exact.add(step.divide(BigDecimal.TWO));
    for (int digitCount = 1; ; digitCount++) {
      // The interval of a power of two is wider above it, so the nearest decimal may not be in it.
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = exact.round(new MathContext(digitCount, mode));
        if (candidate.compareTo(lowerBound) > 0 && candidate.compareTo(upperBound) < 0) {
          return value < 0 ? candidate.negate() : candidate;
        }
      }
    }
  }
}
