package dev.catchup.projection;

import dev.catchup.spi.InvalidOptionException;
import java.util.List;
import java.util.regex.Pattern;

/** Parses the paths of the configuration file. */
final class PathSyntax {
  /** An operator between spaces, a call, an index, a cast, a JSON arrow or a JSONPath root. */
  private static final Pattern EXPRESSION =
      Pattern.compile("\\s[-+*/%|&?<>=!]+\\s|\\w\\(.*\\)|\\[[^\\]]*]|::\\w+$|->|^\\$\\.");

  private PathSyntax() {}

  /** Returns the segments of a path. One in double quotes is a single member name. */
  static List<String> splitPath(String optionName, String path) {
    if (isQuoted(path)) {
      return List.of(path.substring(1, path.length() - 1));
    }
    List<String> segments = List.of(path.split("\\.", -1));
    if (segments.contains("")) {
      throw new InvalidOptionException(
          optionName,
          "%s must be member names separated by dots, but is '%s'".formatted(optionName, path));
    }
    return segments;
  }

  /** Returns the segments of a stored field's name, which may be any text. */
  static List<String> splitName(String name) {
    return List.of(name.split("\\.", -1));
  }

  static void rejectExpression(String optionName, String path) {
    if (!isQuoted(path) && EXPRESSION.matcher(path).find()) {
      throw new InvalidOptionException(
          optionName,
          ("%1$s must be a path, but '%2$s' is an expression. A computed field takes the attribute"
                  + " 'expression'; for a member of that name, write %1$s: '\"%2$s\"'")
              .formatted(optionName, path));
    }
  }

  private static boolean isQuoted(String path) {
    return path.length() > 2 && path.startsWith("\"") && path.endsWith("\"");
  }
}
