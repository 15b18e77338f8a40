package dev.catchup.core.source;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Why the most recent undecodable versions of a shard could not be decoded. */
final class UndecodableReasons {
  private record Subject(KeyId key, long projectionId) {}

  private static final int MAX_REASON_COUNT = 256;
  private static final int MAX_REASON_LENGTH = 500;
  private static final String DEFAULT_REASON =
      "the source record does not fit the view's projection, or was no longer in the source when"
          + " that projection was built";

  private final SequencedMap<Subject, String> reasons = new LinkedHashMap<>();

  void addReason(KeyId key, long projectionId, String reason) {
    reasons.putLast(
        new Subject(key, projectionId),
        reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)));
    if (reasons.size() > MAX_REASON_COUNT) {
      reasons.pollFirstEntry();
    }
  }

  void addReasons(UndecodableReasons other) {
    other.reasons.forEach(
        (subject, reason) -> addReason(subject.key(), subject.projectionId(), reason));
  }

  String getReason(KeyId key, long projectionId) {
    return reasons.getOrDefault(new Subject(key, projectionId), DEFAULT_REASON);
  }

  void writeCheckpoint(CheckpointOutput output) throws IOException {
    output.writeLong(reasons.size());
    for (Map.Entry<Subject, String> entry : reasons.entrySet()) {
      output.writeLong(entry.getKey().key().high());
      output.writeLong(entry.getKey().key().low());
      output.writeLong(entry.getKey().projectionId());
      output.writeUTF(entry.getValue());
    }
  }

  void readCheckpoint(CheckpointInput input) throws IOException {
    for (long remaining = input.readCount(3 * Long.BYTES); remaining > 0; remaining--) {
      addReason(new KeyId(input.readLong(), input.readLong()), input.readLong(), input.readUTF());
    }
  }
}
