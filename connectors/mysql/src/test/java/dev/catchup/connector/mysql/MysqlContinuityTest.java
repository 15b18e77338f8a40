package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.StoreProxy;
import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.mysql.copy.GtidWatermark;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.token.ResumeToken;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CommitProbe;
import dev.catchup.spi.source.HeadCondition;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.ShardVerification;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks when a source's reader keeps its history, and when it trusts its rows. */
class MysqlContinuityTest extends SourceTestBase {
  @BeforeEach
  void createTable() throws IOException {
    server.executeSql(
        "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0), (2, 0)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verifiesRowsOfPromotedReplicaBeforeAnyHealthyHead(boolean hasSkippedDelete)
      throws Exception {
    TestServer replica = TestServer.resetSecondary();
    replica.executeSql("SET GLOBAL read_only = ON");
    replica.replicateFrom(server);
    replica.waitUntilReplicated(server);
    options.put("url", "mysql://%s,%s/app".formatted(server.getAddress(), replica.getAddress()));
    SourceRecorder.ShardState history = readToHead();
    if (hasSkippedDelete) {
      replica.executeUnlogged("INSERT INTO t VALUES (3, 0)");
    }
    server.executeSql("SET GLOBAL read_only = ON");
    replica.executeSql("STOP REPLICA", "SET GLOBAL read_only = OFF");

    await().pollInSameThread().until(() -> !hasScrubProblem(readToHead()));

    assertThat(readRecords()).hasSize(hasSkippedDelete ? 3 : 2);
    assertThat(sink.getShard(0).equals(history))
        .as("keeps the history")
        .isEqualTo(!hasSkippedDelete);
    assertThat(sink.contradictionCount).isEqualTo(hasSkippedDelete ? 1 : 0);
  }

  @Test
  void verifiesRowsFromEarlierRunOfTheServer() throws Exception {
    ResumePoint point = readToHead().getResumePoint();
    ResumeToken token = ResumeToken.parseFrom(Base64.getDecoder().decode(point.token()));
    server.killReaderSessions();
    assertThat(hasScrubProblem(readToHead())).as("after a new connection").isFalse();
    byte[] earlierToken =
        token.toBuilder().setServerRun(token.getServerRun() + "0").build().toByteArray();

    resumeReader(
        new ResumePoint(
            point.historyId(), point.position(), Base64.getEncoder().encodeToString(earlierToken)));

    assertThat(hasScrubProblem(readToHead())).isTrue();
    await().pollInSameThread().until(() -> !hasScrubProblem(readToHead()));
  }

  @Test
  void statesNoHeadBeforeRequestedVerification() throws Exception {
    readToHead();
    server.executeUnlogged("DELETE FROM t WHERE id = 1");

    ((ShardVerification) getReader()).requestVerification(ShardId.of(0));

    assertThat(readRecords()).containsOnlyKeys("2");
  }

  @Test
  void continuesInsideTransactionAfterLostConnections() throws Exception {
    SourceRecorder.ShardState history = readToHead();
    server.executeSql(
        "BEGIN",
        "UPDATE t SET v = 1",
        "UPDATE t SET v = 2",
        "INSERT INTO t VALUES (3, 0)",
        "COMMIT");
    for (int entryCount : List.of(4, 6)) {
      // Without a timeout, a poll reads one event.
      await()
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(
              () -> {
                sink.readEntries(getReader(), Duration.ZERO);
                return sink.getShard(0).entries.size() >= entryCount;
              });
      server.killReaderSessions();
    }

    assertThat(readToHead()).isSameAs(history);
    ((ShardVerification) getReader()).requestVerification(ShardId.of(0));
    assertThat(readToHead()).isSameAs(history);
    assertThat(history.entries).hasSize(7).doesNotHaveDuplicates();
  }

  @Test
  @SuppressWarnings("AddressSelection")
  void findsSecondWriterWithoutWaitingForHungHost() throws Exception {
    TestServer other = TestServer.resetSecondary();
    other.executeSql("SET GLOBAL read_only = ON");
    try (ServerSocket hungHost = new ServerSocket(0, 100, InetAddress.getByName("127.0.0.1"))) {
      options.put(
          "url",
          "mysql://127.0.0.1:%d,%s,%s/app"
              .formatted(hungHost.getLocalPort(), server.getAddress(), other.getAddress()));
      readToHead();
      other.executeSql("SET GLOBAL read_only = OFF");

      // Probes in turn would repeat only after 100 s.
      await()
          .pollInSameThread()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> sink.readEntries(getReader(), Duration.ofSeconds(1)))
                      .hasMessageContaining("several hosts accept writes"));
    }
  }

  @Test
  void probesHostsAsSoonAsCopyHasForeignTransaction() throws Exception {
    TestServer other = TestServer.resetSecondary();
    other.executeSql("SET GLOBAL read_only = ON");
    options.put("url", "mysql://%s,%s/app".formatted(server.getAddress(), other.getAddress()));
    try (GtidWatermark watermark =
            new GtidWatermark(
                new GtidWatermark.Query(
                    "SELECT @@global.gtid_executed", configureSource().getServer()));
        Session copy = other.openSession()) {
      watermark.readWatermark(copy);
      other.executeSql("SET GLOBAL read_only = OFF", "CREATE TABLE u (id int)");

      assertThatThrownBy(() -> watermark.readWatermark(copy))
          .hasMessageContaining("several hosts accept writes");
    }
  }

  @Test
  void statesNoCommitBoundWhileTwoHostsAcceptWrites() throws Exception {
    TestServer other = TestServer.resetSecondary();
    other.executeSql("SET GLOBAL read_only = ON");
    options.put("url", "mysql://%s,%s/app".formatted(server.getAddress(), other.getAddress()));
    CommitProbe probe = configureSource();
    assertThat(probe.readCommitBound()).isEqualTo(2);

    other.executeSql("SET GLOBAL read_only = OFF", "CREATE TABLE u (id int)");
    // A host that takes over a second to answer does not count.
    await()
        .pollInSameThread()
        .untilAsserted(
            () ->
                assertThatThrownBy(probe::readCommitBound)
                    .hasMessageContaining("several hosts accept writes"));

    server.executeSql("SET GLOBAL read_only = ON");
    await().pollInSameThread().ignoreExceptions().until(() -> probe.readCommitBound() == 1);
  }

  @Test
  void followsAddressThatMovesWhileTheFormerServerStaysUp() throws Exception {
    TestServer other = TestServer.resetSecondary();
    other.replicateFrom(server);
    other.waitUntilReplicated(server);
    other.executeUnlogged("DELETE FROM t WHERE id = 1");
    try (StoreProxy proxy = new StoreProxy(server.getPort())) {
      options.put("url", "mysql://127.0.0.1:%d/app".formatted(proxy.getPort()));
      readToHead();

      proxy.setServerPort(other.getPort());

      await()
          .pollInSameThread()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertThat(readRecords()).containsOnlyKeys("2"));
    }
  }

  @Test
  void findsUnloggedWritesToQuietTableLongBeforeItsScrub() throws Exception {
    SourceRecorder.ShardState history = readToHead();

    // The update time has whole seconds, so one write may leave it as it is.
    await()
        .pollInSameThread()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              server.executeUnlogged("UPDATE t SET v = v + 1");
              sink.readEntries(getReader(), Duration.ofSeconds(1));
              return !sink.getShard(0).equals(history);
            });
  }

  @Test
  void findsUnloggedWriteToBusyTableLongBeforeItsScrub() throws Exception {
    options.put("scrub_period", Duration.ofHours(1));
    SourceRecorder.ShardState history = readToHead();
    // This read samples the server's counters.
    sink.readEntries(getReader(), Duration.ofSeconds(1));
    server.executeUnlogged("DELETE FROM t WHERE id = 1");

    await()
        .pollInSameThread()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              server.executeSql("UPDATE t SET v = v + 1");
              sink.readEntries(getReader(), Duration.ofSeconds(1));
              return !sink.getShard(0).equals(history);
            });
    assertThat(readRecords()).containsOnlyKeys("2");
  }

  @Test
  void statesStartOfLastCompleteRead() throws Exception {
    options.put("scrub_period", Duration.ofHours(1));
    long startMillis = System.currentTimeMillis();
    long snapshotMillis = getScrubTimeMillis(readToHead());
    assertThat(snapshotMillis).isBetween(startMillis, System.currentTimeMillis());

    resumeReader(readToHead().getResumePoint());
    await().pollInSameThread().until(() -> getScrubTimeMillis(readToHead()) > snapshotMillis);
  }

  @Test
  @ExpectedToFail(value = "L18", withExceptions = AssertionError.class)
  void statesNoHealthyHeadAfterUnloggedWriteToBusyTable() throws Exception {
    readToHead();

    server.executeUnlogged("DELETE FROM t WHERE id = 1");
    server.executeSql("UPDATE t SET v = 1");

    assertThat(readRecords()).containsOnlyKeys("2");
  }

  private static long getScrubTimeMillis(SourceRecorder.ShardState shard) {
    return ((HeadCondition.Scrubbed) shard.headConditions.getFirst()).startTimeMillis();
  }

  private static boolean hasScrubProblem(SourceRecorder.ShardState shard) {
    return shard.headConditions.stream()
        .anyMatch(
            condition ->
                condition instanceof HeadCondition.Scrubbed scrubbed && scrubbed.problem() != null);
  }
}
