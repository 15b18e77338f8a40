package dev.catchup.agent.source.peer;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import java.util.List;
import java.util.Map;

/**
 * The settings on which a source checkpoint depends, whichever agent wrote it.
 *
 * @param serverSignatures by shard, the content signature of its server, if the source lists any
 */
public record SourceBinding(
    String contentSignature, long hashSeed, Map<Integer, String> serverSignatures) {
  public SourceBinding(String contentSignature, long hashSeed) {
    this(contentSignature, hashSeed, Map.of());
  }

  public String formatBinding(int shard) {
    return List.of(contentSignature + serverSignatures.getOrDefault(shard, ""), hashSeed, shard)
        .toString();
  }

  /** Returns a value that is equal in two agents only if each can load the other's checkpoints. */
  public long computeCompatibilityHash() {
    return CheckpointDirectory.hashFormat(
        new SourceBinding(contentSignature, hashSeed).formatBinding(0));
  }
}
