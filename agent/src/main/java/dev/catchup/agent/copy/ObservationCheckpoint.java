package dev.catchup.agent.copy;

import dev.catchup.agent.checkpoint.CheckpointFile;
import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.copy.InferredWatermark;
import dev.catchup.core.report.KnownGaps;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.KnownGapsProto;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Saves the inferred watermarks and the gaps of one store. They cannot be recomputed from the
 * stores, so they are written more often than the indexes, and outlive a discarded {@link
 * IndexCheckpoint}.
 */
final class ObservationCheckpoint {
  private record Observations(
      Map<Integer, InferredWatermark> watermarks, Map<Integer, KnownGaps> gaps) {}

  private final CheckpointFile file;
  private final Map<Integer, AuditedShard> shards;

  /** A healthy store with stored watermarks needs no file. */
  private boolean needsFile;

  ObservationCheckpoint(CheckpointFile file, Map<Integer, AuditedShard> shards) {
    this.file = file;
    this.shards = shards;
  }

  void restoreObservations() {
    needsFile = file.load(this::readObservations);
  }

  void writeIfDue(Duration interval) {
    Observations observations = new Observations(new HashMap<>(), new HashMap<>());
    shards.forEach(
        (number, shard) -> {
          shard
              .findInferredWatermark()
              .ifPresent(found -> observations.watermarks().put(number, found));
          shard
              .getOutcome()
              .findLastingGaps()
              .ifPresent(found -> observations.gaps().put(number, found));
        });
    needsFile |= !observations.watermarks().isEmpty() || !observations.gaps().isEmpty();
    if (needsFile
        && file.isDue(observations, interval)
        && file.append(output -> writeObservations(output, observations))) {
      file.startCommit(observations);
    }
  }

  /** Writes the final observations. */
  void close() {
    file.waitForCommit();
    writeIfDue(Duration.ZERO);
    file.close();
  }

  private void readObservations(CheckpointInput input) throws IOException {
    for (long remaining = input.readCount(Long.BYTES); remaining > 0; remaining--) {
      readShard(input)
          .restoreInferredWatermark(new InferredWatermark(input.readUTF(), input.readPosition()));
    }
    for (long remaining = input.readCount(Long.BYTES); remaining > 0; remaining--) {
      ShardOutcome outcome = readShard(input).getOutcome();
      byte[] bytes = input.readNBytes(Math.toIntExact(input.readCount(1)));
      outcome.restoreGaps(ReportCodec.decodeKnownGaps(KnownGapsProto.parseFrom(bytes)));
    }
  }

  private AuditedShard readShard(CheckpointInput input) throws IOException {
    return Objects.requireNonNull(shards.get(input.readInt()), "unknown shard");
  }

  private static void writeObservations(CheckpointOutput output, Observations observations)
      throws IOException {
    output.writeLong(observations.watermarks().size());
    for (Map.Entry<Integer, InferredWatermark> entry : observations.watermarks().entrySet()) {
      output.writeInt(entry.getKey());
      output.writeUTF(entry.getValue().historyId());
      output.writeLong(entry.getValue().position());
    }
    output.writeLong(observations.gaps().size());
    for (Map.Entry<Integer, KnownGaps> entry : observations.gaps().entrySet()) {
      KnownGapsProto proto = ReportCodec.encodeKnownGaps(entry.getValue());
      output.writeInt(entry.getKey());
      output.writeLong(proto.getSerializedSize());
      proto.writeTo(output);
    }
  }
}
