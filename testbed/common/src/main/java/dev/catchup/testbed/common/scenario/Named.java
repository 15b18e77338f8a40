package dev.catchup.testbed.common.scenario;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** An enum constant that a scenario file refers to by name. */
public interface Named {
  String name();

  /** Returns the spelling that scenario files use. */
  default String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the constant of {@code type} with this name, in any letter case. */
  static <E extends Named> E parseName(Class<E> type, String name) {
    E[] constants = type.getEnumConstants();
    for (E constant : constants) {
      if (constant.getName().equalsIgnoreCase(name)) {
        return constant;
      }
    }
    String names = Arrays.stream(constants).map(Named::getName).collect(Collectors.joining(", "));
    throw new IllegalArgumentException("'" + name + "' is not one of: " + names);
  }
}
