package dev.catchup.projection;

import dev.catchup.projection.value.InvalidValueException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** The decimals that one evaluation received as doubles, since CEL has no decimal type. */
final class RoundedNumbers {
  private final Map<Double, SortedSet<BigDecimal>> decimalsByDouble = new HashMap<>();

  double roundDecimal(BigDecimal value) {
    double rounded = value.doubleValue();
    decimalsByDouble.computeIfAbsent(rounded, _ -> new TreeSet<>()).add(value);
    return rounded;
  }

  /** Returns the decimal that {@code value} stands for, or {@code value} if it was computed. */
  Number restoreDecimal(Double value) {
    SortedSet<BigDecimal> decimals = decimalsByDouble.get(value);
    if (decimals == null) {
      return value;
    }
    if (decimals.size() > 1) {
      throw new InvalidValueException(
          "expression reads different numbers that are equal as doubles");
    }
    return decimals.getFirst();
  }
}
