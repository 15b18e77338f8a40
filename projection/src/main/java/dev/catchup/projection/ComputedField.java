package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Node;
import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.ValueHasher;
import dev.cel.common.values.NullValue;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Evaluates the {@code expression} of a field to a JSON value. Confined to one thread. */
final class ComputedField {
  private static final String ROW_VARIABLE = "row";

  private final CelExpression expression;
  private final boolean keepsExactNumbers;
  private final JsonDocument result;

  ComputedField(String text, boolean keepsExactNumbers, ValueHasher hasher) {
    this.keepsExactNumbers = keepsExactNumbers;
    expression = compileExpression(text);
    result = new JsonDocument(hasher);
  }

  static CelExpression compileExpression(String text) {
    return new CelExpression("expression", text, false, ROW_VARIABLE);
  }

  static boolean readsRow(String text) {
    return compileExpression(text).usesVariable(ROW_VARIABLE);
  }

  /** Returns one value, which is valid until the next call. */
  List<Node> computeValues(Node document, Node row) {
    RoundedNumbers numbers = new RoundedNumbers();
    Function<BigDecimal, Double> rounder =
        keepsExactNumbers ? numbers::roundDecimal : BigDecimal::doubleValue;
    Object value =
        expression.evaluate(
            document,
            expression.usesVariable(ROW_VARIABLE)
                ? Map.of(ROW_VARIABLE, CelExpression.convertValue(row, rounder))
                : Map.of(),
            rounder);
    byte[] json = JsonMapper.shared().writeValueAsBytes(convertResult(value, numbers));
    return List.of(result.parseValue(json, 0, json.length));
  }

  private static @Nullable Object convertResult(Object value, RoundedNumbers numbers) {
    return switch (value) {
      case NullValue _ -> null;
      case String _, Boolean _, Long _ -> value;
      case Double number -> numbers.restoreDecimal(number);
      case Number unsigned -> new BigDecimal(unsigned.toString());
      case Instant time -> time.toString();
      case List<?> elements ->
          elements.stream().map(element -> convertResult(element, numbers)).toList();
      case Map<?, ?> members -> {
        Map<String, @Nullable Object> converted = new HashMap<>();
        members.forEach(
            (name, member) -> converted.put(name.toString(), convertResult(member, numbers)));
        yield converted;
      }
      default ->
          throw new InvalidValueException("expression did not return a JSON value or a timestamp");
    };
  }
}
