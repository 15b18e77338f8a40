package dev.catchup.agent.source.peer;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.config.SourceConfig;
import java.util.List;
import java.util.Map;

/**
 * The settings on which a source checkpoint depends, whichever agent wrote it.
 *
 * @param serverSignatures by shard, the content signature of its server, if the source lists any
 * @param countSuffix the shard count, which agents compare with each other. It binds no stored
 *     checkpoint, except those of 73584b5f, so that added shards leave the others their state.
 */
public record SourceBinding(
    String contentSignature,
    long hashSeed,
    Map<Integer, String> serverSignatures,
    String countSuffix) {
  public static SourceBinding createBinding(
      SourceConfig source, long hashSeed, Map<Integer, String> serverSignatures) {
    return new SourceBinding(
        source.contentSignature(),
        hashSeed,
        serverSignatures,
        source.servers().isEmpty() ? "/" + source.shardCount() : "");
  }

  /** Returns the valid bindings of a shard's checkpoint, first the one to write to the disk. */
  public List<String> listStoredBindings(int shard) {
    String serverSignature = serverSignatures.getOrDefault(shard, "");
    return List.of(
        formatBinding(serverSignature, shard), formatBinding(countSuffix + serverSignature, shard));
  }

  /** Returns the same bindings, first the one that every release accepts from a peer. */
  List<String> listTransferBindings(int shard) {
    return listStoredBindings(shard).reversed();
  }

  /** Returns a value that is equal in two agents only if each can load the other's checkpoints. */
  public long computeCompatibilityHash() {
    return CheckpointDirectory.hashFormat(formatBinding(countSuffix, 0));
  }

  private String formatBinding(String suffix, int shard) {
    return List.of(contentSignature + suffix, hashSeed, shard).toString();
  }
}
