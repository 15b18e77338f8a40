package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.BatchClient;
import dev.catchup.connector.kafka.client.ControllerAnswer;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.TablePatterns;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.TopicMetadata;
import org.jspecify.annotations.Nullable;

/** Lists the partitions of the selected topics. Thread-safe. */
final class TopicLister {
  private interface Query<T> {
    T run(BatchClient client, Node broker) throws IOException;
  }

  /** Bounds the requests that one query sends to a controller that does not answer. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** An agent that has begun no listing for this long no longer uses this lister. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration METADATA_POLL_INTERVAL = Duration.ofMillis(50);

  private final KafkaSettings settings;
  private final TablePatterns patterns;
  private final String prefix;

  /** The brokers that an earlier answer has named. The first one has answered last. */
  private final List<Node> brokers = new ArrayList<>();

  private final List<Node> bootstrapBrokers;
  private boolean hasFailed;
  private volatile Set<ShardId> listedShards = Set.of();
  private volatile long lastAttemptNanos = System.nanoTime();

  TopicLister(KafkaSettings settings, TablePatterns patterns, String prefix) {
    this.prefix = prefix;
    this.settings = settings;
    this.patterns = patterns;
    bootstrapBrokers = new ArrayList<>(settings.listBootstrapBrokers());
  }

  Map<ShardId, String> listShards() throws IOException {
    lastAttemptNanos = System.nanoTime();
    Map<ShardId, String> historyIds = new TreeMap<>();
    runQuery(this::listTopics)
        .forEach(
            (table, topic) -> {
              boolean exists = topic.error() == Errors.NONE;
              int partitionCount = exists ? topic.partitionMetadata().size() : 1;
              for (int number = 0; number < partitionCount; number++) {
                historyIds.put(
                    new ShardId(table, number), exists ? topic.topicId().toString() : "");
              }
            });
    listedShards = Set.copyOf(historyIds.keySet());
    return historyIds;
  }

  /** Returns whether the agents' last listing has {@code table}, but with fewer partitions. */
  boolean lacksPartitions(String table, int partitionCount) {
    Set<ShardId> listed = listedShards;
    return System.nanoTime() - lastAttemptNanos < IDLE_TIMEOUT.toNanos()
        && listed.contains(new ShardId(table, 0))
        && !listed.contains(new ShardId(table, partitionCount - 1));
  }

  /** Only a request by name tells a deleted topic from one that the principal may not describe. */
  Set<ShardId> findHiddenShards(Set<ShardId> unlistedShards) throws IOException {
    Set<String> tables = unlistedShards.stream().map(ShardId::table).collect(Collectors.toSet());
    Map<String, TopicMetadata> topics =
        runQuery((client, broker) -> describeTables(client, broker, tables));
    return unlistedShards.stream()
        .filter(shard -> mayHavePartition(topics.get(shard.table()), shard.number()))
        .collect(Collectors.toSet());
  }

  private static boolean mayHavePartition(@Nullable TopicMetadata topic, int number) {
    return topic == null
        || (topic.error() == Errors.NONE
            ? number < topic.partitionMetadata().size()
            : topic.error() != Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  private synchronized <T> T runQuery(Query<T> query) throws IOException {
    if (brokers.isEmpty() || hasFailed) {
      discoverBrokers();
    }
    hasFailed = true;
    T result =
        askBrokers(
            brokers,
            MAX_ATTEMPT_COUNT,
            (client, broker) -> {
              awaitCurrentMetadata(client, broker);
              return query.run(client, broker);
            });
    hasFailed = false;
    return result;
  }

  /** A broker forwards requests and fetches metadata separately, so an answer proves nothing. */
  private static void awaitCurrentMetadata(BatchClient client, Node broker) throws IOException {
    if (client.queryController(broker) instanceof ControllerAnswer.Committed(long offset)) {
      long deadlineNanos = System.nanoTime() + METADATA_TIMEOUT.toNanos();
      while (client.findMetadataOffset(broker) < offset) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "broker %s:%d lags behind the controller quorum, so it may not know all topics"
                  .formatted(broker.host(), broker.port()));
        }
        LockSupport.parkNanos(METADATA_POLL_INTERVAL.toNanos());
      }
    }
  }

  /** The bootstrap brokers may all be down or outdated later. */
  private void discoverBrokers() throws IOException {
    var request = new MetadataRequest.Builder(List.of(), false);
    try {
      Collection<Node> liveBrokers =
          askBrokers(
              bootstrapBrokers,
              bootstrapBrokers.size(),
              (client, broker) ->
                  ((MetadataResponse) client.sendRequest(broker, request)).brokers());
      // The known brokers keep their order, so that each gets its turn.
      List<Node> addedBrokers = new ArrayList<>(liveBrokers);
      addedBrokers.removeAll(brokers);
      Collections.shuffle(addedBrokers);
      brokers.retainAll(liveBrokers);
      brokers.addAll(0, addedBrokers);
    } catch (IOException e) {
      if (brokers.isEmpty()) {
        throw e;
      }
    }
    if (brokers.isEmpty()) {
      throw new IOException("cannot list the topics: the cluster has no live broker");
    }
  }

  /** Moves each broker that fails to the end of {@code candidates}. */
  private <T> T askBrokers(List<Node> candidates, int maxAttemptCount, Query<T> query)
      throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try (BatchClient client = settings.createBatchClient("catchup-topics")) {
        return query.run(client, candidates.getFirst());
      } catch (IOException | KafkaException e) {
        Collections.rotate(candidates, -1);
        if (attemptCount == Math.min(maxAttemptCount, candidates.size())
            || Thread.currentThread().isInterrupted()) {
          throw new IOException("cannot list the topics: " + e.getMessage(), e);
        }
      }
    }
  }

  private Map<String, TopicMetadata> listTopics(BatchClient client, Node broker)
      throws IOException {
    Map<String, TopicMetadata> topics = new HashMap<>();
    if (patterns.patterns().stream().anyMatch(TablePatterns::hasWildcard)) {
      for (TopicMetadata topic :
          describeTopics(client, broker, MetadataRequest.Builder.allTopics())) {
        if (!topic.isInternal()
            && topic.error() == Errors.NONE
            && topic.topic().startsWith(prefix)) {
          topics.put(topic.topic().substring(prefix.length()), topic);
        }
      }
      topics.keySet().removeIf(table -> table.isEmpty() || !patterns.includesTable(table));
    }
    Set<String> otherTables = patterns.listExplicitNames();
    otherTables.removeAll(topics.keySet());
    topics.putAll(describeTables(client, broker, otherTables));
    return topics;
  }

  private Map<String, TopicMetadata> describeTables(
      BatchClient client, Node broker, Set<String> tables) throws IOException {
    Map<String, String> tablesByName = new HashMap<>();
    tables.forEach(
        table ->
            tablesByName.put(
                prefix + patterns.templatesByName().getOrDefault(table, table), table));
    Map<String, TopicMetadata> topics = new HashMap<>();
    if (!tables.isEmpty()) {
      var request = new MetadataRequest.Builder(List.copyOf(tablesByName.keySet()), false);
      for (TopicMetadata topic : describeTopics(client, broker, request)) {
        topics.put(tablesByName.getOrDefault(topic.topic(), topic.topic()), topic);
      }
    }
    return topics;
  }

  private static Collection<TopicMetadata> describeTopics(
      BatchClient client, Node broker, MetadataRequest.Builder request) throws IOException {
    return ((MetadataResponse) client.sendRequest(broker, request)).topicMetadata();
  }
}
