package dev.catchup.connector.kafka.log;

import dev.catchup.connector.kafka.format.Change;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.Watermark;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Hashes the records that one thread decodes, and adds them to their shards. */
sealed class RowWriter permits PipelinedRowWriter {
  record HashedRow(KeyId key, long offset, long rowHash, boolean isDelete) {
    void addTo(CopyBatch.Shard shard) {
      if (isDelete) {
        shard.deleteRecord(key);
      } else {
        shard.putRecord(key, offset, rowHash);
      }
    }
  }

  /** A record's position is its offset, so no member of the document is left out of its hash. */
  private static final String NO_POSITION_FIELD = "\0";

  /** The hash of a malformed row matches no source document. */
  private static final byte[] DAMAGED_DOCUMENT = {};

  private final CopyBatch output;
  private final RowHasher hasher;
  private final RowHasher.JsonRowHasher jsonHasher;

  RowWriter(RowHasher hasher, CopyBatch output) {
    this.output = output;
    this.hasher = hasher;
    jsonHasher = hasher.createJsonRowHasher(NO_POSITION_FIELD, new BitSet());
  }

  void resetShard(ShardId shard) {
    getFlushedShard(shard).reset();
  }

  void deleteRecordsBelow(ShardId shard, long offset) {
    getFlushedShard(shard).deleteRecordsBelow(offset);
  }

  void setWatermark(ShardId shard, long position) {
    getFlushedShard(shard).setWatermark(Watermark.of(position));
  }

  /** Takes any change but a truncation. */
  void writeChange(ShardId shard, long offset, Change change) {
    hashChange(offset, change).addTo(output.getShard(shard));
  }

  /** Returns once the batch has every change that was written. */
  void flushChanges() {}

  final HashedRow hashChange(long offset, Change change) {
    boolean isDelete = change.kind == Change.Kind.DELETE;
    return new HashedRow(
        hashKey(change), offset, isDelete ? 0 : hashDocument(change.document), isDelete);
  }

  /**
   * Writes a row that differs from the source's, unless the record is intact after all.
   *
   * @param corrected the record without the bit that the CRC has located
   * @param storedDocument its document with that bit, or null. If the two differ, at most one is
   *     the source's
   */
  void writeDamagedRecord(
      ShardId shard, long offset, Change corrected, byte @Nullable [] storedDocument) {
    boolean isComparable =
        storedDocument != null && hashDocument(storedDocument) != hashDocument(corrected.document);
    getFlushedShard(shard)
        .putRecord(
            hashKey(corrected),
            offset,
            hashDocument(
                storedDocument != null && isComparable ? storedDocument : DAMAGED_DOCUMENT));
  }

  /** Hashes each field of a stored document; see {@code RecordLookup}. */
  static RowFields hashFields(RowHasher hasher, byte[] document) {
    return hasher
        .createJsonRowHasher(NO_POSITION_FIELD, new BitSet())
        .hashFields(document, 0, document.length);
  }

  private CopyBatch.Shard getFlushedShard(ShardId shard) {
    flushChanges();
    return output.getShard(shard);
  }

  private KeyId hashKey(Change change) {
    return hasher.hashKey(change.key, 0, change.key.length);
  }

  private long hashDocument(byte[] document) {
    return jsonHasher.hashRow(document, 0, document.length).hash();
  }
}
