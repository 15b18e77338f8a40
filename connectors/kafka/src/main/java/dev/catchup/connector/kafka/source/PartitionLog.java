package dev.catchup.connector.kafka.source;

import static dev.catchup.connector.kafka.client.LeaderHead.NO_EPOCH;

import dev.catchup.connector.kafka.client.BatchClient.Connection;
import dev.catchup.connector.kafka.client.CleanupPolicy;
import dev.catchup.connector.kafka.client.LeaderHead;
import dev.catchup.connector.kafka.format.Change;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.spi.OpenTransaction;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.source.Head;
import dev.catchup.spi.source.HeadCondition;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.TransferResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What has been delivered of one partition of one incarnation of its topic. It sends no request.
 */
final class PartitionLog {
  /** The lookups for one page of a backlog, after which the read budget must admit the rest. */
  private static final long MAX_LOOKUP_BYTE_COUNT = 4 << 20;

  private final TopicPartition partition;
  private final PartitionHistory history;
  private final RecordFormat format;
  private final EntryWriter writer;
  private final Backlog backlog = new Backlog();
  private final HeadProgress heads = new HeadProgress();
  private CleanupPolicy policy;
  private PendingLog pending;
  private CompactionTracker compaction = new CompactionTracker();
  private MarkerCheck markers = new MarkerCheck();
  private TruncatedOffsets truncatedOffsets = new TruncatedOffsets();

  /** Null until a page has holes, and again from the next head on. */
  private @Nullable FollowerSelection followers;

  private boolean hasHistory;

  /** Whether the leader has confirmed {@code nextOffset} since it was last set. */
  private boolean isPositioned;

  /** Every offset below it has been delivered. */
  private long nextOffset;

  /** The leader epoch of the batch that ends at {@code nextOffset}. */
  private int lastEpoch = NO_EPOCH;

  private RecordChecksum lastRecord = RecordChecksum.NONE;

  /** Whether damage was found by which delivered records may be wrong. */
  private boolean hasSeenCorruption;

  private int headEpoch = NO_EPOCH;
  private boolean hasRequestedTransfer;

  /** Must end before the next head is reported. */
  private @Nullable ReplicaSizeCheck sizeCheck;

  PartitionLog(
      TopicPartition partition,
      String topicId,
      CleanupPolicy policy,
      RecordFormat format,
      EntryWriter writer) {
    this.partition = partition;
    this.policy = policy;
    this.format = format;
    this.writer = writer;
    pending = new PendingLog(partition, format);
    history = new PartitionHistory(topicId);
  }

  TopicPartition getPartition() {
    return partition;
  }

  Backlog getBacklog() {
    return backlog;
  }

  long getNextOffset() {
    return nextOffset;
  }

  EntryWriter getWriter() {
    return writer;
  }

  void setPolicy(CleanupPolicy newPolicy) {
    policy = newPolicy;
  }

  boolean isPositioned() {
    return isPositioned;
  }

  /** Returns whether its reads are paced or slow, and so must not share a fetch with live ones. */
  boolean hasBacklog() {
    return !backlog.isEmpty() || followers != null || sizeCheck != null;
  }

  /** Returns whether it needs another request before it can report the newest head. */
  boolean isBehind() {
    LeaderHead reached = heads.getReached();
    return reached == null
        || heads.hasTarget()
        || sizeCheck != null
        || compaction.hasHoleNewerThan(reached);
  }

  /** Returns whether the last head covers all that was delivered, and no fault awaits handling. */
  boolean isIdle() {
    return !isBehind() && !hasSeenCorruption && heads.isReportedThrough(nextOffset);
  }

  /** Returns when the newest head was requested that can be reported. */
  @Nullable Long findReachedNanos() {
    LeaderHead reached = heads.getReached();
    return reached == null || sizeCheck != null ? null : reached.requestedNanos();
  }

  /** Returns whether a head as of {@code nanos} or later has been reported. */
  boolean isReportedAt(long nanos) {
    return heads.isReportedAt(nanos);
  }

  /** Returns the check that is due, now that the records have been read. */
  @Nullable ReplicaSizeCheck findSizeCheck() {
    return heads.getReached() == null ? null : sizeCheck;
  }

  /** Reads the log again if a batch that was hidden has been repaired. */
  void endSizeCheck() {
    if (sizeCheck != null && sizeCheck.hasFoundBatch()) {
      discardHistory();
    }
    sizeCheck = null;
  }

  /** Continues from {@code point}, unless it belongs to another topic or token format. */
  void resumeFrom(ResumePoint point) {
    ResumeToken token = ResumeToken.parseToken(point, !format.hasTruncations()).orElse(null);
    if (token == null
        || !history.isOfTopic(point.historyId())
        || !writer.getColumns().restoreColumns(token.columns())) {
      return;
    }
    history.continueHistory(point.historyId());
    // A truncation in another partition may have taken the next offset.
    moveToOffset(token.nextOffset() == point.position() ? point.position() : point.position() + 1);
    isPositioned = false;
    headEpoch = NO_EPOCH;
    lastRecord = token.lastRecord();
    lastEpoch = token.nextOffset() == nextOffset ? token.leaderEpoch() : NO_EPOCH;
    writer.seekToOffset(nextOffset, token.tables());
    long ageMillis = Math.max(0, System.currentTimeMillis() - token.timeMillis());
    long headNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
    compaction.recordHeadReached(headNanos);
    backlog.resumeAt(nextOffset, headNanos);
    truncatedOffsets.recordHead(nextOffset, token.tables().findLastEvent(Change.UNKNOWN_TABLE));
  }

  ReadRequest createVerification(PartitionRoute route, @Nullable Connection verifiedConnection) {
    // No CRC covers a batch's epoch, so it is compared only when the leader has changed.
    int epoch = route.leaderEpoch() == headEpoch ? NO_EPOCH : lastEpoch;
    return new ReadRequest.Verify(route, nextOffset, epoch, lastRecord, verifiedConnection);
  }

  ReadRequest createFetch(PartitionRoute route, Connection verifiedConnection, int maxByteCount) {
    return new ReadRequest.Fetch(
        route,
        verifiedConnection,
        nextOffset,
        pending.getNextOffset(),
        maxByteCount,
        policy.isCompacted(),
        followers == null ? new FollowerSelection() : followers.copySelection());
  }

  /** Its pages are inspected until the next head, with the help of {@code newFollowers}. */
  void requestInspection(FollowerSelection newFollowers) {
    followers = newFollowers;
  }

  /**
   * Takes the head of a leader that has the log that was read, and begins a history if there is
   * none. Returns false while it awaits a peer's state.
   */
  boolean acceptPosition(LeaderHead head, SourceBatch.Shard output) {
    checkHistory(head);
    if (!hasHistory && !hasRequestedTransfer) {
      TransferResult result =
          output.requestTransfer(history.deriveId(head), head.startOffset() - 1);
      if (result instanceof TransferResult.Pending) {
        return false;
      }
      hasRequestedTransfer = true;
      if (result instanceof TransferResult.Completed(ResumePoint point)) {
        resumeFrom(point);
        return true;
      }
    }
    if (!hasHistory) {
      beginHistory(head, output);
    }
    if (head.leaderEpoch() != headEpoch) {
      discardPendingEntries(output);
    }
    headEpoch = head.leaderEpoch();
    isPositioned = true;
    backlog.acceptHead(head.endOffset(), head.requestedNanos());
    return true;
  }

  /** If it throws, a fetch at {@link #getNextOffset} continues. */
  void acceptPage(ReadRequest.Fetch fetch, ReadResult.Fetched fetched, SourceBatch.Shard output)
      throws IOException {
    LeaderHead head = fetched.head();
    HoleInspection holes = fetched.holes();
    boolean hasCompaction = holes != null && holes.hasCompaction();
    checkHistory(head);
    if (!hasHistory
        || hasSeenCorruption
        || (hasCompaction && compaction.canTombstonesHaveExpired(policy))) {
      discardHistory();
      return;
    }
    checkMarkers(fetched.page());
    backlog.acceptHead(head.endOffset(), head.requestedNanos());
    if (hasCompaction) {
      compaction.recordHole();
    }
    if (holes != null) {
      followers = fetch.followers();
      if (holes.hasUnconfirmedEdge() && sizeCheck == null) {
        sizeCheck = new ReplicaSizeCheck(partition);
        heads.forgetReached();
      }
    }
    if (deliverPage(fetched.page(), output) && fetched.pendingPage() != null) {
      try {
        pending.acceptPage(fetched.pendingPage(), output);
      } catch (IOException | KafkaException e) {
        throw new IOException("cannot read past an open transaction: " + e.getMessage(), e);
      }
    }
    heads.acceptHead(head, nextOffset, pending.getNextOffset());
  }

  /** Reports the reached head, as of a time that is no later than its own, unless it has. */
  void reportHead(
      long requestedNanos, List<HeadCondition> topicConditions, SourceBatch.Shard output) {
    LeaderHead head = heads.getReached();
    if (head == null || heads.isReportedAt(requestedNanos)) {
      return;
    }
    compaction.recordHeadReached(head.requestedNanos());
    if (compaction.hasHoleNewerThan(head)) {
      return;
    }
    // Entries past the head are committed too; including them keeps the token exact.
    try {
      writer.applyForeignTruncations(EventOrder.END, nextOffset, output);
    } catch (IOException e) {
      output.setProblem(ShardProblem.unavailable("partition " + partition + ": " + e.getMessage()));
      return;
    }
    PartitionTables tables = writer.getTables();
    long position =
        tables.findForeignTruncations(nextOffset).isEmpty() ? nextOffset - 1 : nextOffset;
    if (compaction.recordSynchronization()) {
      output.addEvent(new SourceEvent.Compaction(position));
    }
    followers = null;
    truncatedOffsets.recordHead(nextOffset, tables.findLastEvent(Change.UNKNOWN_TABLE));
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - head.requestedNanos());
    ResumeToken token =
        new ResumeToken(
            nextOffset,
            lastEpoch,
            System.currentTimeMillis() - ageMillis,
            tables,
            lastRecord,
            writer.getColumns().stateColumns(output));
    List<HeadCondition> conditions = new ArrayList<>(topicConditions);
    OpenTransaction transaction = pending.findOpenTransaction(nextOffset);
    if (transaction != null) {
      conditions.add(new HeadCondition.HeldBack(transaction));
    }
    hasRequestedTransfer = false;
    heads.recordReport(requestedNanos, nextOffset);
    output.addEvent(new Head(position, requestedNanos, token.formatToken(), conditions));
  }

  /** No head that was read so far is reported, and the leader must confirm the position. */
  void interruptRead() {
    compaction.recordInterruption();
    heads.forgetHeads();
    isPositioned = false;
  }

  void forgetHeads() {
    heads.forgetHeads();
  }

  void recordCorruption() {
    hasSeenCorruption = true;
  }

  /** Returns true if it must read the log again, since a truncation precedes delivered events. */
  boolean checkTruncations(TableTruncations truncations) {
    Optional<String> missedTable = writer.findMissedTruncation();
    missedTable
        .filter(table -> !writer.getTables().hasOtherRows(table))
        .ifPresent(
            table ->
                truncatedOffsets.applyTruncation(
                    truncations.findLastBefore(table, EventOrder.END)));
    boolean needsRebuild = missedTable.isPresent() || writer.hasUnknownTruncatedRows();
    if (needsRebuild) {
      discardHistory();
    }
    return needsRebuild;
  }

  void recordTruncation() {
    truncatedOffsets = new TruncatedOffsets();
    history.recordTruncation();
    discardHistory();
  }

  /** Rebuilds the shard from the log start, after the next head. */
  void discardHistory() {
    hasHistory = false;
    lastEpoch = NO_EPOCH;
    lastRecord = RecordChecksum.NONE;
    writer.seekToOffset(nextOffset, PartitionTables.createEmpty());
    interruptRead();
  }

  private void checkMarkers(RecordPage page) throws IOException {
    Long offset = markers.acceptPage(page);
    if (offset != null) {
      hasSeenCorruption |= offset < nextOffset;
      throw new IOException(
          "a .txnindex file contradicts the marker of the transaction at offset %d; elect another leader, and replicate the partition to this broker again"
              .formatted(offset));
    }
  }

  private void checkHistory(LeaderHead head) {
    if (hasHistory && head.endOffset() < nextOffset) {
      recordTruncation();
    } else if (hasHistory
        && (head.startOffset() > nextOffset || compaction.canRebuildLackTombstones(head, policy))) {
      discardHistory();
    }
  }

  /** An unclean election may have dropped them, and nothing below them. They are read again. */
  private void discardPendingEntries(SourceBatch.Shard output) {
    pending = new PendingLog(partition, format);
    pending.advanceTo(nextOffset);
    output.addEvent(new SourceEvent.PendingReset());
  }

  private void moveToOffset(long offset) {
    hasHistory = true;
    hasSeenCorruption = false;
    nextOffset = offset;
    sizeCheck = null;
    heads.forgetHeads();
    if (followers != null) {
      followers.unpinFollower();
    }
    compaction = new CompactionTracker();
    markers = new MarkerCheck();
    pending = new PendingLog(partition, format);
    pending.advanceTo(offset);
  }

  private void beginHistory(LeaderHead head, SourceBatch.Shard output) {
    history.continueHistory(history.deriveId(head));
    moveToOffset(head.startOffset());
    writer.seekToOffset(nextOffset, PartitionTables.createEmpty());
    writer.getColumns().resetColumns();
    compaction.recordRebuildStart(head);
    backlog.beginRebuild(nextOffset, head.endOffset(), head.requestedNanos());
    // The cleaner never raises the start offset, whatever the present cleanup.policy is.
    boolean isComplete = head.startOffset() <= truncatedOffsets.getEndOffset();
    if (head.startOffset() > 0 && (isComplete || policy.isCompacted())) {
      compaction.recordHole();
    }
    output.addEvent(
        new SourceEvent.HistoryStart(history.getId(), isComplete ? 0 : head.startOffset()));
  }

  /** Returns false if its lookups have ended it early. */
  private boolean deliverPage(RecordPage page, SourceBatch.Shard output) throws IOException {
    long maxLookupByteCount =
        backlog.isEmpty() ? Long.MAX_VALUE : writer.getLookupByteCount() + MAX_LOOKUP_BYTE_COUNT;
    LogRecord delivered = null;
    try {
      for (LogRecord record : page.records()) {
        if (writer.getLookupByteCount() > maxLookupByteCount) {
          return false;
        }
        writer.writeRecord(record, output);
        delivered = record;
        nextOffset = record.offset() + 1;
      }
    } finally {
      if (delivered != null) {
        lastRecord = RecordChecksum.createChecksum(delivered);
        lastEpoch = delivered.leaderEpoch();
      }
      pending.advanceTo(nextOffset);
    }
    if (page.endOffset() > nextOffset) {
      nextOffset = page.endOffset();
      lastEpoch = page.lastEpoch();
      pending.advanceTo(nextOffset);
    }
    return true;
  }
}
