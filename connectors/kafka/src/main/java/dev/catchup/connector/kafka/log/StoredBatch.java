package dev.catchup.connector.kafka.log;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.stream.IntStream;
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

  private static final int HEADER_SIZE = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final int CRC_INDEX = DefaultRecordBatch.CRC_OFFSET;
  private static final int MAGIC_INDEX = CRC_INDEX - 1;

  private final RecordBatch batch;

  /** The indexes of the damaged bytes in the batch; null if it is intact. */
  private final @Nullable BitSet damagedIndexes;

  private StoredBatch(RecordBatch batch, @Nullable BitSet damagedIndexes) {
    this.batch = batch;
    this.damagedIndexes = damagedIndexes;
  }

  /** Returns null if the CRC shows more than one flipped bit, so that no record can be trusted. */
  static @Nullable StoredBatch parseBatch(ByteBuffer bytes, OtherReplicas otherReplicas) {
    byte magic = bytes.get(MAGIC_INDEX);
    if (magic >= 0 && magic <= RecordBatch.CURRENT_MAGIC_VALUE) {
      RecordBatch batch = wrapBatch(bytes);
      if (batch != null && batch.isValid()) {
        return new StoredBatch(batch, null);
      }
    }
    return bytes.remaining() < HEADER_SIZE ? null : correctBatch(bytes, otherReplicas);
  }

  long getNextOffset() {
    return batch.nextOffset();
  }

  boolean isDamaged() {
    return damagedIndexes != null;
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
    boolean isAllDamaged = hasDamageIn(0, HEADER_SIZE) || (isDamaged() && batch.isCompressed());
    try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
      for (int startIndex = HEADER_SIZE; records.hasNext(); ) {
        Record record = records.next();
        int endIndex = startIndex + record.sizeInBytes();
        consumer.acceptRecord(record, isAllDamaged || hasDamageIn(startIndex, endIndex));
        startIndex = endIndex;
      }
    } catch (KafkaException e) {
      throw new IOException("cannot decode the batch that ends at offset " + batch.lastOffset(), e);
    }
  }

  private boolean hasDamageIn(int startIndex, int endIndex) {
    return damagedIndexes != null && damagedIndexes.previousSetBit(endIndex - 1) >= startIndex;
  }

  private static @Nullable StoredBatch correctBatch(ByteBuffer bytes, OtherReplicas otherReplicas) {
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
    if (batch == null) {
      return null;
    }
    // Three or more flipped bits can have the syndrome of another one.
    ByteBuffer original = damagedIndex == CRC_INDEX ? null : otherReplicas.findOriginal(batch);
    BitSet damagedIndexes = new BitSet();
    if (original == null) {
      damagedIndexes.set(damagedIndex);
      return new StoredBatch(batch, damagedIndexes);
    }
    IntStream.range(MAGIC_INDEX, bytes.limit())
        .filter(index -> bytes.get(index) != original.get(index))
        .forEach(damagedIndexes::set);
    return new StoredBatch(requireNonNull(wrapBatch(original)), damagedIndexes);
  }

  private static @Nullable RecordBatch wrapBatch(ByteBuffer bytes) {
    try {
      return MemoryRecords.readableRecords(bytes).firstBatch();
    } catch (KafkaException _) {
      return null;
    }
  }
}
