package dev.catchup.connector.kafka.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.catchup.connector.kafka.client.Retention;
import dev.catchup.connector.kafka.proto.ReplicaStartProto;
import dev.catchup.connector.kafka.proto.RetentionProto;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of the entries below a replica's first segment retention has removed. The present
 * policy does not show that, since it may have been raised after the removal.
 */
final class RetentionCheck {
  /**
   * A replica's first segment began at {@code startOffset}.
   *
   * @param firstOffset retention explains the absence of the offsets below it
   * @param isLossProven whether no earlier policy can explain that of the others
   */
  record Start(long startOffset, long firstOffset, boolean isLossProven) {
    boolean isExplained() {
      return firstOffset == startOffset;
    }
  }

  /** Lost entries expire too, so the leader is asked again. */
  private static final long RECHECK_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** A broker records a new start offset just after it has removed a segment. */
  private static final long RECORD_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Start COMPLETE = new Start(0, 0, true);

  private final Map<TopicPartition, Start> startsByPartition = new HashMap<>();

  /** The lowest retention that was seen since shortly before each start was last confirmed. */
  private final Map<TopicPartition, Retention> retentionsByPartition = new HashMap<>();

  /** The replicas whose policy has been read regularly since their start was last confirmed. */
  private final Set<TopicPartition> observedPartitions = new HashSet<>();

  /** Since when each replica has begun above the start offset that its broker has recorded. */
  private final Map<TopicPartition, Long> unrecordedNanosByPartition = new HashMap<>();

  private final Path logDirectory;
  private Map<String, Retention> lastRetentions = Map.of();
  private long nextCheckNanos = System.nanoTime();

  RetentionCheck(Path logDirectory) {
    this.logDirectory = logDirectory;
  }

  void readCheckpoint(DataInput input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    for (ReplicaStartProto start : RetentionProto.parseFrom(bytes).getStartsList()) {
      TopicPartition partition = new TopicPartition(start.getTopic(), start.getPartition());
      startsByPartition.put(
          partition,
          new Start(start.getStartOffset(), start.getFirstOffset(), start.getIsLossProven()));
      if (start.hasRetentionMillis()) {
        retentionsByPartition.put(
            partition,
            new Retention(
                Duration.ofMillis(start.getRetentionMillis()),
                start.hasRetentionBytes() ? start.getRetentionBytes() : Long.MAX_VALUE,
                start.getIsTiered(),
                start.getIsCompacted()));
      }
    }
  }

  void forgetReplica(TopicPartition partition) {
    startsByPartition.remove(partition);
    retentionsByPartition.remove(partition);
    observedPartitions.remove(partition);
    unrecordedNanosByPartition.remove(partition);
  }

  void writeCheckpoint(DataOutput output) throws IOException {
    RetentionProto.Builder proto = RetentionProto.newBuilder();
    startsByPartition.forEach(
        (partition, start) -> {
          ReplicaStartProto.Builder entry =
              ReplicaStartProto.newBuilder()
                  .setTopic(partition.topic())
                  .setPartition(partition.partition())
                  .setStartOffset(start.startOffset())
                  .setFirstOffset(start.firstOffset())
                  .setIsLossProven(start.isLossProven());
          Retention retention = retentionsByPartition.get(partition);
          if (retention != null) {
            entry
                .setRetentionMillis(retention.age().toMillis())
                .setRetentionBytes(retention.byteCount())
                .setIsTiered(retention.isTiered())
                .setIsCompacted(retention.isCompacted());
          }
          proto.addStarts(entry);
        });
    byte[] bytes = proto.build().toByteArray();
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  /**
   * Asks the leaders of the replicas whose start has changed, or is not explained yet.
   *
   * @param startOffsets has only the replicas whose files were just read
   * @param recordedOffsets returns the start offset that the broker has recorded for a replica
   */
  void checkReplicas(
      Map<TopicPartition, Long> startOffsets,
      ToLongFunction<TopicPartition> recordedOffsets,
      LeaderClient leaders)
      throws InterruptedIOException {
    long overdueNanos = System.nanoTime() - nextCheckNanos;
    boolean isDue = overdueNanos >= 0;
    if (overdueNanos > RECHECK_INTERVAL_NANOS) {
      observedPartitions.clear();
    }
    Map<TopicPartition, Long> dueOffsets = new HashMap<>();
    startOffsets.forEach(
        (partition, startOffset) -> {
          Start start = findStart(partition, startOffset);
          if (start == null || (isDue && !start.isExplained())) {
            dueOffsets.put(partition, startOffset);
          } else {
            startsByPartition.put(partition, start);
          }
        });
    if (dueOffsets.isEmpty() && !isDue) {
      return;
    }
    Map<String, Retention> retentions =
        leaders.fetchRetentions(
            (isDue ? startOffsets : dueOffsets)
                .keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet()),
            !dueOffsets.isEmpty());
    if (retentions.isEmpty()) {
      return;
    }
    nextCheckNanos = isDue ? System.nanoTime() + RECHECK_INTERVAL_NANOS : nextCheckNanos;
    retentionsByPartition.replaceAll(
        (partition, earlier) ->
            earlier.combine(retentions.getOrDefault(partition.topic(), earlier)));
    explainStarts(dueOffsets, retentions, recordedOffsets, leaders);
    startOffsets.forEach(
        (partition, startOffset) -> {
          Retention retention = retentions.get(partition.topic());
          if (retention != null && findStart(partition, startOffset) != null) {
            observedPartitions.add(partition);
            // A broker applies a new policy a little later than another states it.
            retentionsByPartition.put(
                partition,
                retention.combine(lastRetentions.getOrDefault(partition.topic(), retention)));
          }
        });
    lastRetentions = isDue ? retentions : lastRetentions;
  }

  /** Returns null if no leader has answered since the replica began at {@code startOffset}. */
  @Nullable Start findStart(TopicPartition partition, long startOffset) {
    Start start = startOffset == 0 ? COMPLETE : startsByPartition.get(partition);
    return start != null && start.startOffset() == startOffset ? start : null;
  }

  private void explainStarts(
      Map<TopicPartition, Long> dueOffsets,
      Map<String, Retention> retentions,
      ToLongFunction<TopicPartition> recordedOffsets,
      LeaderClient leaders)
      throws InterruptedIOException {
    Map<TopicPartition, Duration> dueAges = new HashMap<>();
    Set<TopicPartition> tieredPartitions = new HashSet<>();
    for (TopicPartition partition : dueOffsets.keySet()) {
      Retention present = retentions.get(partition.topic());
      if (present != null) {
        Retention lowest = retentionsByPartition.getOrDefault(partition, present);
        long startOffset = requireNonNull(dueOffsets.get(partition));
        Duration minAge = findMinAge(partition, startOffset, lowest, recordedOffsets);
        if (minAge != null) {
          dueAges.put(partition, minAge);
        }
        if (lowest.isTiered()) {
          tieredPartitions.add(partition);
        }
      }
    }
    Map<TopicPartition, Long> tierEndOffsets = leaders.fetchTierEndOffsets(tieredPartitions);
    dueAges.keySet().removeAll(Sets.difference(tieredPartitions, tierEndOffsets.keySet()));
    leaders
        .fetchRetainedOffsets(dueAges)
        .forEach(
            (partition, retainedOffset) -> {
              long startOffset = requireNonNull(dueOffsets.get(partition));
              // The record of a tiered replica's start includes its remote segments.
              updateStart(
                  partition,
                  startOffset,
                  Math.max(retainedOffset, tierEndOffsets.getOrDefault(partition, 0L)),
                  tieredPartitions.contains(partition)
                      ? startOffset
                      : recordedOffsets.applyAsLong(partition));
            });
  }

  /** Returns the age below which no record was removed, or null if the next read must ask again. */
  private @Nullable Duration findMinAge(
      TopicPartition partition,
      long startOffset,
      Retention limits,
      ToLongFunction<TopicPartition> recordedOffsets) {
    Long unrecordedNanos = unrecordedNanosByPartition.remove(partition);
    OptionalLong size = readByteCount(partition);
    if (size.isEmpty()) {
      return null;
    }
    if (size.getAsLong() >= limits.byteCount()) {
      return Duration.ZERO;
    }
    Start earlier = findStart(partition, startOffset);
    if (!limits.mayHaveReachedLimit(size.getAsLong())
        || (earlier != null && earlier.isLossProven())) {
      return limits.age();
    }
    // The size proves nothing, but a broker that has removed the segment knows of it.
    if (limits.isTiered() || recordedOffsets.applyAsLong(partition) >= startOffset) {
      return Duration.ZERO;
    }
    long sinceNanos = unrecordedNanos == null ? System.nanoTime() : unrecordedNanos;
    if (System.nanoTime() - sinceNanos > RECORD_TIMEOUT_NANOS) {
      return limits.age();
    }
    unrecordedNanosByPartition.put(partition, sinceNanos);
    return null;
  }

  /** Returns empty if the broker is changing the files; the next read asks again. */
  private OptionalLong readByteCount(TopicPartition partition) {
    SegmentFiles files = new SegmentFiles(logDirectory.resolve(partition.toString()));
    try {
      long byteCount = 0;
      for (long baseOffset : files.listBaseOffsets()) {
        byteCount += files.readVersion(baseOffset).size();
      }
      return OptionalLong.of(byteCount);
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }

  /**
   * A broker records the start offset when it removes a segment, but also when it starts. So only a
   * record below the files proves a loss, or a policy that cannot have been lowered unseen.
   */
  private void updateStart(
      TopicPartition partition, long startOffset, long retainedOffset, long recordedOffset) {
    Start earlier = startsByPartition.get(partition);
    long firstOffset = Math.max(retainedOffset, earlier == null ? 0 : earlier.firstOffset());
    boolean wasObserved =
        earlier != null
            && (earlier.isLossProven() || earlier.isExplained())
            && (earlier.startOffset() == startOffset || observedPartitions.contains(partition));
    if (!wasObserved && recordedOffset < startOffset) {
      firstOffset = Math.max(firstOffset, recordedOffset);
    }
    startsByPartition.put(
        partition,
        new Start(
            startOffset,
            Math.min(firstOffset, startOffset),
            wasObserved || recordedOffset < startOffset));
  }
}
