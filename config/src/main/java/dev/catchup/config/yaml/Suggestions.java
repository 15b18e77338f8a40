package dev.catchup.config.yaml;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeSet;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Suggests the intended name for a misspelled one. */
public final class Suggestions {
  private static final int MAX_LISTED_NAME_COUNT = 20;
  private static final LevenshteinDistance EDIT_DISTANCE = new LevenshteinDistance(2);

  private Suggestions() {}

  /** Describes {@code name}, which is of a {@code kind} such as "key" or "view". */
  public static String describeUnknownName(
      String kind, String name, Collection<String> knownNames) {
    String description = "unknown " + kind + " '" + name + "'";
    Optional<String> similarName = findSimilarName(name, knownNames);
    if (similarName.isPresent()) {
      return description + "; did you mean '" + similarName.get() + "'?";
    }
    return knownNames.isEmpty() || knownNames.size() > MAX_LISTED_NAME_COUNT
        ? description
        : description + "; expected one of: " + String.join(", ", new TreeSet<>(knownNames));
  }

  public static Optional<String> findSimilarName(String name, Collection<String> candidates) {
    return candidates.stream()
        .filter(candidate -> computeDistance(name, candidate) >= 0)
        .min(Comparator.comparingInt(candidate -> computeDistance(name, candidate)));
  }

  /** Returns -1 above the threshold of {@link #EDIT_DISTANCE}. */
  private static int computeDistance(String left, String right) {
    return EDIT_DISTANCE.apply(normalizeName(left), normalizeName(right));
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[-_. ]", "");
  }
}
