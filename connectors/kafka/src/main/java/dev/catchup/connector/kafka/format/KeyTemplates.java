package dev.catchup.connector.kafka.format;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Reverses the option {@code key_template}. */
final class KeyTemplates {
  static final Pattern TEMPLATE_COLUMN = Pattern.compile("\\{([^{}]+)}");

  private KeyTemplates() {}

  /**
   * Returns no columns if {@code id} does not fit {@code template}, or has a separator in a value.
   */
  static Map<String, String> splitKey(String template, String id) {
    List<String> names =
        TEMPLATE_COLUMN.matcher(template).results().map(column -> column.group(1)).toList();
    List<String> literals = List.of(TEMPLATE_COLUMN.split(template, -1));
    int start = literals.getFirst().length();
    int end = id.length() - literals.getLast().length();
    if (start > end || !id.startsWith(literals.getFirst()) || !id.endsWith(literals.getLast())) {
      return Map.of();
    }
    Map<String, String> columns = new LinkedHashMap<>();
    String rest = id.substring(start, end);
    // From the right, each separator must be found where it is found from the left.
    int[] rightIndexes = new int[names.size()];
    for (int index = names.size() - 1, limit = rest.length(); index > 0; index--) {
      limit = rest.lastIndexOf(literals.get(index), limit - literals.get(index).length());
      rightIndexes[index] = limit;
    }
    int valueStart = 0;
    for (int index = 1; index < names.size(); index++) {
      int valueEnd = rest.indexOf(literals.get(index), valueStart);
      if (valueEnd < 0 || valueEnd != rightIndexes[index]) {
        return Map.of();
      }
      columns.put(names.get(index - 1), rest.substring(valueStart, valueEnd));
      valueStart = valueEnd + literals.get(index).length();
    }
    columns.put(names.getLast(), rest.substring(valueStart));
    return columns;
  }
}
