package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.ViewDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long scan of one table of a copy leaves the other tables their reads. */
class SlowTableScanTest {
  private static final int PARTITION_COUNT = 30;

  /** The first command requires a verification, and the second one a snapshot. */
  @ParameterizedTest
  @ValueSource(strings = {"VACUUM FULL t0", "ALTER TABLE t0 ADD extra int DEFAULT 1"})
  void readsOtherShardMeanwhile(String command) throws Exception {
    try (TestServer server = TestServer.startPrimary();
        ProxiedServer proxy = new ProxiedServer(server, false);
        CopyFollower follower = createFollower(server, proxy)) {
      follower.readUntil(
          () -> assertThat(follower.getRecorder().getRows(0)).hasSize(PARTITION_COUNT));
      follower.setUnavailableShardConsumer(_ -> {});
      server.executeSql(command);

      try (var _ = proxy.delayRequests("ctid FROM", Duration.ofMillis(400))) {
        for (int key = 1; key <= 2; key++) {
          server.executeSql("INSERT INTO t1 VALUES (%d)".formatted(key));
          follower.readChanges();

          assertThat(follower.getStatus(0).problem()).isNotNull();
          assertThat(follower.getStatus(1).problem()).isNull();
          assertThat(follower.getRecorder().getRows(1)).hasSize(key);
        }
      }

      follower.readUntil(() -> assertThat(follower.getStatus(0).problem()).isNull());
      assertThat(follower.getRecorder().getRows(0)).hasSize(PARTITION_COUNT);
    }
  }

  /** Each partition of shard 0 takes a query of its own. */
  private static CopyFollower createFollower(TestServer server, ProxiedServer proxy)
      throws Exception {
    server.executeSql(
        "CREATE TABLE t0 (k int PRIMARY KEY) PARTITION BY LIST (k)",
        "CREATE TABLE t1 (k int PRIMARY KEY)",
        "CREATE PUBLICATION p FOR TABLE t0, t1");
    for (int key = 0; key < PARTITION_COUNT; key++) {
      server.executeSql(
          "CREATE TABLE p%1$d PARTITION OF t0 FOR VALUES IN (%1$d); INSERT INTO t0 VALUES (%1$d)"
              .formatted(key));
    }
    return new CopyFollower(
        new PostgresConnector()
            .configure(
                new MapOptions(Map.of("url", proxy.getUrl(), "table", "t{shard}")),
                new ViewDefinition(List.of(), false, 2)),
        Set.of(0, 1),
        Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1));
  }
}
