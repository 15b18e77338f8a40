package dev.catchup.connector.kafka;

import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowHasher;
import java.util.BitSet;

/** Hashes the records of a replica and passes them to a sink. */
final class RowWriter {
  /** A record's position is its offset, so no member of the document is left out of its hash. */
  private static final String NO_POSITION_FIELD = "\0";

  /** The hash of a malformed row matches no source document. */
  private static final byte[] DAMAGED_DOCUMENT = {};

  private final RowHasher hasher;
  private final RowHasher.JsonRowHasher jsonHasher;

  RowWriter(RowHasher hasher) {
    this.hasher = hasher;
    jsonHasher = hasher.createJsonRowHasher(NO_POSITION_FIELD, new BitSet());
  }

  void writeChange(int shard, long offset, Change change, boolean isDamaged, CopySink sink) {
    if (change.isTruncation() && !isDamaged) {
      sink.resetShard(shard);
      return;
    }
    KeyId key = hasher.hashKey(change.key, 0, change.key.length);
    byte[] document = isDamaged ? DAMAGED_DOCUMENT : change.document;
    if (document == null) {
      sink.deleteRecord(shard, key);
    } else {
      sink.putRecord(shard, key, offset, jsonHasher.hashRow(document, 0, document.length).hash());
    }
  }
}
