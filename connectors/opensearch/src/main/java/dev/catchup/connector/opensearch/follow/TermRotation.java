package dev.catchup.connector.opensearch.follow;

import dev.catchup.connector.opensearch.search.DocumentSize;
import dev.catchup.connector.opensearch.search.ReplicaSnapshot;
import dev.catchup.connector.opensearch.search.SeqNoRange;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Checks the terms of all documents of one replica in turn, some after each scrub. Only the scrub's
 * thread advances it. See journal/opensearch-terms.md.
 */
final class TermRotation {
  /**
   * How far it is.
   *
   * @param range the documents that remain in this pass
   * @param lastPassEndMillis when the previous pass ended, or 0
   */
  record Cursor(SeqNoRange range, long lastPassEndMillis) {}

  /** A check costs eight reads, so this adds an eighth to a scrub that reads every document. */
  private static final int STEPS_PER_PASS = 64;

  private static final long MIN_STEP_BYTE_COUNT = 8 << 10;

  private final DocumentTable table;
  private volatile Cursor cursor = new Cursor(SeqNoRange.ALL, 0);

  TermRotation(DocumentTable table) {
    this.table = table;
  }

  Cursor getCursor() {
    return cursor;
  }

  void setCursor(Cursor newCursor) {
    cursor = newCursor;
  }

  /** Passes the ID of each document that lacks a term, and was not known to be damaged. */
  void runStep(ReplicaSnapshot snapshot, long maxByteCount, Consumer<String> defectConsumer)
      throws IOException {
    if (table.getSummary().documentCount() <= TermAudit.computeSampleSize(table)) {
      cursor = new Cursor(SeqNoRange.ALL, System.currentTimeMillis()); // Each sample has them all.
      return;
    }
    SeqNoRange range = cursor.range().limitEnd(table.getLastSeqNo() + 1);
    long byteCount = Math.min(table.getByteCount() / STEPS_PER_PASS, maxByteCount);
    List<DocumentSize> documents =
        table.listDocuments(range, Math.max(byteCount, MIN_STEP_BYTE_COUNT));
    snapshot.checkTerms(
        documents.stream().filter(document -> table.hasIntactRow(document.seqNo())).toList(),
        defectConsumer);
    long next = documents.isEmpty() ? range.end() : documents.getLast().seqNo() + 1;
    cursor =
        next == range.end()
            ? new Cursor(SeqNoRange.ALL, System.currentTimeMillis())
            : new Cursor(new SeqNoRange(next, range.end()), cursor.lastPassEndMillis());
  }
}
