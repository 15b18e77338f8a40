package dev.catchup.agent.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointDirectoryTest {
  @Test
  void keepsMinimumIntervalForThousandsOfSmallShards(@TempDir Path dataDirectory) {
    CheckpointDirectory directory = new CheckpointDirectory(dataDirectory);
    for (int shard = 0; shard < 4_000; shard++) {
      directory.openFile("source-" + shard, "binding");
    }

    assertThat(directory.computeInterval()).isEqualTo(Duration.ofSeconds(60));
  }
}
