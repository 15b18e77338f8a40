package dev.catchup.connector.kafka;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Completes inspections with the batch headers and transaction markers that a consumer hides. */
final class BatchClient implements AutoCloseable {
  /** The last version that names topics, and so also works on brokers without topic IDs. */
  private static final short MAX_FETCH_VERSION = 12;

  private final ConsumerConfig config;
  private final int timeoutMillis;
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;

  @SuppressWarnings("NullAway") // Kafka accepts null for the metadata, the sensor and telemetry.
  BatchClient(ConsumerConfig config, String clientId) {
    this.config = config;
    timeoutMillis = config.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG);
    client =
        ClientUtils.createNetworkClient(
            config,
            config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG),
            clientId,
            metrics,
            "batches",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            1,
            timeoutMillis,
            null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            null,
            null);
  }

  /**
   * Fetches for all of {@code leader}'s partitions together. A failure ends up in each inspection.
   */
  void completeInspections(Node leader, Map<TopicPartition, HoleInspection> inspections) {
    Map<TopicPartition, HoleInspection> pending = new HashMap<>(inspections);
    try {
      while (!pending.isEmpty()) {
        boolean hasProgress = false;
        Map<Integer, PartitionData> pages = fetchPages(leader, pending);
        for (var entry : pending.entrySet()) {
          PartitionData page = pages.get(entry.getKey().partition());
          hasProgress |= page != null && passPage(page, entry.getValue());
        }
        pending.values().removeIf(HoleInspection::isComplete);
        if (!hasProgress) {
          throw new IOException("broker " + leader.id() + " returned no batch");
        }
      }
    } catch (IOException | KafkaException e) {
      pending.values().forEach(inspection -> inspection.recordFailure(e.toString()));
    }
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }

  private static boolean passPage(PartitionData page, HoleInspection inspection) {
    if (page.errorCode() != Errors.NONE.code()) {
      inspection.recordFailure(Errors.forCode(page.errorCode()).name());
      return true;
    }
    return inspection.acceptPage(FetchResponse.recordsOrFail(page).batches(), page.highWatermark());
  }

  private Map<Integer, PartitionData> fetchPages(
      Node leader, Map<TopicPartition, HoleInspection> inspections) throws IOException {
    int maxByteCount = config.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG);
    Map<TopicPartition, FetchRequest.PartitionData> partitions = new LinkedHashMap<>();
    inspections.forEach(
        (partition, inspection) ->
            partitions.put(
                partition,
                new FetchRequest.PartitionData(
                    Uuid.ZERO_UUID,
                    inspection.getFetchOffset(),
                    -1,
                    maxByteCount,
                    Optional.empty())));
    if (!NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, timeoutMillis)) {
      throw new IOException("broker " + leader.id() + " accepted no connection");
    }
    ClientRequest request =
        client.newClientRequest(
            leader.idString(),
            FetchRequest.Builder.forConsumer(MAX_FETCH_VERSION, 0, 1, partitions)
                .setMaxBytes(config.getInt(ConsumerConfig.FETCH_MAX_BYTES_CONFIG)),
            Time.SYSTEM.milliseconds(),
            true);
    FetchResponse response =
        (FetchResponse)
            NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM).responseBody();
    Map<Integer, PartitionData> pages = new HashMap<>();
    for (var topic : response.data().responses()) {
      topic.partitions().forEach(page -> pages.put(page.partitionIndex(), page));
    }
    return pages;
  }
}
