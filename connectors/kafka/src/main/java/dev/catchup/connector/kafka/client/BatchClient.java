package dev.catchup.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.DescribeLogDirsRequest;
import org.apache.kafka.common.requests.DescribeLogDirsResponse;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.requests.DescribeQuorumResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Fetches whole batches, with the headers and markers that a consumer hides, from any replica. */
public final class BatchClient implements AutoCloseable {
  /** Equal for two responses only if the same broker process has sent both. */
  public record Connection(BatchClient client, long count) {}

  /** The last version that names topics. */
  private static final short MAX_FETCH_VERSION = 12;

  private final ConsumerConfig config;
  private final int timeoutMillis;
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;

  @SuppressWarnings("NullAway") // Kafka accepts null for the metadata, the sensor and telemetry.
  public BatchClient(ConsumerConfig config, String clientId) {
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

  /** For a client that talks to no other broker. */
  public Connection connectBroker(Node broker) throws IOException {
    awaitConnection(broker);
    return getConnection();
  }

  public Connection getConnection() {
    Metric total =
        metrics.metric(metrics.metricName("connection-creation-total", "batches-metrics"));
    return new Connection(this, ((Number) requireNonNull(total).metricValue()).longValue());
  }

  public void disconnectBroker(Node broker) {
    client.close(broker.idString());
  }

  /** Returns the batches from each of {@code offsets} on; none if a quota applies. */
  public Map<TopicPartition, PartitionData> fetchPages(
      Node broker, Map<TopicPartition, Long> offsets, int maxByteCount) throws IOException {
    return sendFetch(broker, offsets, maxByteCount, IsolationLevel.READ_UNCOMMITTED);
  }

  /** Returns the batches from {@code offset} on, through the high watermark. */
  public PartitionData fetchPage(
      Node broker, TopicPartition partition, long offset, int maxByteCount) throws IOException {
    return selectResult(
        fetchPages(broker, Map.of(partition, offset), maxByteCount), broker, partition);
  }

  /** Returns batches below the last stable offset, with their aborted transactions. */
  public PartitionData fetchCommittedPage(Node broker, TopicPartition partition, long offset)
      throws IOException {
    Map<TopicPartition, PartitionData> pages =
        sendFetch(
            broker,
            Map.of(partition, offset),
            getMaxPageByteCount(),
            IsolationLevel.READ_COMMITTED);
    return selectResult(pages, broker, partition);
  }

  public ListOffsetsPartitionResponse lookUpTimestamp(
      Node leader, TopicPartition partition, long timestamp) throws IOException {
    return selectResult(lookUpTimestamps(leader, Map.of(partition, timestamp)), leader, partition);
  }

  /** Returns the first offset at or after each of {@code timestamps}. */
  public Map<TopicPartition, ListOffsetsPartitionResponse> lookUpTimestamps(
      Node leader, Map<TopicPartition, Long> timestamps) throws IOException {
    Map<TopicPartition, ListOffsetsPartition> targets = new HashMap<>();
    timestamps.forEach(
        (partition, timestamp) ->
            targets.put(
                partition,
                new ListOffsetsPartition()
                    .setPartitionIndex(partition.partition())
                    .setTimestamp(timestamp)));
    ListOffsetsResponse response =
        (ListOffsetsResponse)
            sendRequest(
                leader,
                ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                    .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(targets))
                    .setTimeoutMs(timeoutMillis));
    Map<TopicPartition, ListOffsetsPartitionResponse> lookups = new HashMap<>();
    for (var topic : response.topics()) {
      topic
          .partitions()
          .forEach(
              lookup ->
                  lookups.put(new TopicPartition(topic.name(), lookup.partitionIndex()), lookup));
    }
    return lookups;
  }

  /** Returns where each of {@code epochs}, or the last one before it, ends in the leader's log. */
  public Map<TopicPartition, EpochEndOffset> findEpochEnds(
      Node leader, Map<TopicPartition, Integer> epochs) throws IOException {
    var topics = new OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection();
    epochs.forEach(
        (partition, epoch) -> {
          if (topics.find(partition.topic()) == null) {
            topics.add(
                new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                    .setTopic(partition.topic()));
          }
          topics
              .find(partition.topic())
              .partitions()
              .add(
                  new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition()
                      .setPartition(partition.partition())
                      .setLeaderEpoch(epoch));
        });
    var response =
        (OffsetsForLeaderEpochResponse)
            sendRequest(leader, OffsetsForLeaderEpochRequest.Builder.forConsumer(topics));
    Map<TopicPartition, EpochEndOffset> ends = new HashMap<>();
    for (var topic : response.data().topics()) {
      topic
          .partitions()
          .forEach(end -> ends.put(new TopicPartition(topic.topic(), end.partition()), end));
    }
    return ends;
  }

  public Map<String, CleanupPolicy.Result> describePolicies(Node broker, List<String> topics)
      throws IOException {
    DescribeConfigsRequestData request = new DescribeConfigsRequestData();
    for (String topic : topics) {
      request
          .resources()
          .add(
              new DescribeConfigsRequestData.DescribeConfigsResource()
                  .setResourceType(ConfigResource.Type.TOPIC.id())
                  .setResourceName(topic)
                  .setConfigurationKeys(CleanupPolicy.CONFIG_NAMES));
    }
    DescribeConfigsResponse response =
        (DescribeConfigsResponse) sendRequest(broker, new DescribeConfigsRequest.Builder(request));
    Map<String, CleanupPolicy.Result> policies = new HashMap<>();
    for (var result : response.data().results()) {
      Errors error = Errors.forCode(result.errorCode());
      Config entries =
          new Config(
              result.configs().stream()
                  .map(entry -> new ConfigEntry(entry.name(), entry.value()))
                  .toList());
      policies.put(
          result.resourceName(),
          new CleanupPolicy.Result(
              error == Errors.NONE ? CleanupPolicy.parseConfig(entries) : null, error));
    }
    return policies;
  }

  /** Returns the bytes of the replica on {@code broker}; empty if the principal may not ask. */
  public OptionalLong findLogSize(Node broker, TopicPartition partition) throws IOException {
    DescribeLogDirsRequestData request = new DescribeLogDirsRequestData();
    request
        .topics()
        .add(
            new DescribeLogDirsRequestData.DescribableLogDirTopic()
                .setTopic(partition.topic())
                .setPartitions(List.of(partition.partition())));
    var response =
        (DescribeLogDirsResponse) sendRequest(broker, new DescribeLogDirsRequest.Builder(request));
    return response.data().results().stream()
        .flatMap(directory -> directory.topics().stream())
        .flatMap(topic -> topic.partitions().stream())
        .filter(replica -> !replica.isFutureKey())
        .mapToLong(replica -> replica.partitionSize())
        .findFirst();
  }

  /** Throws unless {@code broker} reaches the active controller, to which it forwards this. */
  public ControllerAnswer queryController(Node broker) throws IOException {
    DescribeQuorumResponse response;
    try {
      response =
          (DescribeQuorumResponse)
              sendRequest(
                  broker,
                  new DescribeQuorumRequest.Builder(
                      DescribeQuorumRequest.singletonRequest(
                          Topic.CLUSTER_METADATA_TOPIC_PARTITION)));
    } catch (UnsupportedVersionException _) {
      return new ControllerAnswer.Unsupported();
    }
    if (response.errorCounts().containsKey(Errors.CLUSTER_AUTHORIZATION_FAILED)) {
      return new ControllerAnswer.Denied();
    }
    // A new controller knows no high watermark until it has committed a record of its own.
    long highWatermark =
        isAnswerOfController(response)
            ? response.data().topics().getFirst().partitions().getFirst().highWatermark()
            : -1;
    if (highWatermark < 0) {
      throw new IOException(
          "broker %s:%d does not reach the controller quorum"
              .formatted(broker.host(), broker.port()));
    }
    return new ControllerAnswer.Committed(highWatermark - 1);
  }

  /**
   * Returns the offset in the cluster's metadata log as of which {@code broker} describes topics.
   * Under KRaft, that is the epoch of its finalized features.
   */
  public long findMetadataOffset(Node broker) throws IOException {
    return ((ApiVersionsResponse) sendRequest(broker, new ApiVersionsRequest.Builder()))
        .data()
        .finalizedFeaturesEpoch();
  }

  /**
   * Only the controller denies an authorization. Any other error may be the broker's own, such as
   * {@code UNKNOWN_SERVER_ERROR} when it cannot authenticate to the controller.
   */
  static boolean isAnswerOfController(AbstractResponse response) {
    return EnumSet.of(Errors.NONE, Errors.CLUSTER_AUTHORIZATION_FAILED)
        .containsAll(response.errorCounts().keySet());
  }

  /** Returns the most that one response holds for one partition. */
  public int getMaxPageByteCount() {
    return config.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG);
  }

  /** Fails the present request, and all later ones. May be called on any thread. */
  public void cancelRequests() {
    client.initiateClose();
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }

  private static <T> T selectResult(
      Map<TopicPartition, T> pages, Node broker, TopicPartition partition) throws IOException {
    T page = pages.get(partition);
    if (page == null) {
      throw new IOException("broker " + broker.id() + " omitted " + partition);
    }
    return page;
  }

  private Map<TopicPartition, PartitionData> sendFetch(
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
    return response.responseData(Map.of(), MAX_FETCH_VERSION);
  }

  private void awaitConnection(Node broker) throws IOException {
    // A request to a broker that throttles this client is delayed.
    long nowMillis = Time.SYSTEM.milliseconds();
    long waitMillis = timeoutMillis + client.throttleDelayMs(broker, nowMillis);
    if (!NetworkClientUtils.awaitReady(client, broker, Time.SYSTEM, waitMillis)) {
      // The client would keep a connection that is never answered.
      disconnectBroker(broker);
      throw new SocketTimeoutException("broker " + broker.id() + " accepted no connection");
    }
  }

  public AbstractResponse sendRequest(Node broker, AbstractRequest.Builder<?> builder)
      throws IOException {
    awaitConnection(broker);
    ClientRequest request =
        client.newClientRequest(broker.idString(), builder, Time.SYSTEM.milliseconds(), true);
    return NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM).responseBody();
  }
}
