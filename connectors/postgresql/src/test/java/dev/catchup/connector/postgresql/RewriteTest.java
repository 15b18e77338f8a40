package dev.catchup.connector.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.RecordingSourceSink;
import dev.catchup.spi.Source;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A rewrite removes the initial values of added columns from the catalog. */
class RewriteTest extends PipelineTestBase {
  @Test
  void keepsFormOfDocumentsAndTellsItFromThatOfNewSnapshot() throws Exception {
    primary.executeSql("ALTER TABLE t ADD c int DEFAULT 5");
    Source source =
        new PostgresConnector()
            .configure(new MapOptions(Map.of("url", primary.getUrl(), "table", "t")));
    RecordingSourceSink sink = new RecordingSourceSink();
    try (SourceReader reader = source.openDurableReader("first", Set.of(0), Map.of());
        SourceReader laterReader = source.openReader("second", Set.of(0), Map.of())) {
      ResumePoint earlierPoint = sink.readToHead(reader, 0).getResumePoint();
      String entry = sink.getShard(0).entries.getFirst();

      primary.executeSql("VACUUM FULL t", "UPDATE t SET c = c WHERE id = 1");

      ResumePoint point = sink.readToHead(reader, 0).getResumePoint();
      assertThat(sink.getShard(0).entries).hasSize(10).endsWith(entry);
      assertThat(source.readDocument(0, "1".getBytes(UTF_8), point.position()))
          .map(document -> "1=" + new String(document, UTF_8))
          .contains(entry);
      ResumePoint otherPoint =
          new RecordingSourceSink().readToHead(laterReader, 0).getResumePoint();
      assertThat(source.hasSameDocumentForm(earlierPoint, point)).isTrue();
      assertThat(source.hasSameDocumentForm(point, otherPoint)).isFalse();
    }
  }

  @Test
  void keepsHistoryThroughNewScaleOfColumnThatNoViewReads() throws Exception {
    primary.executeSql("ALTER TABLE t ADD c numeric(10, 2) DEFAULT 1");
    RecordingSourceSink sink = new RecordingSourceSink();
    try (SourceReader reader = configureSource().openReader("reader", Set.of(0), Map.of())) {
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

  private static Source configureSource() {
    return new PostgresConnector()
        .configure(new MapOptions(Map.of("url", primary.getUrl(), "table", "t")));
  }
}
