package dev.catchup.agent.copy;

import dev.catchup.agent.checkpoint.CheckpointFile;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.copy.InferredWatermark;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Saves the inferred watermarks of one store. They cannot be recomputed from the store, so they are
 * written more often than the indexes, and outlive a discarded {@link IndexCheckpoint}.
 */
final class WatermarkCheckpoint {
  private final CheckpointFile file;
  private final Map<Integer, AuditedShard> shards;

  WatermarkCheckpoint(CheckpointFile file, Map<Integer, AuditedShard> shards) {
    this.file = file;
    this.shards = shards;
  }

  void restoreWatermarks() {
    file.load(
        input -> {
          for (long remaining = input.readCount(Long.BYTES); remaining > 0; remaining--) {
            Objects.requireNonNull(shards.get(input.readInt()), "unknown shard")
                .restoreInferredWatermark(
                    new InferredWatermark(input.readUTF(), input.readPosition()));
          }
        });
  }

  void writeIfDue(Duration interval) {
    Map<Integer, InferredWatermark> watermarks = new HashMap<>();
    shards.forEach(
        (number, shard) ->
            shard.findInferredWatermark().ifPresent(found -> watermarks.put(number, found)));
    if (!watermarks.isEmpty()
        && file.isDue(watermarks, interval)
        && file.append(output -> writeWatermarks(output, watermarks))) {
      file.startCommit(watermarks);
    }
  }

  /** Writes the final watermarks. */
  void close() {
    file.waitForCommit();
    writeIfDue(Duration.ZERO);
    file.close();
  }

  private static void writeWatermarks(
      CheckpointOutput output, Map<Integer, InferredWatermark> watermarks) throws IOException {
    output.writeLong(watermarks.size());
    for (Map.Entry<Integer, InferredWatermark> entry : watermarks.entrySet()) {
      output.writeInt(entry.getKey());
      output.writeUTF(entry.getValue().historyId());
      output.writeLong(entry.getValue().position());
    }
  }
}
