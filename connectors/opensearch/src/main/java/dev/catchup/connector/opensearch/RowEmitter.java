package dev.catchup.connector.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.spi.CopySink;
import dev.catchup.spi.ExpiringHashes;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowHasher;
import java.util.BitSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hashes documents and passes those of the assigned source shards to a sink. */
final class RowEmitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowEmitter.class);

  private final Set<Integer> sourceShards;
  private final RowHasher hasher;
  private final RowHasher.JsonRowHasher jsonHasher;
  private boolean isUnsearchableFieldLogged;

  RowEmitter(Set<Integer> sourceShards, RowHasher hasher, String positionField) {
    this.sourceShards = Set.copyOf(sourceShards);
    this.hasher = hasher;
    jsonHasher = hasher.createJsonRowHasher(positionField, new BitSet());
  }

  void resetShards(CopySink sink) {
    sourceShards.forEach(sink::resetShard);
  }

  DocumentTable.Entry putDocument(int indexShard, Document document, CopySink sink) {
    // Different routing values can put one ID into two index shards, which is a duplicate.
    KeyId rowId = hashText(indexShard + "/" + document.id());
    if (sourceShards.contains(document.sourceShard())) {
      RowHasher.JsonRow row = jsonHasher.hashRow(document.json(), 0, document.json().length);
      long rowHash = row.hash();
      if (document.unsearchableField() != null) {
        logUnsearchableField(document);
        rowHash = ExpiringHashes.alterContent(rowHash); // The row is reported as corrupt.
      }
      sink.putRow(document.sourceShard(), rowId, hashText(document.id()), row.position(), rowHash);
    }
    return new DocumentTable.Entry(
        document.seqNo(),
        rowId,
        document.sourceShard(),
        document.computeChecksum(),
        document.json().length);
  }

  void deleteRow(DocumentTable.Entry entry, CopySink sink) {
    if (sourceShards.contains(entry.sourceShard())) {
      sink.deleteRow(entry.sourceShard(), entry.rowId());
    }
  }

  private void logUnsearchableField(Document document) {
    if (!isUnsearchableFieldLogged) {
      isUnsearchableFieldLogged = true;
      LOGGER.warn(
          "Field {} is stored but not searchable at _seq_no {}; such documents are corrupt unless"
              + " stored_only_fields lists the field",
          document.unsearchableField(),
          document.seqNo());
    }
  }

  private KeyId hashText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return hasher.hashKey(bytes, 0, bytes.length);
  }
}
