package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.LeaderHead;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Tracks which of a partition's heads its reader has reached. */
final class HeadProgress {
  private record Report(long requestedNanos, long nextOffset) {}

  private static final long TARGET_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MAX_TARGET_COUNT = 128;

  /**
   * Heads that lie ahead, the oldest first, so that a partition that stays behind has heads. With
   * only one, a round that has just missed it would wait for the whole backlog.
   */
  private final Deque<LeaderHead> targets = new ArrayDeque<>(0);

  private @Nullable LeaderHead reached;
  private @Nullable Report report;

  @Nullable LeaderHead getReached() {
    return reached;
  }

  boolean hasTarget() {
    return !targets.isEmpty();
  }

  /**
   * The committed records are read below {@code nextOffset}, and all below {@code pendingOffset}.
   */
  void acceptHead(LeaderHead head, long nextOffset, long pendingOffset) {
    if (isReached(head, nextOffset, pendingOffset)) {
      reached = head;
      targets.clear();
      return;
    }
    while (!targets.isEmpty() && isReached(targets.getFirst(), nextOffset, pendingOffset)) {
      reached = targets.removeFirst();
    }
    if (targets.isEmpty()
        || (targets.size() < MAX_TARGET_COUNT
            && head.requestedNanos() - targets.getLast().requestedNanos()
                >= TARGET_INTERVAL_NANOS)) {
      targets.addLast(head);
    }
  }

  void recordReport(long requestedNanos, long nextOffset) {
    report = new Report(requestedNanos, nextOffset);
  }

  boolean isReportedAt(long requestedNanos) {
    return report != null && report.requestedNanos() - requestedNanos >= 0;
  }

  boolean isReportedThrough(long nextOffset) {
    return report != null && report.nextOffset() == nextOffset;
  }

  void forgetReached() {
    reached = null;
  }

  void forgetHeads() {
    targets.clear();
    reached = null;
    report = null;
  }

  private static boolean isReached(LeaderHead head, long nextOffset, long pendingOffset) {
    return nextOffset >= head.endOffset() && pendingOffset >= head.highWatermark();
  }
}
