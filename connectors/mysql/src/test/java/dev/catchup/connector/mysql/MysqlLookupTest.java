package dev.catchup.connector.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.mysql.source.MysqlSource;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CurrentRecordLookup;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MysqlLookupTest {
  private static final String SCHEMA_READ_COUNT_QUERY =
      "SELECT COALESCE(SUM(COUNT_STAR), 0) FROM performance_schema.events_statements_summary_by_digest"
          + " WHERE DIGEST_TEXT LIKE 'SELECT COLUMN_NAME%COLUMN_TYPE%'";

  @Test
  void readsTheSchemaAgainOnlyAfterDdl() throws Exception {
    TestServer server = TestServer.resetPrimary();
    server.executeSql(
        "CREATE TABLE t (id int AUTO_INCREMENT PRIMARY KEY, v int)",
        "INSERT INTO t (v) VALUES (0)",
        "TRUNCATE performance_schema.events_statements_summary_by_digest");

    try (MysqlSource source =
            MysqlSource.parseOptions(
                new MapOptions(server.createOptions(Map.of("table", "t"))), Set.of(0));
        CurrentRecordLookup.Reader reader = source.openRecordReader()) {
      readRow(reader);
      server.executeSql("INSERT INTO t (v) VALUES (0)");
      readRow(reader);
      assertThat(server.queryText(SCHEMA_READ_COUNT_QUERY)).isEqualTo("1");

      server.executeSql("ALTER TABLE t ADD w varchar(9) DEFAULT 'added'");
      assertThat(readRow(reader)).contains("added");
    }
  }

  private static String readRow(CurrentRecordLookup.Reader reader) throws IOException {
    return new String(
        reader.readRecords(ShardId.of(0), List.of("1".getBytes(UTF_8))).getFirst().document(),
        UTF_8);
  }
}
