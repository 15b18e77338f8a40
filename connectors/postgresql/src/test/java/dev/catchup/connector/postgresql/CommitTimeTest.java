package dev.catchup.connector.postgresql;

import static dev.catchup.connector.postgresql.TestSources.configureSource;
import static dev.catchup.connector.postgresql.TestSources.listShards;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.postgresql.source.PostgresSourceReader;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommitTimeTest {
  /** The function only claims a later time, so the converted commit time is as much earlier. */
  @Test
  void convertsCommitTimeOfServerWhoseClockIsAhead() throws Exception {
    SourceRecorder sink = new SourceRecorder();
    try (TestServer server = TestServer.startPrimary()) {
      server.createTable("id int PRIMARY KEY");
      server.executeSql(
          "CREATE FUNCTION clock_timestamp() RETURNS timestamptz RETURN pg_catalog.clock_timestamp() + interval '1h'",
          "ALTER ROLE postgres SET search_path = public, pg_catalog");
      try (PostgresSourceReader reader =
          configureSource(server.getUrl()).openReader("reader", listShards(0), Map.of())) {
        sink.readToHead(reader, 0);
        long expectedMillis = System.currentTimeMillis() - Duration.ofHours(1).toMillis();

        server.executeSql("INSERT INTO t VALUES (1)");

        assertThat(sink.readToHead(reader, 0).lastCommitTimeMillis)
            .isCloseTo(expectedMillis, within(Duration.ofMinutes(5).toMillis()));
      }
    }
  }
}
