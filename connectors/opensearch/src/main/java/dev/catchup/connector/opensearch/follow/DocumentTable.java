package dev.catchup.connector.opensearch.follow;

import dev.catchup.connector.opensearch.document.Document;
import dev.catchup.connector.opensearch.search.DocumentSize;
import dev.catchup.connector.opensearch.search.ReplicaSnapshot;
import dev.catchup.connector.opensearch.search.SeqNoRange;
import dev.catchup.connector.opensearch.search.SeqNoRange.Summary;
import dev.catchup.spi.KeyId;
import it.unimi.dsi.fastutil.objects.ObjectAVLTreeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The documents of one replica that have been read. Thread-safe, because the scrub reads it. */
final class DocumentTable {
  private static final KeyId MIN_ROW_ID = new KeyId(Long.MIN_VALUE, Long.MIN_VALUE);

  /** A shrink joins shards and keeps their sequence numbers, so several rows can share one. */
  private final SortedSet<Row> sortedRows =
      new ObjectAVLTreeSet<>(
          Comparator.comparingLong(Row::seqNo)
              .thenComparingLong(row -> row.rowId().high())
              .thenComparingLong(row -> row.rowId().low()));

  private final Map<KeyId, Row> rowsByRowId = new HashMap<>();
  private long seqNoSum;
  private long byteCount;

  /** Replaces the earlier version of {@code row}. */
  synchronized void putRow(Row row) {
    Row previous = rowsByRowId.get(row.rowId());
    if (previous != null) {
      removeRow(previous);
    }
    sortedRows.add(row);
    rowsByRowId.put(row.rowId(), row);
    seqNoSum += row.seqNo();
    byteCount += row.byteCount();
  }

  synchronized List<Row> removeRows(long seqNo) {
    List<Row> rows = List.copyOf(selectRows(seqNo, seqNo + 1));
    rows.forEach(this::removeRow);
    return rows;
  }

  synchronized @Nullable Row findRow(KeyId rowId) {
    return rowsByRowId.get(rowId);
  }

  synchronized List<Row> listRows() {
    return List.copyOf(sortedRows);
  }

  /** Returns the first documents of {@code range} that reach {@code maxByteCount}, or all. */
  synchronized List<DocumentSize> listDocuments(SeqNoRange range, long maxByteCount) {
    List<DocumentSize> documents = new ArrayList<>();
    long listedByteCount = 0;
    for (Row row : selectRows(range.start(), range.end())) {
      if (listedByteCount >= maxByteCount
          && (documents.isEmpty() || row.seqNo() != documents.getLast().seqNo())) {
        break;
      }
      documents.add(row.getSize());
      listedByteCount += documents.getLast().byteCount();
    }
    return documents;
  }

  /** Returns up to {@code maxCount} undamaged documents, spread over all, in ascending order. */
  synchronized List<DocumentSize> sampleIntactDocuments(int maxCount) {
    Stream<Row> rows =
        sortedRows.size() <= maxCount
            ? sortedRows.stream()
            : ThreadLocalRandom.current()
                .longs(maxCount, sortedRows.first().seqNo(), getLastSeqNo() + 1)
                .sorted()
                .mapToObj(seqNo -> sortedRows.tailSet(createBound(seqNo)).first())
                .distinct();
    return rows.filter(row -> !row.isDamaged()).map(Row::getSize).toList();
  }

  synchronized boolean hasIntactRow(long seqNo) {
    return selectRows(seqNo, seqNo + 1).stream().anyMatch(row -> !row.isDamaged());
  }

  /** Returns whether other content was read under the sequence number of {@code document}. */
  synchronized boolean hasConflict(Document document) {
    Set<Row> rows = selectRows(document.seqNo(), document.seqNo() + 1);
    long checksum = document.computeChecksum();
    return !rows.isEmpty() && rows.stream().noneMatch(row -> row.checksum() == checksum);
  }

  /** Returns 0 for an empty table. */
  synchronized long getLastSeqNo() {
    return sortedRows.isEmpty() ? 0 : sortedRows.last().seqNo();
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  synchronized Summary getSummary() {
    return new Summary(sortedRows.size(), seqNoSum);
  }

  /** The local counterpart of {@link ReplicaSnapshot#summarizeBuckets}. */
  synchronized Map<Long, Summary> summarizeBuckets(List<SeqNoRange> ranges, long width) {
    Map<Long, Summary> summaries = new HashMap<>();
    for (SeqNoRange range : ranges) {
      for (Row row : selectRows(range.start(), range.end())) {
        long seqNo = row.seqNo();
        summaries.merge(seqNo - seqNo % width, new Summary(1, seqNo), Summary::addSummary);
      }
    }
    return summaries;
  }

  private void removeRow(Row row) {
    sortedRows.remove(row);
    rowsByRowId.remove(row.rowId());
    seqNoSum -= row.seqNo();
    byteCount -= row.byteCount();
  }

  private Set<Row> selectRows(long startSeqNo, long endSeqNo) {
    return sortedRows.subSet(createBound(startSeqNo), createBound(endSeqNo));
  }

  private static Row createBound(long seqNo) {
    return new Row(seqNo, MIN_ROW_ID, MIN_ROW_ID, 0, 0, 0, null, false, null, 0, 0);
  }
}
