package dev.catchup.agent.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.core.placement.CommitTime;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverwrittenVersionsTest {
  private static final KeyId KEY = new KeyId(1, 2);

  /** Release 73584b5f wrote it for the projection 7: position 5 of shard 3, with fingerprint 9. */
  private static final String VERSION_1_NAME = "overwritten-6b5c55a97fc35a37";

  @TempDir private Path directory;

  @Test
  void keepsReleasedVersionsAcrossProjectionsButNotHistories() throws IOException {
    try (InputStream saved = getClass().getResourceAsStream(VERSION_1_NAME)) {
      Files.copy(
          saved, Files.createDirectory(directory.resolve("checkpoints")).resolve(VERSION_1_NAME));
    }
    OverwrittenVersions migrated = restoreVersions(7);
    assertThat(migrated.changeHistory(3, "first")).isEmpty();
    assertThat(migrated.containsVersion(KEY, createHolder(5, 9))).isTrue();
    migrated.close();

    OverwrittenVersions projected = restoreVersions(8);
    assertThat(projected.containsVersion(KEY, createHolder(5, 10))).isTrue();
    assertThat(projected.containsVersion(KEY, createHolder(6, 9))).isFalse();
    assertThat(projected.changeHistory(3, "second")).containsExactly(KEY);
    assertThat(projected.listShards(KEY)).isEmpty();
    projected.close();
  }

  private OverwrittenVersions restoreVersions(long projectionFingerprint) {
    OverwrittenVersions versions =
        new OverwrittenVersions(new CheckpointDirectory(directory), "view", projectionFingerprint);
    versions.restoreVersions(Set.of(3));
    return versions;
  }

  private static KeyHolder createHolder(long position, long fingerprint) {
    return new KeyHolder(3, position, fingerprint, CommitTime.UNORDERED, null);
  }
}
