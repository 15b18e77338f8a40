package dev.catchup.config.yaml;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds characters from web pages and word processors that look like YAML syntax, but are text. */
public final class LookalikeCharacters {
  private static final Pattern SPACE = Pattern.compile("[\\p{Zs}\\u200B&&[^ ]]");
  private static final Pattern QUOTE = Pattern.compile("[\\u2018-\\u201F]");
  private static final Pattern LEADING_QUOTE = Pattern.compile("^" + QUOTE.pattern());

  private LookalikeCharacters() {}

  /** Describes the first such character of a scalar that is written without quotes. */
  static Optional<String> findInPlainScalar(String text) {
    return findCharacter(SPACE, text).or(() -> findCharacter(LEADING_QUOTE, text));
  }

  /** Describes the first such character of an expression that does not compile. */
  public static Optional<String> findInExpression(String text) {
    return findCharacter(SPACE, text).or(() -> findCharacter(QUOTE, text));
  }

  /** Describes the first such space of a file; the parser often fails only on a later line. */
  static Optional<String> findInLines(List<String> lines) {
    for (int index = 0; index < lines.size(); index++) {
      Optional<String> description = findCharacter(SPACE, lines.get(index));
      if (description.isPresent()) {
        return Optional.of("line " + (index + 1) + " has " + description.get());
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findCharacter(Pattern pattern, String text) {
    return pattern
        .matcher(text)
        .results()
        .findFirst()
        .map(match -> match.group().codePointAt(0))
        .map(codePoint -> "U+%04X (%s)".formatted(codePoint, Character.getName(codePoint)));
  }
}
