package dev.catchup.agent;

import dev.catchup.projection.Projection;
import java.nio.file.Path;

/** Agents on in-memory stores, which start with ten replicated records per shard. */
final class AgentCluster extends AgentGroup {
  final InMemorySource source;
  final InMemoryCopy copy;

  AgentCluster(Path directory) {
    this(directory, new InMemorySource(), new InMemoryCopy());
  }

  private AgentCluster(Path directory, InMemorySource source, InMemoryCopy copy) {
    super(directory, source, copy, Projection.WHOLE_DOCUMENT);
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
