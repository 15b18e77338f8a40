package dev.catchup.connector.kafka.log;

import dev.catchup.connector.kafka.client.CleanupPolicy;
import dev.catchup.connector.kafka.client.Completions;
import dev.catchup.connector.kafka.client.Head;
import dev.catchup.connector.kafka.client.KafkaSettings;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the leaders for their high watermarks, which are fresher than a broker's checkpoint. A
 * failed request leaves that checkpoint as the only proof of commitment.
 */
final class LeaderHeads implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderHeads.class);

  /** A later response is used by the next read. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(300);

  private static final long POLICY_MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private final KafkaSettings settings;
  private final Completions completions = new Completions();
  private final Set<Integer> pendingShards = new HashSet<>();
  private final Map<Integer, Head> heads = new HashMap<>();

  /**
   * The shards whose leader starts at offset 0, and whose first segment retention cannot remove
   * yet.
   */
  private final Set<Integer> untrimmedShards = new HashSet<>();

  /** The shards that {@link #keepsLiveRecords} was called for since the last policy arrived. */
  private final Set<Integer> checkedShards = new HashSet<>();

  private @Nullable Admin admin;
  private @Nullable CleanupPolicy policy;
  private long nextPolicyRequestNanos = System.nanoTime();
  private @Nullable Throwable failure;
  private String lastWarning = "";

  LeaderHeads(KafkaSettings settings) {
    this.settings = settings;
  }

  /** Returns whether it is known that retention has removed nothing. A later call may know more. */
  boolean keepsLiveRecords(int shard) {
    if (policy != null && admin != null && checkedShards.add(shard)) {
      checkFirstRecord(admin, shard, policy);
    }
    return untrimmedShards.contains(shard);
  }

  /** Requests the heads of {@code shards}, and returns all that arrived since the last call. */
  Map<Integer, Head> fetchHeads(Collection<Integer> shards) throws InterruptedIOException {
    long deadlineNanos = System.nanoTime() + RESPONSE_TIMEOUT.toNanos();
    try {
      completions.runCallbacks(Duration.ZERO);
      handleFailure();
      sendRequests(shards);
      while (!pendingShards.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
        completions.runCallbacks(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
    } catch (KafkaException e) {
      failure = e;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading topic " + settings.getTopic());
    }
    Map<Integer, Head> arrivedHeads = Map.copyOf(heads);
    heads.clear();
    return arrivedHeads;
  }

  @Override
  public void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
      admin = null;
    }
  }

  private void handleFailure() throws InterruptedException {
    Throwable cause = failure;
    if (cause == null) {
      return;
    }
    if (!cause.getClass().getName().equals(lastWarning)) {
      lastWarning = cause.getClass().getName();
      LOGGER.warn(
          "Cannot query the leaders of topic {}: {}", settings.getTopic(), cause.toString());
    }
    if (cause instanceof TimeoutException) {
      // The client's leader cache may name a broker that no longer responds.
      close();
      // Closing fails the other requests, which says nothing about the next client.
      completions.runCallbacks(Duration.ZERO);
    }
    failure = null;
  }

  private void checkFirstRecord(Admin client, int shard, CleanupPolicy current) {
    Duration retention = current.minRetention();
    if (current.isTrimmed() && retention.isZero()) {
      untrimmedShards.remove(shard);
      return;
    }
    // The last tenth covers the age of the answer.
    long timestamp = Math.max(0, System.currentTimeMillis() - retention.toMillis() / 10 * 9);
    // An earlier policy may have trimmed a topic that is now only compacted.
    OffsetSpec spec =
        current.isTrimmed() ? OffsetSpec.forTimestamp(timestamp) : OffsetSpec.earliest();
    TopicPartition partition = new TopicPartition(settings.getTopic(), shard);
    completions.addRequest(
        client.listOffsets(Map.of(partition, spec)).partitionResult(partition).toCompletionStage(),
        first -> {
          if (first.offset() == 0) {
            untrimmedShards.add(shard);
          } else {
            untrimmedShards.remove(shard);
          }
        },
        cause -> {
          untrimmedShards.remove(shard);
          failure = cause;
        });
  }

  private void sendRequests(Collection<Integer> shards) {
    if (admin == null) {
      admin = settings.createAdmin("catchup-log");
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - nextPolicyRequestNanos >= 0) {
      nextPolicyRequestNanos = nowNanos + POLICY_MAX_AGE_NANOS;
      completions.addRequest(
          CleanupPolicy.describePolicy(admin, settings.getTopic()).toCompletionStage(),
          result -> {
            policy = result;
            checkedShards.clear();
          },
          cause -> failure = cause);
    }
    Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
    for (int shard : shards) {
      if (!pendingShards.contains(shard)) {
        specs.put(new TopicPartition(settings.getTopic(), shard), OffsetSpec.latest());
      }
    }
    ListOffsetsResult result = admin.listOffsets(specs);
    for (TopicPartition partition : specs.keySet()) {
      int shard = partition.partition();
      pendingShards.add(shard);
      completions.addRequest(
          result.partitionResult(partition).toCompletionStage(),
          end -> {
            pendingShards.remove(shard);
            heads.put(shard, Head.createHead(end, end.offset(), 0, nowNanos));
          },
          cause -> {
            pendingShards.remove(shard);
            failure = cause;
          });
    }
  }
}
