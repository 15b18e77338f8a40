package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.mysql.server.Session;
import dev.catchup.spi.OversizedValue;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OversizedRowTest extends SourceTestBase {
  /** A blob's text has two characters for each byte. */
  @Test
  void replacesTheLargestValuesInTheBinlogAndInAScan() throws Exception {
    server.executeSql("CREATE TABLE t (id int PRIMARY KEY, a longblob, b longblob, c text)");
    readToHead();
    server.executeSql("SET GLOBAL max_allowed_packet = 256 << 20");
    Map<String, String> expected =
        Map.of(
            "1", formatDocument(1, OversizedValue.MARKER, "null"),
            "2", formatDocument(2, "\"\\\\x78\"", OversizedValue.MARKER));
    try (Session writer = server.openSession()) {
      writer.queryRows("INSERT INTO app.t VALUES (1, REPEAT('x', 65 << 20), NULL, 'kept')");
      writer.queryRows("INSERT INTO app.t VALUES (2, 'x', REPEAT('x', (64 << 20) - 1), 'kept')");

      assertThat(expected.equals(readRecords())).as("from the binlog").isTrue();
      assertThat(expected.equals(scanRecords())).as("from a scan").isTrue();
    } finally {
      server.executeSql("SET GLOBAL max_allowed_packet = DEFAULT");
    }
  }

  private static String formatDocument(int id, String first, String second) {
    return "{\"id\":%d,\"a\":%s,\"b\":%s,\"c\":\"kept\"}\n".formatted(id, first, second);
  }
}
