package dev.catchup.connector.rocksdb.table;

import dev.catchup.connector.rocksdb.key.KeyRange;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractRocksIterator;
import org.rocksdb.RocksDBException;

/**
 * Iterates over a key range and steps over damaged blocks.
 *
 * <p>The engine does not expose block boundaries, but a seek fails exactly when it needs a damaged
 * block. The end of the damage is therefore found by a search over keys, read as numbers.
 */
final class RangeReader<T extends AbstractRocksIterator<?>> {
  /** How many bytes longer than the last readable key a block boundary may be. */
  private static final int EXTRA_KEY_LENGTH = 64;

  /** The distance between keys without extra bytes, where nearly every block boundary lies. */
  private static final BigInteger GRID_STEP = BigInteger.ONE.shiftLeft(8 * EXTRA_KEY_LENGTH);

  /** The resolution at which readable blocks between two damaged ones are searched. */
  private static final int PROBE_COUNT = 256;

  /** Each seek gets a new iterator: one that failed can report success for the same block. */
  private final Supplier<T> iteratorFactory;

  private final Function<T, byte[]> keyGetter;

  RangeReader(Supplier<T> iteratorFactory, Function<T, byte[]> keyGetter) {
    this.iteratorFactory = iteratorFactory;
    this.keyGetter = keyGetter;
  }

  /**
   * Passes each readable key of {@code range}, and the iterator that is at it, to {@code visitor}.
   *
   * @return the ranges that were skipped
   */
  List<KeyRange> readRange(KeyRange range, BiConsumer<byte[], T> visitor) throws IOException {
    List<KeyRange> skippedRanges = new ArrayList<>();
    byte[] start = range.getStart();
    while (Arrays.compareUnsigned(start, range.getEnd()) < 0) {
      byte[] damageStart = readUntilDamage(start, range.getEnd(), visitor);
      if (damageStart == null) {
        break;
      }
      start = findDamageEnd(damageStart, range.getEnd());
      skippedRanges.add(new KeyRange(damageStart, start));
    }
    return skippedRanges;
  }

  /** Returns the lowest key that could not be read, or null if {@code end} was reached. */
  private byte @Nullable [] readUntilDamage(byte[] start, byte[] end, BiConsumer<byte[], T> visitor)
      throws IOException {
    try (T iterator = iteratorFactory.get()) {
      byte[] lastKey = null;
      for (iterator.seek(start); iterator.isValid(); iterator.next()) {
        lastKey = keyGetter.apply(iterator);
        if (Arrays.compareUnsigned(lastKey, end) >= 0) {
          return null;
        }
        visitor.accept(lastKey, iterator);
      }
      if (isIntact(iterator)) {
        return null;
      }
      return lastKey == null ? start : KeyRange.computeSuccessor(lastKey);
    }
  }

  /** Returns the lowest key after {@code start} to which a seek succeeds, or {@code end}. */
  private byte[] findDamageEnd(byte[] start, byte[] end) throws IOException {
    int length = Math.max(start.length, end.length) + EXTRA_KEY_LENGTH;
    BigInteger origin = encodeKey(start, length);
    BigInteger limit = encodeKey(end, length);
    BigInteger distance =
        canSeek(origin.add(GRID_STEP).min(limit), length) ? BigInteger.ONE : GRID_STEP;
    while (origin.add(distance).compareTo(limit) < 0 && !canSeek(origin.add(distance), length)) {
      distance = distance.shiftLeft(1);
    }
    BigInteger high = origin.add(distance).min(limit);
    BigInteger step = high.subtract(origin).divide(BigInteger.valueOf(PROBE_COUNT));
    step = step.max(BigInteger.ONE);
    BigInteger low = origin;
    while (low.add(step).compareTo(high) < 0 && !canSeek(low.add(step), length)) {
      low = low.add(step);
    }
    high = bisectKeys(low, low.add(step).min(high), GRID_STEP, length);
    if (canSeek(high.subtract(BigInteger.ONE), length)) {
      high = bisectKeys(low, high, BigInteger.ONE, length);
    }
    return high.equals(limit) ? end : decodeKey(high, length);
  }

  /**
   * Lowers {@code high} to the lowest multiple of {@code unit} above {@code low} that is readable.
   */
  private BigInteger bisectKeys(BigInteger low, BigInteger high, BigInteger unit, int length)
      throws IOException {
    while (true) {
      BigInteger first = low.divide(unit).add(BigInteger.ONE);
      BigInteger last = high.subtract(BigInteger.ONE).divide(unit);
      if (first.compareTo(last) > 0) {
        return high;
      }
      BigInteger middle = first.add(last).shiftRight(1).multiply(unit);
      if (canSeek(middle, length)) {
        high = middle;
      } else {
        low = middle;
      }
    }
  }

  private boolean canSeek(BigInteger key, int length) throws IOException {
    try (T iterator = iteratorFactory.get()) {
      iterator.seek(decodeKey(key, length));
      return isIntact(iterator);
    }
  }

  private boolean isIntact(T iterator) throws IOException {
    try {
      iterator.status();
      return true;
    } catch (RocksDBException e) {
      EngineErrors.requireDamage(e);
      return false;
    }
  }

  private static BigInteger encodeKey(byte[] key, int length) {
    return new BigInteger(1, Arrays.copyOf(key, length));
  }

  private static byte[] decodeKey(BigInteger number, int length) {
    // The extra bit makes the array exactly one byte longer than the key.
    byte[] digits = number.setBit(8 * length).toByteArray();
    return Arrays.copyOfRange(digits, 1, digits.length);
  }
}
