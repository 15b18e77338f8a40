package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.BatchClient;
import dev.catchup.connector.kafka.client.ControllerAnswer;
import dev.catchup.connector.kafka.client.KafkaSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Proves that leaders have applied the controller's elections, for the partitions that have a
 * silent replica. One query serves all brokers. Confined to one thread.
 */
final class ControllerProbe implements AutoCloseable {
  /** {@code answer} is null if the broker has not reached the controller. */
  private record Reply(@Nullable ControllerAnswer answer, long nanos) {}

  private record Query(Node broker, long sentNanos, long highestOffset, Future<Reply> reply) {}

  /** Each broker forwards one request at a time, so all agents together keep to this rate. */
  private static final int MAX_QUERIES_PER_SECOND = 50;

  private static final Duration MIN_INTERVAL = Duration.ofMillis(300);

  /** A head is older by up to this interval, and must stay well below {@code max_verdict_age}. */
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(2);

  private final BatchClient client;
  private final Worker worker;
  private final long intervalNanos;
  private final MetadataProgress progress = new MetadataProgress();
  private final Map<Node, CheckBackoff> backoffsByBroker = new HashMap<>();
  private @Nullable Query query;
  private long nextQueryNanos = System.nanoTime();
  private boolean hasMetadataLog = true;

  ControllerProbe(KafkaSettings settings, String clientId, int agentCount) {
    client = settings.createBatchClient(clientId + "-controller");
    worker = new Worker(clientId + "-controller");
    intervalNanos =
        Math.clamp(
            Duration.ofSeconds(agentCount).toNanos() / MAX_QUERIES_PER_SECOND,
            MIN_INTERVAL.toNanos(),
            MAX_INTERVAL.toNanos());
  }

  /**
   * Takes the metadata offset that {@code broker} has stated before a read.
   *
   * @return a time of which it had applied all elections by then, or null
   */
  @Nullable Long acceptOffset(Node broker, long offset) {
    long nowNanos = System.nanoTime();
    takeReply();
    // A broker whose offset does not rise may not forward the query, which would delay the others.
    boolean isProgressing = progress.recordOffset(broker.id(), offset, nowNanos) || !hasMetadataLog;
    if (isProgressing
        && query == null
        && nowNanos - nextQueryNanos >= 0
        && !getBackoff(broker).isDelaying(nowNanos)) {
      nextQueryNanos = nowNanos + intervalNanos;
      query =
          new Query(
              broker,
              nowNanos,
              progress.findHighestOffset(),
              worker.submitTask(() -> sendQuery(broker), () -> {}));
    }
    return progress.findAppliedNanos(broker.id(), offset);
  }

  @Override
  public void close() {
    client.cancelRequests();
    worker.shutDown(client::close);
  }

  private CheckBackoff getBackoff(Node broker) {
    return backoffsByBroker.computeIfAbsent(broker, _ -> new CheckBackoff(nextQueryNanos));
  }

  private Reply sendQuery(Node broker) {
    try {
      return new Reply(client.queryController(broker), System.nanoTime());
    } catch (IOException | KafkaException _) {
      return new Reply(null, System.nanoTime());
    }
  }

  private void takeReply() {
    Query ended = query;
    if (ended == null || !ended.reply().isDone()) {
      return;
    }
    query = null;
    Reply reply = ended.reply().resultNow();
    ControllerAnswer answer = reply.answer();
    getBackoff(ended.broker()).recordCheck(ended.sentNanos(), reply.nanos(), answer != null);
    if (answer != null) {
      hasMetadataLog = !(answer instanceof ControllerAnswer.Unsupported);
      progress.recordCommit(
          ended.sentNanos(),
          switch (answer) {
            // A controller that is being replaced may be behind the brokers.
            case ControllerAnswer.Committed(long offset) -> Math.max(offset, ended.highestOffset());
            case ControllerAnswer.Denied _ -> ended.highestOffset() + 1;
            case ControllerAnswer.Unsupported _ -> MetadataProgress.NO_OFFSET;
          });
    }
  }
}
