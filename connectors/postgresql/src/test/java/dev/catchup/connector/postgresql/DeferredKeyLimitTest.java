package dev.catchup.connector.postgresql;

import java.util.List;
import org.junit.jupiter.api.Test;

class DeferredKeyLimitTest extends PipelineTestBase {
  @Test
  void auditsTableWithDeferrableKeyAfterTransactionAboveTheLimit() throws Exception {
    for (TestServer server : List.of(primary, copy)) {
      server.createTable("id int PRIMARY KEY DEFERRABLE, a text");
      server.executeSql("ALTER TABLE t REPLICA IDENTITY FULL", "INSERT INTO t VALUES (0, 'a')");
    }
    startCluster("inferred", "");
    cluster.waitUntilVerified(VIEW, primary);

    replicateCommand(
        "INSERT INTO t SELECT id, repeat('x', 1 << 20) FROM generate_series(1, 70) id");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    copy.executeSql("UPDATE t SET a = 'x' WHERE id = 3");
    cluster.waitForFindings(VIEW, "corrupt:3");
  }
}
