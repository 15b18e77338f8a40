package dev.catchup.connector.opensearch.follow;

import dev.catchup.connector.opensearch.document.Document;
import dev.catchup.connector.opensearch.search.DocumentSize;
import dev.catchup.connector.opensearch.search.ReplicaSnapshot;
import dev.catchup.connector.opensearch.search.SeqNoRange;
import dev.catchup.connector.opensearch.search.SeqNoRange.Summary;
import dev.catchup.spi.KeyId;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The documents of one replica that have been read. Thread-safe, because the scrub reads it. */
final class DocumentTable {
  private final Long2ObjectSortedMap<Row> rowsBySeqNo = new Long2ObjectAVLTreeMap<>();
  private final Map<KeyId, Row> rowsByRowId = new HashMap<>();
  private long seqNoSum;
  private long byteCount;

  /** Replaces the earlier version of {@code row}. */
  synchronized void putRow(Row row) {
    Row previous = rowsByRowId.get(row.rowId());
    if (previous != null) {
      removeRow(previous.seqNo());
    }
    rowsBySeqNo.put(row.seqNo(), row);
    rowsByRowId.put(row.rowId(), row);
    seqNoSum += row.seqNo();
    byteCount += row.byteCount();
  }

  synchronized @Nullable Row removeRow(long seqNo) {
    Row row = rowsBySeqNo.remove(seqNo);
    if (row != null) {
      rowsByRowId.remove(row.rowId());
      seqNoSum -= seqNo;
      byteCount -= row.byteCount();
    }
    return row;
  }

  synchronized @Nullable Row findRow(KeyId rowId) {
    return rowsByRowId.get(rowId);
  }

  synchronized List<Row> listRows() {
    return List.copyOf(rowsBySeqNo.values());
  }

  /** Returns the first documents of {@code range} that reach {@code maxByteCount}, or all. */
  synchronized List<DocumentSize> listDocuments(SeqNoRange range, long maxByteCount) {
    List<DocumentSize> documents = new ArrayList<>();
    long listedByteCount = 0;
    Iterator<Row> rows = rowsBySeqNo.subMap(range.start(), range.end()).values().iterator();
    while (listedByteCount < maxByteCount && rows.hasNext()) {
      documents.add(rows.next().getSize());
      listedByteCount += documents.getLast().byteCount();
    }
    return documents;
  }

  /** Returns whether other content was read under the sequence number of {@code document}. */
  synchronized boolean hasConflict(Document document) {
    Row row = rowsBySeqNo.get(document.seqNo());
    return row != null && row.checksum() != document.computeChecksum();
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  synchronized Summary getSummary() {
    return new Summary(rowsBySeqNo.size(), seqNoSum);
  }

  /** The local counterpart of {@link ReplicaSnapshot#summarizeBuckets}. */
  synchronized Map<Long, Summary> summarizeBuckets(List<SeqNoRange> ranges, long width) {
    Map<Long, Summary> summaries = new HashMap<>();
    for (SeqNoRange range : ranges) {
      LongIterator seqNos = rowsBySeqNo.subMap(range.start(), range.end()).keySet().iterator();
      while (seqNos.hasNext()) {
        long seqNo = seqNos.nextLong();
        summaries.merge(seqNo - seqNo % width, new Summary(1, seqNo), Summary::addSummary);
      }
    }
    return summaries;
  }
}
