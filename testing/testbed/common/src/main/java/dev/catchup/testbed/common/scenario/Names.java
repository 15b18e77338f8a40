package dev.catchup.testbed.common.scenario;

import dev.catchup.testbed.common.events.Node;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** The spellings of enum constants and nodes in scenario files, configuration and reports. */
public final class Names {
  private Names() {}

  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Returns a name such as copy-host-1. */
  public static String formatNode(Node node) {
    return formatConstant(node.role()).replace('_', '-') + "-" + node.index();
  }

  /** Returns the constant of {@code type} with this name, in any letter case. */
  public static <E extends Enum<E>> E parseConstant(Class<E> type, String name) {
    E[] constants = type.getEnumConstants();
    for (E constant : constants) {
      if (constant.name().equalsIgnoreCase(name)) {
        return constant;
      }
    }
    String names =
        Arrays.stream(constants).map(Names::formatConstant).collect(Collectors.joining(", "));
    throw new IllegalArgumentException("'" + name + "' is not one of: " + names);
  }
}
