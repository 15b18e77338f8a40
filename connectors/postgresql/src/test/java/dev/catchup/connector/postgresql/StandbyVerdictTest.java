package dev.catchup.connector.postgresql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Audits two physical standbys, whose watermark is their replay position. */
class StandbyVerdictTest {
  @TempDir Path directory;
  private TestServer primary;
  private TestServer first;
  private TestServer second;
  private TestCluster cluster;

  @BeforeEach
  void startPipeline() throws Exception {
    primary = TestServer.startPrimary();
    primary.createTable("id int PRIMARY KEY, a text");
    primary.executeSql("INSERT INTO t VALUES (1, 'marker'), (2, 'b')");
    first = primary.startStandby();
    second = primary.startStandby();
    cluster =
        new TestCluster(
            directory,
            primary.getUrl().replace("//", "//" + first.getAddress() + ","),
            new TestCluster.View("first", first, "replay", "watermark: contiguous"),
            new TestCluster.View("second", second, "replay", "watermark: contiguous"));
    waitForSlot(first);
    waitForSlot(second);
    cluster.waitUntilVerified("first", primary);
    cluster.waitUntilVerified("second", primary);
  }

  @AfterEach
  void stopPipeline() throws Exception {
    cluster.close();
    for (TestServer server : List.of(first, second, primary)) {
      server.close();
    }
  }

  @Test
  void reportsBrokenLinkAsLagAndUnreachablePrimaryAsUnknown() throws Exception {
    disconnectStandby(first);
    primary.executeSql("UPDATE t SET a = 'x'");
    cluster.waitForStatus("first", "LAGGING");
    cluster.waitUntilVerified("second", primary);

    primary.stopServer("fast");

    cluster.waitForVerdict(
        "first", verdict -> verdict.path("reason").asString("").equals("source_unreachable"));
    cluster.assertNeverMissing("first");
  }

  @Test
  void judgesNoDifferenceOfStandbyThatIsBehindDdl() throws Exception {
    disconnectStandby(first);
    primary.executeSql("ALTER TABLE t DROP a, ADD b text; ALTER TABLE t RENAME b TO a");

    cluster.waitForUnknown("first", "DDL had changed the source's rows");
    cluster.assertNeverMissing("first");
  }

  @Test
  void reportsFlippedBitOfOneStandbyOnly() throws Exception {
    Path file =
        first.getDataDirectory().resolve(first.queryText("SELECT pg_relation_filepath('t')"));
    // Without a checkpoint, the replay after the restart would restore the page from the WAL.
    primary.executeSql("CHECKPOINT");
    cluster.waitUntilVerified("first", primary);
    first.executeSql("CHECKPOINT");
    first.stopServer("fast");
    byte[] page = Files.readAllBytes(file);
    page[new String(page, ISO_8859_1).indexOf("marker")] ^= 1;
    Files.write(file, page);
    first.startServer();
    TestCluster.awaitMinute()
        .untilAsserted(
            () -> {
              primary.executeSql("SELECT pg_log_standby_snapshot()");
              assertThat(cluster.waitForStatus("first", "UNKNOWN").path("reason_detail").asString())
                  .contains("invalid page");
            });

    first.setParameter("ignore_checksum_failure", "on");
    waitForSlot(first);

    cluster.waitForFindings("first", "corrupt:1");
    cluster.waitUntilVerified("second", primary);
  }

  @Test
  void followsFailoverThatLosesWrites() throws Exception {
    disconnectStandby(first);
    primary.executeSql("INSERT INTO t SELECT i, 'lost' FROM generate_series(3, 10000) i");
    String oldHistory =
        cluster.waitUntilVerified("second", primary).path("source").path("history_id").asString();
    primary.stopServer("immediate");

    first.executeSql("SELECT pg_promote()");

    cluster.waitForUnknown("first", "not a standby");
    cluster.waitForVerdict(
        "second",
        verdict ->
            !verdict.path("source").path("history_id").asString().equals(oldHistory)
                && verdict.path("watermark").asLong()
                    > verdict.path("source").path("position").asLong());
    cluster.waitForVerdict("second", verdict -> !verdict.path("findings").isEmpty());
  }

  private static void disconnectStandby(TestServer standby) throws SQLException {
    standby.setParameter("primary_conninfo", "");
    await().until(() -> standby.queryLong("SELECT count(*) FROM pg_stat_wal_receiver") == 0);
  }

  /** A slot on a standby waits for a record that an idle primary does not write. */
  private void waitForSlot(TestServer standby) {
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
