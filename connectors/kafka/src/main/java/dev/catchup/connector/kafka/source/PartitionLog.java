package dev.catchup.connector.kafka.source;

import static dev.catchup.connector.kafka.client.Head.NO_EPOCH;

import dev.catchup.connector.kafka.client.CleanupPolicy;
import dev.catchup.connector.kafka.client.Head;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.spi.OpenTransaction;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceSink;
import dev.catchup.spi.TransferResult;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The reader's progress in one partition of one incarnation of the topic. */
final class PartitionLog {
  /** The lookups of one poll of a backlog, after which the read budget must admit the rest. */
  private static final long MAX_LOOKUP_BYTE_COUNT = 4 << 20;

  private final TopicPartition partition;
  private final String topicId;
  private final TopicConsumer consumer;
  private final RecordFormat format;
  private final EntryWriter writer;
  private PendingLog pending;
  private final FollowerSelection followers = new FollowerSelection();
  private final Backlog backlog = new Backlog();
  private final LogContinuity continuity = new LogContinuity();
  private CompactionTracker compaction = new CompactionTracker();
  private TruncatedOffsets truncatedOffsets = new TruncatedOffsets();
  private String historyId;
  private boolean hasHistory;
  private boolean isTruncated;

  /** Whether the consumer is positioned; if not, the next head includes the log start offset. */
  private boolean isPositioned;

  /** Every offset below it has been delivered. */
  private long nextOffset;

  /** The leader epoch of the batch that ends at {@code nextOffset}. */
  private int lastEpoch = NO_EPOCH;

  /** Whether a corrupt base offset was found, so that delivered records may have wrong offsets. */
  private boolean hasSeenCorruption;

  private long logStartOffset;
  private int headEpoch = NO_EPOCH;
  private boolean hasRequestedTransfer;

  /** The offset that a truncation in another partition has taken before any record; or -1. */
  private long truncationOffset = -1;

  private boolean isRereadingLastEntry;
  private @Nullable Head target;
  private long lastReadNanos;

  PartitionLog(
      TopicPartition partition,
      String topicId,
      TopicConsumer consumer,
      RecordFormat format,
      EntryWriter writer) {
    this.partition = partition;
    this.topicId = topicId;
    this.consumer = consumer;
    this.format = format;
    this.writer = writer;
    pending = new PendingLog(partition, format);
    historyId = topicId;
  }

  TopicPartition getPartition() {
    return partition;
  }

  FollowerSelection getFollowers() {
    return followers;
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

  PendingLog getPendingLog() {
    return pending;
  }

  LogContinuity getContinuity() {
    return continuity;
  }

  /** Returns whether the head is of a later leader than the last record that was read. */
  boolean hasNewLeader() {
    return headEpoch > lastEpoch;
  }

  boolean needsStartOffset() {
    return !isPositioned;
  }

  boolean needsRecords() {
    return target != null && (isRereadingLastEntry || nextOffset < target.endOffset());
  }

  boolean needsPendingEntries() {
    return target != null && !needsRecords() && pending.getNextOffset() < target.highWatermark();
  }

  boolean isAtHead() {
    return target != null && !needsRecords() && !needsPendingEntries();
  }

  /** Returns whether no read is in progress, and none has found a fault that is not handled yet. */
  boolean isIdle() {
    return target == null && hasHistory && isPositioned && !hasSeenCorruption;
  }

  /** Continues from {@code point}, unless it belongs to another topic or token format. */
  void resumeFrom(ResumePoint point) {
    ResumeToken token =
        ResumeToken.parseToken(point.token(), !format.hasTruncations()).orElse(null);
    if (token == null
        || !point.historyId().startsWith(topicId)
        || !writer.getColumns().restoreColumns(token.columns())) {
      return;
    }
    historyId = point.historyId();
    hasHistory = true;
    isTruncated = false;
    hasSeenCorruption = false;
    truncationOffset = token.nextOffset() == point.position() ? point.position() : -1;
    moveToOffset(truncationOffset < 0 ? point.position() + 1 : truncationOffset);
    continuity.resumeFrom(token.lastRecord());
    lastEpoch = token.nextOffset() == nextOffset ? token.leaderEpoch() : NO_EPOCH;
    writer.seekToOffset(
        nextOffset, token.lastTruncation(), token.lastEvent(), token.isLastTruncationForeign());
    long ageMillis = Math.max(0, System.currentTimeMillis() - token.timeMillis());
    long headNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
    compaction.recordHeadReached(headNanos);
    backlog.resumeAt(nextOffset, headNanos);
    truncatedOffsets.recordHead(nextOffset, token.lastEvent());
  }

  /** Seeking reads the last entry again, so a partition that has not moved keeps its position. */
  void resumeAfterSuspension(ResumePoint point) {
    long suspendedOffset = nextOffset;
    boolean isSameHistory = point.historyId().equals(historyId);
    resumeFrom(point);
    if (nextOffset != suspendedOffset || !isSameHistory) {
      resetPosition();
    }
  }

  /** Sets the next target. {@code offsetAtRequest} is {@code nextOffset} before the request. */
  void acceptHead(Head head, long offsetAtRequest, CleanupPolicy policy, SourceSink sink) {
    if (hasHistory && head.endOffset() < offsetAtRequest) {
      recordTruncation();
      return;
    }
    boolean hasUnreadEntries = head.endOffset() > nextOffset;
    if (head.startOffset() > nextOffset || compaction.canRebuildLackTombstones(head, policy)) {
      hasHistory = false;
    }
    if (!hasHistory && isPositioned) {
      resetPosition();
      return;
    }
    if (!isPositioned) {
      logStartOffset = head.startOffset();
    }
    if (!hasHistory && awaitsTransfer(head, sink)) {
      return;
    }
    if (!hasHistory) {
      beginHistory(head, policy, sink);
    }
    if (!isPositioned || (head.leaderEpoch() != headEpoch && !hasUnreadEntries)) {
      seekConsumer(head);
    }
    if (head.leaderEpoch() != headEpoch) {
      discardPendingEntries(sink);
    }
    headEpoch = head.leaderEpoch();
    backlog.acceptHead(head.endOffset(), head.requestedNanos());
    // A shard that is still reading keeps its target, so that a busy one is synchronized too.
    if (target == null || (isAtHead() && !hasUnreadEntries)) {
      target = head;
      lastReadNanos = System.nanoTime();
    }
  }

  /** Lists the offsets that a poll skipped. {@code next} lies past any trailing markers. */
  HoleInspection findHoles(
      List<ConsumerRecord<byte[], byte[]>> records, OffsetAndMetadata next, CleanupPolicy policy) {
    HoleInspection inspection = new HoleInspection(logStartOffset, policy.isCompacted());
    long expectedOffset = nextOffset;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      inspection.addHole(expectedOffset, record.offset());
      expectedOffset = Math.max(expectedOffset, record.offset() + 1);
    }
    inspection.addHole(expectedOffset, next.offset());
    // The last entry may be read again; see seekConsumer.
    if (next.offset() < expectedOffset - 1) {
      inspection.recordRewind(next.offset());
    }
    return inspection;
  }

  /** Drops a poll whose holes have no explanation. */
  void rejectRecords(boolean isCorrupt) {
    hasSeenCorruption |= isCorrupt;
    resetPosition();
  }

  /** Delivers one poll's records, with those that a follower has in its {@code holes}. */
  void acceptRecords(
      List<ConsumerRecord<byte[], byte[]>> records,
      OffsetAndMetadata next,
      HoleInspection holes,
      @Nullable HoleFill fill,
      CleanupPolicy policy,
      SourceSink sink)
      throws IOException {
    if (hasSeenCorruption
        || (holes.hasCompaction() && compaction.canTombstonesHaveExpired(policy))) {
      discardHistory();
      return;
    }
    if (holes.hasCompaction()) {
      compaction.recordHole();
    }
    OffsetRange edge = holes.findEdgeBeforeAbort();
    if (fill == null && edge != null) {
      deliverPrefix(records, edge.endOffset(), sink);
    } else if (fill == null) {
      deliverRecords(records, next, !backlog.isEmpty(), sink);
    } else if (fill.coversRange() && !holes.hasEdge()) {
      deliverRecords(fill.mergeRecords(records), next, false, sink);
    } else {
      deliverPrefix(fill.mergeRecords(records), fill.getNextOffset(), sink);
    }
  }

  /** Returns whether the log is at its head, and the topic ID was confirmed after the last read. */
  boolean canReportHead(long topicConfirmedNanos) {
    return isAtHead() && topicConfirmedNanos - lastReadNanos >= 0;
  }

  void reportHead(long topicConfirmedNanos, SourceSink sink) {
    Head head = target;
    if (head == null || !canReportHead(topicConfirmedNanos)) {
      return;
    }
    target = null;
    compaction.recordHeadReached(head.requestedNanos());
    if (compaction.hasHoleNewerThan(head)) {
      return;
    }
    // Entries past the target are committed too; including them keeps the token exact.
    if (writer.applyLastTruncation(nextOffset, sink)) {
      truncationOffset = nextOffset;
    }
    long position = Math.max(nextOffset - 1, truncationOffset);
    if (compaction.recordSynchronization()) {
      sink.markCompacted(partition.partition(), position);
    }
    followers.resetSelection();
    truncatedOffsets.recordHead(nextOffset, writer.getLastEvent());
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - head.requestedNanos());
    ResumeToken token =
        new ResumeToken(
            nextOffset,
            lastEpoch,
            System.currentTimeMillis() - ageMillis,
            writer.getLastTruncation(),
            writer.getLastEvent(),
            writer.isLastTruncationForeign(),
            continuity.getLastRecord(),
            writer.getColumns().stateColumns(sink));
    OpenTransaction transaction = pending.findOpenTransaction(nextOffset);
    if (transaction != null) {
      sink.markOpenTransaction(partition.partition(), transaction);
    }
    hasRequestedTransfer = false;
    sink.markSynchronized(
        partition.partition(), position, head.requestedNanos(), token.formatToken());
  }

  /** Stops reading until the next head arrives. */
  void clearTarget() {
    compaction.recordInterruption();
    target = null;
  }

  /** Stops reading until the next head, with its log start offset, positions the consumer. */
  void resetPosition() {
    isPositioned = false;
    clearTarget();
  }

  /** Reads the log again, since events that follow {@code truncation} were delivered before it. */
  void recordMissedTruncation(EventOrder truncation) {
    truncatedOffsets.applyTruncation(truncation);
    discardHistory();
  }

  void recordTruncation() {
    truncatedOffsets = new TruncatedOffsets();
    isTruncated = true;
    discardHistory();
  }

  /** Rebuilds the shard from the log start, after the next head. */
  void discardHistory() {
    hasHistory = false;
    continuity.resumeFrom(RecordChecksum.NONE);
    writer.seekToOffset(nextOffset, EventOrder.START, EventOrder.START, false);
    resetPosition();
  }

  /**
   * Returns true until a peer's state is in the sink and a new head can verify it, or none has one.
   */
  private boolean awaitsTransfer(Head head, SourceSink sink) {
    if (hasRequestedTransfer) {
      return false;
    }
    TransferResult result =
        sink.requestTransfer(partition.partition(), deriveHistoryId(head), head.startOffset() - 1);
    hasRequestedTransfer = !(result instanceof TransferResult.Pending);
    if (result instanceof TransferResult.Completed(ResumePoint point)) {
      resumeFrom(point);
    }
    resetPosition();
    return !(result instanceof TransferResult.Unavailable);
  }

  private String deriveHistoryId(Head head) {
    if (!isTruncated) {
      return historyId;
    }
    // Every reader that sees this truncation under the same leader derives the same ID.
    String epochId = topicId + "." + head.leaderEpoch();
    return historyId.startsWith(epochId) ? historyId + "+" : epochId;
  }

  /** An unclean election may have dropped them, and nothing below them. They are read again. */
  private void discardPendingEntries(SourceSink sink) {
    pending = new PendingLog(partition, format);
    pending.advanceTo(nextOffset);
    sink.clearPendingEntries(partition.partition());
  }

  private void moveToOffset(long offset) {
    nextOffset = offset;
    followers.unpinFollower();
    compaction = new CompactionTracker();
    pending = new PendingLog(partition, format);
    pending.advanceTo(offset);
  }

  private void beginHistory(Head head, CleanupPolicy policy, SourceSink sink) {
    historyId = deriveHistoryId(head);
    isTruncated = false;
    hasSeenCorruption = false;
    hasHistory = true;
    truncationOffset = -1;
    moveToOffset(head.startOffset());
    lastEpoch = NO_EPOCH;
    writer.seekToOffset(nextOffset, EventOrder.START, EventOrder.START, false);
    writer.getColumns().resetColumns();
    continuity.resumeFrom(RecordChecksum.NONE);
    compaction.recordRebuildStart(head);
    backlog.beginRebuild(nextOffset, head.endOffset(), head.requestedNanos());
    // The cleaner never raises the start offset, whatever the present cleanup.policy is.
    boolean isComplete = head.startOffset() <= truncatedOffsets.getEndOffset();
    if (head.startOffset() > 0 && (isComplete || policy.isCompacted())) {
      compaction.recordHole();
    }
    sink.beginHistory(partition.partition(), historyId, isComplete ? 0 : head.startOffset());
  }

  /**
   * The consumer compares leader epochs only when it fetches. A log that was truncated and refilled
   * to the same length would cause no fetch, so its last entry is read again.
   */
  private void seekConsumer(Head head) {
    isRereadingLastEntry =
        lastEpoch != NO_EPOCH && nextOffset == head.endOffset() && nextOffset > head.startOffset();
    seekToOffset(isRereadingLastEntry ? nextOffset - 1 : nextOffset);
    isPositioned = true;
  }

  private void seekToOffset(long offset) {
    Optional<Integer> epoch = Optional.of(lastEpoch).filter(value -> value != NO_EPOCH);
    consumer.getClient().seek(partition, new OffsetAndMetadata(offset, epoch, ""));
  }

  /**
   * Drops the poll from {@code endOffset} on, and fetches it again. An edge may hide an abort
   * marker, without which a fetch from below it drops committed batches.
   */
  private void deliverPrefix(
      List<ConsumerRecord<byte[], byte[]>> records, long endOffset, SourceSink sink)
      throws IOException {
    OffsetAndMetadata end = new OffsetAndMetadata(endOffset);
    deliverRecords(
        records.stream().filter(record -> record.offset() < endOffset).toList(), end, false, sink);
    lastEpoch = NO_EPOCH;
    consumer.getClient().seek(partition, end);
  }

  private void deliverRecords(
      List<ConsumerRecord<byte[], byte[]>> records,
      OffsetAndMetadata next,
      boolean limitsLookups,
      SourceSink sink)
      throws IOException {
    long endLookupByteCount = writer.getLookupByteCount() + MAX_LOOKUP_BYTE_COUNT;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (limitsLookups && writer.getLookupByteCount() > endLookupByteCount) {
        seekToOffset(nextOffset);
        lastReadNanos = System.nanoTime();
        return;
      }
      if (record.offset() >= nextOffset) {
        writer.writeRecord(record, sink);
        continuity.recordDelivery(record);
        nextOffset = record.offset() + 1;
        lastEpoch = record.leaderEpoch().orElse(NO_EPOCH);
      } else if (record.leaderEpoch().orElse(NO_EPOCH) != lastEpoch) {
        recordTruncation();
        return;
      }
    }
    if (next.offset() >= nextOffset) {
      nextOffset = next.offset();
      lastEpoch = next.leaderEpoch().orElse(lastEpoch);
      isRereadingLastEntry = false;
    }
    pending.advanceTo(nextOffset);
    lastReadNanos = System.nanoTime();
  }
}
