package dev.catchup.connector.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.postgresql.table.JsonEncoder;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.OversizedValue;
import java.sql.Connection;
import java.sql.ResultSet;
import org.junit.jupiter.api.Test;

/** A row above the limit costs only its own key the verdict. */
class OversizedRowTest extends SubscriberTestBase {
  private static final int LIMIT = OversizedValue.MAX_ROW_BYTE_COUNT;

  @Test
  void judgesOtherKeysBesideOversizedValueFromTheFeed() throws Exception {
    startVerifiedCluster();

    primary.executeSql("UPDATE t SET a = repeat('x', %d) WHERE id = 1".formatted(LIMIT + 1));
    cluster.waitForUnknown(VIEW, OversizedValue.DETAIL);
    primary.executeSql("UPDATE t SET b = 'the feed omits column a' WHERE id = 1");

    assertOnlyFirstKeyIsUndecidable();
  }

  @Test
  void judgesOtherKeysBesideOversizedRowFromTheSnapshot() throws Exception {
    replicateCommand("ALTER TABLE t ALTER b SET STORAGE EXTENDED");
    primary.executeSql(
        "UPDATE t SET a = repeat('x', %d), b = repeat('x', 1000) WHERE id = 1".formatted(LIMIT));
    createSubscription(true);
    startCluster("subscription", "watermark: contiguous");
    cluster.waitForUnknown(VIEW, OversizedValue.DETAIL);

    assertOnlyFirstKeyIsUndecidable();
  }

  /** The value might be longer than the source's only by its type. */
  @Test
  void judgesOtherKeysBesideRowThatIsOversizedOnlyInTheCopy() throws Exception {
    startVerifiedCluster();

    copy.executeSql("UPDATE t SET a = repeat('x', %d) WHERE id = 1".formatted(LIMIT + 1));
    cluster.waitForUnknown(VIEW, OversizedValue.DETAIL);

    assertOnlyFirstKeyIsUndecidable();
  }

  /** Sending the value would hold up the feed's thread in each scrub. */
  @Test
  void selectsNoOversizedValue() throws Exception {
    primary.createTable("id int PRIMARY KEY, a text, b bytea, c json");
    primary.executeSql(
        "INSERT INTO t SELECT 1, a, a::bytea, to_json(a) FROM repeat('x', %d) a"
            .formatted(LIMIT + 1));
    try (Connection connection = primary.openConnection()) {
      TableSchema schema = SchemaReader.readUnpublishedSchema(connection, "t");
      ResultSet result = connection.createStatement().executeQuery(schema.formatSelect("t"));
      result.next();

      for (int column = 2; column <= 4; column++) {
        assertThat(result.getBytes(column).length).isLessThan(100);
      }
      assertThat(new String(new JsonEncoder().encodeRow(schema.readRow(result).row()), UTF_8))
          .isEqualTo("{\"id\":1,\"a\":%s,\"b\":%<s,\"c\":%<s}\n".formatted(OversizedValue.MARKER));
    }
  }

  private void assertOnlyFirstKeyIsUndecidable() throws Exception {
    copy.executeSql("DELETE FROM t WHERE id = 2");
    cluster.waitForFindings(VIEW, "absent:2");

    primary.executeSql("UPDATE t SET a = 'short' WHERE id = 1; DELETE FROM t WHERE id = 2");
    cluster.waitUntilVerified(VIEW, primary);
  }
}
