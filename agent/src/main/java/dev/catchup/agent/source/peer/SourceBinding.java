package dev.catchup.agent.source.peer;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import java.util.List;

/** The settings on which a source checkpoint depends, whichever agent wrote it. */
public record SourceBinding(String contentSignature, long hashSeed) {
  public String formatBinding(int shard) {
    return List.of(contentSignature, hashSeed, shard).toString();
  }

  /** Returns a value that is equal in two agents only if each can load the other's checkpoints. */
  public long computeCompatibilityHash() {
    return CheckpointDirectory.hashFormat(formatBinding(0));
  }
}
