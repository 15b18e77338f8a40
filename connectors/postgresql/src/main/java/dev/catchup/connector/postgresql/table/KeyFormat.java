package dev.catchup.connector.postgresql.table;

import dev.catchup.spi.CompositeKeys;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The key of a row; see {@link CompositeKeys}. */
public final class KeyFormat {
  private KeyFormat() {}

  public static byte[] joinValues(List<String> values) {
    return CompositeKeys.joinValues(values);
  }

  /** Returns the values of {@code key} by column name; none if it has another number of values. */
  public static Map<String, String> nameValues(String key, List<String> columnNames) {
    List<String> values = splitKey(key, columnNames.size());
    Map<String, String> valuesByName = new LinkedHashMap<>();
    for (int index = 0; values.size() == columnNames.size() && index < values.size(); index++) {
      valuesByName.put(columnNames.get(index), values.get(index));
    }
    return valuesByName;
  }

  /** The result has another size than {@code columnCount} if {@code key} does not fit. */
  public static List<String> splitKey(String key, int columnCount) {
    return CompositeKeys.splitKey(key, columnCount);
  }
}
