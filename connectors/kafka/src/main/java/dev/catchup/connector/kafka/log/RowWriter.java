package dev.catchup.connector.kafka.log;

import dev.catchup.connector.kafka.format.Change;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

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

  void writeChange(int shard, long offset, Change change, boolean isDamaged) {
    if (change.kind == Change.Kind.TRUNCATION && !isDamaged) {
      resetShard(shard);
      return;
    }
    KeyId key = hasher.hashKey(change.key, 0, change.key.length);
    byte[] document = isDamaged ? DAMAGED_DOCUMENT : change.document;
    if (change.kind == Change.Kind.DELETE && !isDamaged) {
      addCall(() -> sink.deleteRecord(shard, key));
    } else {
      long rowHash = jsonHasher.hashRow(document, 0, document.length).hash();
      addCall(() -> sink.putRecord(shard, key, offset, rowHash));
    }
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

  private void addCall(Runnable call) {
    pendingCalls.add(call);
    if (pendingCalls.size() == BATCH_SIZE) {
      flushCalls();
    }
  }
}
