package dev.catchup.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.contract.source.SourceRecorder.ShardState;
import dev.catchup.connector.kafka.KafkaSourceConnector;
import dev.catchup.connector.kafka.KafkaWatermarkConnector;
import dev.catchup.connector.kafka.TestTopic;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.Watermark;
import dev.catchup.spi.copy.WatermarkSource;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.ShardSelection;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEntry;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.SourceReader;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The option {@code topics}. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(300)
class NamedTopicsTest extends TopicTestBase implements SourceBatch.Consumer {
  private final String prefix = UUID.randomUUID() + ".";
  private final ShardId orders = new ShardId(prefix + "orders", 0);
  private final ShardId users = new ShardId(prefix + "users", 0);
  private final Map<String, SourceRecorder> recordersByTable = new HashMap<>();

  @Test
  void listsPartitionsOfMatchingAndOfExpectedTopics() throws Exception {
    String ordersId = createTopic(orders.table(), 2);
    createTopic(users.table(), 1);
    createTopic(prefix + "log", 1);
    ShardId absent = new ShardId("absent-" + prefix, 0);
    KafkaSource source =
        createSource(
            Map.of(
                "topics",
                List.of(prefix + "*", absent.table(), "__*"),
                "excluded_topics",
                List.of("*.log")));
    ShardId secondOrders = new ShardId(orders.table(), 1);
    waitForShards(source, Set.of(orders, secondOrders, users, absent));
    assertThat(source.listShards()).containsEntry(orders, ordersId).containsEntry(absent, "");

    cluster.getTopics().deleteTopics(users.table());

    waitForShards(source, Set.of(orders, secondOrders, absent));
  }

  @Test
  void namesTablesWithoutPrefix() throws Exception {
    createTopic(orders.table(), 1);
    commitEntry(orders, "a");
    ShardId shard = new ShardId("orders", 0);
    KafkaSource source = createSource(Map.of("topics", List.of("*"), "topic_prefix", prefix));
    waitForShards(source, Set.of(shard));

    try (SourceReader reader = source.openReader("r", Set.of(shard), Map.of())) {
      pollUntil(reader, Set.of(shard), () -> getState(shard).head == 0);
    }

    assertThat(getState(shard).entries).containsExactly("a={}");
  }

  @Test
  void addsAndRemovesTopicsWithoutDisturbingOthers() throws Exception {
    String ordersId = createTopic(orders.table(), 1);
    commitEntry(orders, "a");
    try (SourceReader reader = createSource(Map.of()).openReader("r", Set.of(orders), Map.of())) {
      pollUntil(reader, Set.of(orders), () -> getState(orders).head == 0);
      ShardState firstHistory = getState(orders);
      assertThat(firstHistory.historyId).isEqualTo(ordersId);
      Set<ShardId> both = Set.of(orders, users);

      ((ShardSelection) reader).addShards(Set.of(users), Map.of());
      pollUntil(reader, both, () -> getState(users).unavailableDetail != null);
      assertThat(getState(users).unavailableDetail).contains("topic '" + users.table());
      createTopic(users.table(), 1);
      commitEntry(users, "b");
      pollUntil(reader, both, () -> getState(users).head == 0);

      cluster.getTopics().deleteTopics(users.table());
      commitEntry(orders, "c");
      pollUntil(
          reader,
          both,
          () -> getState(users).unavailableDetail != null && getState(orders).head == 1);
      assertThat(getState(users).entries).containsExactly("b={}");

      ((ShardSelection) reader).removeShards(Set.of(users));
      commitEntry(orders, "d");
      pollUntil(reader, Set.of(orders), () -> getState(orders).head == 2);
      assertThat(getState(orders)).isSameAs(firstHistory);
      assertThat(firstHistory.entries).containsExactly("a={}", "c={}", "d={}");
    }
  }

  @Test
  void resumesPointOfOptionTopicUnderMappedName() throws Exception {
    useNewTopic(List.of(0), Map.of());
    commitEntry(0, "a", "{}");
    ResumePoint point = readAndClose(Map.of()).getResumePoint();
    commitEntry(0, "b", "{}");
    ShardId shard = new ShardId("orders", 0);
    KafkaSource source = createSource(Map.of("topics", Map.of("orders", topic)));

    try (SourceReader reader = source.openReader("r", Set.of(shard), Map.of(shard, point))) {
      pollUntil(reader, Set.of(shard), () -> getState(shard).head == 1);
    }

    assertThat(getState(shard).entries).containsExactly("b={}");
    assertThat(source.listShards()).containsEntry(shard, point.historyId()).hasSize(2);
  }

  @Test
  void withholdsHeadsUntilAddedPartitionCanBeDiscovered() throws Exception {
    createTopic(orders.table(), 1);
    try (SourceReader reader = createSource(Map.of()).openReader("r", Set.of(orders), Map.of())) {
      pollUntil(reader, Set.of(orders), () -> !getState(orders).historyId.isEmpty());
      cluster.getTopics().addPartitions(orders.table(), NewPartitions.increaseTo(2));
      List<String> details = getRecorder(orders).progressDetails;
      pollUntil(reader, Set.of(orders), () -> !details.isEmpty());
      assertThat(details).allMatch(detail -> detail.contains("has gained partitions"));

      commitEntry(orders, "a");
      pollUntil(reader, Set.of(orders), () -> getState(orders).head == 0);
    }
  }

  @Test
  void withholdsHeadsWhileListingLacksAPartition() throws Exception {
    createTopic(orders.table(), 1);
    KafkaSource source = createSource(Map.of("topics", List.of(prefix + "*")));
    waitForShards(source, Set.of(orders));
    cluster.getTopics().addPartitions(orders.table(), NewPartitions.increaseTo(2));
    commitEntry(orders, "a");

    try (SourceReader reader = source.openReader("r", Set.of(orders), Map.of())) {
      List<String> details = getRecorder(orders).progressDetails;
      pollUntil(reader, Set.of(orders), () -> !details.isEmpty() || getState(orders).head == 0);
      assertThat(details).isNotEmpty().allMatch(detail -> detail.contains("has gained partitions"));

      waitForShards(source, Set.of(orders, new ShardId(orders.table(), 1)));
      pollUntil(reader, Set.of(orders), () -> getState(orders).head == 0);
    }
  }

  @Test
  void decodesKeysOfEachTopicByItsOwnColumns() throws Exception {
    createTopic(orders.table(), 1);
    createTopic(users.table(), 1);
    commitEntry(orders, "{\"shop\":7,\"id\":1}");
    commitEntry(users, "{\"id\":2}");
    KafkaSource source =
        createSource(
            Map.of(
                "format",
                "connect",
                "key_columns",
                List.of("*"),
                "key_template",
                Map.of(users.table(), "user:{id}")));
    Set<ShardId> both = Set.of(orders, users);

    try (SourceReader reader = source.openReader("r", both, Map.of())) {
      pollUntil(reader, both, () -> getState(orders).head == 0 && getState(users).head == 0);
    }

    assertThat(getState(orders).entries).containsExactly("7,1={}");
    assertThat(getState(users).entries).containsExactly("user:2={}");
    // The keys that the reader has seen suffice, so a search in many topics fetches nothing.
    cluster.getTopics().deleteTopics(orders.table(), users.table());
    assertThat(source.normalizeKey(both, "07,1").get(orders)).asString(UTF_8).isEqualTo("7,1");
    assertThat(source.normalizeKey(both, "{\"id\":2}")).containsOnlyKeys(users);
    assertThat(source.splitKeys(orders, List.of("7,1")))
        .containsExactly(Map.of("shop", "7", "id", "1"));
  }

  @Test
  void readsOffsetsOfGroupForEachTopic() throws Exception {
    createTopic(orders.table(), 1);
    createTopic(users.table(), 1);
    commitEntry(orders, "a");
    commitEntry(users, "b");
    var offsets = Map.of(new TopicPartition(orders.table(), 0), new OffsetAndMetadata(1));
    admin.alterConsumerGroupOffsets(prefix, offsets).all().get();
    ShardId unselected = new ShardId("other", 0);

    try (WatermarkSource.Reader reader =
        new KafkaWatermarkConnector()
            .configure(createOptions(Map.of("group", prefix)))
            .openReader(Set.of(orders, users, unselected))) {
      // The group does not read the second topic, and so claims nothing of it.
      assertThat(reader.readWatermarks().values()).isEqualTo(Map.of(orders, Watermark.of(0)));
      assertThat(reader.readWatermarks().problems()).containsOnlyKeys(unselected);
    }
  }

  @Test
  void rejectsInvalidSelections() {
    for (Map<String, Object> options :
        List.<Map<String, Object>>of(
            Map.of("topic", "orders"),
            Map.of("topics", List.of("shop\\..+")),
            Map.of("topics", Map.of("orders", "orders_{shard}")),
            Map.of("topics", Map.of("a", "orders", "b", "orders")))) {
      assertThatThrownBy(() -> createSource(options))
          .isInstanceOf(InvalidOptionException.class)
          .hasMessageContaining("topic");
    }
  }

  @Override
  public void acceptEntries(ShardId shard, List<SourceEntry> entries, int byteCount) {
    getRecorder(shard).acceptEntries(shard, entries, byteCount);
  }

  @Override
  public void acceptEvent(ShardId shard, SourceEvent event) {
    getRecorder(shard).acceptEvent(shard, event);
  }

  private SourceRecorder getRecorder(ShardId shard) {
    return recordersByTable.computeIfAbsent(shard.table(), _ -> new SourceRecorder());
  }

  private ShardState getState(ShardId shard) {
    return getRecorder(shard).getShard(shard.number());
  }

  private void pollUntil(SourceReader reader, Set<ShardId> shards, BooleanSupplier condition)
      throws IOException {
    SourceBatch batch = new SourceBatch(shards, this);
    while (!condition.getAsBoolean()) {
      batch.pollReader(reader, Duration.ofSeconds(1), TIMEOUT);
    }
  }

  private static void waitForShards(KafkaSource source, Set<ShardId> expectedShards) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(source.listShards()).containsOnlyKeys(expectedShards));
  }

  /** Returns its ID. */
  private String createTopic(String name, int partitionCount) throws Exception {
    NewTopic newTopic = new NewTopic(name, partitionCount, (short) 1);
    return cluster.getTopics().createTopic(newTopic).toString();
  }

  private void commitEntry(ShardId shard, String key) throws Exception {
    new TestTopic(cluster, shard.table()).commitEntry(shard.number(), key, "{}");
  }

  private MapOptions createOptions(Map<String, Object> overrides) {
    Map<String, Object> options = new HashMap<>(overrides);
    options.put("bootstrap_servers", cluster.getBootstrapServers());
    options.put("properties", LONG_TIMEOUTS);
    options.putIfAbsent("topics", List.of(prefix + "*"));
    return new MapOptions(options);
  }

  private KafkaSource createSource(Map<String, Object> overrides) {
    return (KafkaSource) new KafkaSourceConnector().configure(createOptions(overrides), 2);
  }
}
