package dev.catchup.connector.kafka.log;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** A batch in a segment file. One with a flipped bit is decoded from a corrected copy. */
final class StoredBatch {
  interface RecordConsumer {
    /**
     * {@code storedValue} is null unless only the source can tell whether that value is damaged.
     */
    void acceptRecord(Record record, boolean isDamaged, byte @Nullable [] storedValue)
        throws IOException;
  }

  private static final int HEADER_SIZE = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final int CRC_INDEX = DefaultRecordBatch.CRC_OFFSET;
  private static final int MAGIC_INDEX = CRC_INDEX - 1;

  private final RecordBatch batch;

  /** The indexes of the damaged bytes in the batch; null if it is intact. */
  private final @Nullable BitSet damagedIndexes;

  /**
   * The bytes as stored, if only the CRC has located the damage. Three or more flipped bits can
   * have the syndrome of another one, so each stored value is left to the comparison with the
   * source.
   */
  private final @Nullable ByteBuffer storedBytes;

  private StoredBatch(
      RecordBatch batch, @Nullable BitSet damagedIndexes, @Nullable ByteBuffer storedBytes) {
    this.storedBytes = storedBytes;
    this.batch = batch;
    this.damagedIndexes = damagedIndexes;
  }

  /** Returns null if the CRC shows more than one flipped bit, so that no record can be trusted. */
  static @Nullable StoredBatch parseBatch(ByteBuffer bytes, OtherReplicas otherReplicas) {
    byte magic = bytes.get(MAGIC_INDEX);
    if (magic >= 0 && magic <= RecordBatch.CURRENT_MAGIC_VALUE) {
      RecordBatch batch = wrapBatch(bytes);
      if (batch != null && batch.isValid()) {
        return new StoredBatch(batch, null, null);
      }
    }
    return bytes.remaining() < HEADER_SIZE ? null : correctBatch(bytes, otherReplicas);
  }

  long getBaseOffset() {
    return batch.baseOffset();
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

  /**
   * Damage to the header, or to compressed data, counts against every record. So does a bit that
   * neither a replica nor the source can confirm, since no consumer can read any record of the
   * batch.
   */
  void readRecords(RecordConsumer consumer) throws IOException {
    try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
      boolean isAllDamaged =
          hasDamageIn(0, HEADER_SIZE)
              || (isDamaged() && batch.isCompressed())
              || (storedBytes != null && !isDamageInValue());
      for (int startIndex = HEADER_SIZE; records.hasNext(); ) {
        Record record = records.next();
        int endIndex = startIndex + record.sizeInBytes();
        boolean isDamaged = isAllDamaged || hasDamageIn(startIndex, endIndex);
        consumer.acceptRecord(
            record,
            isDamaged,
            isDamaged && !isAllDamaged ? findStoredValue(record, startIndex) : null);
        startIndex = endIndex;
      }
    } catch (KafkaException e) {
      throw new IOException("cannot decode the batch that ends at offset " + batch.lastOffset(), e);
    }
  }

  private boolean isDamageInValue() {
    int startIndex = HEADER_SIZE;
    for (Record record : batch) {
      if (findStoredValue(record, startIndex) != null) {
        return true;
      }
      startIndex += record.sizeInBytes();
    }
    return false;
  }

  /** Returns null unless the located bit is in the value of {@code record}. */
  private byte @Nullable [] findStoredValue(Record record, int startIndex) {
    if (storedBytes == null || !record.hasValue()) {
      return null;
    }
    int headersSize = ByteUtils.sizeOfVarint(record.headers().length);
    for (Header header : record.headers()) {
      int keySize = Utils.utf8Length(header.key());
      int valueSize = header.value() == null ? -1 : header.value().length;
      headersSize +=
          ByteUtils.sizeOfVarint(keySize)
              + keySize
              + ByteUtils.sizeOfVarint(valueSize)
              + Math.max(0, valueSize);
    }
    int endIndex = startIndex + record.sizeInBytes() - headersSize;
    int valueIndex = endIndex - record.valueSize();
    return hasDamageIn(valueIndex, endIndex)
        ? Utils.toArray(storedBytes.slice(valueIndex, record.valueSize()))
        : null;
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
    ByteBuffer original = damagedIndex == CRC_INDEX ? null : otherReplicas.findOriginal(batch);
    BitSet damagedIndexes = new BitSet();
    if (original == null) {
      damagedIndexes.set(damagedIndex);
      return new StoredBatch(batch, damagedIndexes, bytes);
    }
    IntStream.range(MAGIC_INDEX, bytes.limit())
        .filter(index -> bytes.get(index) != original.get(index))
        .forEach(damagedIndexes::set);
    return new StoredBatch(requireNonNull(wrapBatch(original)), damagedIndexes, null);
  }

  private static @Nullable RecordBatch wrapBatch(ByteBuffer bytes) {
    try {
      return MemoryRecords.readableRecords(bytes).firstBatch();
    } catch (KafkaException _) {
      return null;
    }
  }
}
