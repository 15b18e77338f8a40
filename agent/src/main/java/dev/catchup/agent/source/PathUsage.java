package dev.catchup.agent.source;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Which of the paths that the projections read any record of one shard has had. Thread-safe. */
final class PathUsage {
  private static final int MIN_ENTRY_BYTE_COUNT = 3;

  private final Map<String, Boolean> resolutionsByPath = new ConcurrentHashMap<>();

  void addUsage(Map<String, Boolean> usage) {
    usage.forEach(
        (path, isResolved) -> resolutionsByPath.merge(path, isResolved, Boolean::logicalOr));
  }

  Map<String, Boolean> getUsage() {
    return Map.copyOf(resolutionsByPath);
  }

  void addUsage(PathUsage other) {
    addUsage(other.resolutionsByPath);
  }

  /** Returns whether records of this shard lack {@code path}, and no shard has a record with it. */
  boolean isUnresolved(String path, Stream<PathUsage> allShards) {
    return !resolutionsByPath.getOrDefault(path, true)
        && !resolutionsByPath.merge(
            path,
            allShards.anyMatch(shard -> shard.resolutionsByPath.getOrDefault(path, false)),
            Boolean::logicalOr);
  }

  void writeCheckpoint(CheckpointOutput output) throws IOException {
    Map<String, Boolean> entries = getUsage();
    output.writeLong(entries.size());
    for (Map.Entry<String, Boolean> entry : entries.entrySet()) {
      output.writeUTF(entry.getKey());
      output.writeBoolean(entry.getValue());
    }
  }

  void readCheckpoint(CheckpointInput input) throws IOException {
    for (long count = input.readCount(MIN_ENTRY_BYTE_COUNT); count > 0; count--) {
      resolutionsByPath.merge(input.readUTF(), input.readBoolean(), Boolean::logicalOr);
    }
  }
}
