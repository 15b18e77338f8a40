package dev.catchup.core.copy;

import dev.catchup.spi.KeyId;

/**
 * Changes on their way to a {@link CopyIndex}. Applied one at a time, between the hashing of rows,
 * each would wait for its own cache miss; a batch loads all of its slots first. Not thread-safe.
 */
public final class ChangeBatch {
  /** The methods of {@link CopyIndex} of the same names. */
  public enum Operation {
    PUT_RECORD,
    DELETE_RECORD,
    PUT_ROW,
    DELETE_ROW,
    PUT_KEYED_ROW,
    DELETE_KEYED_ROW,
    ADD_ROW,
    REMOVE_ROW
  }

  /** Stands for the row ID or the key of an operation that has none. */
  public static final KeyId NO_ID = new KeyId(0, 0);

  private static final int CAPACITY = 32;

  private final Operation[] operations = new Operation[CAPACITY];
  private final KeyId[] rowIds = new KeyId[CAPACITY];
  private final KeyId[] keys = new KeyId[CAPACITY];
  private final long[] positions = new long[CAPACITY];
  private final long[] rowHashes = new long[CAPACITY];
  private int size;

  /** Returns whether the batch is now full, and must be applied. */
  public boolean addChange(
      Operation operation, KeyId rowId, KeyId key, long position, long rowHash) {
    operations[size] = operation;
    rowIds[size] = rowId;
    keys[size] = key;
    positions[size] = position;
    rowHashes[size] = rowHash;
    return ++size == CAPACITY;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Applies the changes in order, and empties the batch. */
  public void applyTo(CopyIndex index) {
    for (int change = 0; change < size; change++) {
      index.prefetchSlots(rowIds[change].high(), keys[change].high());
    }
    for (int change = 0; change < size; change++) {
      KeyId key = keys[change];
      switch (operations[change]) {
        case PUT_RECORD -> index.putRecord(key, positions[change], rowHashes[change]);
        case DELETE_RECORD -> index.deleteRecord(key);
        case PUT_ROW -> index.putRow(rowIds[change], key, positions[change], rowHashes[change]);
        case DELETE_ROW -> index.deleteRow(rowIds[change]);
        case PUT_KEYED_ROW ->
            index.putKeyedRow(rowIds[change], key, positions[change], rowHashes[change]);
        case DELETE_KEYED_ROW -> index.deleteKeyedRow(rowIds[change], key);
        case ADD_ROW -> index.addRow(key, positions[change], rowHashes[change]);
        case REMOVE_ROW -> index.removeRow(key, rowHashes[change]);
      }
    }
    size = 0;
  }
}
