package dev.catchup.testbed.common.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreJournalTest {
  @TempDir private Path directory;

  @Test
  void widensEachWriteByTheClockErrorAndDropsTruncatedFrame() throws IOException {
    byte[] journal = writeJournal("remote", 100, 200);
    var converted = new ByteArrayOutputStream();

    StoreJournal.convertTimes(
        new ByteArrayInputStream(Arrays.copyOf(journal, journal.length + 3)),
        converted,
        1_000,
        1_007);

    assertThat(converted.toByteArray()).isEqualTo(writeJournal("expected", 1_100, 1_207));
  }

  private byte[] writeJournal(String view, long beginTime, long endTime) throws IOException {
    var times = LongStream.of(0, beginTime, endTime).iterator();
    try (StoreJournal journal = StoreJournal.open(directory, 0, view, times::nextLong)) {
      StoreWrite write = new StoreWrite();
      write.addApplied(3, 17);
      journal.endWrite(journal.beginWrite(write));
    }
    return Files.readAllBytes(StoreJournal.listFiles(directory, 0, view).getFirst());
  }
}
