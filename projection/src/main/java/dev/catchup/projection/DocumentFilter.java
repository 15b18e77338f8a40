package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Node;
import dev.catchup.projection.value.InvalidValueException;
import java.math.BigDecimal;
import java.util.Map;

/** A compiled CEL predicate. Thread-safe. */
final class DocumentFilter {
  private final CelExpression expression;

  DocumentFilter(String text, String... variableNames) {
    expression = new CelExpression("filter", text, true, variableNames);
  }

  FilterMembers getMembers() {
    return expression.getMembers();
  }

  boolean matchesDocument(Node document) {
    return matchesDocument(document, Map.of());
  }

  boolean matchesDocument(Node document, Map<String, Object> variables) {
    if (expression.evaluate(document, variables, BigDecimal::doubleValue)
        instanceof Boolean isMatch) {
      return isMatch;
    }
    throw new InvalidValueException("filter did not return a boolean");
  }
}
