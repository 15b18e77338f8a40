package dev.catchup.agent.copy;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.copy.InferredWatermark;
import dev.catchup.core.report.KnownGaps;
import java.io.IOException;
import java.util.Optional;

/** Gives the simulation the package-private operations of an {@link AuditedShard}. */
public final class CopyAccess {
  /** What {@link ObservationCheckpoint} saves of one shard. */
  public record Observations(Optional<InferredWatermark> watermark, Optional<KnownGaps> gaps) {}

  private CopyAccess() {}

  public static void writeCheckpoint(AuditedShard shard, CheckpointOutput output)
      throws IOException {
    shard.writeCheckpoint(output);
  }

  public static void readCheckpoint(AuditedShard shard, CheckpointInput input) throws IOException {
    shard.readCheckpoint(input);
  }

  public static Observations saveObservations(AuditedShard shard) {
    return new Observations(shard.findInferredWatermark(), shard.getOutcome().findLastingGaps());
  }

  public static void restoreObservations(AuditedShard shard, Observations observations) {
    observations.watermark().ifPresent(shard::restoreInferredWatermark);
    observations.gaps().ifPresent(shard.getOutcome()::restoreGaps);
  }
}
