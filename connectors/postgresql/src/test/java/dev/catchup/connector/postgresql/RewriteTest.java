package dev.catchup.connector.postgresql;

import static dev.catchup.connector.postgresql.TestSources.SHARD;
import static dev.catchup.connector.postgresql.TestSources.listShards;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.postgresql.source.PostgresSource;
import dev.catchup.connector.postgresql.source.PostgresSourceReader;
import dev.catchup.spi.source.HeadCondition;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.SourceReader;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A rewrite removes the initial values of added columns from the catalog. */
class RewriteTest extends PipelineTestBase {
  @Test
  void keepsFormOfDocumentsAndTellsItFromThatOfNewSnapshot() throws Exception {
    primary.executeSql("ALTER TABLE t ADD c int DEFAULT 5");
    PostgresSource source = TestSources.configureSource(primary.getUrl());
    SourceRecorder sink = new SourceRecorder();
    try (PostgresSourceReader reader = source.openDurableReader("first", listShards(0), Map.of());
        SourceReader laterReader = source.openReader("second", listShards(0), Map.of())) {
      ResumePoint earlierPoint = sink.readToHead(reader, 0).getResumePoint();
      String entry = sink.getShard(0).entries.getFirst();

      primary.executeSql("VACUUM FULL t", "UPDATE t SET c = c WHERE id = 1");

      ResumePoint point = sink.readToHead(reader, 0).getResumePoint();
      assertThat(sink.getShard(0).entries).hasSize(10).endsWith(entry);
      assertThat(source.readDocument(SHARD, "1".getBytes(UTF_8), point.position()))
          .map(document -> "1=" + new String(document, UTF_8))
          .contains(entry);
      ResumePoint otherPoint = new SourceRecorder().readToHead(laterReader, 0).getResumePoint();
      assertThat(source.hasSameDocumentForm(earlierPoint, point)).isTrue();
      assertThat(source.hasSameDocumentForm(point, otherPoint)).isFalse();
    }
  }

  @Test
  void keepsHistoryThroughNewScaleOfColumnThatNoViewReads() throws Exception {
    primary.executeSql("ALTER TABLE t ADD c numeric(10, 2) DEFAULT 1");
    SourceRecorder sink = new SourceRecorder();
    try (PostgresSourceReader reader =
        configureSource().openReader("reader", listShards(0), Map.of())) {
      long snapshotPosition = sink.readToHead(reader, 0).compactedPosition;

      primary.executeSql("ALTER TABLE t ALTER c TYPE numeric(12, 4)");

      assertThat(sink.readToHead(reader, 0).compactedPosition).isEqualTo(snapshotPosition);
    }
  }

  @Test
  void findsValuesThatNewScaleHasRoundedOnlyInSource() throws Exception {
    replicateCommand("ALTER TABLE t ADD c numeric(10, 2)");
    primary.executeSql("UPDATE t SET c = 1.25 WHERE id = 1");
    createSubscription(true);
    startCluster("subscription", "watermark: contiguous");
    cluster.waitUntilVerified(VIEW, primary);

    primary.executeSql("ALTER TABLE t ALTER c TYPE numeric(10, 1)");

    cluster.waitForRecordCount(VIEW, 1);
  }

  @Test
  void confirmsNoRowOfSubscriberThatIsBehindBackfillOfRoundedColumn() throws Exception {
    replicateCommand("ALTER TABLE t ADD c numeric(10, 2)");
    primary.executeSql("UPDATE t SET c = 1.25");
    createSubscription(true);
    startCluster("subscription", "watermark: contiguous");
    cluster.waitUntilVerified(VIEW, primary);
    copy.executeSql("ALTER SUBSCRIPTION s DISABLE");
    await().until(() -> copy.queryText("SELECT pid FROM pg_stat_subscription") == null);

    primary.executeSql("ALTER TABLE t ALTER c TYPE numeric(12, 1); UPDATE t SET c = c + 1");
    long head = readHead();
    cluster.waitForVerdict(VIEW, verdict -> verdict.at("/source/position").asLong(0) >= head);
    copy.executeSql("ALTER TABLE t ALTER c TYPE numeric(12, 1)");

    // Longer than gap_timeout.
    JsonNode verdict =
        cluster.waitForVerdict(
            VIEW,
            each ->
                each.path("reason_age_seconds").asDouble(0) > 5
                    || !each.path("findings").isEmpty());
    assertThat(verdict.path("reason_detail").asString(""))
        .as("%s", verdict)
        .contains("when that projection was built");
    copy.executeSql("ALTER SUBSCRIPTION s ENABLE");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"VACUUM FULL t | true", "ALTER TABLE t ALTER a TYPE text USING lower(a) | false"})
  void statesHeadsDuringVerificationUnlessValuesWereConverted(String command, boolean statesHeads)
      throws Exception {
    assertHeadsDuringVerification(command, statesHeads);
  }

  @Test
  @ExpectedToFail(value = "remainder-r8-6", withExceptions = AssertionError.class)
  void statesHeadsDuringVerificationAfterChangeOfCatalog() throws Exception {
    assertHeadsDuringVerification(
        "CREATE SCHEMA other; ALTER TABLE t SET SCHEMA other; ALTER TABLE other.t SET SCHEMA public; DROP SCHEMA other",
        true);
  }

  private static void assertHeadsDuringVerification(String command, boolean statesHeads)
      throws Exception {
    primary.executeSql(
        "INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(10, 3000) i");
    PostgresSource source =
        new PostgresConnector()
            .configure(
                new MapOptions(
                    Map.of("url", primary.getUrl(), "table", "t", "bulk_read_mib_per_second", 1)),
                1);
    SourceRecorder sink = new SourceRecorder();
    try (SourceReader reader = source.openReader("reader", listShards(0), Map.of())) {
      sink.readToHead(reader, 0);

      primary.executeSql(command);
      long head = readHead();
      // The budget lets each such read verify only a part.
      await()
          .pollInSameThread()
          .until(
              () -> {
                sink.readEntries(reader, Duration.ofMillis(100));
                return sink.getShard(0).head >= head;
              });

      assertThat(hasScrubProblem(sink.getShard(0))).isEqualTo(statesHeads);
      if (statesHeads) {
        sink.readUntil(reader, () -> !hasScrubProblem(sink.getShard(0)));
      }
    }
  }

  private static boolean hasScrubProblem(SourceRecorder.ShardState shard) {
    return shard.headConditions.stream()
        .anyMatch(
            condition ->
                condition instanceof HeadCondition.Scrubbed scrubbed && scrubbed.problem() != null);
  }

  private static PostgresSource configureSource() {
    return TestSources.configureSource(primary.getUrl());
  }
}
