package dev.catchup.connector.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.copy.Copy;
import dev.catchup.spi.copy.Scrub;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScrubPassTest {
  private static final int SHARD_COUNT = 20;

  @Test
  void waitsForTheDiskInSeveralSegmentsAtOnce(@TempDir Path directory) throws IOException {
    LogDirectory logs = new LogDirectory(directory);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      logs.appendBatches(
          shard,
          0,
          MemoryRecords.withRecords(
              0L, Compression.NONE, LogDirectory.createRecord("key", "title")));
      logs.setHighWatermark(shard, 1);
    }
    AtomicBoolean isScrubbing = new AtomicBoolean();
    AtomicInteger openCount = new AtomicInteger();
    Copy copy =
        logs.configureCopy(
            file -> {
              if (isScrubbing.get()) {
                openCount.incrementAndGet();
                await().until(() -> openCount.get() >= 4);
              }
              return FileChannel.open(file);
            });
    Set<Integer> shards = IntStream.range(0, SHARD_COUNT).boxed().collect(Collectors.toSet());

    try (CopyFollower follower =
        new CopyFollower(copy, shards, Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1))) {
      follower.readChanges();
      isScrubbing.set(true);
      Scrub.Step step = follower.getCapability(Scrub.class).scrubStorage(8 << 20);

      assertThat(step.isPassComplete()).isTrue();
      assertThat(step.readByteCount()).isEqualTo(SHARD_COUNT * Files.size(logs.getSegment(0, 0)));
      assertThat(openCount).hasValue(SHARD_COUNT);
    }
  }
}
