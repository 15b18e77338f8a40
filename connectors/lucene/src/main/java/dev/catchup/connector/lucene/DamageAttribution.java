package dev.catchup.connector.lucene;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.util.FixedBitSet;

/** Finds the documents that read differently in the intact and the damaged form of a segment. */
final class DamageAttribution {
  private DamageAttribution() {}

  /** Returns the documents, deleted or not, whose row or stored fields differ or are unreadable. */
  static FixedBitSet findChangedDocuments(
      RowDeriver deriver, SegmentReader intact, RowTable.Columns intactRows, SegmentReader damaged)
      throws IOException {
    RowTable.Columns damagedRows = deriver.deriveRows(damaged);
    FixedBitSet changedDocuments = new FixedBitSet(intact.maxDoc());
    StoredFields intactFields = intact.getFieldsReader().getMergeInstance();
    StoredFields damagedFields = damaged.getFieldsReader().getMergeInstance();
    for (int document = 0; document < intact.maxDoc(); document++) {
      Optional<List<Object>> values = readStoredValues(damagedFields, document);
      if (values.isEmpty()) {
        // A merge instance fails for a whole chunk, of which a search may still read a part.
        values = readStoredValues(damaged.storedFields(), document);
      }
      if (values.isEmpty()
          || !values.equals(readStoredValues(intactFields, document))
          || !intactRows.hasEqualRow(document, damagedRows)) {
        changedDocuments.set(document);
      }
    }
    return changedDocuments;
  }

  private static Optional<List<Object>> readStoredValues(StoredFields fields, int document) {
    return Decoding.tryRun(
        () -> {
          List<Object> values = new ArrayList<>();
          for (IndexableField field : fields.document(document)) {
            values.add(Arrays.asList(field.name(), field.stringValue(), field.binaryValue()));
          }
          return values;
        });
  }
}
