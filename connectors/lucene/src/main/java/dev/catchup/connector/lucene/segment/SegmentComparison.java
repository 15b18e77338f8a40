package dev.catchup.connector.lucene.segment;

import dev.catchup.connector.lucene.row.RowDeriver;
import dev.catchup.connector.lucene.row.RowTable;
import dev.catchup.connector.lucene.row.StoredDocuments;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.util.FixedBitSet;

/** Finds the documents that read differently in the intact and the damaged form of a segment. */
final class SegmentComparison {
  private SegmentComparison() {}

  /** Returns the documents whose stored fields differ or are unreadable. */
  static FixedBitSet compareStoredFields(SegmentReader intact, SegmentReader damaged)
      throws IOException {
    FixedBitSet changedDocuments = new FixedBitSet(intact.maxDoc());
    StoredDocuments intactDocuments = new StoredDocuments(intact);
    StoredDocuments damagedDocuments = new StoredDocuments(damaged);
    for (int document = 0; document < intact.maxDoc(); document++) {
      Optional<List<?>> values =
          damagedDocuments.readDocument(document).map(SegmentComparison::listValues);
      if (values.isEmpty()
          || !values.equals(
              intactDocuments.readDocument(document).map(SegmentComparison::listValues))) {
        changedDocuments.set(document);
      }
    }
    return changedDocuments;
  }

  static FixedBitSet compareRows(RowDeriver deriver, SegmentReader intact, SegmentReader damaged)
      throws IOException {
    FixedBitSet changedDocuments = new FixedBitSet(intact.maxDoc());
    RowTable.Columns intactRows = deriver.deriveRows(intact);
    RowTable.Columns damagedRows = deriver.deriveRows(damaged);
    for (int document = 0; document < intact.maxDoc(); document++) {
      if (!intactRows.hasEqualRow(document, damagedRows)) {
        changedDocuments.set(document);
      }
    }
    return changedDocuments;
  }

  private static List<?> listValues(Document document) {
    return document.getFields().stream()
        .map(field -> Arrays.asList(field.name(), field.stringValue(), field.binaryValue()))
        .toList();
  }
}
