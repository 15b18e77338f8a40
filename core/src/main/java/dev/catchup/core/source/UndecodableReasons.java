package dev.catchup.core.source;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Why the most recent undecodable versions of a shard could not be decoded. */
final class UndecodableReasons {
  private record Subject(KeyId key, long projectionId) {}

  /** Marks a saved trimmed position, so that the format stays one that earlier releases read. */
  private static final KeyId TRIMMED_KEY = new KeyId(0, 0);

  /** Marks a saved element of {@code formerProjectionIds} in the same way. */
  private static final KeyId FORMER_PROJECTION_KEY = new KeyId(0, 1);

  /** Marks a saved element of {@code exceededProjectionIds}. */
  private static final KeyId EXCEEDED_PROJECTION_KEY = new KeyId(0, 2);

  private static final int MAX_RETIRED_PROJECTION_COUNT = 16;
  private static final int MAX_REASON_COUNT = 256;
  private static final int MAX_REASON_LENGTH = 500;
  private static final String DEFAULT_REASON =
      "the source record does not fit the view's projection, or was no longer in the source when"
          + " that projection was built";

  private final SequencedMap<Subject, String> reasons = new LinkedHashMap<>();

  /** By projection ID: the log had lost the entries below it when that projection was built. */
  private final Map<Long, Long> trimmedPositions = new TreeMap<>();

  /** The projections that the shard had before its latest changes, oldest first. */
  private final SequencedSet<Long> formerProjectionIds = new LinkedHashSet<>();

  /** See {@link RowCountLimit}. */
  private final Set<Long> exceededProjectionIds = new TreeSet<>();

  void markRowCountExceeded(long projectionId) {
    exceededProjectionIds.add(projectionId);
  }

  boolean isRowCountExceeded(long projectionId) {
    return exceededProjectionIds.contains(projectionId);
  }

  boolean hasFormerProjection(long projectionId) {
    return formerProjectionIds.contains(projectionId);
  }

  void setTrimmedPosition(long projectionId, long position) {
    trimmedPositions.put(projectionId, position);
  }

  long getTrimmedPosition(long projectionId) {
    return trimmedPositions.getOrDefault(projectionId, 0L);
  }

  void changeProjections(List<Long> oldIds, List<Long> newIds) {
    oldIds.forEach(formerProjectionIds::addLast);
    while (formerProjectionIds.size() > oldIds.size() + MAX_RETIRED_PROJECTION_COUNT) {
      formerProjectionIds.removeFirst();
    }
    trimmedPositions.keySet().removeIf(id -> !newIds.contains(id) && !hasFormerProjection(id));
    exceededProjectionIds.retainAll(newIds);
  }

  void addReason(KeyId key, long projectionId, String reason) {
    reasons.putLast(
        new Subject(key, projectionId),
        reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)));
    if (reasons.size() > MAX_REASON_COUNT) {
      reasons.pollFirstEntry();
    }
  }

  void addReasons(UndecodableReasons other) {
    exceededProjectionIds.addAll(other.exceededProjectionIds);
    other.reasons.forEach(
        (subject, reason) -> addReason(subject.key(), subject.projectionId(), reason));
  }

  String getReason(KeyId key, long projectionId) {
    return reasons.getOrDefault(new Subject(key, projectionId), DEFAULT_REASON);
  }

  void writeCheckpoint(CheckpointOutput output) throws IOException {
    Map<Subject, String> saved = new LinkedHashMap<>(reasons);
    trimmedPositions.forEach(
        (id, position) -> {
          if (position > 0) {
            saved.put(new Subject(TRIMMED_KEY, id), Long.toString(position));
          }
        });
    formerProjectionIds.forEach(id -> saved.put(new Subject(FORMER_PROJECTION_KEY, id), ""));
    exceededProjectionIds.forEach(id -> saved.put(new Subject(EXCEEDED_PROJECTION_KEY, id), ""));
    output.writeLong(saved.size());
    for (Map.Entry<Subject, String> entry : saved.entrySet()) {
      output.writeLong(entry.getKey().key().high());
      output.writeLong(entry.getKey().key().low());
      output.writeLong(entry.getKey().projectionId());
      output.writeUTF(entry.getValue());
    }
  }

  void readCheckpoint(CheckpointInput input) throws IOException {
    for (long remaining = input.readCount(3 * Long.BYTES); remaining > 0; remaining--) {
      KeyId key = new KeyId(input.readLong(), input.readLong());
      if (key.equals(TRIMMED_KEY)) {
        setTrimmedPosition(input.readLong(), parsePosition(input.readUTF()));
      } else if (key.equals(FORMER_PROJECTION_KEY)) {
        formerProjectionIds.addLast(input.readLong());
        var _ = input.readUTF();
      } else if (key.equals(EXCEEDED_PROJECTION_KEY)) {
        markRowCountExceeded(input.readLong());
        var _ = input.readUTF();
      } else {
        addReason(key, input.readLong(), input.readUTF());
      }
    }
  }

  private static long parsePosition(String text) throws IOException {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IOException("the checkpoint has an invalid trimmed position", e);
    }
  }
}
