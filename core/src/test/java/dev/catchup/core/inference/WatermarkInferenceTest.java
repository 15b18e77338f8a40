package dev.catchup.core.inference;

import static dev.catchup.spi.Positions.BEFORE_FIRST;
import static dev.catchup.spi.Positions.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.inference.SourceLog.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatermarkInferenceTest {
  private final SourceLog log = new SourceLog();
  private final WatermarkInference inference = new WatermarkInference(log.shard, 0);

  @Test
  void contentThatMatchesByCoincidenceIsNoProgress() {
    Entry inserted = log.commitValue(1, 0);
    long watermark = inserted.position();
    Entry softDeleted = log.commitValue(1, 1);
    Entry restored = log.commitValue(1, 0);

    observeWrite(inserted); // A duplicate, which equals the restored row.
    assertThat(inferWatermark(watermark, restored.position())).isEqualTo(watermark);
    observeWrite(softDeleted);
    assertThat(inferWatermark(watermark, restored.position())).isEqualTo(softDeleted.position());
  }

  @Test
  void statedPositionTellsRepeatedContentApart() {
    long watermark = log.commitValue(1, 0).position();
    log.commitValue(1, 1);
    long restoredPosition = log.commitValue(1, 0).position();

    inference.observeWrite(SourceLog.hashKey(1), restoredPosition, SourceLog.computeFingerprint(0));

    assertThat(inferWatermark(watermark, restoredPosition)).isEqualTo(restoredPosition);
  }

  @Test
  void oneWriteDoesNotPassAnEntryThatTheCopyLacks() {
    List<Entry> entries = commitInserts(10);

    observeWrite(entries.getLast());

    assertThat(inferWatermark(BEFORE_FIRST, BEFORE_FIRST)).isEqualTo(BEFORE_FIRST);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 100_000})
  void laterWritesPassASkippedEntry(int entryCount) {
    List<Entry> entries = commitInserts(entryCount);

    entries.stream().skip(1).forEach(this::observeWrite);

    assertThat(inferWatermark(BEFORE_FIRST, BEFORE_FIRST))
        .isGreaterThanOrEqualTo(entries.get(entryCount * 99 / 100).position());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void fourWritesPassASkippedEntryInTheLastBatchBeforeAStall(int earlierCount) {
    commitInserts(earlierCount).forEach(this::observeWrite);
    commitInserts(1);
    commitInserts(4).forEach(this::observeWrite);

    assertThat(inferWatermark(BEFORE_FIRST, BEFORE_FIRST)).isEqualTo(log.getHead());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passesOverwrittenEntriesOnlyIfTheLogLacksThem(boolean isRemoved) {
    List<Entry> retainedEntries = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      IntStream.range(3 * index, 3 * index + 3).forEach(log::commitUpdate);
      retainedEntries.addAll(commitInserts(1));
    }
    IntStream.range(0, 60).forEach(log::commitUpdate);

    retainedEntries.forEach(this::observeWrite);

    RemovalLookup lookup = _ -> () -> isRemoved;
    assertThat(inference.inferWatermark(BEFORE_FIRST, NONE, lookup)).isEqualTo(BEFORE_FIRST);
    assertThat(inference.inferWatermark(BEFORE_FIRST, NONE, lookup))
        .isEqualTo(isRemoved ? retainedEntries.getLast().position() : BEFORE_FIRST);
  }

  @Test
  void updatesOfKeysThatWereJustLoadedPassASkippedEntry() {
    List<Entry> inserts = commitInserts(1000);
    inserts.forEach(this::observeWrite);
    long watermark = inferWatermark(BEFORE_FIRST, BEFORE_FIRST);
    inferWatermark(watermark, watermark); // An idle round.

    log.commitUpdate(log.allocateKey());
    inserts.stream().limit(10).forEach(insert -> observeWrite(log.commitUpdate(insert.key())));

    assertThat(inferWatermark(watermark, watermark)).isEqualTo(log.getHead());
  }

  @Test
  void copyThatMatchesEntirelyIsPastTheStartOfTheHistory() {
    long floor = takeSnapshot();
    commitInserts(3);

    assertThat(inferWatermark(BEFORE_FIRST, NONE)).isEqualTo(BEFORE_FIRST);
    assertThat(inferWatermark(BEFORE_FIRST, log.getHead())).isEqualTo(floor);
  }

  @Test
  void damagedCopyPassesTheStartOfTheHistoryByItsWrites() {
    takeSnapshot();
    long watermark = BEFORE_FIRST;

    for (int round = 0; round < 10; round++) {
      commitInserts(10).forEach(this::observeWrite);
      watermark = inferWatermark(watermark, NONE);
    }

    assertThat(watermark).isEqualTo(log.getHead());
  }

  @Test
  void currentRowsOfHotKeysDoNotPassTheStartOfTheHistory() {
    takeSnapshot();

    for (; log.second < 100; log.second++) {
      IntStream.range(0, 50).forEach(index -> log.commitUpdate(index % 10));
      IntStream.range(0, 10).forEach(key -> observeWrite(log.commitUpdate(key)));

      assertThat(inferWatermark(BEFORE_FIRST, NONE)).isEqualTo(BEFORE_FIRST);
    }
  }

  private long inferWatermark(long previousWatermark, long verifiedPosition) {
    return inference.inferWatermark(previousWatermark, verifiedPosition, null);
  }

  private long takeSnapshot() {
    log.commitTransaction(100);
    log.shard.markCompacted(log.getHead());
    return log.getHead();
  }

  private List<Entry> commitInserts(int count) {
    return IntStream.range(0, count).mapToObj(_ -> log.commitUpdate(log.allocateKey())).toList();
  }

  private void observeWrite(Entry entry) {
    inference.observeWrite(
        SourceLog.hashKey(entry.key()), NONE, SourceLog.computeFingerprint(entry.value()));
  }
}
