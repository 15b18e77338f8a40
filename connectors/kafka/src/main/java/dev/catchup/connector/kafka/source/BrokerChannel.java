package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.source.ReadResult.Failure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One connection to a broker, with a thread of its own and at most one read in progress. */
final class BrokerChannel implements AutoCloseable {
  /** A broker has one channel for heads, and another for backlogs and holes, which can be slow. */
  record ChannelKey(Node broker, boolean readsBacklogs) {}

  /** A request, and the partition that has made it. */
  record Item(PartitionReader partition, ReadRequest request) {}

  /** {@code metadataOffset} was stated before the results, if the read has asked for it. */
  record Response(Map<TopicPartition, ReadResult> results, OptionalLong metadataOffset) {}

  /** The requests that were sent together. */
  record Read(Node broker, List<Item> items, long startNanos, Future<Response> response) {
    OptionalLong getMetadataOffset() {
      return response.state() == Future.State.SUCCESS
          ? response.resultNow().metadataOffset()
          : OptionalLong.empty();
    }

    ReadResult getResult(Item item) {
      if (response.state() == Future.State.SUCCESS) {
        return response
            .resultNow()
            .results()
            .getOrDefault(item.request().route().partition(), ReadResult.Retry.AT_NEXT_INTERVAL);
      }
      Throwable cause = response.exceptionNow();
      if (cause instanceof IOException || cause instanceof KafkaException) {
        return new Failure(Failure.Kind.TRANSIENT, "the broker gave no head: " + cause);
      }
      throw new IllegalStateException("a read from a broker has failed: " + cause, cause);
    }
  }

  private final Node broker;
  private final LeaderReader reader;
  private final Worker worker;
  private final Runnable onCompletion;
  private @Nullable Read read;
  private long lastStartNanos = System.nanoTime();
  private boolean hasFailed;

  BrokerChannel(KafkaSettings settings, String clientId, ChannelKey key, Runnable onCompletion) {
    this.onCompletion = onCompletion;
    String name = clientId + (key.readsBacklogs() ? "-backlog-" : "-broker-") + key.broker().id();
    reader = new LeaderReader(settings, name, key.broker(), key.readsBacklogs());
    worker = new Worker(name);
    broker = key.broker();
  }

  /** Returns the read that has not been taken yet. */
  @Nullable Read getRead() {
    return read;
  }

  long getLastStartNanos() {
    return lastStartNanos;
  }

  /** Returns whether the broker has not answered the last read. */
  boolean hasFailed() {
    return hasFailed;
  }

  void startRead(List<Item> items, int maxByteCount, boolean readsMetadataOffset) {
    lastStartNanos = System.nanoTime();
    List<ReadRequest> requests = items.stream().map(Item::request).toList();
    read =
        new Read(
            broker,
            items,
            lastStartNanos,
            worker.submitTask(
                () -> readPartitions(requests, maxByteCount, readsMetadataOffset), onCompletion));
  }

  /** Returns the read once it has ended. */
  @Nullable Read takeRead() {
    Read completed = read;
    if (completed == null || !completed.response().isDone()) {
      return null;
    }
    read = null;
    hasFailed = completed.response().state() != Future.State.SUCCESS;
    return completed;
  }

  @Override
  public void close() {
    reader.cancelRequests();
    worker.shutDown(reader::close);
  }

  private Response readPartitions(
      List<ReadRequest> requests, int maxByteCount, boolean readsMetadataOffset)
      throws IOException {
    OptionalLong metadataOffset =
        readsMetadataOffset ? OptionalLong.of(reader.readMetadataOffset()) : OptionalLong.empty();
    return new Response(reader.readPartitions(requests, maxByteCount), metadataOffset);
  }
}
