package dev.catchup.agent.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.core.placement.CommitTime;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.protocol.v1.ShardExtentProto;
import dev.catchup.spi.KeyId;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverwriteTrackerTest {
  private static final KeyId KEY = new KeyId(1, 2);

  /** Shard 1 can have forgotten its delete at position 5 only if its history begins above it. */
  @ParameterizedTest
  @CsvSource({"4, true", "5, false"})
  void revokesOverwriteThatNewHistoryLacks(
      long historyFloor, boolean isRevoked, @TempDir Path directory) {
    KeyHolder holder = new KeyHolder(0, 3, 9, CommitTime.UNORDERED, null);
    OverwrittenVersions saved =
        new OverwrittenVersions(new CheckpointDirectory(directory), "view", 1);
    saved.changeHistory(1, "first");
    saved.addVersion(KEY, holder);
    saved.setSuccessor(KEY, new OverwrittenVersions.Successor(1, 5));
    saved.close();
    OverwrittenVersions versions =
        new OverwrittenVersions(new CheckpointDirectory(directory), "view", 1);
    versions.restoreVersions(Set.of(0, 1));
    OverwriteTracker tracker =
        new OverwriteTracker(
            versions, new PlacedRecords(Map.of(0, TestShards.createShard(0)), false, versions));

    assertThat(versions.changeHistory(1, "second")).containsExactly(KEY);
    ShardExtentProto extent = ShardExtentProto.newBuilder().setHistoryFloor(historyFloor).build();

    assertThat(tracker.selectHolders(KEY, List.of(holder), Map.of(1, extent), false))
        .isEqualTo(isRevoked ? List.of(holder) : List.of());
  }
}
