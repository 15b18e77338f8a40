package dev.catchup.projection;

import java.math.BigDecimal;
import java.util.IdentityHashMap;

/**
 * The decimals that one evaluation received as doubles, since CEL has no decimal type. CEL passes a
 * selected value on as the same object, so identity tells it from equal and from computed ones.
 */
final class RoundedNumbers {
  private final IdentityHashMap<Object, BigDecimal> decimalsByDouble = new IdentityHashMap<>();

  Double roundDecimal(BigDecimal value) {
    Double rounded = value.doubleValue();
    decimalsByDouble.put(rounded, value);
    return rounded;
  }

  /** Returns the decimal that {@code value} stands for, or {@code value} if it was computed. */
  Number restoreDecimal(Double value) {
    BigDecimal decimal = decimalsByDouble.get(value);
    return decimal == null ? value : decimal;
  }
}
