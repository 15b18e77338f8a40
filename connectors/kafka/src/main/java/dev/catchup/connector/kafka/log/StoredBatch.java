package dev.catchup.connector.kafka.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/** A batch in a segment file. One with a flipped bit is decoded from a corrected copy. */
final class StoredBatch {
  interface RecordConsumer {
    void acceptRecord(Record record, boolean isDamaged) throws IOException;
  }

  private static final int INTACT = -1;
  private static final int HEADER_SIZE = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final int CRC_INDEX = DefaultRecordBatch.CRC_OFFSET;
  private static final int MAGIC_INDEX = CRC_INDEX - 1;

  private final RecordBatch batch;

  /** The index of the damaged byte in the batch, or {@link #INTACT}. */
  private final int damagedIndex;

  private StoredBatch(RecordBatch batch, int damagedIndex) {
    this.batch = batch;
    this.damagedIndex = damagedIndex;
  }

  /** Returns null if the damage is more than one bit, so that no record can be trusted. */
  static @Nullable StoredBatch parseBatch(ByteBuffer bytes) {
    byte magic = bytes.get(MAGIC_INDEX);
    if (magic >= 0 && magic <= RecordBatch.CURRENT_MAGIC_VALUE) {
      RecordBatch batch = wrapBatch(bytes);
      if (batch != null && batch.isValid()) {
        return new StoredBatch(batch, INTACT);
      }
    }
    return bytes.remaining() < HEADER_SIZE ? null : correctBatch(bytes);
  }

  long getNextOffset() {
    return batch.nextOffset();
  }

  boolean isDamaged() {
    return damagedIndex != INTACT;
  }

  long getProducerId() {
    return batch.producerId();
  }

  boolean isControlBatch() {
    return batch.isControlBatch();
  }

  /** The cleaner may keep an empty batch of a transaction whose marker it has removed. */
  boolean needsMarker() {
    return batch.isTransactional() && !Integer.valueOf(0).equals(batch.countOrNull());
  }

  /** Damage to the header, or to compressed data, counts against every record. */
  void readRecords(RecordConsumer consumer) throws IOException {
    boolean isAllDamaged =
        damagedIndex != INTACT && (damagedIndex < HEADER_SIZE || batch.isCompressed());
    try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
      for (int startIndex = HEADER_SIZE; records.hasNext(); ) {
        Record record = records.next();
        int endIndex = startIndex + record.sizeInBytes();
        consumer.acceptRecord(
            record, isAllDamaged || (startIndex <= damagedIndex && damagedIndex < endIndex));
        startIndex = endIndex;
      }
    } catch (KafkaException e) {
      throw new IOException("cannot decode the batch that ends at offset " + batch.lastOffset(), e);
    }
  }

  private static @Nullable StoredBatch correctBatch(ByteBuffer bytes) {
    ByteBuffer copy = ByteBuffer.wrap(Utils.toArray(bytes));
    copy.put(MAGIC_INDEX, RecordBatch.CURRENT_MAGIC_VALUE);
    int dataIndex = CRC_INDEX + Integer.BYTES;
    ByteBuffer data = copy.slice(dataIndex, copy.limit() - dataIndex);
    int syndrome = BitErrors.computeSyndrome(data, copy.getInt(CRC_INDEX));
    // At most one bit of the syndrome is set if the damage is in the version or the CRC itself.
    int damagedIndex = CRC_INDEX;
    if (Integer.bitCount(syndrome) > 1) {
      OptionalLong bit = BitErrors.findFlippedBit(syndrome, data.remaining());
      if (bit.isEmpty()) {
        return null;
      }
      damagedIndex = dataIndex + (int) (bit.getAsLong() / Byte.SIZE);
      copy.array()[damagedIndex] ^= (byte) (1 << (bit.getAsLong() % Byte.SIZE));
    }
    RecordBatch batch = wrapBatch(copy);
    return batch == null ? null : new StoredBatch(batch, damagedIndex);
  }

  private static @Nullable RecordBatch wrapBatch(ByteBuffer bytes) {
    try {
      return MemoryRecords.readableRecords(bytes).firstBatch();
    } catch (KafkaException _) {
      return null;
    }
  }
}
