package dev.catchup.connector.postgresql.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The UTF-8 text form of each column of a {@link TableSchema}; null stands for SQL NULL. */
public final class Row {
  private final byte[] @Nullable [] values;

  /** The columns whose TOAST value an update did not change, and the feed therefore omitted. */
  private @Nullable BitSet omittedIndexes;

  public Row(int columnCount) {
    values = new byte[columnCount][];
  }

  public int getColumnCount() {
    return values.length;
  }

  public byte @Nullable [] getValue(int index) {
    return values[index];
  }

  public void setValue(int index, byte @Nullable [] value) {
    values[index] = value;
    if (omittedIndexes != null) {
      omittedIndexes.clear(index);
    }
  }

  public void markOmitted(int index) {
    if (omittedIndexes == null) {
      omittedIndexes = new BitSet();
    }
    omittedIndexes.set(index);
  }

  public boolean isOmitted(int index) {
    return omittedIndexes != null && omittedIndexes.get(index);
  }

  public boolean isComplete() {
    return omittedIndexes == null || omittedIndexes.isEmpty();
  }

  /**
   * Returns the value of a single key column. The values of several are joined by commas, with a
   * backslash before each comma and backslash that they contain.
   */
  public byte[] encodeKey(List<Integer> keyIndexes) {
    if (keyIndexes.size() == 1) {
      return getKeyValue(keyIndexes.getFirst());
    }
    return keyIndexes.stream()
        .map(index -> new String(getKeyValue(index), UTF_8))
        .map(text -> text.replace("\\", "\\\\").replace(",", "\\,"))
        .collect(Collectors.joining(","))
        .getBytes(UTF_8);
  }

  public byte[] getKeyValue(int index) {
    return requireNonNull(values[index], "a key column is null");
  }
}
