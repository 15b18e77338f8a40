package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Node;
import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.ValueHasher;
import dev.catchup.spi.InvalidOptionException;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelException;
import dev.cel.common.CelOptions;
import dev.cel.common.types.MapType;
import dev.cel.common.types.SimpleType;
import dev.cel.common.values.NullValue;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A compiled CEL predicate. Only the members that it references are converted for it. */
final class DocumentFilter {
  private static final String VARIABLE_NAME = "doc";

  /** Bounds the time that nested macros can spend on one document. */
  private static final int MAX_ITERATION_COUNT = 1_000_000;

  private static final Cel CEL =
      CelFactory.plannerCelBuilder()
          .setOptions(
              CelOptions.current()
                  .enableHeterogeneousNumericComparisons(true)
                  .comprehensionMaxIterations(MAX_ITERATION_COUNT)
                  .build())
          .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
          .addVar(VARIABLE_NAME, MapType.create(SimpleType.STRING, SimpleType.DYN))
          .setResultType(SimpleType.BOOL)
          .build();

  private final CelRuntime.Program program;
  private final FilterMembers members;

  DocumentFilter(String expression) {
    try {
      CelAbstractSyntaxTree tree = CEL.compile(expression, "filter").getAst();
      program = CEL.createProgram(tree);
      members = FilterMembers.findMembers(tree, VARIABLE_NAME);
    } catch (CelException e) {
      throw new InvalidOptionException(
          "filter", "filter is not a valid CEL predicate: " + e.getMessage());
    }
  }

  FilterMembers getMembers() {
    return members;
  }

  boolean matchesDocument(Node document) {
    Predicate<String> isReferenced = members.isComplete() ? members.names()::contains : _ -> true;
    try {
      Object result = program.eval(Map.of(VARIABLE_NAME, convertMembers(document, isReferenced)));
      if (result instanceof Boolean isMatch) {
        return isMatch;
      }
      throw new InvalidValueException("filter did not return a boolean");
    } catch (CelEvaluationException e) {
      // The exception's message can quote the document.
      throw new InvalidValueException("filter failed with CEL error " + e.getErrorCode());
    }
  }

  private static Map<String, Object> convertMembers(Node object, Predicate<String> isSelected) {
    Map<String, Object> members = new HashMap<>();
    for (Node member = object.firstChild; member != null; member = member.nextSibling) {
      if (isSelected.test(member.name)) {
        members.put(member.name, convertValue(member));
      }
    }
    return members;
  }

  private static List<Object> convertElements(Node array) {
    List<Object> elements = new ArrayList<>();
    for (Node element = array.firstChild; element != null; element = element.nextSibling) {
      elements.add(convertValue(element));
    }
    return elements;
  }

  private static Object convertValue(Node node) {
    return switch (node.kind) {
      case OBJECT -> convertMembers(node, _ -> true);
      case ARRAY -> convertElements(node);
      case STRING -> node.getText();
      case LONG -> node.longValue;
      case DECIMAL -> convertNumber(node.getDecimal());
      case TRUE -> true;
      case FALSE -> false;
      case NULL -> NullValue.NULL_VALUE;
    };
  }

  /** Selects the CEL type by value, so that 1 and 1.0 pass the same filters. */
  private static Object convertNumber(BigDecimal value) {
    if (ValueHasher.fitsLong(value)) {
      return value.longValue();
    }
    return value.doubleValue();
  }
}
