package dev.catchup.connector.kafka.log;

import dev.catchup.connector.kafka.format.Change;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes records on one thread, and passes them in batches to a sink that others share. */
final class RowWriter {
  /** A record's position is its offset, so no member of the document is left out of its hash. */
  private static final String NO_POSITION_FIELD = "\0";

  /** The hash of a malformed row matches no source document. */
  private static final byte[] DAMAGED_DOCUMENT = {};

  private static final int BATCH_SIZE = 1024;

  private final CopySink sink;
  private final List<Runnable> pendingCalls = new ArrayList<>();
  private final RowHasher hasher;
  private final RowHasher.JsonRowHasher jsonHasher;

  RowWriter(RowHasher hasher, CopySink sink) {
    this.sink = sink;
    this.hasher = hasher;
    jsonHasher = hasher.createJsonRowHasher(NO_POSITION_FIELD, new BitSet());
  }

  void resetShard(int shard) {
    addCall(() -> sink.resetShard(shard));
  }

  void setWatermark(int shard, long position) {
    addCall(() -> sink.setWatermark(shard, position));
  }

  void writeChange(int shard, long offset, Change change) {
    switch (change.kind) {
      case TRUNCATION -> resetShard(shard);
      case DELETE -> {
        KeyId key = hashKey(change);
        addCall(() -> sink.deleteRecord(shard, key));
      }
      case WRITE, UNDECODABLE -> putRecord(shard, offset, change, hashDocument(change.document));
    }
  }

  /**
   * Writes a row that differs from the source's, unless the record is intact after all.
   *
   * @param corrected the record without the bit that the CRC has located
   * @param storedDocument its document with that bit, or null. If the two differ, at most one is
   *     the source's
   */
  void writeDamagedRecord(
      int shard, long offset, Change corrected, byte @Nullable [] storedDocument) {
    boolean isComparable =
        storedDocument != null && hashDocument(storedDocument) != hashDocument(corrected.document);
    putRecord(
        shard,
        offset,
        corrected,
        hashDocument(storedDocument != null && isComparable ? storedDocument : DAMAGED_DOCUMENT));
  }

  /** Hashes each field of a stored document; see {@code CopyReader.readRecord}. */
  static RowFields hashFields(RowHasher hasher, byte[] document) {
    return hasher
        .createJsonRowHasher(NO_POSITION_FIELD, new BitSet())
        .hashFields(document, 0, document.length);
  }

  void flushCalls() {
    synchronized (sink) {
      pendingCalls.forEach(Runnable::run);
    }
    pendingCalls.clear();
  }

  private void putRecord(int shard, long offset, Change change, long rowHash) {
    KeyId key = hashKey(change);
    addCall(() -> sink.putRecord(shard, key, offset, rowHash));
  }

  private KeyId hashKey(Change change) {
    return hasher.hashKey(change.key, 0, change.key.length);
  }

  private long hashDocument(byte[] document) {
    return jsonHasher.hashRow(document, 0, document.length).hash();
  }

  private void addCall(Runnable call) {
    pendingCalls.add(call);
    if (pendingCalls.size() == BATCH_SIZE) {
      flushCalls();
    }
  }
}
