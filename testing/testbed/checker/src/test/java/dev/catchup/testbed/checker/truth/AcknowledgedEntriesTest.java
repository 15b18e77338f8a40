package dev.catchup.testbed.checker.truth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.testbed.checker.truth.ShardLogBuilder.Entry;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class AcknowledgedEntriesTest {
  @Test
  void fillsOnlyPositionsThatTheReaderSkipped() {
    AcknowledgedEntries acknowledged = new AcknowledgedEntries();
    createEntries(1, 2, 3, 5, 6).forEach(entry -> acknowledged.addEntry(0, entry));

    assertThat(acknowledged.fillRemovedEntries(0, 2, createEntries(3, 4)))
        .isEqualTo(createEntries(2, 3, 4));
    assertThat(acknowledged.fillRemovedEntries(0, 5, createEntries(7)))
        .isEqualTo(createEntries(5, 6, 7));
  }

  private static List<Entry> createEntries(long... positions) {
    return LongStream.of(positions)
        .mapToObj(position -> new Entry(position, 0, "key", null))
        .toList();
  }
}
