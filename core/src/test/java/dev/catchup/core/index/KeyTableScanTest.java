package dev.catchup.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTableScanTest {
  @Test
  void scansEveryLastingKeyWhileTableChangesBetweenPages() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      KeyTable table = KeyTable.createPageable(0);
      Set<Long> expected = new HashSet<>();
      random.longs(random.nextInt(200)).forEach(expected::add);
      expected.forEach(key -> table.findOrInsertSlot(key, 1));
      Set<Long> scanned = new HashSet<>();
      long pageToken = 0;
      do {
        pageToken =
            table.scanPage(
                pageToken, random.nextInt(1, 20), slot -> scanned.add(table.getKeyHigh(slot)));
        table.findOrInsertSlot(random.nextLong(), 1);
        long slot = table.findNextSlot(random.nextInt(200));
        if (slot != KeyTable.NO_SLOT) {
          expected.remove(table.getKeyHigh(slot));
          table.removeSlot(slot);
        }
        table.findOrInsertSlot(random.nextLong(), 1);
      } while (pageToken != 0);
      assertThat(scanned.containsAll(expected)).as("seed %d", seed).isTrue();
    }
  }

  /** Ascending keys make the table change its order. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scansEachKeyOfSomeRangesOnce(boolean isAscending) {
    long[] keys = new SplittableRandom(1).longs(100_000).toArray();
    if (isAscending) {
      Arrays.sort(keys);
    }
    KeyTable table = new KeyTable(0);
    Arrays.stream(keys).forEach(key -> table.findOrInsertSlot(key, 1));
    List<KeyRange> ranges = IntStream.of(0, 1, 40, 63).mapToObj(KeyRange.ALL::getBucket).toList();
    LongPredicate isInRange = key -> ranges.stream().anyMatch(range -> range.containsKey(key));

    LongStream.Builder scanned = LongStream.builder();
    table.scanRanges(ranges, slot -> scanned.add(table.getKeyHigh(slot)));

    assertThat(scanned.build().filter(isInRange).sorted().toArray())
        .isEqualTo(Arrays.stream(keys).filter(isInRange).sorted().toArray());
  }
}
