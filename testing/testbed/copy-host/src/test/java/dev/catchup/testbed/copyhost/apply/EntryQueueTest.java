package dev.catchup.testbed.copyhost.apply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.testbed.copyhost.source.LogBatch;
import dev.catchup.testbed.copyhost.source.LogEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryQueueTest {
  private final EntryQueue queue = new EntryQueue(5);

  @Test
  void acceptsOnlyEntriesThatContinueTheQueue() {
    queue.offerBatch(createBatch(6, 9));
    queue.offerBatch(createBatch(3, 7));
    queue.offerBatch(createBatch(0, 6));
    assertThat(queue.takeEntries(10, Long.MAX_VALUE))
        .extracting(LogEntry::position)
        .containsExactly(5L, 6L);
  }

  @Test
  void boundsEntriesThatAreNotDue() {
    assertThat(queue.takeEntries(10, 0)).isEmpty();
    for (int offset = 0; offset < 100_000; offset += 100) {
      queue.offerBatch(createBatch(offset, offset + 100));
    }
    assertThat(queue.getNextOffset()).isEqualTo(100);
    assertThat(queue.getBacklogBytes()).isZero();
  }

  private static LogBatch createBatch(int startOffset, int endOffset) {
    List<LogEntry> entries =
        IntStream.range(startOffset, endOffset)
            .mapToObj(offset -> new LogEntry(offset, "key", new byte[1000], 60_000))
            .toList();
    return new LogBatch(0, startOffset, endOffset, entries);
  }
}
