package dev.catchup.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.RecordingSourceSink;
import dev.catchup.connector.contract.RecordingSourceSink.ShardState;
import dev.catchup.connector.kafka.KafkaSourceConnector;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.connector.kafka.TestCluster;
import dev.catchup.spi.Positions;
import dev.catchup.spi.Source;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Change events that depend on other records, on the brokers of {@link KafkaSourceTest}. */
abstract class DebeziumTopicCases {
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  private final KafkaSourceTest fixture;
  private final TestCluster cluster;
  private final Admin admin;
  private final RecordingSourceSink sink = new RecordingSourceSink();
  private final KafkaProducer<String, String> producer;
  private String topic;
  private Source source;

  DebeziumTopicCases(KafkaSourceTest fixture, TestCluster cluster, Admin admin) {
    this.fixture = fixture;
    this.cluster = cluster;
    this.admin = admin;
    producer = cluster.createProducer(Map.of("linger.ms", "0"));
  }

  @BeforeEach
  void createTopic() throws Exception {
    topic = fixture.useNewTopic(List.of(0), Map.of());
    Map<String, Object> options =
        Map.of(
            "bootstrap_servers",
            cluster.getBootstrapServers(),
            "topic",
            topic,
            "format",
            "debezium");
    source = new KafkaSourceConnector().configure(new MapOptions(options));
  }

  @AfterEach
  void closeProducer() {
    producer.close(Duration.ZERO);
  }

  @Test
  void replacesEachPlaceholderByLatestValueOfItsColumn() throws Exception {
    sendUpdate(1, "a1", "b1");
    for (int id = 2; id < 60; id++) {
      sendUpdate(id, "other", "other");
    }
    sendUpdate(1, "a2", PLACEHOLDER);
    ShardState shard = readShards(Map.of());
    assertThat(shard.entries).endsWith("1=" + formatRow("a2", "b1"));

    // A resumed reader has seen none of the earlier records.
    long offset = sendUpdate(1, PLACEHOLDER, PLACEHOLDER);
    sendUpdate(1, "a3", "b3");
    sendUpdate(1, PLACEHOLDER, PLACEHOLDER);
    assertThat(readShards(listResumePoints())).isSameAs(shard);
    assertThat(shard.entries)
        .endsWith(
            "1=" + formatRow("a2", "b1"),
            "1=" + formatRow("a3", "b3"),
            "1=" + formatRow("a3", "b3"));
    assertThat(source.readDocument(0, source.normalizeKey(" 01"), offset).orElseThrow())
        .asString(UTF_8)
        .isEqualTo(formatRow("a2", "b1"));
    assertThat(source.splitKeys(List.of("1"))).containsExactly(Map.of("id", "1"));
  }

  @Test
  @ExpectedToFail(value = "engines-9", withExceptions = AssertionError.class)
  void completesPlaceholderFromAnotherPartition() throws Exception {
    sendEvent(1, "{\"id\":1}", "{\"op\":\"c\",\"after\":" + formatRow("a1", "b1") + "}");
    sendUpdate(1, "a2", PLACEHOLDER);
    assertThat(readShards(Map.of()).entries).containsExactly("1=" + formatRow("a2", "b1"));
  }

  @Test
  void makesOnlyTheKeyUndecodableWhoseValueWasTrimmed() throws Exception {
    sendUpdate(1, "a", "trimmed");
    sendUpdate(2, "a", "retained");
    trimPartition(0, 1);
    sendUpdate(1, "a", PLACEHOLDER);
    sendUpdate(2, "a", PLACEHOLDER);
    assertThat(readShards(Map.of()).entries).endsWith("1=", "2=" + formatRow("a", "retained"));
    assertThatThrownBy(() -> source.readDocument(0, "1".getBytes(UTF_8), 2))
        .hasMessageContaining("REPLICA IDENTITY FULL");
  }

  @Test
  void ordersTruncationInOtherPartitionByLsn() throws Exception {
    sendInsert(0, 1, 10);
    sendInsert(0, 2, 30);
    try (SourceReader reader = source.openReader("reader", Set.of(0, 1), Map.of())) {
      assertThat(sink.readToHead(reader, 0).entries).containsExactly("1={}", "2={}");
      sendTruncation(1, 20);
      assertThat(sink.readToHead(reader, 0).entries).containsExactly("1={}", "*=null", "2={}");
    }
    assertThat(readShards(Map.of()).entries).containsExactly("1={}", "*=null", "2={}");
  }

  /** Offset 2 follows the truncation, so only a log that still has it is complete. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 3"})
  void staysCompleteIfLateTruncationCoversTrimmedRecords(long startOffset, long firstPosition)
      throws Exception {
    sendInsert(0, 1, 10);
    sendInsert(0, 2, 11);
    try (SourceReader reader = source.openReader("reader", Set.of(0, 1), Map.of())) {
      sink.readToHead(reader, 0);
      sendInsert(0, 3, 30);
      sendInsert(0, 4, 40);
      sink.readToHead(reader, 0);
      trimPartition(0, startOffset);
      sendTruncation(1, 20);

      ShardState shard = sink.readToHead(reader, 0);

      assertThat(shard.entries).contains("*=null").endsWith("4={}");
      assertThat(shard.firstPosition).isEqualTo(firstPosition);
    }
  }

  @Test
  void givesTruncationTheNextOffsetOfIdlePartition() throws Exception {
    sendInsert(0, 1, 10);
    ShardState shard = readShards(Map.of());
    sendTruncation(1, 20);
    try (SourceReader reader = source.openReader("reader", Set.of(0, 1), listResumePoints())) {
      assertThat(sink.readToHead(reader, 0).head).isEqualTo(1);
      sendInsert(0, 2, 15);
      sendInsert(0, 3, 25);
      sink.readToHead(reader, 0);
    }
    sendTruncation(1, 30);
    assertThat(readShards(listResumePoints()).head).isEqualTo(3);
    sendInsert(0, 4, 40);
    assertThat(readShards(listResumePoints())).isSameAs(shard);
    assertThat(shard.entries).containsExactly("1={}", "*=null", "2=null", "3={}", "*=null", "4={}");
  }

  @Test
  void dropsEventFromBeforeTruncationThatArrivesAfterRestart() throws Exception {
    sendInsert(0, 1, 10);
    sendTruncation(1, 20);
    sendInsert(0, 2, 25);
    ShardState shard = readShards(Map.of());

    sendInsert(0, 3, 15);

    assertThat(readShards(listResumePoints())).isSameAs(shard);
    assertThat(shard.entries).endsWith("2={}", "3=null");
  }

  @Test
  void failsEveryShardAfterTruncationWithoutLsn() throws Exception {
    sendEvent(0, null, "{\"op\":\"t\"}");
    try (SourceReader reader = source.openReader("reader", Set.of(0, 1), Map.of())) {
      sink.readUntil(reader, () -> sink.getLastFailure() != null);
      assertThatThrownBy(() -> reader.readEntries(sink, Duration.ofMinutes(1)))
          .hasMessageContaining("truncates the table");
    }
    assertThat(sink.getShard(0).head).isEqualTo(Positions.NONE);
  }

  @Test
  void reportsNoHeadWhileAnotherPartitionIsUnread() throws Exception {
    sendEvent(0, "damaged-key", "{}");
    Path segment = cluster.getFirstSegment(0, topic, 0);
    LogDirectory.flipBit(segment, "damaged-key");
    try (SourceReader reader = source.openReader("reader", Set.of(0, 1), Map.of())) {
      sink.readUntil(reader, () -> sink.getShard(0).unavailableDetail != null);
      reader.readEntries(sink, Duration.ofSeconds(1));
      assertThat(sink.getShard(1).head).isEqualTo(Positions.NONE);

      LogDirectory.flipBit(segment, "damagdd-key");
      assertThat(sink.readToHead(reader, 1).head).isEqualTo(Positions.BEFORE_FIRST);
    }
  }

  @Test
  void resumesTableWithMostColumns() throws Exception {
    String row =
        IntStream.range(0, 1600)
            .mapToObj("\"attribute_number_%d\":1"::formatted)
            .collect(Collectors.joining(",", "{", "}"));
    sendEvent(0, "{\"id\":1}", "{\"op\":\"c\",\"after\":" + row + "}");
    ShardState shard = readShards(Map.of());

    assertThat(readShards(listResumePoints())).isSameAs(shard);
  }

  @Test
  void keepsInitialValueOfAddedColumnInSecondReadOfLog() throws Exception {
    String row =
        "{'schema':{'type':'struct','fields':[{'field':'a','type':'int32'}%s]},'payload':%s}";
    String addedField = ",{'field':'b','type':'int32','default':5}";
    sendEvent(0, "{\"id\":1}", row.formatted("", "{'a':1}").replace('\'', '"'));
    sendEvent(0, "{\"id\":1}", row.formatted(addedField, "{'a':2,'b':5}").replace('\'', '"'));
    String expectedEntry = readShards(Map.of()).entries.getLast();
    assertThat(expectedEntry).contains("{\"b\":5}");
    trimPartition(0, 1);

    assertThat(readShards(Map.of()).entries).containsExactly(expectedEntry);
  }

  private void trimPartition(int partition, long startOffset) throws Exception {
    admin
        .deleteRecords(
            Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(startOffset)))
        .all()
        .get();
  }

  private Map<Integer, ResumePoint> listResumePoints() {
    return Map.of(0, sink.getShard(0).getResumePoint(), 1, sink.getShard(1).getResumePoint());
  }

  /** Returns the first shard. */
  private ShardState readShards(Map<Integer, ResumePoint> resumePoints) throws IOException {
    try (SourceReader reader = source.openReader("reader", Set.of(0, 1), resumePoints)) {
      return sink.readToHead(reader, 0);
    }
  }

  private static String formatRow(String firstValue, String secondValue) {
    return "{\"a\":\"%s\",\"b\":\"%s\"}".formatted(firstValue, secondValue);
  }

  private long sendUpdate(int id, String firstValue, String secondValue) throws Exception {
    return sendEvent(
        0,
        "{\"id\":" + id + "}",
        "{\"op\":\"u\",\"after\":" + formatRow(firstValue, secondValue) + "}");
  }

  private void sendInsert(int partition, int id, long lsn) throws Exception {
    sendEvent(
        partition,
        "{\"id\":" + id + "}",
        "{\"op\":\"c\",\"after\":{},\"source\":{\"lsn\":" + lsn + "}}");
  }

  private void sendTruncation(int partition, long lsn) throws Exception {
    sendEvent(partition, null, "{\"op\":\"t\",\"source\":{\"lsn\":" + lsn + "}}");
  }

  private long sendEvent(int partition, String key, String event) throws Exception {
    return producer.send(new ProducerRecord<>(topic, partition, key, event)).get().offset();
  }
}
