package dev.catchup.core.explain;

import dev.catchup.spi.RowFields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The differences between the rows that a view should hold for one record and those that it holds.
 *
 * @param uncomparedNames the members of either side that the view does not compare
 */
public record FieldComparison(
    SortedMap<String, Difference> differencesByName,
    SortedSet<String> uncomparedNames,
    int expectedRowCount,
    int storedRowCount) {
  /** How the copy's field differs. The API shows the name in lower case. */
  public enum Difference {
    VALUE,
    ABSENT,
    UNEXPECTED
  }

  /** Compares the rows that have no equal on the other side. A missing row names no field. */
  public static FieldComparison compareRows(List<RowFields> expected, List<RowFields> stored) {
    List<Map<String, Long>> onlyExpected = subtractRows(expected, stored);
    List<Map<String, Long>> onlyStored = subtractRows(stored, expected);
    SortedMap<String, Difference> differences = new TreeMap<>();
    if (!onlyExpected.isEmpty() && !onlyStored.isEmpty()) {
      Map<String, Set<Long>> expectedHashes = groupHashes(onlyExpected);
      Map<String, Set<Long>> storedHashes = groupHashes(onlyStored);
      storedHashes.keySet().forEach(name -> differences.put(name, Difference.UNEXPECTED));
      expectedHashes.forEach(
          (name, hashes) ->
              differences.put(
                  name, storedHashes.containsKey(name) ? Difference.VALUE : Difference.ABSENT));
      // If the rows have only exchanged values, each field with several values may be wrong.
      boolean areValuesExchanged = expectedHashes.equals(storedHashes);
      expectedHashes.forEach(
          (name, hashes) -> {
            if (areValuesExchanged
                ? hashes.size() == 1
                : Objects.equals(hashes, storedHashes.get(name))) {
              differences.remove(name);
            }
          });
    }
    SortedSet<String> uncomparedNames =
        Stream.concat(expected.stream(), stored.stream())
            .flatMap(row -> row.uncomparedNames().stream())
            .collect(Collectors.toCollection(TreeSet::new));
    return new FieldComparison(differences, uncomparedNames, expected.size(), stored.size());
  }

  private static List<Map<String, Long>> subtractRows(
      List<RowFields> rows, List<RowFields> others) {
    Map<Map<String, Long>, Integer> counts = new HashMap<>();
    rows.forEach(row -> counts.merge(row.hashesByName(), 1, Integer::sum));
    others.forEach(row -> counts.merge(row.hashesByName(), -1, Integer::sum));
    List<Map<String, Long>> remainder = new ArrayList<>();
    counts.forEach((row, count) -> remainder.addAll(Collections.nCopies(Math.max(0, count), row)));
    return remainder;
  }

  private static Map<String, Set<Long>> groupHashes(List<Map<String, Long>> rows) {
    return rows.stream()
        .flatMap(row -> row.entrySet().stream())
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toSet())));
  }
}
