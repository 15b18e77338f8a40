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

  private static final int CAPACITY = 64;
  private static final Operation[] OPERATIONS = Operation.values();

  // Primitive columns, since storing a reference costs a write barrier and keeps its object alive.
  private final byte[] operations = new byte[CAPACITY];
  private final long[] rowIdHighs = new long[CAPACITY];
  private final long[] rowIdLows = new long[CAPACITY];
  private final long[] keyHighs = new long[CAPACITY];
  private final long[] keyLows = new long[CAPACITY];
  private final long[] positions = new long[CAPACITY];
  private final long[] rowHashes = new long[CAPACITY];
  private int size;

  /** Returns whether the batch is now full, and must be applied. */
  @SuppressWarnings("EnumOrdinal")
  public boolean addChange(
      Operation operation, KeyId rowId, KeyId key, long position, long rowHash) {
    operations[size] = (byte) operation.ordinal();
    rowIdHighs[size] = rowId.high();
    rowIdLows[size] = rowId.low();
    keyHighs[size] = key.high();
    keyLows[size] = key.low();
    positions[size] = position;
    rowHashes[size] = rowHash;
    return ++size == CAPACITY;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Applies the changes in order, and empties the batch. */
  public void applyTo(CopyIndex index) {
    index.prefetchKeys(rowIdHighs, keyHighs, size);
    for (int change = 0; change < size; change++) {
      KeyId key = new KeyId(keyHighs[change], keyLows[change]);
      switch (OPERATIONS[operations[change]]) {
        case PUT_RECORD -> index.putRecord(key, positions[change], rowHashes[change]);
        case DELETE_RECORD -> index.deleteRecord(key);
        case PUT_ROW -> index.putRow(getRowId(change), key, positions[change], rowHashes[change]);
        case DELETE_ROW -> index.deleteRow(getRowId(change));
        case PUT_KEYED_ROW ->
            index.putKeyedRow(getRowId(change), key, positions[change], rowHashes[change]);
        case DELETE_KEYED_ROW -> index.deleteKeyedRow(getRowId(change), key);
        case ADD_ROW -> index.addRow(key, positions[change], rowHashes[change]);
        case REMOVE_ROW -> index.removeRow(key, rowHashes[change]);
      }
    }
    size = 0;
  }

  private KeyId getRowId(int change) {
    return new KeyId(rowIdHighs[change], rowIdLows[change]);
  }
}
