package dev.catchup.connector.postgresql;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Audits a column of every type through a logical subscriber. */
class TypeVerdictTest extends PipelineTestBase {
  private static final TypeTable TABLE = new TypeTable("t", _ -> true);
  private static final int FIRST_DAMAGED_ID = 1000;

  @Test
  void acceptsEdgeValuesAndNamesDamageToEachColumn() throws Exception {
    for (TestServer server : List.of(primary, copy)) {
      server.executeSql(TypeTable.CREATE_TYPES);
      server.createTable(TABLE.formatColumnDefinitions());
    }
    // These settings change the text form of values, which the connector must not depend on.
    copy.executeSql(
        """
        ALTER DATABASE postgres SET TimeZone = 'Asia/Kathmandu';
        ALTER DATABASE postgres SET IntervalStyle = 'sql_standard';
        ALTER DATABASE postgres SET bytea_output = 'escape';
        ALTER DATABASE postgres SET extra_float_digits = 0
        """);
    primary.executeSql(TABLE.formatInsertEdgeRows(0));
    createSubscription(true);
    startCluster("subscription", "watermark: contiguous");
    cluster.waitUntilVerified(VIEW, primary);
    // The snapshots delivered the rows above, and the feeds deliver these.
    primary.executeSql(
        TABLE.formatInsertEdgeRows(100), TABLE.formatInsertOrdinaryRows(FIRST_DAMAGED_ID));
    cluster.waitUntilVerified(VIEW, primary);
    primary.executeSql("UPDATE t SET c_integer = c_integer");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    copy.executeSql(
        TABLE.formatDamage(FIRST_DAMAGED_ID),
        "UPDATE t SET c_jsonb = NULL WHERE id = 3; UPDATE t SET c_json = 'null' WHERE id = 0");

    cluster.waitForRecordCount(VIEW, TABLE.getColumns().size() + 2);
  }
}
