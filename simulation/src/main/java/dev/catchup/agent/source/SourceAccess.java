package dev.catchup.agent.source;

import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.gap.TrackedKey;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Gives the simulation the package-private operations of a {@link FollowedShard}. */
public final class SourceAccess {
  private SourceAccess() {}

  public static boolean canWriteCheckpoint(FollowedShard shard) {
    return shard.findCheckpointPoint().isPresent();
  }

  public static void writeCheckpoint(FollowedShard shard, CheckpointOutput output)
      throws IOException {
    shard.writeCheckpoint(output);
  }

  public static void readCheckpoint(FollowedShard shard, CheckpointInput input, ChunkPool pool)
      throws IOException {
    shard.readCheckpoint(input, 1, pool);
  }

  public static void beginSnapshot(FollowedShard shard, SourceShard state, long position) {
    shard.beginSnapshot(state, position, Set.of());
  }

  public static void restorePosition(FollowedShard shard, KeyId key) {
    shard.restorePosition(key);
  }

  public static List<TrackedKey> listConfirmedKeys(
      FollowedShard shard, FollowedShard.SessionKey key) {
    try {
      AuditSession session = shard.findSession(key);
      return session == null
          ? List.of()
          : session.streamGapKeys().filter(TrackedKey::isConfirmed).toList();
    } catch (InterruptedException e) {
      throw new IllegalStateException("the simulation has one thread", e);
    }
  }
}
