package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Audits a subscriber while the source agent reads a physical standby of the primary. */
class StandbySourceTest {
  private static final String VIEW = "copy";

  @TempDir Path directory;
  private TestServer primary;
  private TestServer standby;
  private TestServer copy;
  private TestCluster cluster;

  @BeforeEach
  void startServers() throws Exception {
    primary = TestServer.startPrimary();
    copy = TestServer.startPrimary();
    for (TestServer server : List.of(primary, copy)) {
      server.createTable("id int PRIMARY KEY, a text");
      server.executeSql("INSERT INTO t VALUES (1, 'a'), (2, 'b')");
    }
    standby = primary.startStandby();
  }

  @AfterEach
  void stopServers() throws Exception {
    cluster.close();
    for (TestServer server : List.of(copy, standby, primary)) {
      server.close();
    }
  }

  @Test
  void answersUnknownWhileStandbyLagsOrRestartsAndKeepsTheHistory() throws Exception {
    standby.setParameter("max_slot_wal_keep_size", "1GB");
    copy.executeSql(
        "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p WITH (copy_data = false)"
            .formatted(primary.formatConnectionInfo()));
    startCluster(standby, "subscription");
    waitUntilVerifiedFromStandby();
    assertThat(primary.queryLong("SELECT count(*) FROM pg_replication_slots")).isOne();

    copy.executeSql("ALTER SUBSCRIPTION s DISABLE");
    standby.executeSql("SELECT pg_wal_replay_pause()");
    primary.executeSql("UPDATE t SET a = 'x' WHERE id = 1");
    cluster.waitForUnknown(VIEW, "behind the primary");
    standby.executeSql("SELECT pg_wal_replay_resume()");
    cluster.waitForStatus(VIEW, "LAGGING");

    standby.stopServer("fast");
    primary.executeSql("INSERT INTO t VALUES (3, 'c')");
    cluster.waitForStatus(VIEW, "UNKNOWN");
    standby.startServer();
    cluster.waitForStatus(VIEW, "LAGGING");
    copy.executeSql("ALTER SUBSCRIPTION s ENABLE");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    copy.executeSql("DELETE FROM t WHERE id = 3");
    cluster.waitForFindings(VIEW, "absent:3");
  }

  @Test
  void answersUnknownWithoutPrimaryAndStartsNewHistoryAfterPromotion() throws Exception {
    startCluster(standby, "inferred");
    String oldHistory = waitUntilVerifiedFromStandby().at("/source/history_id").asString();

    primary.stopServer("immediate");
    cluster.waitForUnknown(VIEW, "the primary's head");
    standby.executeSql("SELECT pg_promote()");

    cluster.waitForVerdict(
        VIEW,
        verdict ->
            verdict.path("status").asString().equals("CAUGHT_UP")
                && !verdict.at("/source/history_id").asString().equals(oldHistory));
    cluster.assertNeverMissing(VIEW);
    copy.executeSql("UPDATE t SET a = 'x' WHERE id = 2");
    cluster.waitForFindings(VIEW, "corrupt:2");
  }

  @Test
  void refusesCopyThatIsThePrimary() throws Exception {
    startCluster(standby, primary, "inferred");
    waitUntilStandbyStreams();

    cluster.waitForUnknown(VIEW, "the source's own table");
  }

  @Test
  void refusesServerThatIsNoStandbyOfThePrimary() throws Exception {
    startCluster(copy, "inferred");

    cluster.waitForUnknown(VIEW, "standby_url names no physical standby");
  }

  private void startCluster(TestServer readServer, String watermarkSource) throws IOException {
    startCluster(readServer, copy, watermarkSource);
  }

  private void startCluster(TestServer readServer, TestServer copyServer, String watermarkSource)
      throws IOException {
    cluster =
        new TestCluster(
            directory,
            primary.getUrl().replace("//", "//" + standby.getAddress() + ","),
            "standby_url: '%s', scrub_period: 1s".formatted(readServer.getUrl()),
            List.of(),
            new TestCluster.View(VIEW, copyServer, watermarkSource, ""));
  }

  private JsonNode waitUntilVerifiedFromStandby() throws Exception {
    waitUntilStandbyStreams();
    return cluster.waitUntilVerified(VIEW, primary);
  }

  /** A slot on a standby waits for a record that an idle primary does not write. */
  private void waitUntilStandbyStreams() {
    TestCluster.awaitMinute()
        .until(
            () -> {
              primary.executeSql("SELECT pg_log_standby_snapshot()");
              return standby.queryLong(
                      "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'")
                  > 0;
            });
  }
}
