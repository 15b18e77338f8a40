package dev.catchup.connector.postgresql;

import static dev.catchup.connector.postgresql.TestSources.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.postgresql.source.PostgresSource;
import dev.catchup.connector.postgresql.source.PostgresSourceReader;
import dev.catchup.spi.source.ResumePoint;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reader of a standby agent keeps a slot without a WAL sender, beside that of its peer. */
class SuspendedReaderTest {
  private static final String DURABLE_LIMIT = "64MB";
  private static final String SENDER_COUNT =
      "SELECT count(*) FROM pg_stat_replication WHERE state <> 'startup'";
  private static final String SLOT_COUNT = "SELECT count(*) FROM pg_replication_slots";
  private static final String LOWEST_POSITION =
      "SELECT min(confirmed_flush_lsn) - '0/0' FROM pg_replication_slots";

  private static TestServer server;

  private final FakeClock clock = new FakeClock();
  private final SourceRecorder peerSink = new SourceRecorder();
  private final SourceRecorder standbySink = new SourceRecorder();
  private final PostgresSource source = configureSource();
  private PostgresSourceReader peer;
  private PostgresSourceReader standby;
  private int version;

  @BeforeAll
  static void startServer() throws Exception {
    server = TestServer.startPrimary();
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.close();
  }

  @AfterEach
  void dropSlots() throws Exception {
    peer.close();
    standby.close();
    TestServer.awaitRelease().until(() -> server.queryLong(SLOT_COUNT + " WHERE active") == 0);
    server.executeSql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
  }

  @ParameterizedTest
  @ValueSource(strings = {DURABLE_LIMIT, "-1"})
  void continuesThePeersHistoryWithOneSender(String slotLimit) throws Exception {
    suspendStandby(slotLimit);
    ResumePoint firstCheckpoint = writeAndCheckpoint();
    writeAndCheckpoint();
    writeAndCheckpoint();
    assertThat(server.queryLong(SENDER_COUNT)).isOne();
    assertThat(server.queryLong(LOWEST_POSITION)).isGreaterThan(firstCheckpoint.position());
    ResumePoint lastHead = writeRow();

    // The peer reads and releases a write that never reaches the standby.
    peer.acknowledge(SHARD, writeRow());
    pollStandby();
    peer.close();
    updateRow();

    assertThat(resumeStandby(lastHead)).containsExactly(formatEntry(5), formatEntry(6));
    TestServer.awaitRelease().until(() -> server.queryLong(SENDER_COUNT) == 1);
    assertThat(server.queryLong(SLOT_COUNT)).isEqualTo(slotLimit.equals(DURABLE_LIMIT) ? 2 : 1);
  }

  @Test
  void keepsTheWalOfItsOwnCheckpointWhileThePeersIsLater() throws Exception {
    suspendStandby(DURABLE_LIMIT);
    ResumePoint checkpoint = writeRow();
    releasePeerSlot(writeRow());
    standby.acknowledge(SHARD, checkpoint);
    pollStandby();
    peer.close();
    standby.close();

    standby = source.openDurableReader("standby", Set.of(SHARD), Map.of(SHARD, checkpoint));

    assertThat(new SourceRecorder().readToHead(standby, 0).entries).containsExactly(formatEntry(2));
  }

  @Test
  void advancesItsSlotIfTheServerHasNoFreeOne() throws Exception {
    suspendStandby(DURABLE_LIMIT);
    server.executeSql(
        "SELECT pg_create_physical_replication_slot('other_' || i) FROM"
            + " generate_series(3, current_setting('max_replication_slots')::int) i");

    writeAndCheckpoint();
    ResumePoint checkpoint = writeAndCheckpoint();

    assertThat(server.queryLong(LOWEST_POSITION)).isEqualTo(checkpoint.position());
    writeRow();
    assertThat(resumeStandby(checkpoint)).containsExactly(formatEntry(3));
  }

  @Test
  void keepsItsDurableSlotThroughARestartOfTheServer() throws Exception {
    suspendStandby(DURABLE_LIMIT);
    writeAndCheckpoint();
    ResumePoint lastHead = writeRow();
    peer.close();
    server.stopServer("fast");
    pollStandby();
    server.startServer();
    pollStandby();
    updateRow();

    assertThat(resumeStandby(lastHead)).containsExactly(formatEntry(3));
  }

  @Test
  void countsItsSlotAsUsed() throws Exception {
    suspendStandby(DURABLE_LIMIT);

    assertThat(source.checkStore()).isEmpty();
    assertThatThrownBy(() -> source.dropDurableReader("standby")).hasMessageContaining("active");
  }

  @Test
  void asksForACheckpointBeforeItsSlotReachesTheLimit() throws Exception {
    suspendStandby(DURABLE_LIMIT);
    writeAndCheckpoint();
    standbySink.getShard(0).isCheckpointRequested = false;
    pollStandby();
    assertThat(standbySink.getShard(0).isCheckpointRequested).isFalse();

    server.executeSql("SELECT pg_logical_emit_message(true, 'p', repeat('x', 17000000))");
    pollStandby();

    assertThat(standbySink.getShard(0).isCheckpointRequested).isTrue();
  }

  @Test
  void suspendsBesideARefusedTableUntilThatCanBeAudited() throws Exception {
    server.executeSql(
        "CREATE TABLE part_0 (k int PRIMARY KEY)",
        "CREATE TABLE part_1 (k int PRIMARY KEY)",
        "CREATE PUBLICATION parts FOR TABLE part_0");
    Map<String, Object> options = Map.of("url", server.getUrl(), "table", "part_{shard}");
    standby =
        PostgresSource.parseOptions(new MapOptions(options), Set.of(0, 1), true, clock)
            .openDurableReader("standby", TestSources.listShards(0, 1), Map.of());
    peer = standby;
    standbySink.readToHead(standby, 0);
    assertThat(standby.suspendShards(Set.of(SHARD))).containsExactly(SHARD);
    pollStandby();
    assertThat(standbySink.progressDetails).noneMatch(detail -> detail.contains("starts to read"));

    server.executeSql("ALTER PUBLICATION parts ADD TABLE part_1");
    pollStandby();
    server.executeSql("DROP PUBLICATION parts");

    assertThat(standbySink.progressDetails).contains("it starts to read table part_1");
  }

  @ParameterizedTest
  @CsvSource({
    "REVOKE SELECT ON secret_1 FROM auditor, GRANT SELECT ON secret_1 TO auditor",
    "ALTER TABLE secret_1 ENABLE ROW LEVEL SECURITY, ALTER ROLE auditor BYPASSRLS"
  })
  void suspendsBesideAnUnreadableTableUntilTheRoleMayReadIt(String denial, String grant)
      throws Exception {
    server.executeSql(
        "DROP TABLE IF EXISTS secret_0, secret_1",
        "DROP ROLE IF EXISTS auditor",
        "CREATE TABLE secret_0 (k int PRIMARY KEY)",
        "CREATE TABLE secret_1 (k int PRIMARY KEY)",
        "INSERT INTO secret_1 VALUES (1)",
        "CREATE ROLE auditor LOGIN REPLICATION",
        "GRANT SELECT ON secret_0, secret_1 TO auditor",
        denial,
        "DROP PUBLICATION IF EXISTS secrets",
        "CREATE PUBLICATION secrets FOR TABLE secret_0, secret_1");
    Map<String, Object> options =
        Map.of("url", server.getUrl().replace("=postgres", "=auditor"), "table", "secret_{shard}");
    standby =
        PostgresSource.parseOptions(new MapOptions(options), Set.of(0, 1), true, clock)
            .openDurableReader("standby", TestSources.listShards(0, 1), Map.of());
    peer = standby;
    standbySink.readToHead(standby, 0);
    await()
        .pollInSameThread()
        .until(
            () -> {
              pollStandby();
              return standby.suspendShards(Set.of(SHARD)).contains(SHARD);
            });
    pollStandby();
    assertThat(standbySink.progressDetails).noneMatch(detail -> detail.contains("starts to read"));

    server.executeSql(grant);
    pollStandby();

    assertThat(standbySink.progressDetails).contains("it starts to read table secret_1");
  }

  private void suspendStandby(String slotLimit) throws Exception {
    server.setParameter("max_slot_wal_keep_size", slotLimit);
    server.createTable("k int PRIMARY KEY, v int");
    server.executeSql("INSERT INTO t VALUES (1, 0)");
    peer = configureSource().openDurableReader("peer", Set.of(SHARD), Map.of());
    standby = source.openDurableReader("standby", Set.of(SHARD), Map.of());
    assertThat(standby.suspendShards(Set.of(SHARD))).as("before its first head").isEmpty();
    peerSink.readToHead(peer, 0);
    standbySink.readToHead(standby, 0);
    assertThat(server.queryLong(SENDER_COUNT)).isEqualTo(2);

    assertThat(standby.suspendShards(Set.of(SHARD))).containsExactly(SHARD);

    TestServer.awaitRelease().until(() -> server.queryLong(SENDER_COUNT) == 1);
  }

  /** Returns the entries of the standby's reader above {@code point}; a snapshot would add more. */
  private List<String> resumeStandby(ResumePoint point) {
    standby.resumeShards(Map.of(SHARD, point));
    SourceRecorder.ShardState shard = new SourceRecorder().readToHead(standby, 0);
    assertThat(shard.historyId).as("a new history").isEmpty();
    return shard.entries;
  }

  /** Both agents write a checkpoint at the peer's head. */
  private ResumePoint writeAndCheckpoint() throws Exception {
    ResumePoint point = writeRow();
    releasePeerSlot(point);
    standby.acknowledge(SHARD, point);
    pollStandby();
    return point;
  }

  private void releasePeerSlot(ResumePoint point) throws IOException {
    peer.acknowledge(SHARD, point);
    String query = "SELECT max(confirmed_flush_lsn) - '0/0' FROM pg_replication_slots";
    await().until(() -> server.queryLong(query) >= point.position());
  }

  /** Returns the peer's head after the write. */
  private ResumePoint writeRow() throws SQLException {
    updateRow();
    return peerSink.readToHead(peer, 0).getResumePoint();
  }

  private void updateRow() throws SQLException {
    server.executeSql("UPDATE t SET v = " + ++version);
  }

  /** The first poll lets the time pass after which the second asks the server. */
  private void pollStandby() throws IOException {
    standbySink.pollReader(standby, Duration.ofSeconds(5), Duration.ofSeconds(1));
    standbySink.readEntries(standby, Duration.ofSeconds(1));
  }

  private PostgresSource configureSource() {
    return PostgresSource.parseOptions(
        new MapOptions(Map.of("url", server.getUrl(), "table", "t")), Set.of(0), false, clock);
  }

  private static String formatEntry(int version) {
    return "1={\"k\":1,\"v\":%d}".formatted(version);
  }
}
