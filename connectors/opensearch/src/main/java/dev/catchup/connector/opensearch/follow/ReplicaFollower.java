package dev.catchup.connector.opensearch.follow;

import dev.catchup.connector.opensearch.document.Document;
import dev.catchup.connector.opensearch.metadata.Replica;
import dev.catchup.connector.opensearch.metadata.ReplicaStats;
import dev.catchup.connector.opensearch.search.ReplicaSnapshot;
import dev.catchup.connector.opensearch.search.SeqNoRange;
import dev.catchup.connector.opensearch.search.SeqNoRange.Summary;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Follows one replica of one index shard. Each write gives its document a new sequence number, so
 * the follower is current exactly when it holds the same set of sequence numbers as the replica. A
 * failed read therefore loses nothing: the next one continues from the set that it left.
 */
final class ReplicaFollower {
  /** The number of buckets into which a differing range is split. */
  private static final int FAN_OUT = 32;

  /** Keeps a request below the default limits of 1,024 clauses and 65,535 buckets. */
  private static final int MAX_RANGE_COUNT = 256;

  /** The searchable checkpoint is inferred, so what follows it is compared for this long. */
  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Checkpoint(long nanos, long seqNo) {}

  private final RowEmitter emitter;
  private final Consumer<KeyId> changeListener;
  private final DocumentTable table = new DocumentTable();
  private final TermAudit termAudit = new TermAudit(table, this::markDamaged);
  private final TermRotation termRotation = new TermRotation(table);
  private final RefreshTracker refreshTracker = new RefreshTracker();
  private volatile ReplicaStats stats;
  private volatile long highestSeqNo = -1;
  private volatile boolean isRetired;
  private final AtomicBoolean needsFullComparison = new AtomicBoolean(true);
  private final Queue<Checkpoint> settlingCheckpoints = new ArrayDeque<>();

  /** The fields' definitions under which rows were judged, and not since read again. */
  private final Set<Long> definitionHashes = ConcurrentHashMap.newKeySet();

  /** No document at or below it can still appear. */
  private long settledSeqNo = -1;

  /** The newest document that was searchable before this round's read, regardless of filters. */
  private volatile long unfilteredSeqNo = -1;

  private long primaryTerm = -1;

  /** Creates a follower that passes the ID of each changed row to {@code changeListener}. */
  ReplicaFollower(ReplicaStats stats, RowEmitter emitter, Consumer<KeyId> changeListener) {
    this.stats = stats;
    this.emitter = emitter;
    this.changeListener = changeListener;
  }

  Replica getReplica() {
    return stats.replica();
  }

  ReplicaStats getStats() {
    return stats;
  }

  DocumentTable getTable() {
    return table;
  }

  RefreshTracker getRefreshTracker() {
    return refreshTracker;
  }

  TermRotation getTermRotation() {
    return termRotation;
  }

  TermAudit getTermAudit() {
    return termAudit;
  }

  /** Thread-safe and modifiable. */
  Set<Long> getDefinitionHashes() {
    return definitionHashes;
  }

  long getHighestSeqNo() {
    return highestSeqNo;
  }

  void setUnfilteredSeqNo(long seqNo) {
    unfilteredSeqNo = seqNo;
  }

  /** Like {@link #getHighestSeqNo}, including the documents that the filters exclude. */
  long getHighestSearchableSeqNo() {
    return Math.max(highestSeqNo, unfilteredSeqNo);
  }

  boolean isRetired() {
    return isRetired;
  }

  /** States that the table no longer describes the replica, which is then read anew. */
  void markRetired() {
    isRetired = true;
  }

  /** Makes the next read compare every sequence number, which relies on no inference. */
  void requestFullComparison() {
    needsFullComparison.set(true);
  }

  /** Returns whether {@code newStats} shows that a read would find nothing. */
  boolean isCurrent(ReplicaStats newStats) {
    return !needsFullComparison.get()
        && settledSeqNo == newStats.maxSeqNo()
        && stats.documentCount() == newStats.documentCount();
  }

  SavedIndex.SavedReplica saveState() {
    return new SavedIndex.SavedReplica(
        stats,
        termAudit.getProgress(),
        termRotation.getCursor(),
        isRetired,
        highestSeqNo,
        Set.copyOf(definitionHashes),
        table.listRows());
  }

  /** Adopts the saved rows through {@code maxSeqNo}; the next read fetches the others again. */
  void restoreState(SavedIndex.SavedReplica saved, long maxSeqNo) {
    isRetired = saved.isRetired();
    // A checkpoint without hashes may be of any mapping.
    boolean isMappingUnknown = saved.definitionHashes().isEmpty() && !saved.rows().isEmpty();
    definitionHashes.addAll(isMappingUnknown ? Set.of(0L) : saved.definitionHashes());
    termAudit.setProgress(saved.termProgress());
    termRotation.setCursor(saved.termCursor());
    highestSeqNo = Math.min(saved.highestSeqNo(), maxSeqNo);
    for (Row row : saved.rows()) {
      if (row.seqNo() <= maxSeqNo) {
        table.putRow(row);
      } else {
        changeListener.accept(row.rowId());
      }
    }
  }

  /**
   * Records the primary term of the replica's newest document. Returns false if a new primary may
   * have given the sequence numbers in the table to other operations.
   */
  boolean acceptPrimaryTerm(long term) {
    if (primaryTerm >= 0 && term > primaryTerm && highestSeqNo >= 0) {
      return false;
    }
    primaryTerm = Math.max(primaryTerm, term);
    return true;
  }

  /** Reads the changes of a {@code snapshot} that was opened after {@code newStats}. */
  void readChanges(ReplicaSnapshot snapshot, ReplicaStats newStats) throws IOException {
    stats = newStats;
    advanceSettledSeqNo();
    boolean isFull = needsFullComparison.getAndSet(false);
    try {
      snapshot.scanDocumentsFrom(
          highestSeqNo + 1, newStats.maxSeqNo() + 1, this::createRow, this::putRow);
      // Operations complete out of order, so one can still appear anywhere above the checkpoint.
      if (!isFull && settledSeqNo < highestSeqNo) {
        long width = findCoveringWidth(highestSeqNo - settledSeqNo);
        reconcileRanges(snapshot, List.of(new SeqNoRange(settledSeqNo + 1, Long.MAX_VALUE)), width);
      }
      // The table now has every live document, so only a delete can make the counts differ.
      if (isFull || snapshot.countDocuments() != table.getSummary().documentCount()) {
        reconcileAllDocuments(snapshot);
      }
      termAudit.runRequiredChecks(snapshot);
    } catch (IOException | RuntimeException e) {
      requestFullComparison();
      throw e;
    } finally {
      // The documents of a first read may be older than a copy_to.
      if (definitionHashes.isEmpty() && snapshot.hasUsedCopyTarget() && termAudit.isComplete()) {
        termAudit.setProgress(new TermAudit.Progress(TermAudit.State.UNVERIFIED));
      }
      definitionHashes.addAll(snapshot.hashUsedDefinitions());
    }
  }

  private void advanceSettledSeqNo() {
    long nowNanos = System.nanoTime();
    settlingCheckpoints.add(new Checkpoint(nowNanos, refreshTracker.getSearchableCheckpoint()));
    while (nowNanos - settlingCheckpoints.element().nanos() >= SETTLING_NANOS) {
      settledSeqNo = settlingCheckpoints.remove().seqNo();
    }
  }

  /** Returns the lowest power of {@link #FAN_OUT} above {@code span}. */
  private static long findCoveringWidth(long span) {
    long width = FAN_OUT;
    while (width <= span) {
      width *= FAN_OUT;
    }
    return width;
  }

  /** Finds deletes, which no search returns. */
  private void reconcileAllDocuments(ReplicaSnapshot snapshot) throws IOException {
    long width = findCoveringWidth(highestSeqNo);
    List<SeqNoRange> root = List.of(new SeqNoRange(0, width));
    Summary summary = snapshot.summarizeBuckets(root, width).getOrDefault(0L, Summary.EMPTY);
    if (!summary.equals(table.getSummary())) {
      reconcileRanges(snapshot, root, width / FAN_OUT);
    }
  }

  private void reconcileRanges(ReplicaSnapshot snapshot, List<SeqNoRange> ranges, long width)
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
        reconcileRanges(snapshot, batch, width / FAN_OUT);
      } else {
        batch.forEach(range -> deleteDocument(range.start()));
        readDocuments(snapshot, batch);
      }
    }
  }

  private void readDocuments(ReplicaSnapshot snapshot, List<SeqNoRange> ranges) throws IOException {
    snapshot.scanDocuments(ranges, document -> putRow(createRow(document)));
  }

  private Row createRow(Document document) {
    return emitter.createRow(getReplica().formatShardName(), document);
  }

  private void putRow(Row row) {
    table.putRow(row);
    changeListener.accept(row.rowId());
    highestSeqNo = Math.max(highestSeqNo, row.seqNo());
  }

  private void markDamaged(String id) {
    Row row = table.findRow(emitter.computeRowId(getReplica().formatShardName(), id));
    if (row != null) {
      putRow(row.markDamaged());
    }
  }

  private void deleteDocument(long seqNo) {
    table.removeRows(seqNo).forEach(row -> changeListener.accept(row.rowId()));
  }
}
