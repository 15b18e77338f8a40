package dev.catchup.projection;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The top-level members of a document that a filter names.
 *
 * @param testedNames those whose presence it tests, with {@code has} or {@code in}
 * @param isComplete false if the result may also depend on other members
 */
record FilterMembers(Set<String> names, Set<String> testedNames, boolean isComplete) {
  private static final String INDEX_OPERATOR = "_[_]";
  private static final String IN_OPERATOR = "@in";

  static FilterMembers findMembers(CelAbstractSyntaxTree tree, String variableName) {
    List<CelExpr> uses =
        CelNavigableAst.fromAst(tree)
            .getRoot()
            .allNodes()
            .filter(node -> node.expr().identOrDefault().name().equals(variableName))
            .map(node -> node.parent().orElse(node))
            .map(CelNavigableExpr::expr)
            .toList();
    Set<String> names = new TreeSet<>();
    Set<String> testedNames = new TreeSet<>();
    boolean isComplete = true;
    for (CelExpr use : uses) {
      Optional<String> name = findMemberName(use);
      name.ifPresent(names::add);
      name.filter(_ -> isPresenceTest(use)).ifPresent(testedNames::add);
      isComplete &= name.isPresent();
    }
    return new FilterMembers(names, testedNames, isComplete);
  }

  private static Optional<String> findMemberName(CelExpr use) {
    if (use.getKind() == ExprKind.Kind.SELECT) {
      return Optional.of(use.select().field());
    }
    CelExpr.CelCall call = use.callOrDefault();
    return switch (call.function()) {
      case INDEX_OPERATOR -> findString(call.args().getLast());
      case IN_OPERATOR -> findString(call.args().getFirst());
      default -> Optional.empty();
    };
  }

  private static boolean isPresenceTest(CelExpr use) {
    return use.selectOrDefault().testOnly() || use.callOrDefault().function().equals(IN_OPERATOR);
  }

  private static Optional<String> findString(CelExpr argument) {
    return Optional.of(argument.constantOrDefault())
        .filter(constant -> constant.getKind() == CelConstant.Kind.STRING_VALUE)
        .map(CelConstant::stringValue);
  }
}
