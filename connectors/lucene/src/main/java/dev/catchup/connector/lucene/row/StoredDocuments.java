package dev.catchup.connector.lucene.row;

import dev.catchup.connector.lucene.file.Decoding;
import java.io.IOException;
import java.util.Optional;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.StoredFields;

/** Reads the stored fields of a segment that may be damaged, in the order of its documents. */
public final class StoredDocuments {
  private final SegmentReader reader;
  private final StoredFields sequentialFields;

  public StoredDocuments(SegmentReader reader) throws IOException {
    this.reader = reader;
    this.sequentialFields = reader.getFieldsReader().getMergeInstance();
  }

  /** Returns empty if a search cannot read the document. */
  public Optional<Document> readDocument(int document) {
    // A merge instance fails for a whole chunk, of which a search may still read a part.
    return Decoding.tryRun(() -> sequentialFields.document(document))
        .or(() -> Decoding.tryRun(() -> reader.storedFields().document(document)));
  }
}
