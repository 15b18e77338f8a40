package dev.catchup.connector.postgresql;

import dev.catchup.connector.postgresql.TestCluster.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A table without a key on a source, a subscriber and a standby. */
abstract class KeylessTestBase {
  private static final String COLUMNS = "actor text, amount int";

  /** Most rows have an equal one, so that every write changes a count. */
  static final String WRITE =
      """
      INSERT INTO t SELECT 'writer', floor(random() * 5) FROM generate_series(1, 2);
      UPDATE t SET amount = floor(random() * 5)
        WHERE ctid = (SELECT ctid FROM t WHERE actor = 'writer' ORDER BY random() LIMIT 1);
      DELETE FROM t WHERE ctid = (SELECT ctid FROM t WHERE actor = 'writer' ORDER BY random() LIMIT 1)
      """;

  static TestServer source;
  static TestServer subscriber;
  static TestServer standby;

  @TempDir Path directory;
  TestCluster cluster;

  @BeforeAll
  static void startServers() throws Exception {
    source = TestServer.startPrimary();
    subscriber = TestServer.startPrimary();
    standby = source.startStandby();
    source.setParameter("max_slot_wal_keep_size", "1GB");
  }

  @AfterAll
  static void stopServers() throws Exception {
    standby.close();
    subscriber.close();
    source.close();
  }

  @BeforeEach
  void createTables() throws Exception {
    subscriber.executeSql("DROP SUBSCRIPTION IF EXISTS s");
    source.createTable(COLUMNS);
    subscriber.createTable(COLUMNS);
    source.executeSql(
        "ALTER TABLE t REPLICA IDENTITY FULL",
        "INSERT INTO t SELECT 'writer', amount % 5 FROM generate_series(1, 2000) amount");
    subscriber.executeSql(
        "ALTER TABLE t REPLICA IDENTITY FULL",
        "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p"
            .formatted(source.formatConnectionInfo()));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  void startCluster(View... views) throws IOException {
    cluster = new TestCluster(directory, source.getUrl(), List.of("a", "b"), views);
  }
}
