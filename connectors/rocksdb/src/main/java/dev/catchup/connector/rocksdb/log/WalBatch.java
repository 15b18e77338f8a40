package dev.catchup.connector.rocksdb.log;

import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.key.KeyRange;
import java.io.IOException;

/**
 * One write batch of the WAL (db/write_batch.cc).
 *
 * @param sequence the sequence number of the first operation; each operation consumes one
 */
public record WalBatch(long sequence, long operationCount, ByteDecoder operations) {
  /** Receives the operations on the default column family. */
  public interface Handler {
    default void putKey(long sequence, Bytes key, Bytes value) {}

    default void deleteKey(long sequence, Bytes key) {}

    default void deleteRange(long sequence, KeyRange range) {}

    /** States that the value of {@code key} changed in a way that only the engine can evaluate. */
    default void invalidateKey(long sequence, Bytes key) {}
  }

  private static final Handler IGNORING_HANDLER = new Handler() {};

  private static final int DELETE = 0x00;
  private static final int PUT = 0x01;
  private static final int MERGE = 0x02;
  private static final int LOG_DATA = 0x03;
  private static final int FAMILY_DELETE = 0x04;
  private static final int FAMILY_PUT = 0x05;
  private static final int FAMILY_MERGE = 0x06;
  private static final int SINGLE_DELETE = 0x07;
  private static final int FAMILY_SINGLE_DELETE = 0x08;
  private static final int NO_OPERATION = 0x0d;
  private static final int FAMILY_DELETE_RANGE = 0x0e;
  private static final int DELETE_RANGE = 0x0f;
  private static final int PUT_ENTITY = 0x16;
  private static final int FAMILY_PUT_ENTITY = 0x17;
  private static final int TIMED_PUT = 0x18;
  private static final int FAMILY_TIMED_PUT = 0x19;

  public static WalBatch parse(Bytes record) throws IOException {
    ByteDecoder decoder = new ByteDecoder(record);
    return new WalBatch(decoder.readFixed(Long.BYTES), decoder.readFixed(Integer.BYTES), decoder);
  }

  /**
   * Passes the operations to {@code handler}; may be called once.
   *
   * @return whether any was on the default column family
   */
  public boolean decodeOperations(Handler handler) throws IOException {
    return decodeOperations(handler, () -> {});
  }

  /** Also runs {@code singleDeleteListener} for each SingleDelete on the default column family. */
  boolean decodeOperations(Handler handler, Runnable singleDeleteListener) throws IOException {
    boolean usesDefaultFamily = false;
    long nextSequence = sequence;
    while (operations.hasRemaining()) {
      int tag = operations.readByte();
      if (tag == LOG_DATA) {
        operations.readLengthPrefixed();
      } else if (tag != NO_OPERATION) {
        boolean isDefaultFamily = !hasColumnFamily(tag) || operations.readVarint() == 0;
        decodeOperation(tag, nextSequence++, isDefaultFamily ? handler : IGNORING_HANDLER);
        usesDefaultFamily |= isDefaultFamily;
        if (tag == SINGLE_DELETE) {
          singleDeleteListener.run();
        }
      }
    }
    return usesDefaultFamily;
  }

  private void decodeOperation(int tag, long operationSequence, Handler handler)
      throws IOException {
    switch (tag) {
      case PUT, FAMILY_PUT -> handler.putKey(operationSequence, readSlice(), readSlice());
      case DELETE, FAMILY_DELETE, SINGLE_DELETE, FAMILY_SINGLE_DELETE ->
          handler.deleteKey(operationSequence, readSlice());
      case DELETE_RANGE, FAMILY_DELETE_RANGE ->
          handler.deleteRange(
              operationSequence, new KeyRange(readSlice().toArray(), readSlice().toArray()));
      case MERGE, FAMILY_MERGE, PUT_ENTITY, FAMILY_PUT_ENTITY, TIMED_PUT, FAMILY_TIMED_PUT -> {
        handler.invalidateKey(operationSequence, readSlice());
        readSlice();
      }
      default ->
          throw new IOException(
              "WAL has an unsupported operation, such as a two-phase commit: tag=%d, sequence=%d"
                  .formatted(tag, operationSequence));
    }
  }

  private Bytes readSlice() throws IOException {
    return operations.readLengthPrefixed();
  }

  private static boolean hasColumnFamily(int tag) {
    return switch (tag) {
      case FAMILY_DELETE, FAMILY_PUT, FAMILY_MERGE, FAMILY_SINGLE_DELETE -> true;
      case FAMILY_DELETE_RANGE, FAMILY_PUT_ENTITY, FAMILY_TIMED_PUT -> true;
      default -> false;
    };
  }
}
