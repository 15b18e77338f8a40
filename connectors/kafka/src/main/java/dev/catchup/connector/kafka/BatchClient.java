package dev.catchup.connector.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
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
  void inspectHoles(Node leader, Map<TopicPartition, HoleInspection> inspections) {
    try {
      readPages(leader, new HashMap<>(inspections));
    } catch (IOException | KafkaException e) {
      inspections.values().stream()
          .filter(inspection -> !inspection.isComplete())
          .forEach(inspection -> inspection.recordFailure(e.toString()));
    }
  }

  /** Runs the searches that {@link #inspectHoles} left in {@code inspections}. */
  void searchHiddenBatches(Node leader, Map<TopicPartition, HoleInspection> inspections) {
    try {
      runSearches(leader, new HashMap<>(inspections));
    } catch (IOException | KafkaException e) {
      inspections.values().stream()
          .filter(inspection -> inspection.findSearch() != null)
          .forEach(inspection -> inspection.recordFailure(e.toString()));
    }
  }

  /** Returns the batches from each of {@code offsets} on, by partition index. */
  Map<Integer, PartitionData> fetchPages(
      Node broker, Map<TopicPartition, Long> offsets, int maxByteCount) throws IOException {
    return sendFetch(broker, offsets, maxByteCount, IsolationLevel.READ_UNCOMMITTED);
  }

  /** Returns batches below the last stable offset, with their aborted transactions. */
  PartitionData fetchCommittedPage(Node broker, TopicPartition partition, long offset)
      throws IOException {
    int maxByteCount = config.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG);
    PartitionData page =
        sendFetch(broker, Map.of(partition, offset), maxByteCount, IsolationLevel.READ_COMMITTED)
            .get(partition.partition());
    if (page == null) {
      throw new IOException("broker " + broker.id() + " omitted " + partition);
    }
    return page;
  }

  /** Returns the partitions whose page at {@code offsets} has a negative base offset. */
  Set<TopicPartition> findNegativeOffsets(Node leader, Map<TopicPartition, Long> offsets) {
    Set<TopicPartition> partitions = new HashSet<>();
    for (var entry : offsets.entrySet()) {
      try {
        PartitionData page = fetchCommittedPage(leader, entry.getKey(), entry.getValue());
        for (var batch : FetchResponse.recordsOrFail(page).batches()) {
          if (batch.baseOffset() < 0) {
            partitions.add(entry.getKey());
          }
        }
      } catch (KafkaException _) {
        // The consumer reports a malformed batch itself.
      } catch (IOException _) {
        break; // Each further fetch could take a timeout.
      }
    }
    return partitions;
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }

  private void readPages(Node leader, Map<TopicPartition, HoleInspection> pending)
      throws IOException {
    int maxByteCount = config.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG);
    while (!pending.isEmpty()) {
      boolean hasProgress = false;
      Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
      pending.forEach((partition, holes) -> offsets.put(partition, holes.getFetchOffset()));
      Map<Integer, PartitionData> pages = fetchPages(leader, offsets, maxByteCount);
      for (var entry : pending.entrySet()) {
        PartitionData page = pages.get(entry.getKey().partition());
        hasProgress |= page != null && passPage(page, entry.getValue());
      }
      pending.values().removeIf(HoleInspection::isComplete);
      if (!hasProgress) {
        throw new IOException("broker " + leader.id() + " returned no batch");
      }
    }
  }

  private void runSearches(Node leader, Map<TopicPartition, HoleInspection> pending)
      throws IOException {
    while (true) {
      pending.values().removeIf(inspection -> inspection.findSearch() == null);
      if (pending.isEmpty()) {
        return;
      }
      Map<Integer, ListOffsetsPartitionResponse> lookups = lookUpTimestamps(leader, pending);
      for (var entry : pending.entrySet()) {
        ListOffsetsPartitionResponse lookup = lookups.get(entry.getKey().partition());
        if (lookup == null) {
          throw new IOException("broker " + leader.id() + " omitted " + entry.getKey());
        }
        passLookup(leader, entry.getKey(), lookup, entry.getValue());
      }
    }
  }

  private void passLookup(
      Node leader,
      TopicPartition partition,
      ListOffsetsPartitionResponse lookup,
      HoleInspection inspection)
      throws IOException {
    HiddenBatchSearch search = requireNonNull(inspection.findSearch());
    long offset = lookup.offset();
    if (lookup.errorCode() != Errors.NONE.code()) {
      inspection.recordFailure(Errors.forCode(lookup.errorCode()).name());
    } else if (!search.isSuspect(offset)) {
      inspection.acceptSearchOutcome(HiddenBatchSearch.Outcome.NOT_FOUND, offset);
    } else {
      // A broker returns the first batch of a response whatever its size.
      PartitionData page =
          fetchPages(leader, Map.of(partition, offset), 1).get(partition.partition());
      if (page == null || page.errorCode() != Errors.NONE.code()) {
        inspection.recordFailure("the fetch at offset " + offset + " failed");
      } else {
        inspection.acceptSearchOutcome(
            search.acceptPage(offset, FetchResponse.recordsOrFail(page).batches()), offset);
      }
    }
  }

  private Map<Integer, ListOffsetsPartitionResponse> lookUpTimestamps(
      Node leader, Map<TopicPartition, HoleInspection> inspections) throws IOException {
    Map<TopicPartition, ListOffsetsPartition> timestamps = new HashMap<>();
    inspections.forEach(
        (partition, inspection) ->
            timestamps.put(
                partition,
                new ListOffsetsPartition()
                    .setPartitionIndex(partition.partition())
                    .setTimestamp(requireNonNull(inspection.findSearch()).getTimestamp())));
    ListOffsetsResponse response =
        (ListOffsetsResponse)
            sendRequest(
                leader,
                ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                    .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(timestamps))
                    .setTimeoutMs(timeoutMillis));
    Map<Integer, ListOffsetsPartitionResponse> lookups = new HashMap<>();
    for (var topic : response.topics()) {
      topic.partitions().forEach(lookup -> lookups.put(lookup.partitionIndex(), lookup));
    }
    return lookups;
  }

  private static boolean passPage(PartitionData page, HoleInspection inspection) {
    if (page.errorCode() != Errors.NONE.code()) {
      inspection.recordFailure(Errors.forCode(page.errorCode()).name());
      return true;
    }
    return inspection.acceptPage(FetchResponse.recordsOrFail(page).batches(), page.highWatermark());
  }

  private Map<Integer, PartitionData> sendFetch(
      Node broker, Map<TopicPartition, Long> offsets, int maxByteCount, IsolationLevel isolation)
      throws IOException {
    Map<TopicPartition, FetchRequest.PartitionData> partitions = new LinkedHashMap<>();
    offsets.forEach(
        (partition, offset) ->
            partitions.put(
                partition,
                new FetchRequest.PartitionData(
                    Uuid.ZERO_UUID, offset, -1, maxByteCount, Optional.empty())));
    FetchResponse response =
        (FetchResponse)
            sendRequest(
                broker,
                FetchRequest.Builder.forConsumer(MAX_FETCH_VERSION, 0, 1, partitions)
                    .isolationLevel(isolation)
                    .setMaxBytes(config.getInt(ConsumerConfig.FETCH_MAX_BYTES_CONFIG)));
    Map<Integer, PartitionData> pages = new HashMap<>();
    for (var topic : response.data().responses()) {
      topic.partitions().forEach(page -> pages.put(page.partitionIndex(), page));
    }
    return pages;
  }

  private AbstractResponse sendRequest(Node broker, AbstractRequest.Builder<?> builder)
      throws IOException {
    if (!NetworkClientUtils.awaitReady(client, broker, Time.SYSTEM, timeoutMillis)) {
      throw new IOException("broker " + broker.id() + " accepted no connection");
    }
    ClientRequest request =
        client.newClientRequest(broker.idString(), builder, Time.SYSTEM.milliseconds(), true);
    return NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM).responseBody();
  }
}
