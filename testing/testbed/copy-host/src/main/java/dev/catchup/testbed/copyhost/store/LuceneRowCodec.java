package dev.catchup.testbed.copyhost.store;

import static dev.catchup.testbed.common.copyhost.CopyHostJson.MAPPER;

import dev.catchup.testbed.common.copyhost.StoredRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;

/** The Lucene documents of the search view. */
final class LuceneRowCodec {
  static final String KEY_FIELD = "id";
  static final String SHARD_FIELD = "shard";
  static final String POSITION_FIELD = "position";
  static final String TITLE_FIELD = "title";
  static final String BODY_FIELD = "body";
  static final String OWNER_FIELD = "owner";

  /** Incompressible bytes that mark where a document starts in the stored fields file. */
  static final String MARKER_FIELD = "marker";

  private LuceneRowCodec() {}

  static Document encodeRow(RecordWrite write, byte[] json) {
    RowProjector.SearchRow row = MAPPER.readValue(json, RowProjector.SearchRow.class);
    long marker =
        new SplittableRandom(((long) write.key().hashCode() << 32) + write.position()).nextLong();
    Document document = new Document();
    document.add(
        new StoredField(MARKER_FIELD, ByteBuffer.allocate(Long.BYTES).putLong(marker).array()));
    document.add(new TextField(TITLE_FIELD, row.title(), Field.Store.YES));
    document.add(new TextField(BODY_FIELD, row.body(), Field.Store.YES));
    document.add(new StringField(OWNER_FIELD, row.owner(), Field.Store.YES));
    document.add(new StringField(KEY_FIELD, write.key(), Field.Store.YES));
    document.add(new NumericDocValuesField(SHARD_FIELD, write.shard()));
    document.add(new NumericDocValuesField(POSITION_FIELD, write.position()));
    return document;
  }

  static StoredRow decodeRow(Document document, long position) {
    RowProjector.SearchRow row =
        new RowProjector.SearchRow(
            document.get(TITLE_FIELD), document.get(BODY_FIELD), document.get(OWNER_FIELD));
    return new StoredRow(document.get(KEY_FIELD), position, MAPPER.writeValueAsString(row));
  }

  static StoredRow readRow(SegmentReader segment, int documentId) throws IOException {
    NumericDocValues positions = DocValues.getNumeric(segment, POSITION_FIELD);
    positions.advanceExact(documentId);
    return decodeRow(segment.storedFields().document(documentId), positions.longValue());
  }

  static List<SegmentReader> listSegments(DirectoryReader reader) {
    return reader.leaves().stream().map(leaf -> (SegmentReader) leaf.reader()).toList();
  }

  static List<Integer> findLiveDocuments(SegmentReader segment, String key) throws IOException {
    List<Integer> documentIds = new ArrayList<>();
    PostingsEnum postings = segment.postings(new Term(KEY_FIELD, key));
    while (postings != null && postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      if (isLive(segment, postings.docID())) {
        documentIds.add(postings.docID());
      }
    }
    return documentIds;
  }

  static boolean isLive(SegmentReader segment, int documentId) {
    Bits liveDocuments = segment.getLiveDocs();
    return liveDocuments == null || liveDocuments.get(documentId);
  }
}
