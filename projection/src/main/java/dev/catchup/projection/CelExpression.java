package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Node;
import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.ValueHasher;
import dev.catchup.spi.InvalidOptionException;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelBuilder;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelException;
import dev.cel.common.CelOptions;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.types.CelKind;
import dev.cel.common.types.MapType;
import dev.cel.common.types.SimpleType;
import dev.cel.common.values.NullValue;
import dev.cel.extensions.CelExtensions;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A compiled CEL expression over {@code doc}. Only the members that it references are converted for
 * it. Thread-safe.
 */
final class CelExpression {
  private static final String DOCUMENT_VARIABLE = "doc";

  /** Bounds the time that nested macros can spend on one document. */
  private static final int MAX_ITERATION_COUNT = 1_000_000;

  private static final Set<CelKind> NON_DECIMAL_KINDS =
      Set.of(CelKind.INT, CelKind.UINT, CelKind.BOOL, CelKind.STRING, CelKind.TIMESTAMP);

  private final String optionName;
  private final CelRuntime.Program program;
  private final FilterMembers members;
  private final Set<String> identifiers;
  private final boolean mayReturnInputDecimal;

  /** Compiles the value of {@code optionName}, which may also use {@code variableNames}. */
  CelExpression(String optionName, String text, boolean isPredicate, String... variableNames) {
    this.optionName = optionName;
    CelBuilder builder =
        CelFactory.plannerCelBuilder()
            .setOptions(
                CelOptions.current()
                    .enableHeterogeneousNumericComparisons(true)
                    .comprehensionMaxIterations(MAX_ITERATION_COUNT)
                    .build())
            .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
            .addCompilerLibraries(CelExtensions.strings())
            .addRuntimeLibraries(CelExtensions.strings())
            .addVar(DOCUMENT_VARIABLE, MapType.create(SimpleType.STRING, SimpleType.DYN))
            .setResultType(isPredicate ? SimpleType.BOOL : SimpleType.DYN);
    for (String name : variableNames) {
      builder.addVar(name, SimpleType.DYN);
    }
    Cel cel = builder.build();
    try {
      CelAbstractSyntaxTree tree = cel.compile(text, optionName).getAst();
      program = cel.createProgram(tree);
      members = FilterMembers.findMembers(tree, DOCUMENT_VARIABLE);
      identifiers =
          CelNavigableAst.fromAst(tree)
              .getRoot()
              .allNodes()
              .map(node -> node.expr().identOrDefault().name())
              .collect(Collectors.toUnmodifiableSet());
      mayReturnInputDecimal =
          !NON_DECIMAL_KINDS.contains(tree.getResultType().kind())
              && CelNavigableAst.fromAst(tree)
                  .getRoot()
                  .allNodes()
                  .noneMatch(node -> node.expr().callOrDefault().function().equals("double"));
    } catch (CelException e) {
      throw new InvalidOptionException(
          optionName,
          "%s is not a valid CEL %s: %s"
              .formatted(optionName, isPredicate ? "predicate" : "expression", e.getMessage()));
    }
  }

  FilterMembers getMembers() {
    return members;
  }

  boolean usesVariable(String name) {
    return identifiers.contains(name);
  }

  /** Returns false if the result's type has no decimal, or the expression asks for doubles. */
  boolean mayReturnInputDecimal() {
    return mayReturnInputDecimal;
  }

  Object evaluate(
      Node document, Map<String, Object> variables, Function<BigDecimal, Double> rounder) {
    Predicate<String> isReferenced = members.isComplete() ? members.names()::contains : _ -> true;
    Map<String, Object> bindings = new HashMap<>(variables);
    bindings.put(DOCUMENT_VARIABLE, convertMembers(document, isReferenced, rounder));
    try {
      return program.eval(bindings);
    } catch (CelEvaluationException e) {
      // The exception's message can quote the document.
      throw new InvalidValueException(optionName + " failed with CEL error " + e.getErrorCode());
    }
  }

  private static Map<String, Object> convertMembers(
      Node object, Predicate<String> isSelected, Function<BigDecimal, Double> rounder) {
    Map<String, Object> members = new HashMap<>();
    for (Node member = object.firstChild; member != null; member = member.nextSibling) {
      String name = member.getName();
      if (isSelected.test(name)) {
        members.put(name, convertValue(member, rounder));
      }
    }
    return members;
  }

  private static List<Object> convertElements(Node array, Function<BigDecimal, Double> rounder) {
    List<Object> elements = new ArrayList<>();
    for (Node element = array.firstChild; element != null; element = element.nextSibling) {
      elements.add(convertValue(element, rounder));
    }
    return elements;
  }

  static Object convertValue(Node node, Function<BigDecimal, Double> rounder) {
    return switch (node.kind) {
      case OBJECT -> convertMembers(node, _ -> true, rounder);
      case ARRAY -> convertElements(node, rounder);
      case STRING -> node.getText();
      case LONG -> node.longValue;
      case DECIMAL -> convertNumber(node.getDecimal(), rounder);
      case TRUE -> true;
      case FALSE -> false;
      case NULL -> NullValue.NULL_VALUE;
      case OVERSIZED -> throw JsonDocument.createOversizedException();
    };
  }

  /** Selects the CEL type by value, so that 1 and 1.0 pass the same filters. */
  private static Object convertNumber(BigDecimal value, Function<BigDecimal, Double> rounder) {
    if (ValueHasher.fitsLong(value)) {
      return value.longValue();
    }
    return rounder.apply(value);
  }
}
