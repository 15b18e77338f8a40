package dev.catchup.connector.mysql;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.agent.Agent;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigLoader;
import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.monitor.Monitor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Audits a replica of a whole database, through a monitor and two agents in this process. */
class ReplicaVerdictTest {
  @SuppressWarnings("InlineFormatString") // It is too long for the method.
  private static final String CONFIG =
      """
      cluster: test
      audit: {round_interval: 200ms, history_max_size: 256MiB}
      monitors: [{name: monitor, http_address: '127.0.0.1:%d', raft_address: '127.0.0.1:%d'}]
      source: {connector: mysql, %s}
      views:
        replica: {watermark: contiguous, max_lag: 1s, gap_timeout: 3s, scrub_period: 6s%s}
      agents:
      - {name: source, address: '127.0.0.1:%d', source: true}
      - {name: copy, address: '127.0.0.1:%d', copies: [%s]}
      """;

  private static final String CREDENTIALS = "user: catchup, password: secret";

  @TempDir Path directory;
  private final int httpPort = findFreePort();
  private final Deque<AutoCloseable> nodes = new ArrayDeque<>();
  private TestServer primary;
  private TestServer replica;
  private String projection = "";

  @BeforeEach
  void startReplication() throws Exception {
    primary = TestServer.resetPrimary();
    replica = TestServer.resetSecondary();
    primary.executeSql(
        "CREATE TABLE users (id int PRIMARY KEY, v int)",
        "INSERT INTO users VALUES (1, 0), (2, 0), (3, 0)");
    replica.executeSql("SET GLOBAL read_only = ON");
    replica.replicateFrom(primary);
    replica.waitUntilReplicated(primary);
  }

  @AfterEach
  void stopNodes() throws Exception {
    while (!nodes.isEmpty()) {
      nodes.pop().close();
    }
  }

  @Test
  void tellsLagFromMissingData() throws Exception {
    startNodes(replica, "replay", "");
    waitUntilVerified("users", primary);

    replica.executeSql(
        "STOP REPLICA", "CHANGE REPLICATION SOURCE TO SOURCE_DELAY = 3600", "START REPLICA");
    primary.executeSql("UPDATE users SET v = 1");
    waitForStatus("users", "LAGGING");
    replica.executeSql("STOP REPLICA", "CHANGE REPLICATION SOURCE TO SOURCE_DELAY = 0");
    // The replica's own transactions do not advance its watermark.
    replica.executeSql("ANALYZE TABLE users", "ANALYZE TABLE users");
    primary.executeSql("DELETE FROM users WHERE id = 3");
    waitForVerdict(
        "users",
        verdict ->
            verdict.path("status").asString().equals("LAGGING")
                && verdict.path("lag_seconds").asDouble() > 4);
    replica.executeSql("START REPLICA");
    waitUntilVerified("users", primary);
    assertNoFinding();

    replica.executeSql("STOP REPLICA");
    primary.executeSql("INSERT INTO users VALUES (4, 0)");
    skipTransaction(primary.readGtids().replaceAll(":1-", ":"));
    waitForFindings("users", "4");

    replica.executeSql("UPDATE users SET v = 9 WHERE id = 1");
    waitForFindings("users", "1", "4");
    replica.executeUnlogged("DELETE FROM users WHERE id = 2");
    waitForFindings("users", "1", "2", "4");

    replica.executeSql("REPLACE INTO users VALUES (1, 1), (2, 1), (4, 0)");
    waitUntilVerified("users", primary);

    primary.executeUnlogged("UPDATE users SET v = 5 WHERE id = 2");
    waitForFindings("users", "2");
  }

  @Test
  void followsSchemaChangesWithoutFindings() throws Exception {
    startNodes(replica, "replay", "");
    waitUntilVerified("users", primary);

    replica.executeSql("STOP REPLICA");
    primary.executeSql(
        "CREATE TABLE tags (id int PRIMARY KEY)",
        "INSERT INTO tags VALUES (1)",
        "ALTER TABLE users ADD name char(5) DEFAULT 'new'");
    waitForUnknown("tags", "table app.tags does not exist");
    waitForUnknown("users", "lacks the stored columns [name]");
    replica.executeSql("START REPLICA");
    waitUntilVerified("tags", primary);
    waitUntilVerified("users", primary);

    replica.executeSql("STOP REPLICA");
    primary.executeSql("ALTER TABLE users DROP name, MODIFY v char(3)", "TRUNCATE tags");
    // The source has no rows from before its new snapshots. The wait exceeds the gap_timeout.
    for (String table : List.of("users", "tags")) {
      waitForVerdict(
          table,
          verdict ->
              verdict.path("reason").asString("").equals("history_unavailable")
                  && verdict.path("reason_age_seconds").asDouble() > 4);
    }
    replica.executeSql("START REPLICA");
    waitUntilVerified("tags", primary);
    waitUntilVerified("users", primary);
    assertNoFinding();
  }

  /** The audited copy is the old primary, which becomes a replica of the new one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsFailover(boolean losesTransaction) throws Exception {
    startNodes(primary, "replay", "");
    primary.executeSql("UPDATE users SET v = 1");
    replica.waitUntilReplicated(primary);
    replica.executeSql("STOP REPLICA", "RESET REPLICA ALL");
    if (losesTransaction) {
      primary.executeSql("UPDATE users SET v = 2 WHERE id = 2");
    }
    waitUntilVerified("users", primary);

    primary.executeSql("SET GLOBAL read_only = ON");
    replica.executeSql(
        "SET GLOBAL read_only = OFF",
        "INSERT INTO users VALUES (4, 0)",
        "INSERT INTO users VALUES (5, 0)");
    primary.replicateFrom(replica);

    if (losesTransaction) {
      primary.waitUntilReplicated(replica);
      waitForFindings("users", "2");
    } else {
      waitUntilVerified("users", replica);
      assertNoFinding();
    }
  }

  @Test
  void readsStoredGtidSet() throws Exception {
    replica.executeSql(
        "STOP REPLICA",
        "CREATE TABLE progress (gtids text)",
        "INSERT INTO progress VALUES ('%s')".formatted(primary.readGtids()));
    startNodes(replica, "stored_gtid_set", ", gtid_set_query: SELECT gtids FROM app.progress");
    waitUntilVerified("users", primary);

    primary.executeSql("INSERT INTO users VALUES (4, 0), (5, 0)");
    waitForStatus("users", "LAGGING");
    replica.executeSql(
        "INSERT INTO users VALUES (4, 0)",
        "UPDATE progress SET gtids = '%s'".formatted(primary.readGtids()));
    waitForFindings("users", "5");
  }

  @Test
  void reportsHoleInStoredGtidSetAsOverdue() throws Exception {
    String before = primary.readGtids();
    replica.executeSql(
        "STOP REPLICA",
        "CREATE TABLE progress (gtids text)",
        "INSERT INTO progress VALUES ('%s')".formatted(before));
    startNodes(replica, "stored_gtid_set", ", gtid_set_query: SELECT gtids FROM app.progress");
    waitUntilVerified("users", primary);
    primary.executeSql("INSERT INTO users VALUES (4, 0)");
    String skipped = primary.readGtids();
    primary.executeSql("INSERT INTO users VALUES (5, 0)");
    String all = primary.readGtids();

    replica.executeSql(
        "INSERT INTO users VALUES (5, 0)",
        "UPDATE progress SET gtids = GTID_SUBTRACT('%s', GTID_SUBTRACT('%s', '%s'))"
            .formatted(all, skipped, before));

    waitForVerdict(
        "users", verdict -> verdict.path("reason").asString("").equals("record_overdue"));
    replica.executeSql("INSERT INTO users VALUES (4, 0)");
    waitUntilVerified("users", primary);
    assertNoFinding();
  }

  @Test
  void findsTransactionThatReplicaSkipsInItsRelayLog() throws Exception {
    startNodes(replica, "replay", "");
    waitUntilVerified("users", primary);
    replica.executeSql("STOP REPLICA SQL_THREAD");
    primary.executeSql("INSERT INTO users VALUES (4, 0)", "INSERT INTO users VALUES (5, 0)");

    replica.skipToLastTransactionOf(primary);

    waitForFindings("users", "4");
  }

  @Test
  void findsLostChangeOfJoinedTable() throws Exception {
    primary.executeSql(
        "CREATE TABLE teams (id bigint unsigned PRIMARY KEY, name varchar(9))",
        "INSERT INTO teams VALUES (0, 'red'), (1, 'blue')");
    replica.executeSql(
        "STOP REPLICA",
        "CREATE TABLE members (id int PRIMARY KEY, name text)",
        "INSERT INTO members VALUES (1, 'red'), (2, 'red'), (3, 'red')",
        "CREATE TABLE progress (gtids text)",
        "INSERT INTO progress VALUES ('%s')".formatted(primary.readGtids()));
    projection =
        ", projection: {table: users, joins: {teams: {match: {id: v}, fields: {name: string}}}}";
    startNodes(
        replica,
        "stored_gtid_set",
        ", table: members, gtid_set_query: SELECT gtids FROM app.progress");
    waitUntilVerified("users", primary);

    primary.executeSql(
        "UPDATE users SET v = 1 WHERE id = 3", "UPDATE teams SET name = 'green' WHERE id = 0");
    waitForStatus("users", "LAGGING");
    replica.executeSql(
        "UPDATE members SET name = 'blue' WHERE id = 3",
        "UPDATE progress SET gtids = '%s'".formatted(primary.readGtids()));
    waitForFindings("users", "1", "2");

    primary.executeSql(
        "ALTER TABLE users MODIFY v char(3)",
        "ALTER TABLE teams MODIFY id char(3)",
        "UPDATE users SET v = 'ONE' WHERE v = '1'",
        "UPDATE teams SET id = 'one' WHERE id = '1'");
    replica.executeSql(
        "UPDATE members SET name = 'green' WHERE id < 3",
        "UPDATE progress SET gtids = '%s'".formatted(primary.readGtids()));
    waitUntilVerified("users", primary);

    primary.executeSql("ALTER TABLE teams MODIFY id char(3) COLLATE utf8mb4_tr_0900_ai_ci");
    waitForUnknown("users", "id has the collation utf8mb4_tr");
  }

  @Test
  void findsRowsThatRestoredBackupLacks() throws Exception {
    startNodes(replica, "replay", "");
    // The insert must follow the snapshot, or the source lacks the state at the backup.
    waitUntilVerified("users", primary);
    String backupGtids = primary.readGtids();
    primary.executeSql("INSERT INTO users VALUES (4, 0)");
    waitUntilVerified("users", primary);

    restoreReplica(backupGtids);
    waitForStatus("users", "LAGGING");
    // This restore claims a transaction that its backup lacks.
    restoreReplica(primary.readGtids());
    waitForFindings("users", "4");
  }

  @Test
  void blamesNoCopyWhoseWritesTheSourceMayStillReceive() throws Exception {
    primary.replicateFrom(replica);
    primary.executeSql("STOP REPLICA");
    replica.executeSql("SET GLOBAL read_only = OFF", "UPDATE users SET v = 9 WHERE id = 1");
    String url = "mysql://%s/app".formatted(primary.getAddress());
    startNodes(
        "options: {url: '%s', %s, tables: [users]}".formatted(url, CREDENTIALS),
        formatCopy("watermark_source: replay", replica, "source_url: '%s'".formatted(url)));
    waitForUnknown("users", "may still receive");

    primary.executeSql("START REPLICA");
    primary.waitUntilReplicated(replica);
    waitUntilVerified("users", primary);
    assertNoFinding();

    // The copy now has the source's last transaction, but not the one before it.
    replica.executeSql("STOP REPLICA");
    primary.executeSql("UPDATE users SET v = 9 WHERE id = 2");
    replica.executeSql("UPDATE users SET v = 9 WHERE id = 3");
    waitForVerdict(
        "users",
        verdict ->
            verdict.path("status").asString().equals("LAGGING")
                && verdict.path("lag_seconds").asDouble() > 4);
    assertNoFinding();
  }

  /** Each server is the source of one shard, and holds the sink table of the other. */
  @Test
  void auditsShardsOnSeveralServers() throws Exception {
    replica.executeSql(
        "STOP REPLICA",
        "RESET REPLICA ALL",
        "SET GLOBAL read_only = OFF",
        "UPDATE users SET id = id + 10");
    primary.executeSql(
        "CREATE TABLE sink LIKE users", "INSERT INTO sink SELECT id + 10, v FROM users");
    replica.executeSql(
        "CREATE TABLE sink LIKE users", "INSERT INTO sink SELECT id - 10, v FROM users");
    String servers =
        "[{name: a, shards: '0', options: {url: 'mysql://%s/app'}}, {name: b, shards: '1', options: {url: 'mysql://%s/app'}}]"
            .formatted(primary.getAddress(), replica.getAddress());
    startNodes(
        "shards: 2, options: {%s, tables: [users]}, servers: %s".formatted(CREDENTIALS, servers),
        formatCopy("shards: '0'", replica, "tables: {users: sink}")
            + ", "
            + formatCopy("shards: '1'", primary, "tables: {users: sink}"));
    waitForShardStatus(0, "CAUGHT_UP");
    waitForShardStatus(1, "CAUGHT_UP");

    primary.executeSql("UPDATE sink SET v = 9 WHERE id = 12");
    waitForFindings("users", "12");
    waitForShardStatus(0, "CAUGHT_UP");
  }

  @Test
  void findsTablesInDatabaseOfCopy() throws Exception {
    primary.executeSql(
        "CREATE DATABASE app_sink",
        "CREATE TABLE app_sink.users LIKE users",
        "INSERT INTO app_sink.users SELECT * FROM users");
    startNodes(
        "options: {url: 'mysql://%s/app', %s, tables: ['app.*']}"
            .formatted(primary.getAddress(), CREDENTIALS),
        formatCopy("watermark_source: inferred", primary, "tls: false")
            .replace("/app", "/app_sink"));
    waitUntilVerified("users", primary);

    primary.executeSql("UPDATE app_sink.users SET v = 9 WHERE id = 2");
    waitForFindings("users", "2");
  }

  private void waitForShardStatus(int shard, String expectedStatus) {
    waitForVerdict(
        "users",
        verdict ->
            verdict.path("shard").asInt() == shard
                && verdict.path("status").asString().equals(expectedStatus));
  }

  /** Loads the rows 1 to 3, as a dump with {@code gtids} does. */
  private void restoreReplica(String gtids) throws IOException {
    replica.executeSql("STOP REPLICA", "RESET BINARY LOGS AND GTIDS");
    replica.executeUnlogged("DELETE FROM users WHERE id > 3");
    replica.executeSql("SET GLOBAL gtid_purged = '" + gtids + "'");
  }

  private void skipTransaction(String gtid) throws IOException {
    replica.executeSql(
        "SET gtid_next = '" + gtid + "'",
        "BEGIN",
        "COMMIT",
        "SET gtid_next = AUTOMATIC",
        "START REPLICA");
  }

  private void startNodes(TestServer copy, String watermarkSource, String otherOptions)
      throws IOException {
    String sourceUrl = "mysql://%s,%s/app".formatted(primary.getAddress(), replica.getAddress());
    startNodes(
        "options: {url: '%s', %s, tables: ['*'], scrub_period: 1s}"
            .formatted(sourceUrl, CREDENTIALS),
        formatCopy(
            "watermark_source: " + watermarkSource,
            copy,
            "source_url: '%s'%s".formatted(sourceUrl, otherOptions)));
  }

  private static String formatCopy(String settings, TestServer server, String options) {
    return "{view: replica, connector: mysql, %s, options: {url: 'mysql://%s/app', %s, %s}}"
        .formatted(settings, server.getAddress(), CREDENTIALS, options);
  }

  private void startNodes(String source, String copies) throws IOException {
    String text =
        CONFIG.formatted(
            httpPort, findFreePort(), source, projection, findFreePort(), findFreePort(), copies);
    ClusterConfig config =
        ConfigLoader.load(Files.writeString(directory.resolve("catchup.yaml"), text));
    nodes.push(Agent.start(config, "source"));
    nodes.push(Agent.start(config, "copy"));
    nodes.push(Monitor.start(config, "monitor"));
  }

  private void waitUntilVerified(String table, TestServer source) throws IOException {
    long head = GtidSet.parse(source.readGtids()).countGtids();
    waitForVerdict(
        table,
        verdict ->
            verdict.path("status").asString().equals("CAUGHT_UP")
                && verdict.path("verified_position").asLong() >= head);
  }

  private void waitForStatus(String table, String expectedStatus) {
    waitForVerdict(table, verdict -> verdict.path("status").asString().equals(expectedStatus));
  }

  private void waitForUnknown(String table, String expectedDetail) {
    waitForVerdict(
        table,
        verdict ->
            verdict.path("status").asString().equals("UNKNOWN")
                && verdict.path("reason_detail").asString("").contains(expectedDetail));
  }

  private void waitForFindings(String table, String... expectedKeys) {
    waitForVerdict(
        table,
        verdict ->
            verdict.path("status").asString().equals("MISSING")
                && listFindingKeys(verdict).equals(Set.of(expectedKeys)));
  }

  private void waitForVerdict(String table, Predicate<JsonNode> condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(UncheckedIOException.class)
        .until(
            () -> fetchJson("status").path("verdicts"),
            verdicts ->
                verdicts
                    .valueStream()
                    .filter(verdict -> verdict.path("table").asString("").equals(table))
                    .anyMatch(condition));
  }

  private Set<String> listFindingKeys(JsonNode verdict) {
    return verdict
        .path("findings")
        .valueStream()
        .flatMap(
            finding ->
                fetchJson("findings/" + finding.path("id").asString()).path("keys").valueStream())
        .map(key -> key.path("key").asString(""))
        .collect(Collectors.toSet());
  }

  private void assertNoFinding() {
    assertThat(fetchJson("findings?state=all").required("findings")).isEmpty();
  }

  private JsonNode fetchJson(String path) {
    try (InputStream input =
        URI.create("http://127.0.0.1:%d/api/v1/%s".formatted(httpPort, path))
            .toURL()
            .openStream()) {
      return JsonMapper.shared().readTree(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
