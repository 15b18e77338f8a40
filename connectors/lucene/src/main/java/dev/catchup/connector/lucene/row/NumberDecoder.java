package dev.catchup.connector.lucene.row;

import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Field;
import dev.catchup.spi.FieldType;
import dev.catchup.spi.RowHasher;
import org.apache.lucene.util.NumericUtils;

/**
 * Hashes the numbers of one field in one segment. An index does not record whether their bits are
 * an integer, a float or a double, so the declared type decides, where it fits those bits.
 */
final class NumberDecoder {
  private final RowHasher hasher;
  private final int fieldIndex;
  private final Field field;
  private boolean hasNarrowValue;
  private boolean hasWideValue;

  NumberDecoder(RowHasher hasher, int fieldIndex) {
    this.hasher = hasher;
    this.fieldIndex = fieldIndex;
    field = hasher.getFields().get(fieldIndex);
  }

  /** Hashes the encoding of points and of sorted numeric doc values. */
  long hashSortableBits(long bits) {
    return hashBits(
        bits, NumericUtils.sortableIntToFloat((int) bits), NumericUtils.sortableLongToDouble(bits));
  }

  /** Hashes the encoding of {@code FloatDocValuesField} and {@code DoubleDocValuesField}. */
  long hashRawBits(long bits) {
    return hashBits(bits, Float.intBitsToFloat((int) bits), Double.longBitsToDouble(bits));
  }

  long hashStoredNumber(Number number) {
    if (number instanceof Double || number instanceof Float) {
      hasNarrowValue |= number instanceof Float;
      hasWideValue |= number instanceof Double;
      return hasher.hashDouble(fieldIndex, number.doubleValue());
    }
    return hasher.hashLong(fieldIndex, number.longValue());
  }

  /** Fails if the declared type would make the intact values so far differ from the source's. */
  void checkDeclaredType() throws ConfigurationMismatchException {
    if (field.type() == FieldType.DECIMAL && (hasNarrowValue || hasWideValue)) {
      throw new ConfigurationMismatchException(
          "field '%s' has the type decimal, but the index holds binary numbers; declare it as integer, float or double, whichever the writer indexes"
              .formatted(field.name()));
    }
    if (field.type() == FieldType.DOUBLE
        && !hasher.isSinglePrecision(fieldIndex)
        && hasNarrowValue
        && !hasWideValue) {
      throw new ConfigurationMismatchException(
          "field '%s' has the type double, but the index holds 32-bit values; declare it as float, or as integer if the writer indexes integers"
              .formatted(field.name()));
    }
  }

  /** A double whose bits fit an int is subnormal or NaN, so such bits are taken for a float's. */
  private long hashBits(long bits, float floatValue, double doubleValue) {
    boolean isNarrow = bits == (int) bits;
    // These are the bits of zero in every type, and of negative zero.
    hasNarrowValue |= isNarrow && bits != 0 && bits != -1;
    hasWideValue |= !isNarrow;
    if (field.type() != FieldType.DOUBLE) {
      return hasher.hashLong(fieldIndex, bits);
    }
    return hasher.hashDouble(
        fieldIndex, isNarrow && hasher.isSinglePrecision(fieldIndex) ? floatValue : doubleValue);
  }
}
