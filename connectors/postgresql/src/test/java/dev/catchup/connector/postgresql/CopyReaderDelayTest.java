package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.ViewDefinition;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.ShardStatus;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a copy's reader states while it must wait for its server. */
class CopyReaderDelayTest extends PipelineTestBase {
  private static final int TABLE_COUNT = 6;

  @Test
  void waitsForOnlyOneOfManyLockedTables() throws Exception {
    Set<Integer> shards = IntStream.range(0, TABLE_COUNT).boxed().collect(Collectors.toSet());
    for (int shard : shards) {
      copy.executeSql(
          "CREATE TABLE t%1$d AS SELECT 1 AS k; ALTER TABLE t%1$d ADD PRIMARY KEY (k); ALTER PUBLICATION p ADD TABLE t%1$d"
              .formatted(shard));
    }
    try (CopyFollower follower =
            createFollower(Map.of("url", copy.getUrl(), "table", "t{shard}"), shards);
        Connection locker = copy.openConnection()) {
      follower.readUntil(
          () -> assertThat(follower.getRecorder().getRows(TABLE_COUNT - 1)).hasSize(1));
      follower.setUnavailableShardConsumer(_ -> {});
      Database.executeStatement(locker, "BEGIN; LOCK TABLE t1, t2, t3, t4, t5");

      follower.completeScrubPass();
      follower.readChanges();

      assertThat(follower.getStatus(0).problem()).isNull();
      assertThat(
              IntStream.range(1, TABLE_COUNT)
                  .mapToObj(shard -> follower.getStatus(shard).problem()))
          .doesNotContainNull()
          .filteredOn(problem -> problem.detail().contains("lock timeout"))
          .hasSizeLessThanOrEqualTo(1);
      Database.executeStatement(locker, "ROLLBACK");
      follower.readUntil(
          () -> assertThat(shards).allMatch(shard -> follower.getStatus(shard).problem() == null));
    }
  }

  @Test
  void statesNoWatermarkOfSubscriberBeforeItsFirstOneIsVisible() throws Exception {
    createSubscription(true);
    await()
        .until(
            () ->
                copy.queryLong("SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r'")
                    == 1);
    await().until(() -> copy.queryText("SELECT latest_end_lsn FROM pg_stat_subscription") != null);
    try (ProxiedServer proxy = new ProxiedServer(copy, false);
        CopyFollower follower =
            createFollower(
                Map.of("url", proxy.getUrl(), "table", "t", "watermark_source", "subscription"),
                Set.of(0))) {
      // As on a busy subscriber, each status has WAL that is not flushed yet.
      try (var _ =
          proxy.runBeforeRequests(
              () -> copy.queryText("SELECT pg_logical_emit_message(false, 'marker', '')"))) {
        follower.readChanges();
      }

      ShardStatus status = follower.getStatus(0);
      assertThat(
              status.findCondition(CopyCondition.Outdated.class).isPresent()
                  || follower.getRecorder().getWatermark(0) >= 0)
          .as("%s", status)
          .isTrue();
      follower.readUntil(() -> assertThat(follower.getRecorder().getWatermark(0)).isPositive());
      assertThat(follower.getStatus(0).findCondition(CopyCondition.Outdated.class)).isEmpty();
    }
  }

  private static CopyFollower createFollower(Map<String, Object> options, Set<Integer> shards) {
    return new CopyFollower(
        new PostgresConnector()
            .configure(
                new MapOptions(options), new ViewDefinition(List.of(), false, shards.size())),
        shards,
        Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1));
  }
}
