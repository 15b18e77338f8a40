package dev.catchup.connector.lucene.row;

import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/**
 * Compares the stored values of a segment with the indexed ones. That finds damaged documents
 * without knowledge of the intact files, however many bits changed.
 */
public final class StoredValueCheck {
  /** Up to this many mismatches count as damage even if they are most of a small segment. */
  private static final int MIN_MISMATCH_LIMIT = 16;

  /** An indexed field, its hash in each document, and the documents that store it. */
  private final class Column {
    final String name;
    final long[] indexedHashes;
    final FixedBitSet storingDocuments;
    final ValueFieldHasher valueHasher;

    Column(SegmentReader reader, int fieldIndex) throws IOException {
      name = hasher.getFields().get(fieldIndex).name();
      indexedHashes = new long[reader.maxDoc()];
      storingDocuments = new FixedBitSet(reader.maxDoc());
      valueHasher = new ValueFieldHasher(hasher, fieldIndex, indexedHashes);
      deriver.hashField(reader, fieldIndex, indexedHashes);
    }
  }

  private final RowDeriver deriver;
  private final RowHasher hasher;
  private final String keyField;

  StoredValueCheck(RowDeriver deriver, RowHasher hasher, String keyField) {
    this.deriver = deriver;
    this.hasher = hasher;
    this.keyField = keyField;
  }

  /**
   * Returns the documents whose stored fields are unreadable or contradict the index.
   *
   * @throws IOException if the writer does not store what it indexes, so that nothing follows
   */
  public FixedBitSet findMismatches(SegmentReader reader) throws IOException {
    List<Column> columns = readColumns(reader);
    long[] keyHashes = new long[reader.maxDoc()];
    deriver.forEachKey(reader, (document, key) -> keyHashes[document] = hashKey(key));
    StoredDocuments storedDocuments = new StoredDocuments(reader);
    FixedBitSet mismatches = new FixedBitSet(reader.maxDoc());
    int readableMismatchCount = 0;
    for (int document = 0; document < reader.maxDoc(); document++) {
      Optional<Document> stored = storedDocuments.readDocument(document);
      if (stored.isEmpty()) {
        mismatches.set(document);
      } else if (!compareValues(stored.get(), document, columns)
          || !hasKey(stored.get(), keyHashes[document])) {
        mismatches.set(document);
        readableMismatchCount++;
      }
    }
    columns.removeIf(column -> column.storingDocuments.scanIsEmpty());
    if (columns.isEmpty()
        || readableMismatchCount > Math.max(MIN_MISMATCH_LIMIT, reader.maxDoc() / 2)
        || columns.stream().anyMatch(column -> lacksStoredValue(column, mismatches))) {
      throw new IOException("the stored values of the declared fields are not the indexed ones");
    }
    return mismatches;
  }

  private List<Column> readColumns(SegmentReader reader) throws IOException {
    List<Column> columns = new ArrayList<>();
    for (int fieldIndex = 0; fieldIndex < hasher.getFields().size(); fieldIndex++) {
      FieldInfo info = reader.getFieldInfos().fieldInfo(hasher.getFields().get(fieldIndex).name());
      if (info != null && isIndexed(info)) {
        columns.add(new Column(reader, fieldIndex));
      }
    }
    return columns;
  }

  private static boolean isIndexed(FieldInfo info) {
    return info.getIndexOptions() != IndexOptions.NONE
        || info.getPointDimensionCount() > 0
        || info.getDocValuesType() != DocValuesType.NONE;
  }

  /** Records which columns the document stores, and returns whether those equal the index. */
  private static boolean compareValues(Document stored, int document, List<Column> columns) {
    boolean isEqual = true;
    for (Column column : columns) {
      IndexableField[] values = stored.getFields(column.name);
      if (values.length > 0) {
        column.storingDocuments.set(document);
        isEqual &= column.valueHasher.hashStoredValues(values) == column.indexedHashes[document];
      }
    }
    return isEqual;
  }

  private boolean hasKey(Document stored, long indexedKeyHash) {
    String storedKey = stored.get(keyField);
    return storedKey == null || hashKey(new BytesRef(storedKey)) == indexedKeyHash;
  }

  private long hashKey(BytesRef key) {
    return hasher.hashKey(key.bytes, key.offset, key.length).low();
  }

  /** A value that only some documents store was either lost or never written. */
  private static boolean lacksStoredValue(Column column, FixedBitSet mismatches) {
    for (int document = 0; document < column.indexedHashes.length; document++) {
      if (column.indexedHashes[document] != 0
          && !column.storingDocuments.get(document)
          && !mismatches.get(document)) {
        return true;
      }
    }
    return false;
  }
}
