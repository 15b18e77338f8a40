package dev.catchup.connector.support.value;

import dev.catchup.spi.KeyId;
import dev.catchup.spi.OversizedValue;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyCondition;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The rows of a copy that have an {@link OversizedValue}. Their values may be longer than the
 * source's only by their type, so their hashes prove no damage.
 */
public final class OversizedRows {
  /** Whitespace that follows such a row's document, and spares {@link #putRow} a search. */
  public static final char DOCUMENT_END = '\n';

  private final Map<KeyId, KeyId> keysByRowId = new ConcurrentHashMap<>();

  /** Returns the indexes of the largest values, without which a row is within its limit. */
  public static BitSet selectValues(int valueCount, IntToLongFunction lengths) {
    BitSet indexes = new BitSet(0);
    long byteCount = 0;
    for (int index = 0; index < valueCount; index++) {
      byteCount += lengths.applyAsLong(index);
    }
    while (byteCount > OversizedValue.MAX_ROW_BYTE_COUNT) {
      int largest =
          IntStream.range(0, valueCount)
              .filter(index -> !indexes.get(index))
              .boxed()
              .max(Comparator.comparingLong(lengths::applyAsLong))
              .orElseThrow();
      indexes.set(largest);
      byteCount -= lengths.applyAsLong(largest);
    }
    return indexes;
  }

  public void putRow(KeyId rowId, KeyId key, byte[] document) {
    if (document[document.length - 1] == DOCUMENT_END) {
      keysByRowId.put(rowId, key);
    } else {
      removeRow(rowId);
    }
  }

  public void removeRow(KeyId rowId) {
    if (!isEmpty()) {
      keysByRowId.remove(rowId);
    }
  }

  public void clear() {
    keysByRowId.clear();
  }

  public boolean isEmpty() {
    return keysByRowId.isEmpty();
  }

  public void addCondition(CopyBatch.Shard shard) {
    if (!isEmpty()) {
      shard.addCondition(
          new CopyCondition.InconclusiveRows(keysByRowId::containsValue, OversizedValue.DETAIL));
    }
  }
}
