package dev.catchup.connector.opensearch;

import dev.catchup.connector.opensearch.SeqNoRange.Summary;
import dev.catchup.spi.CopySink;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Follows one replica of one index shard. Each live document has a sequence number of its own, so
 * the follower is current exactly when it holds the same set of sequence numbers as the replica.
 */
final class ShardFollower {
  /** The number of buckets into which a differing range is split. */
  private static final int FAN_OUT = 32;

  /** Keeps a request below the default limits of 1,024 clauses and 65,535 buckets. */
  private static final int MAX_RANGE_COUNT = 256;

  private static final int MAX_BUCKET_COUNT = FAN_OUT * MAX_RANGE_COUNT;

  private final RowEmitter emitter;
  private final DocumentTable table = new DocumentTable();
  private final RefreshTracker refreshTracker = new RefreshTracker();
  private volatile ShardStats stats;
  private volatile long highestSeqNo = -1;

  ShardFollower(ShardStats stats, RowEmitter emitter) {
    this.stats = stats;
    this.emitter = emitter;
  }

  ShardStats getStats() {
    return stats;
  }

  DocumentTable getTable() {
    return table;
  }

  long getHighestSeqNo() {
    return highestSeqNo;
  }

  boolean hasReadWritesBefore(long nanos) {
    return refreshTracker.areWritesSearchableBefore(nanos);
  }

  /** Records statistics from after {@code nanos}, and before the snapshot that was just read. */
  void recordStats(long nanos, ShardStats newStats, Duration refreshInterval) {
    stats = newStats;
    refreshTracker.addSample(nanos, newStats, highestSeqNo, refreshInterval);
  }

  void readChanges(ShardSnapshot snapshot, CopySink sink) throws IOException {
    long end = highestSeqNo + 1;
    readDocuments(snapshot, List.of(new SeqNoRange(end, Long.MAX_VALUE)), sink);
    // Operations complete out of order, so one can still appear anywhere above the checkpoint.
    long start = Math.max(refreshTracker.getSearchableCheckpoint() + 1, end - MAX_BUCKET_COUNT);
    if (start < end) {
      reconcileRanges(snapshot, List.of(new SeqNoRange(start, end)), 1, sink);
    }
    reconcileAllDocuments(snapshot, sink);
  }

  /** Finds deletes, which no search returns. */
  private void reconcileAllDocuments(ShardSnapshot snapshot, CopySink sink) throws IOException {
    long width = FAN_OUT;
    while (width <= highestSeqNo) {
      width *= FAN_OUT;
    }
    List<SeqNoRange> root = List.of(new SeqNoRange(0, width));
    Summary summary = snapshot.summarizeBuckets(root, width).getOrDefault(0L, Summary.EMPTY);
    if (!summary.equals(table.getSummary())) {
      reconcileRanges(snapshot, root, width / FAN_OUT, sink);
    }
  }

  private void reconcileRanges(
      ShardSnapshot snapshot, List<SeqNoRange> ranges, long width, CopySink sink)
      throws IOException {
    Map<Long, Summary> remoteBuckets = snapshot.summarizeBuckets(ranges, width);
    Map<Long, Summary> localBuckets = table.summarizeBuckets(ranges, width);
    List<List<SeqNoRange>> batches =
        Stream.concat(remoteBuckets.keySet().stream(), localBuckets.keySet().stream())
            .distinct()
            .filter(start -> !Objects.equals(remoteBuckets.get(start), localBuckets.get(start)))
            .map(start -> new SeqNoRange(start, start + width))
            .gather(Gatherers.windowFixed(MAX_RANGE_COUNT))
            .toList();
    for (List<SeqNoRange> batch : batches) {
      if (width > 1) {
        reconcileRanges(snapshot, batch, width / FAN_OUT, sink);
      } else {
        batch.forEach(range -> deleteDocument(range.start(), sink));
        readDocuments(snapshot, batch, sink);
      }
    }
  }

  private void readDocuments(ShardSnapshot snapshot, List<SeqNoRange> ranges, CopySink sink)
      throws IOException {
    snapshot.scanDocuments(
        ranges,
        document -> {
          DocumentTable.Entry previous =
              table.putEntry(emitter.putDocument(stats.replica().shard(), document, sink));
          if (previous != null && previous.sourceShard() != document.sourceShard()) {
            emitter.deleteRow(previous, sink);
          }
          highestSeqNo = Math.max(highestSeqNo, document.seqNo());
          return true;
        });
  }

  private void deleteDocument(long seqNo, CopySink sink) {
    DocumentTable.Entry entry = table.removeEntry(seqNo);
    if (entry != null) {
      emitter.deleteRow(entry, sink);
    }
  }
}
