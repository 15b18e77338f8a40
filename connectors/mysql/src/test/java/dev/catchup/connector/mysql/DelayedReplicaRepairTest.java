package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.repair.RepairFixture;
import dev.catchup.connector.mysql.server.Session;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repairs a replica whose delay exceeds the time after which a silent transaction ends. */
class DelayedReplicaRepairTest {
  @TempDir Path directory;

  @Test
  void insertsRowWhileOtherRowsAreWritten() throws Exception {
    TestServer primary = TestServer.resetPrimary();
    TestServer replica = TestServer.resetSecondary();
    replica.replicateFrom(primary);
    primary.executeSql(
        "CREATE TABLE t (id int PRIMARY KEY, value int)", "INSERT INTO t VALUES (1, 0), (2, 0)");
    replica.waitUntilReplicated(primary);
    replica.executeUnlogged("DELETE FROM t WHERE id = 1");
    RepairFixture repair =
        new RepairFixture(
            directory,
            """
            cluster: test
            source: {connector: mysql, options: {url: "mysql://root@%1$s/app", tables: ["app.*"]}}
            views: {copy: {watermark: contiguous}}
            copies:
              - view: copy
                connector: mysql
                watermark_source: replay
                options: {url: "mysql://root@%2$s/app", source_url: "mysql://root@%1$s"}
                repair: {url: "mysql://root@%2$s"}
            """
                .formatted(primary.getAddress(), replica.getAddress()));
    Callable<Boolean> write =
        () -> {
          try (Session session = primary.openSession()) {
            return session.queryRows("UPDATE app.t SET value = value + 1 WHERE id = 2").isEmpty();
          }
        };
    repair.runBeforeEach("createBarrier", write::call);
    repair.retryTimeout = Duration.ZERO;
    replica.executeSql(
        "STOP REPLICA", "CHANGE REPLICATION SOURCE TO SOURCE_DELAY = 27", "START REPLICA");
    try (var executor = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          executor.scheduleWithFixedDelay(
              () -> new FutureTask<>(write).run(), 0, 200, TimeUnit.MILLISECONDS);

      assertThat(repair.repairKeys("t", "1")).isEqualTo("{INSERTED=1}");
    } finally {
      replica.executeSql("STOP REPLICA", "CHANGE REPLICATION SOURCE TO SOURCE_DELAY = 0");
    }
  }
}
