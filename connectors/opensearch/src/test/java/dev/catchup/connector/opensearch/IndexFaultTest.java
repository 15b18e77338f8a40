package dev.catchup.connector.opensearch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.catchup.connector.contract.CopyFollower;
import dev.catchup.connector.contract.RecordingCopySink.Row;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Checks the rows that the audit receives from an index under the faults particular to it. */
class IndexFaultTest {
  private final TestCluster cluster = TestCluster.INSTANCE;
  private final RowHasher hasher = Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1);
  private final List<CopyFollower> followers = new ArrayList<>();
  private String index;

  @AfterEach
  void closeFollowers() throws IOException {
    for (CopyFollower follower : followers) {
      follower.close();
    }
  }

  @Test
  void findsDamageInOneReplicaOnly() throws Exception {
    index = cluster.createIndex("{\"settings\": {\"number_of_replicas\": 1}}");
    // Random upper-case text is stored without compression, and occurs in no lower-case term.
    String title =
        new Random(1)
            .ints(2000, 'A', 'Z')
            .mapToObj(Character::toString)
            .collect(Collectors.joining());
    String json = "{\"title\": \"" + title + "\"}";
    sendRequest("PUT", "/_doc/1?refresh", json);
    CopyFollower primary = followIndex(index, Map.of("replica", 0));
    CopyFollower replica = followIndex(index, Map.of("replica", 1));
    assertThat(readRows(replica)).containsExactly(createRow("1", json));

    corruptReplicaText(title.substring(1000, 1012));

    for (CopyFollower follower : List.of(primary, replica)) {
      follower.completeScrubPass();
    }
    assertThat(readRows(primary)).containsExactly(createRow("1", json));
    assertThat(readRows(replica)).hasSize(1).doesNotContain(createRow("1", json));
    assertThatIOException()
        .isThrownBy(() -> followIndex(index, Map.of("replica", 2)))
        .withMessageContaining("replica 2 of shard 0");
  }

  @Test
  void findsReplayAfterDeleteVersionExpired() throws Exception {
    index = cluster.createIndex("{\"settings\": {\"gc_deletes\": \"0s\"}}");
    String replayPath = "/_doc/1?refresh&version_type=external&version=10";
    sendRequest("PUT", replayPath, "{}");
    CopyFollower follower = followIndex(index, Map.of("position_field", "_version"));
    sendRequest("DELETE", "/_doc/1?refresh&version_type=external&version=20", "");
    assertThat(readRows(follower)).isEmpty();

    CopyFollower.waitUntil(() -> sendRequest("PUT", replayPath, "{}"));

    Row row = createRow("1", "{}");
    assertThat(readRows(follower)).containsExactly(new Row(row.key(), 10, row.rowHash()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"type": "keyword", "ignore_above": 3}         | "abc"       | true
          {"type": "keyword", "ignore_above": 3}         | "abcd"      | false
          {"type": "keyword", "ignore_above": 3}         | ["a", 1234] | false
          {"type": "text", "index": false}               | "a"         | false
          {"type": "text", "index": false}               | null        | true
          {"type": "long", "ignore_malformed": true}     | "a"         | false
          {"type": "object", "enabled": false}           | {"a": 1}    | false
          {"type": "object", "dynamic": false}           | {"a": 1}    | false
          {"type": "nested"}                             | [{"a": 1}]  | true
          {"type": "double"}                             | 0.12345678901234567890123 | true
          """)
  void reportsUnsearchableValue(String mapping, String value, boolean isSearchable)
      throws Exception {
    index = cluster.createIndex("{\"mappings\": {\"properties\": {\"f\": " + mapping + "}}}");
    String json = "{\"f\": " + value + "}";
    sendRequest("PUT", "/_doc/1?refresh", json);

    List<Row> rows = readRows(followIndex(index, Map.of()));
    assertThat(rows).hasSize(1);
    assertThat(rows.contains(createRow("1", json))).isEqualTo(isSearchable);
    assertThat(readRows(followIndex(index, Map.of("stored_only_fields", List.of("f")))))
        .containsExactly(createRow("1", json));
  }

  @ParameterizedTest
  @CsvSource({"PUT, {}, 2", "DELETE, '', 0"})
  void claimsNoWriteBeforeItsRefresh(String method, String body, int rowCount) throws Exception {
    index = cluster.createIndex("{\"settings\": {\"refresh_interval\": -1}}");
    sendRequest("PUT", "/_doc/1?refresh", "{}");
    CopyFollower follower = followIndex(index, Map.of());
    sendRequest(method, method.equals("PUT") ? "/_doc/2" : "/_doc/1", body);
    long writeNanos = System.nanoTime();

    // A flush empties the indexing buffer, but makes nothing searchable.
    for (String action : List.of("/_search", "/_flush", "/_search")) {
      sendRequest("POST", action, "");
      assertThat(readRows(follower)).hasSize(1);
      assertThat(follower.getReader().hasReadWritesBefore(writeNanos)).as(action).isFalse();
    }

    sendRequest("POST", "/_refresh", "");
    assertThat(readRows(follower)).hasSize(rowCount);
    assertThat(follower.getReader().hasReadWritesBefore(writeNanos)).isTrue();
  }

  @Test
  void convergesAfterConcurrentWritesAndDeletes() throws Exception {
    index =
        cluster.createIndex(
            "{\"settings\": {\"number_of_shards\": 2, \"refresh_interval\": \"20ms\"}}");
    CopyFollower follower = followIndex(index, Map.of());
    Map<String, Row> expectedRows = new ConcurrentHashMap<>();
    try (var executor = Executors.newFixedThreadPool(4)) {
      var writers =
          IntStream.range(0, 4)
              .mapToObj(writer -> executor.submit(() -> writeRandomBatches(writer, expectedRows)))
              .toList();
      for (var writer : writers) {
        while (!writer.isDone()) {
          follower.readChanges();
        }
        writer.get();
      }
    }
    sendRequest("POST", "/_refresh", "");

    assertThat(Set.copyOf(readRows(follower))).isEqualTo(Set.copyOf(expectedRows.values()));
    assertThat(follower.getSink().getResetCount()).isOne();
  }

  @Test
  void reportsIdUnderTwoRoutingValuesTwice() throws Exception {
    index = cluster.createIndex("{\"settings\": {\"number_of_shards\": 2}}");
    for (int routing = 0; routing < 8; routing++) {
      sendRequest("PUT", "/_doc/1?refresh&routing=" + routing, "{}");
    }

    assertThat(readRows(followIndex(index, Map.of())))
        .containsExactly(createRow("1", "{}"), createRow("1", "{}"));
  }

  @Test
  void followsAliasToAnotherIndex() throws Exception {
    index = cluster.createIndex("{\"aliases\": {\"current\": {}}}");
    String oldIndex = index;
    sendRequest("PUT", "/_doc/old?refresh", "{}");
    CopyFollower follower = followIndex("current", Map.of());
    index = cluster.createIndex("{\"aliases\": {\"current\": {}}}");
    sendRequest("PUT", "/_doc/new?refresh", "{}");
    assertThatIOException()
        .isThrownBy(() -> followIndex("current", Map.of()))
        .withMessageContaining("must resolve to one index");

    cluster.sendRequest("DELETE", "/" + oldIndex, "");

    assertThat(readRows(follower)).containsExactly(createRow("new", "{}"));
  }

  @Test
  void rejectsAliasThatHidesDocuments() throws Exception {
    index =
        cluster.createIndex(
            "{\"aliases\": {\"filtered\": {\"filter\": {\"match_none\": {}}},"
                + " \"routed\": {\"routing\": \"1\"}}}");

    for (String alias : List.of("filtered", "routed")) {
      assertThatIOException()
          .isThrownBy(() -> followIndex(alias, Map.of()))
          .withMessageContaining("has a filter or search routing");
    }
  }

  @Test
  void reportsValueWrittenBeforeItsFieldWasMapped() throws Exception {
    index = cluster.createIndex("{\"mappings\": {\"dynamic\": false}}");
    String json = "{\"f\": \"\"}";
    sendRequest("PUT", "/_doc/before?refresh", json);
    sendRequest("PUT", "/_mapping", "{\"properties\": {\"f\": {\"type\": \"text\"}}}");
    sendRequest("PUT", "/_doc/after?refresh", json);

    assertThat(readRows(followIndex(index, Map.of())))
        .hasSize(2)
        .contains(createRow("after", json))
        .doesNotContain(createRow("before", json));
  }

  @Test
  void refusesReplicaUnderSegmentReplication() throws Exception {
    index = cluster.createIndex("{\"settings\": {\"replication.type\": \"SEGMENT\"}}");

    assertThatIOException()
        .isThrownBy(() -> followIndex(index, Map.of("replica", 1)))
        .withMessageContaining("segment replication");
  }

  @Test
  void refusesIndexWithoutSource() throws Exception {
    index = cluster.createIndex("{\"mappings\": {\"_source\": {\"enabled\": false}}}");
    sendRequest("PUT", "/_doc/1?refresh", "{}");

    assertThatIOException()
        .isThrownBy(() -> followIndex(index, Map.of()))
        .withMessageContaining("omits compared fields");
  }

  private JsonNode writeRandomBatches(int writer, Map<String, Row> expectedRows) throws Exception {
    Random random = new Random(writer);
    JsonNode response = null;
    for (int batch = 0; batch < 20; batch++) {
      StringBuilder lines = new StringBuilder();
      for (int i = 0; i < 200; i++) {
        String id = writer + "-" + random.nextInt(1500);
        if (random.nextInt(4) == 0) {
          lines.append("{\"delete\": {\"_id\": \"" + id + "\"}}\n");
          expectedRows.remove(id);
        } else {
          String json = "{\"value\": " + random.nextInt() + "}";
          lines.append("{\"index\": {\"_id\": \"" + id + "\"}}\n" + json + "\n");
          expectedRows.put(id, createRow(id, json));
        }
      }
      response = sendRequest("POST", "/_bulk", lines.toString());
    }
    return response;
  }

  private void corruptReplicaText(String text) throws Exception {
    JsonNode shard =
        cluster.sendRequest("GET", "/_cat/shards/" + index + "?format=json&s=prirep", "").get(1);
    List<Path> files;
    try (Stream<Path> paths =
        Files.walk(cluster.getDirectory().resolve(shard.path("node").asString()))) {
      String uuid = sendRequest("GET", "/_settings", "").findValue("uuid").asString();
      files = paths.filter(path -> path.toString().matches(".*" + uuid + "/0/index/_.*")).toList();
    }
    for (Path file : files) {
      int offset = Files.readString(file, ISO_8859_1).indexOf(text);
      if (offset >= 0) {
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
          output.seek(offset);
          output.write('0');
        }
      }
    }
  }

  private JsonNode sendRequest(String method, String path, String body) throws Exception {
    return cluster.sendRequest(method, "/" + index + path, body);
  }

  private CopyFollower followIndex(String name, Map<String, ?> options) throws Exception {
    var follower =
        new CopyFollower(
            cluster.configureCopy(name, options, List.of()),
            Set.of(0),
            Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1));
    followers.add(follower);
    follower.readChanges();
    return follower;
  }

  private static List<Row> readRows(CopyFollower follower) throws IOException {
    follower.readChanges();
    return follower.getSink().getRows(0);
  }

  private synchronized Row createRow(String id, String json) {
    byte[] key = id.getBytes(UTF_8);
    byte[] bytes = json.getBytes(UTF_8);
    long hash = hasher.createJsonRowHasher("", new BitSet()).hashRow(bytes, 0, bytes.length).hash();
    return new Row(hasher.hashKey(key, 0, key.length), Positions.NONE, hash);
  }
}
