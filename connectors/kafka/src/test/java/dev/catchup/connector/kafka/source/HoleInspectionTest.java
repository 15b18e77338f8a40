package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.kafka.LogDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HoleInspectionTest {
  private static final long HIGH_WATERMARK = 12;

  /** Each batch is written as {@code baseOffset+recordCount}, with a t if it is transactional. */
  @ParameterizedTest
  @CsvSource({
    "0+4 4+1t 5+7, 4, 5, markers",
    "0+4 4+3t 7+1t 8+4, 4, 8, markers",
    "0+4 5+7, 4, 5, compaction",
    "0+4 4+1t 8+2 10+2, 4, 8, compaction",
    "4+8, 0, 4, compaction",
    "0+4 4+4 8+4, 4, 8, failure",
    "0+4 0+1 5+7, 4, 5, corruption",
    "0+3 2+4 7+5, 6, 7, corruption",
    "0+1 5+1 2+3 5+7, 1, 5, corruption",
    "0+8 24+4, 8, 24, corruption"
  })
  void explainsHoleAtEveryPageSize(
      String layout, long startOffset, long endOffset, String expected) {
    List<RecordBatch> log = new ArrayList<>();
    Stream.of(layout.split(" ")).map(HoleInspectionTest::createBatch).forEach(log::add);
    for (int pageSize = 2; pageSize <= log.size() + 1; pageSize++) {
      HoleInspection inspection = new HoleInspection(0, true);
      inspection.addHole(startOffset, endOffset);
      while (!inspection.isComplete()) {
        List<RecordBatch> page =
            log.stream()
                .skip(findBatchIndex(log, inspection.getFetchOffset()))
                .limit(pageSize)
                .toList();
        assertThat(inspection.acceptPage(page, HIGH_WATERMARK)).isTrue();
      }
      assertThat(describeOutcome(inspection)).as("page size %d", pageSize).isEqualTo(expected);
    }
  }

  /** Searches as a broker does, which compares base offsets first. */
  private static int findBatchIndex(List<RecordBatch> log, long offset) {
    int index = (int) log.stream().takeWhile(batch -> batch.baseOffset() < offset).count();
    boolean isExact = index < log.size() && log.get(index).baseOffset() == offset;
    return !isExact && index > 0 && log.get(index - 1).lastOffset() >= offset ? index - 1 : index;
  }

  private static String describeOutcome(HoleInspection inspection) {
    if (inspection.getFailure() != null) {
      return inspection.isCorrupt() ? "corruption" : "failure";
    }
    return inspection.hasCompaction() ? "compaction" : "markers";
  }

  static RecordBatch createBatch(String text) {
    String[] fields = text.split("[+t]", -1);
    long baseOffset = Long.parseLong(fields[0]);
    SimpleRecord[] records =
        Stream.generate(() -> LogDirectory.createRecord("key", text))
            .limit(Long.parseLong(fields[1]))
            .toArray(SimpleRecord[]::new);
    return (text.endsWith("t")
            ? MemoryRecords.withTransactionalRecords(
                baseOffset, Compression.NONE, 1, (short) 0, 0, 0, records)
            : MemoryRecords.withRecords(baseOffset, Compression.NONE, records))
        .firstBatch();
  }
}
