package dev.catchup.agent;

import dev.catchup.projection.Projection;
import java.nio.file.Path;

/** Agents on in-memory stores, which start with ten replicated records per shard. */
final class AgentCluster extends AgentGroup {
  final InMemorySource source;
  final InMemoryCopy copy;

  AgentCluster(Path directory) {
    this(directory, Projection.WHOLE_DOCUMENT);
  }

  AgentCluster(Path directory, Projection projection) {
    this(directory, new InMemorySource(), new InMemoryCopy(), projection);
  }

  private AgentCluster(
      Path directory, InMemorySource source, InMemoryCopy copy, Projection projection) {
    super(directory, source, copy, projection);
    this.source = source;
    this.copy = copy;
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (int key = 0; key < 10; key++) {
        replicateWrite(shard, "key-" + key, "{\"value\": " + key + "}");
      }
    }
  }

  void replicateWrite(int shard, String key, String document) {
    long position = source.appendEntry(shard, key, document);
    copy.putRecord(shard, key, document, position);
    copy.setWatermark(shard, position);
  }
}
