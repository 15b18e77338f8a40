package dev.catchup.connector.lucene.segment;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.catchup.connector.lucene.row.RowTable;
import dev.catchup.spi.CopySink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The rows that appear and disappear between two commits. */
public final class RowChanges {
  private record DocumentSet(RowTable table, FixedBitSet documents) {
    void forEachDocument(IntConsumer consumer) {
      int document = -1;
      while (++document < documents.length()
          && (document = documents.nextSetBit(document)) != NO_MORE_DOCS) {
        consumer.accept(document);
      }
    }
  }

  private static final long EMPTY_SLOT = -1;

  private final List<DocumentSet> removals = new ArrayList<>();
  private final List<DocumentSet> additions = new ArrayList<>();
  private long lastMatch = EMPTY_SLOT;

  /** Records the change of one segment; null stands for a segment that the commit lacks. */
  public void compareSegments(@Nullable SegmentRows before, @Nullable SegmentRows after) {
    collectDifference(before, after, removals);
    collectDifference(after, before, additions);
  }

  /** Delivers the net changes: a row that a merge only moved causes no call. */
  public void deliverTo(CopySink sink) {
    cancelMovedRows();
    removals.forEach(set -> set.forEachDocument(document -> set.table.removeRow(document, sink)));
    additions.forEach(set -> set.forEachDocument(document -> set.table.addRow(document, sink)));
  }

  private static void collectDifference(
      @Nullable SegmentRows minuend, @Nullable SegmentRows subtrahend, List<DocumentSet> sets) {
    if (minuend == null) {
      return;
    }
    FixedBitSet documents = minuend.liveDocuments().clone();
    if (subtrahend != null && subtrahend.sharesTableWith(minuend)) {
      documents.andNot(subtrahend.liveDocuments());
    }
    sets.add(new DocumentSet(minuend.table(), documents));
  }

  /** Joins additions with removals in an open-addressing table of (set index, document) pairs. */
  private void cancelMovedRows() {
    int removalCount = removals.stream().mapToInt(set -> set.documents.cardinality()).sum();
    long[] slots = new long[Math.toIntExact(removalCount * 3L / 2 + 1)];
    Arrays.fill(slots, EMPTY_SLOT);
    for (int i = 0; i < removals.size(); i++) {
      DocumentSet set = removals.get(i);
      long setBits = (long) i << Integer.SIZE;
      set.forEachDocument(
          document -> {
            int slot = Math.floorMod(set.table.hashRow(document), slots.length);
            while (slots[slot] != EMPTY_SLOT) {
              slot = (slot + 1) % slots.length;
            }
            slots[slot] = setBits | document;
          });
    }
    additions.forEach(set -> set.forEachDocument(document -> cancelAddition(set, document, slots)));
  }

  private void cancelAddition(DocumentSet added, int document, long[] slots) {
    // A merge keeps the document order, so the successor of the last match avoids a cache miss.
    if (lastMatch != EMPTY_SLOT && tryCancel(added, document, findSuccessor(lastMatch))) {
      return;
    }
    int slot = Math.floorMod(added.table.hashRow(document), slots.length);
    while (slots[slot] != EMPTY_SLOT && !tryCancel(added, document, slots[slot])) {
      slot = (slot + 1) % slots.length;
    }
  }

  /** Returns the next pending removal within 64 documents, else {@code removal}. */
  private long findSuccessor(long removal) {
    FixedBitSet documents = removals.get((int) (removal >>> Integer.SIZE)).documents;
    int document = (int) removal;
    int successor =
        documents.nextSetBit(document, Math.min(document + Long.SIZE, documents.length()));
    return successor == NO_MORE_DOCS ? removal : removal + successor - document;
  }

  private boolean tryCancel(DocumentSet added, int document, long removal) {
    DocumentSet removed = removals.get((int) (removal >>> Integer.SIZE));
    int removedDocument = (int) removal;
    if (!added.table.hasEqualRow(document, removed.table, removedDocument)
        || !removed.documents.getAndClear(removedDocument)) {
      return false;
    }
    added.documents.clear(document);
    lastMatch = removal;
    return true;
  }
}
