package dev.catchup.connector.opensearch;

import dev.catchup.connector.opensearch.SeqNoRange.Summary;
import dev.catchup.spi.KeyId;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The documents of one replica that have been read. Thread-safe, because the scrub reads it. */
final class DocumentTable {
  record Entry(long seqNo, KeyId rowId, int sourceShard, long checksum, int byteCount) {}

  private final Long2ObjectSortedMap<Entry> entriesBySeqNo = new Long2ObjectAVLTreeMap<>();
  private final Map<KeyId, Entry> entriesByRowId = new HashMap<>();
  private long seqNoSum;
  private long byteCount;

  /** Returns the earlier version of the row, which {@code entry} replaces. */
  synchronized @Nullable Entry putEntry(Entry entry) {
    Entry previous = entriesByRowId.get(entry.rowId());
    if (previous != null) {
      removeEntry(previous.seqNo());
    }
    entriesBySeqNo.put(entry.seqNo(), entry);
    entriesByRowId.put(entry.rowId(), entry);
    seqNoSum += entry.seqNo();
    byteCount += entry.byteCount();
    return previous;
  }

  synchronized @Nullable Entry removeEntry(long seqNo) {
    Entry entry = entriesBySeqNo.remove(seqNo);
    if (entry != null) {
      entriesByRowId.remove(entry.rowId());
      seqNoSum -= seqNo;
      byteCount -= entry.byteCount();
    }
    return entry;
  }

  /** Returns whether other content was read under the sequence number of {@code document}. */
  synchronized boolean hasConflict(Document document) {
    Entry entry = entriesBySeqNo.get(document.seqNo());
    return entry != null && entry.checksum() != document.computeChecksum();
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  synchronized Summary getSummary() {
    return new Summary(entriesBySeqNo.size(), seqNoSum);
  }

  /** The local counterpart of {@link ShardSnapshot#summarizeBuckets}. */
  synchronized Map<Long, Summary> summarizeBuckets(List<SeqNoRange> ranges, long width) {
    Map<Long, Summary> summaries = new HashMap<>();
    for (SeqNoRange range : ranges) {
      LongIterator seqNos = entriesBySeqNo.subMap(range.start(), range.end()).keySet().iterator();
      while (seqNos.hasNext()) {
        long seqNo = seqNos.nextLong();
        summaries.merge(seqNo - seqNo % width, new Summary(1, seqNo), Summary::addSummary);
      }
    }
    return summaries;
  }
}
