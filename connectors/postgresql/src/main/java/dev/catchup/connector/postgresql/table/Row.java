package dev.catchup.connector.postgresql.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.connector.support.key.CompositeKeys;
import dev.catchup.connector.support.value.OversizedRows;
import dev.catchup.spi.OversizedValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The UTF-8 text form of each column of a {@link TableSchema}; null stands for SQL NULL. */
public final class Row {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /**
   * Stands for any value above the limit of a row. No text has a zero byte, and it is long enough
   * to count as a TOAST value.
   */
  private static final byte[] OVERSIZED_VALUE = new byte[4096];

  private final TableSchema schema;
  private final byte[] @Nullable [] values;

  /** The columns that the feed omitted: unchanged TOAST values, and unpublished generated ones. */
  private final BitSet omittedIndexes = new BitSet(0);

  /** In a multiset, the number of this row among the equal ones, and the hash of its values. */
  private int ordinal = 1;

  private @Nullable String valueHash;

  /** Each column has its initial value. */
  public Row(TableSchema schema) {
    this.schema = schema;
    values = new byte[schema.columns().size()][];
    for (int index = 0; index < values.length; index++) {
      values[index] = getInitialValue(index);
    }
  }

  public static long hashBytes(byte[] bytes) {
    return HASHER.hashBytesToLong(bytes);
  }

  public TableSchema getSchema() {
    return schema;
  }

  public int getColumnCount() {
    return values.length;
  }

  public Column getColumn(int index) {
    return schema.columns().get(index);
  }

  public byte @Nullable [] getValue(int index) {
    return values[index];
  }

  public void setValue(int index, byte @Nullable [] value) {
    if (value != null && isDiscarded(index, value.length)) {
      values[index] = OVERSIZED_VALUE;
    } else {
      values[index] = value == null ? null : RowForm.escapeBytes(value);
    }
    omittedIndexes.clear(index);
  }

  /** Like {@link #setValue}, without a copy of a value that is discarded. */
  public void copyValue(int index, ByteBuffer message, int length) {
    byte[] value = OVERSIZED_VALUE;
    if (!isDiscarded(index, length)) {
      value = new byte[length];
      message.get(message.position(), value);
    }
    setValue(index, value);
  }

  /** States that the value alone exceeds the limit of a row. */
  void discardValue(int index) {
    setValue(index, OVERSIZED_VALUE);
  }

  BitSet findOversizedIndexes() {
    return OversizedRows.selectValues(
        values.length,
        index -> {
          byte[] value = values[index];
          boolean isDiscarded = value != null && value.length > 0 && value[0] == 0;
          return isDiscarded ? Integer.MAX_VALUE : countBytes(index);
        });
  }

  public void markOmitted(int index) {
    values[index] = null;
    omittedIndexes.set(index);
  }

  public void setOrdinal(int newOrdinal) {
    ordinal = newOrdinal;
  }

  public boolean isOmitted(int index) {
    return omittedIndexes.get(index);
  }

  public int[] listOmittedIndexes() {
    return omittedIndexes.stream().toArray();
  }

  public boolean isComplete() {
    return omittedIndexes.isEmpty();
  }

  public long countBytes() {
    long byteCount = 0;
    for (int index = 0; index < values.length; index++) {
      byteCount += countBytes(index);
    }
    return byteCount;
  }

  /** Omits initial values, so that adding a column changes no hash. */
  public long computeHash() {
    long hash = 0;
    for (int index = 0; index < values.length; index++) {
      byte[] value = values[index];
      if (!Arrays.equals(value, getInitialValue(index))) {
        long valueHash = value == null ? 0 : hashBytes(value);
        hash += HASHER.hashLongLongToLong(getColumn(index).number(), valueHash);
      }
    }
    return hash;
  }

  /** Returns this row with the columns of a later schema of its table. */
  @SuppressWarnings("ReferenceEquality") // The comparison only saves the work.
  public Row convertTo(TableSchema newSchema) {
    if (newSchema == schema) {
      return this;
    }
    List<Integer> numbers = schema.columns().stream().map(Column::number).toList();
    Row row = new Row(newSchema);
    row.ordinal = ordinal;
    for (int index = 0; index < row.values.length; index++) {
      int oldIndex = numbers.indexOf(row.getColumn(index).number());
      if (oldIndex >= 0) {
        row.values[index] = values[oldIndex];
        row.omittedIndexes.set(index, isOmitted(oldIndex));
      }
    }
    return row;
  }

  /** Returns the key in the source's form; see {@link CompositeKeys}. */
  public byte[] encodeKey() {
    if (schema.isMultiset()) {
      return RowHashKeys.formatKey(hashValues(), ordinal);
    }
    List<Integer> keyIndexes = schema.keyIndexes();
    return keyIndexes.size() == 1
        ? convertKeyValue(keyIndexes.getFirst())
        : CompositeKeys.joinValues(
            keyIndexes.stream().map(index -> new String(convertKeyValue(index), UTF_8)).toList());
  }

  /** Equal rows of a multiset have the same result. */
  public long hashKey() {
    return hashBytes(schema.isMultiset() ? RowHashKeys.formatKey(hashValues(), 1) : encodeKey());
  }

  /** Returns the key's values as the table stores them. */
  public List<String> listKeyValues() {
    return schema.keyIndexes().stream()
        .map(index -> new String(getKeyValue(index), UTF_8))
        .toList();
  }

  public boolean hasKey() {
    for (int index : schema.keyIndexes()) {
      if (schema.isMultiset() ? isOmitted(index) : values[index] == null) {
        return false;
      }
    }
    return true;
  }

  /** A table without a key names its rows by all their values. */
  private boolean isDiscarded(int index, int length) {
    return length > OversizedValue.MAX_ROW_BYTE_COUNT && !schema.keyIndexes().contains(index);
  }

  private int countBytes(int index) {
    byte[] value = values[index];
    return value == null ? 0 : value.length;
  }

  /** No value may change afterwards. */
  private String hashValues() {
    if (valueHash == null) {
      List<byte @Nullable []> keyValues = new ArrayList<>();
      schema.keyIndexes().forEach(index -> keyValues.add(values[index]));
      valueHash = new RowForm(schema.listKeyColumns()).hashRow(keyValues);
    }
    return valueHash;
  }

  private byte[] convertKeyValue(int index) {
    return getColumn(index).convertKeyValue(getKeyValue(index));
  }

  private byte[] getKeyValue(int index) {
    return requireNonNull(values[index], "a key column is null");
  }

  private byte @Nullable [] getInitialValue(int index) {
    String value = getColumn(index).initialValue();
    return value == null ? null : value.getBytes(UTF_8);
  }
}
