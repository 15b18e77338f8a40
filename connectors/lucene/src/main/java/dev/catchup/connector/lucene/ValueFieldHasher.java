package dev.catchup.connector.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.catchup.spi.FieldType;
import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.util.Set;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;

/** Adds the values of one field that is not analyzed text to the row hashes of a segment. */
final class ValueFieldHasher {
  private final RowHasher hasher;
  private final int fieldIndex;
  private final long[] rowHashes;
  private final boolean isFloatingPoint;

  ValueFieldHasher(RowHasher hasher, int fieldIndex, long[] rowHashes) {
    this.hasher = hasher;
    this.fieldIndex = fieldIndex;
    this.rowHashes = rowHashes;
    this.isFloatingPoint = hasher.getFields().get(fieldIndex).type() == FieldType.DOUBLE;
  }

  /** Reads the first structure that the field has, in the order in which a query prefers them. */
  void hashField(SegmentReader reader, FieldInfo info) throws IOException {
    if (info.getIndexOptions() != IndexOptions.NONE) {
      hashTerms(Terms.getTerms(reader, info.name).iterator());
    } else if (info.getPointDimensionCount() > 0) {
      hashPoints(reader, info);
    } else {
      switch (info.getDocValuesType()) {
        case NUMERIC, SORTED_NUMERIC -> hashNumericValues(reader, info);
        case SORTED, SORTED_SET -> hashSortedValues(DocValues.getSortedSet(reader, info.name));
        case BINARY -> hashBinaryValues(DocValues.getBinary(reader, info.name));
        case NONE -> hashStoredValues(reader, info);
      }
    }
  }

  private void hashTerms(TermsEnum terms) throws IOException {
    PostingsEnum postings = null;
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      long hash = hashBytes(term);
      postings = terms.postings(postings, PostingsEnum.NONE);
      while (postings.nextDoc() != NO_MORE_DOCS) {
        rowHashes[postings.docID()] += hash;
      }
    }
  }

  private void hashPoints(SegmentReader reader, FieldInfo info) throws IOException {
    int size = info.getPointNumBytes();
    if (info.getPointDimensionCount() != 1 || (size != Integer.BYTES && size != Long.BYTES)) {
      throw new IOException(
          "point field '%s' must have 1 dimension of 4 or 8 bytes, but has %d of %d bytes"
              .formatted(info.name, info.getPointDimensionCount(), size));
    }
    PointValues points = reader.getPointValues(info.name);
    if (points == null) {
      return;
    }
    points.intersect(
        new PointValues.IntersectVisitor() {
          @Override
          public PointValues.Relation compare(byte[] minValue, byte[] maxValue) {
            return PointValues.Relation.CELL_CROSSES_QUERY;
          }

          @Override
          public void visit(int document) {
            throw new IllegalStateException("point without a value: document=" + document);
          }

          @Override
          public void visit(int document, byte[] value) {
            rowHashes[document] +=
                size == Long.BYTES
                    ? hashSortableLong(NumericUtils.sortableBytesToLong(value, 0))
                    : hashSortableInt(NumericUtils.sortableBytesToInt(value, 0));
          }
        });
  }

  private void hashNumericValues(SegmentReader reader, FieldInfo info) throws IOException {
    // DoubleDocValuesField stores raw bits; sorted numeric values hold the sortable encoding.
    boolean hasRawBits = isFloatingPoint && info.getDocValuesType() == DocValuesType.NUMERIC;
    SortedNumericDocValues values = DocValues.getSortedNumeric(reader, info.name);
    while (values.nextDoc() != NO_MORE_DOCS) {
      for (int i = values.docValueCount(); i > 0; i--) {
        long value = values.nextValue();
        rowHashes[values.docID()] +=
            hashSortableLong(hasRawBits ? NumericUtils.sortableDoubleBits(value) : value);
      }
    }
  }

  private void hashSortedValues(SortedSetDocValues values) throws IOException {
    while (values.nextDoc() != NO_MORE_DOCS) {
      for (int i = values.docValueCount(); i > 0; i--) {
        rowHashes[values.docID()] += hashBytes(values.lookupOrd(values.nextOrd()));
      }
    }
  }

  private void hashBinaryValues(BinaryDocValues values) throws IOException {
    while (values.nextDoc() != NO_MORE_DOCS) {
      rowHashes[values.docID()] += hashBytes(values.binaryValue());
    }
  }

  private void hashStoredValues(SegmentReader reader, FieldInfo info) throws IOException {
    StoredFields storedFields = reader.getFieldsReader().getMergeInstance();
    Set<String> fieldNames = Set.of(info.name);
    for (int document = 0; document < rowHashes.length; document++) {
      for (IndexableField field : storedFields.document(document, fieldNames)) {
        rowHashes[document] += hashStoredValue(field);
      }
    }
  }

  long hashStoredValue(IndexableField field) {
    Number number = field.numericValue();
    if (number instanceof Double || number instanceof Float) {
      return hasher.hashDouble(fieldIndex, number.doubleValue());
    }
    if (number != null) {
      return hasher.hashLong(fieldIndex, number.longValue());
    }
    String text = field.stringValue();
    return text == null ? hashBytes(field.binaryValue()) : hasher.hashString(fieldIndex, text);
  }

  private long hashSortableLong(long value) {
    return isFloatingPoint
        ? hasher.hashDouble(fieldIndex, NumericUtils.sortableLongToDouble(value))
        : hasher.hashLong(fieldIndex, value);
  }

  private long hashSortableInt(int value) {
    return isFloatingPoint
        ? hasher.hashDouble(fieldIndex, NumericUtils.sortableIntToFloat(value))
        : hasher.hashLong(fieldIndex, value);
  }

  private long hashBytes(BytesRef value) {
    return hasher.hashString(
        fieldIndex, new String(value.bytes, value.offset, value.length, UTF_8));
  }
}
