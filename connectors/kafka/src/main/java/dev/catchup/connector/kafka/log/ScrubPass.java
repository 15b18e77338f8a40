package dev.catchup.connector.kafka.log;

import dev.catchup.connector.support.file.ScrubQueue;
import java.io.InterruptedIOException;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Verifies several segments at once. A direct read of an active segment first waits until its
 * appends are written, and one such wait after another, for thousands of partitions, outlasts
 * {@code scrub_period}.
 */
final class ScrubPass implements ScrubQueue.Task {
  private static final int MAX_THREAD_COUNT = 8;
  private static final long READ_BYTE_COUNT = 1 << 20;

  private final Deque<SegmentScrub> segments;
  private final long byteCount;

  ScrubPass(List<SegmentScrub> segments) {
    this.segments = new ConcurrentLinkedDeque<>(segments);
    byteCount = segments.stream().mapToLong(SegmentScrub::getByteCount).sum();
  }

  @Override
  public long getByteCount() {
    return byteCount;
  }

  @Override
  public long verifyBytes(long maxByteCount) throws InterruptedIOException {
    AtomicLong budget = new AtomicLong(maxByteCount);
    int threadCount = Math.clamp(maxByteCount / READ_BYTE_COUNT, 1, MAX_THREAD_COUNT);
    Workers.runTasks("log-scrub", Collections.nCopies(threadCount, () -> verifySegments(budget)));
    return maxByteCount - budget.get();
  }

  @Override
  public boolean isComplete() {
    return segments.isEmpty();
  }

  /** Each read reserves its bytes, and returns those that its segment does not have. */
  private void verifySegments(AtomicLong budget) {
    for (SegmentScrub segment; budget.get() > 0 && (segment = segments.poll()) != null; ) {
      long reservedCount = Math.clamp(budget.get(), 1, READ_BYTE_COUNT);
      budget.addAndGet(-reservedCount);
      try {
        budget.addAndGet(reservedCount - segment.verifyBytes(reservedCount));
      } finally {
        if (!segment.isComplete()) {
          segments.push(segment);
        }
      }
    }
  }
}
