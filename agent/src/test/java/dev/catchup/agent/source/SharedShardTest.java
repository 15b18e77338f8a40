package dev.catchup.agent.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.source.peer.LocalShard;
import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.projection.Projection;
import dev.catchup.spi.ShardId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedShardTest {
  private static final ShardId SHARD = ShardId.of(0);

  @ParameterizedTest
  @CsvSource({"a, 1, true", "a, 2, false", "b, 1, false"})
  void extendsSnapshotOnlyByHistoryWithTheSameRecords(
      String peerKey, int peerValue, boolean isExpected, @TempDir Path directory)
      throws IOException {
    ProjectionLayout layout =
        ProjectionLayout.createLayout(
            List.of(Projection.WHOLE_DOCUMENT), 1, directory, () -> 1 << 26);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    readSnapshot(layout, 3, peerKey, peerValue).writeCheckpoint(new CheckpointOutput(bytes));

    LocalShard.ReceivedState received =
        readSnapshot(layout, 7, "a", 1)
            .readCheckpoint(
                new CheckpointInput(new ByteArrayInputStream(bytes.toByteArray()), bytes.size()),
                0);

    assertThat(received.conflictsWithShard()).isEqualTo(!isExpected);
    assertThat(received.extendHistory()).isEqualTo(isExpected);
  }

  private static SharedShard readSnapshot(
      ProjectionLayout layout, long position, String key, int value) {
    ManualLoop loop = new ManualLoop();
    ShardState shard = loop.createShard(SHARD, loop);
    shard.beginSnapshot(layout.createShard(SHARD, "history", 0), position, Set.of("v"));
    byte[] document = "{\"v\": %d}".formatted(value).getBytes(UTF_8);
    shard.appendEntries(
        List.of(
            new EntryProjectors(layout)
                .getProjector(SHARD)
                .projectEntry(position, key.getBytes(UTF_8), document, 0)));
    shard.markCompacted(position);
    ManualLoop.acceptHead(shard, 10, "");
    return new SharedShard(
        shard.getHandle(), () -> layout.getStorage(SHARD), () -> false, (_, _) -> true);
  }
}
