package dev.catchup.connector.kafka;

import static dev.catchup.connector.kafka.ResumeToken.NO_EPOCH;

import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceSink;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The reader's progress in one partition of one incarnation of the topic. */
final class PartitionLog {
  private final TopicPartition partition;
  private final String topicId;
  private final Consumer<byte[], byte[]> consumer;
  private final RecordFormat format;
  private final BaseOffsetGuard baseOffsetGuard = new BaseOffsetGuard();
  private CompactionTracker compaction = new CompactionTracker();
  private String historyId;
  private boolean hasHistory;
  private boolean isTruncated;

  /** Whether the consumer is positioned; if not, the next head includes the log start offset. */
  private boolean isPositioned;

  /** Every offset below it has been delivered. */
  private long nextOffset;

  /** The leader epoch of the batch that ends at {@code nextOffset}. */
  private int lastEpoch = NO_EPOCH;

  private int headEpoch = NO_EPOCH;
  private boolean hasTableTruncation;
  private boolean isRereadingLastEntry;
  private @Nullable Head target;
  private long lastReadNanos;

  PartitionLog(
      TopicPartition partition,
      String topicId,
      Consumer<byte[], byte[]> consumer,
      RecordFormat format) {
    this.partition = partition;
    this.topicId = topicId;
    this.consumer = consumer;
    this.format = format;
    historyId = topicId;
  }

  TopicPartition getPartition() {
    return partition;
  }

  long getNextOffset() {
    return nextOffset;
  }

  /** Returns whether an entry that deletes every record has been delivered. */
  boolean hasTableTruncation() {
    return hasTableTruncation;
  }

  boolean needsStartOffset() {
    return !isPositioned;
  }

  boolean needsRecords() {
    return target != null && (isRereadingLastEntry || nextOffset < target.endOffset());
  }

  boolean isAtHead() {
    return target != null && !needsRecords();
  }

  /** Continues from {@code point}, unless it belongs to another topic or token format. */
  void resumeFrom(ResumePoint point) {
    Optional<ResumeToken> token = ResumeToken.parseToken(point.token());
    if (token.isEmpty() || !point.historyId().startsWith(topicId)) {
      return;
    }
    historyId = point.historyId();
    hasHistory = true;
    nextOffset = point.position() + 1;
    lastEpoch = token.get().nextOffset() == nextOffset ? token.get().leaderEpoch() : NO_EPOCH;
    long ageMillis = Math.max(0, System.currentTimeMillis() - token.get().timeMillis());
    compaction.recordHeadReached(System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis));
  }

  /** Sets the next target. {@code offsetAtRequest} is {@code nextOffset} before the request. */
  void acceptHead(Head head, long offsetAtRequest, CleanupPolicy policy, SourceSink sink) {
    baseOffsetGuard.acceptHead(head);
    if (hasHistory && head.endOffset() < offsetAtRequest) {
      recordTruncation();
      return;
    }
    boolean hasUnreadEntries = head.endOffset() > nextOffset;
    if (head.startOffset() > nextOffset
        || (hasUnreadEntries && compaction.canTombstonesHaveExpired(policy))) {
      hasHistory = false;
    }
    if (!hasHistory && isPositioned) {
      resetPosition();
      return;
    }
    if (!hasHistory) {
      beginHistory(head, policy, sink);
    }
    if (!isPositioned || (head.leaderEpoch() != headEpoch && !hasUnreadEntries)) {
      seekConsumer(head);
    }
    headEpoch = head.leaderEpoch();
    // A shard that is still reading keeps its target, so that a busy one is synchronized too.
    if (target == null || (isAtHead() && !hasUnreadEntries)) {
      target = head;
      lastReadNanos = System.nanoTime();
    }
  }

  /** Delivers one poll's records. {@code next} lies past any trailing markers and aborted data. */
  void acceptRecords(
      List<ConsumerRecord<byte[], byte[]>> records,
      OffsetAndMetadata next,
      CleanupPolicy policy,
      SourceSink sink) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (target != null && !baseOffsetGuard.acceptJump(nextOffset, record.offset(), target)) {
        stopAtJump(record.offset(), sink);
        return;
      }
      if (record.offset() >= nextOffset) {
        deliverRecord(record, policy, sink);
      } else if (record.leaderEpoch().orElse(NO_EPOCH) != lastEpoch) {
        recordTruncation();
        return;
      }
    }
    if (next.offset() >= nextOffset) {
      advanceTo(next.offset(), policy);
      lastEpoch = next.leaderEpoch().orElse(lastEpoch);
      isRereadingLastEntry = false;
    }
    lastReadNanos = System.nanoTime();
  }

  /** Reports the head if the topic ID was confirmed after the last read. */
  void reportHead(long topicConfirmedNanos, SourceSink sink) {
    Head head = target;
    if (head == null || needsRecords() || topicConfirmedNanos - lastReadNanos < 0) {
      return;
    }
    target = null;
    compaction.recordHeadReached(head.requestedNanos());
    if (compaction.hasHoleNewerThan(head)) {
      return;
    }
    // Entries past the target are committed too; including them keeps the token exact.
    long position = nextOffset - 1;
    if (compaction.takeHole()) {
      sink.markCompacted(partition.partition(), position);
    }
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - head.requestedNanos());
    ResumeToken token =
        new ResumeToken(nextOffset, lastEpoch, System.currentTimeMillis() - ageMillis);
    sink.markSynchronized(
        partition.partition(), position, head.requestedNanos(), token.formatToken());
  }

  /** Stops reading until the next head arrives. */
  void clearTarget() {
    target = null;
  }

  /** Stops reading until the next head, with its log start offset, positions the consumer. */
  void resetPosition() {
    isPositioned = false;
    target = null;
  }

  void recordTruncation() {
    isTruncated = true;
    hasHistory = false;
    resetPosition();
  }

  private void beginHistory(Head head, CleanupPolicy policy, SourceSink sink) {
    if (isTruncated) {
      // Every reader that sees this truncation under the same leader derives the same ID.
      String epochId = topicId + "." + head.leaderEpoch();
      historyId = historyId.startsWith(epochId) ? historyId + "+" : epochId;
    }
    isTruncated = false;
    hasHistory = true;
    nextOffset = head.startOffset();
    lastEpoch = NO_EPOCH;
    compaction = new CompactionTracker();
    if (head.startOffset() > 0) {
      compaction.recordHole(policy);
    }
    sink.beginHistory(
        partition.partition(), historyId, policy.getFirstPosition(head.startOffset()));
  }

  /**
   * The consumer compares leader epochs only when it fetches. A log that was truncated and refilled
   * to the same length would cause no fetch, so its last entry is read again.
   */
  private void seekConsumer(Head head) {
    isRereadingLastEntry =
        lastEpoch != NO_EPOCH && nextOffset == head.endOffset() && nextOffset > head.startOffset();
    Optional<Integer> epoch = Optional.of(lastEpoch).filter(value -> value != NO_EPOCH);
    long offset = isRereadingLastEntry ? nextOffset - 1 : nextOffset;
    consumer.seek(partition, new OffsetAndMetadata(offset, epoch, ""));
    isPositioned = true;
  }

  private void stopAtJump(long recordOffset, SourceSink sink) {
    resetPosition();
    if (baseOffsetGuard.isDamaged(nextOffset, recordOffset)) {
      sink.markUnavailable(
          partition.partition(),
          "partition %s: the batch at offset %d has the corrupt base offset %d"
              .formatted(partition, nextOffset, recordOffset));
    }
  }

  private void deliverRecord(
      ConsumerRecord<byte[], byte[]> record, CleanupPolicy policy, SourceSink sink) {
    advanceTo(record.offset(), policy);
    Change change = format.decodeRecord(record.key(), record.value());
    if (change.isTruncation()) {
      hasTableTruncation = true;
      sink.deleteAllRecords(partition.partition(), record.offset(), record.timestamp());
    } else {
      sink.appendEntry(
          partition.partition(), record.offset(), change.key, change.document, record.timestamp());
    }
    compaction.recordEntry(record.timestamp());
    nextOffset++;
  }

  private void advanceTo(long offset, CleanupPolicy policy) {
    if (offset > nextOffset) {
      compaction.recordHole(policy);
      nextOffset = offset;
    }
  }
}
