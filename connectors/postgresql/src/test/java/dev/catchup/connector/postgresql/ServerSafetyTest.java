package dev.catchup.connector.postgresql;

import static dev.catchup.connector.postgresql.TestSources.configureSource;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.postgresql.copy.PostgresCopy;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.server.WalBudget;
import dev.catchup.connector.postgresql.source.PostgresSource;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.ViewDefinition;
import dev.catchup.spi.source.SourceReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.logging.Handler;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks that the connector does no harm to the servers that it reads. */
class ServerSafetyTest {
  private static final String SLOT_COUNT_QUERY = "SELECT count(*) FROM pg_replication_slots";

  private static TestServer primary;
  private static TestServer standby;

  @BeforeAll
  static void startServers() throws Exception {
    primary = TestServer.startPrimary();
    primary.executeSql(
        "ALTER SYSTEM SET shared_buffers = '32MB'", "CREATE EXTENSION pg_buffercache");
    // The standby has no slot, and a test's CHECKPOINT would remove the WAL that it still needs.
    primary.setParameter("wal_keep_size", "512MB");
    primary.stopServer("fast");
    primary.startServer();
    standby = primary.startStandby();
  }

  @AfterAll
  static void stopServers() throws Exception {
    standby.close();
    primary.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    primary.createTable("id int PRIMARY KEY, a text");
    waitForReplay();
  }

  @Test
  void cancelsSlotCreationThatWaitsOnStandby() throws Exception {
    try (Connection writer = beginWriteTransaction()) {
      for (int attempt = 0; attempt < 3; attempt++) {
        FutureTask<Void> snapshot =
            new FutureTask<>(
                () -> {
                  new RecordingRowListener().readSnapshot(standby);
                  return null;
                });
        Thread thread = Thread.ofPlatform().start(snapshot);
        waitUntilCreationIsBlocked();

        thread.interrupt();

        assertThatThrownBy(snapshot::get).hasCauseInstanceOf(InterruptedIOException.class);
        TestCluster.awaitMinute().until(() -> standby.countConnectorResources() == 0);
      }
      assertThat(writer.isValid(1)).isTrue();
    }
  }

  @Test
  void cancelsSlotCreationOfKilledAgent() throws Exception {
    Database database = new Database(new MapOptions(Map.of("url", standby.getUrl())), "any");
    String orphanQuery = SLOT_COUNT_QUERY + " WHERE slot_name = 'catchup_temporary_0_0'";
    try (Connection writer = beginWriteTransaction();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Connection orphan = database.openReplicationConnection(Duration.ZERO);
      var _ =
          executor.submit(
              () ->
                  orphan
                      .createStatement()
                      .execute(
                          "CREATE_REPLICATION_SLOT catchup_temporary_0_0 TEMPORARY LOGICAL pgoutput"));
      waitUntilCreationIsBlocked();
      Database.abortConnection(orphan);

      var _ =
          executor.submit(
              () -> {
                new RecordingRowListener().readSnapshot(standby);
                return null;
              });

      TestCluster.awaitMinute().until(() -> standby.queryLong(orphanQuery) == 0);
      executor.shutdownNow();
      assertThat(writer.isValid(1)).isTrue();
    }
    TestCluster.awaitMinute().until(() -> standby.countConnectorResources() == 0);
  }

  @Test
  void refusesStandbyWithoutFeedback() throws Exception {
    standby.setParameter("hot_standby_feedback", "off");
    try {
      assertThatThrownBy(() -> new RecordingRowListener().readSnapshot(standby))
          .isInstanceOf(ConfigurationMismatchException.class)
          .hasMessageContaining("hot_standby_feedback");
    } finally {
      standby.setParameter("hot_standby_feedback", "on");
    }
  }

  @Test
  void keepsSharedBuffersOfOtherTablesAndStillReadsEveryRow() throws Exception {
    int rowCount = 100_000;
    primary.executeSql(
        "INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, %d) i"
            .formatted(rowCount),
        "CREATE TABLE hot AS SELECT repeat('x', 1000) FROM generate_series(1, 5000)",
        "VACUUM t, hot",
        "CHECKPOINT",
        "SELECT pg_buffercache_evict_all()",
        "SELECT count(*) FROM hot");
    String cachedQuery =
        "SELECT count(*) FROM pg_buffercache WHERE relfilenode = pg_relation_filenode('hot')";
    long cachedCount = primary.queryLong(cachedQuery);

    try (RecordingRowListener listener = new RecordingRowListener()) {
      TableFollower follower = listener.scanTable(primary);
      assertThat(follower.finishSnapshot(RecordingRowListener.TIMEOUT, listener)).isTrue();
      assertThat(listener.rows).hasSize(rowCount);
      runScrubPass(follower, listener);
      follower.readStatus();
      assertThat(primary.queryLong(cachedQuery)).isPositive().isEqualTo(cachedCount);

      primary.executeUnpublished("DELETE FROM t WHERE id = 54321");
      runScrubPass(follower, listener);
      assertThatThrownBy(follower::readStatus).isInstanceOf(SnapshotRequiredException.class);
    }
  }

  @Test
  @ExpectedToFail(value = "K59", withExceptions = AssertionError.class)
  void keepsToastValuesOutOfSharedBuffers() throws Exception {
    primary.executeSql(
        "ALTER TABLE t ADD large text STORAGE EXTERNAL",
        "INSERT INTO t (id, large) SELECT i, repeat('x', 100000) FROM generate_series(1, 100) i",
        "CHECKPOINT",
        "SELECT pg_buffercache_evict_all()");

    try (RecordingRowListener listener = new RecordingRowListener()) {
      listener.scanTable(primary);
    }

    // A ring buffer has 32 pages.
    assertThat(
            primary.queryLong(
                "SELECT count(*) FROM pg_buffercache, pg_class"
                    + " WHERE relname = 't' AND pg_buffercache.relfilenode = pg_relation_filenode(reltoastrelid)"))
        .isLessThan(300);
  }

  @Test
  @ExpectedToFail(value = "L36", withExceptions = IOException.class)
  void readsSourceWithoutReplicationAttribute() throws Exception {
    primary.executeSql("CREATE ROLE plain LOGIN IN ROLE pg_read_all_data");
    PostgresSource source =
        TestSources.configureSource(primary.getUrl().replace("user=postgres", "user=plain"));

    try (SourceReader reader = source.openReader("reader", TestSources.listShards(0), Map.of())) {
      new SourceRecorder().readEntries(reader, Duration.ofSeconds(30));
    }
  }

  @Test
  void warnsOfToastValuesThatEvictSharedBuffers() throws Exception {
    MapOptions options = new MapOptions(Map.of("url", primary.getUrl(), "table", "t"));
    PostgresSource source = new PostgresConnector().configure(options, 1);
    PostgresCopy copy =
        new PostgresConnector().configure(options, new ViewDefinition(List.of(), false, 1));
    primary.executeSql(
        "INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, 16000) i");
    assertThat(source.checkStore()).noneMatch(note -> note.contains("shared_buffers"));
    assertThat(copy.checkStore()).isEmpty();

    primary.executeSql(
        "TRUNCATE t; ALTER TABLE t ALTER a SET STORAGE EXTERNAL",
        "INSERT INTO t SELECT i, repeat('x', 8000) FROM generate_series(1, 2000) i");

    assertThat(source.checkStore()).anyMatch(note -> note.contains("shared_buffers (32MB)"));
    assertThat(copy.checkStore()).singleElement().asString().contains("TOAST values");
  }

  @Test
  void countsRetainedWalOnlyAfterOneMinute() {
    WalBudget budget = new WalBudget(100);
    long mib = 1 << 20;

    assertThat(budget.isExceeded(createStatus(500 * mib, mib), 0)).isFalse();
    assertThat(budget.isExceeded(createStatus(900 * mib, mib), TimeUnit.SECONDS.toNanos(30)))
        .isFalse();
    assertThat(budget.isExceeded(createStatus(2000 * mib, 800 * mib), TimeUnit.SECONDS.toNanos(61)))
        .isFalse();
    assertThat(budget.isExceeded(createStatus(2000 * mib, 800 * mib), TimeUnit.SECONDS.toNanos(91)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:postgresql://127.0.0.1:1?password=hunter2",
        "jdbc:postgresql://127.0.0.1:1/a/b?password=hunter2",
        "jdbc:postgresql://me:hunter2@127.0.0.1/db",
        "jdbc:postgresql://me:hunter2@127.0.0.1:1/db",
        "jdbc:postgresql://127.0.0.1:1/db&password=hunter2",
        "jdbc:postgresql://127.0.0.1:1/db?user=me;password=hunter2",
        "jdbc:postgresql://127.0.0.1:1/db?password=hunter2%",
        "postgresql://me:hunter2@127.0.0.1:x/db"
      })
  void refusesMistypedUrlWithoutLoggingIt(String url) {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    Handler handler = new StreamHandler(log, new SimpleFormatter());
    Logger.getLogger("").addHandler(handler);
    try {
      assertThatThrownBy(() -> configureSource(url))
          .isInstanceOf(InvalidOptionException.class)
          .hasMessageNotContaining("hunter2");
    } finally {
      Logger.getLogger("").removeHandler(handler);
    }
    handler.flush();
    assertThat(log.toString(UTF_8)).doesNotContain("hunter2");
  }

  @Test
  void refusesOptionsThatCannotWork() {
    PostgresConnector connector = new PostgresConnector();
    Options options = new MapOptions(Map.of("url", primary.getUrl(), "table", "t"));

    assertThatThrownBy(() -> connector.configure(options, 2)).hasMessageContaining("source.shards");
    assertThatThrownBy(() -> connector.configure(options, new ViewDefinition(List.of(), true, 1)))
        .hasMessageContaining("'rows'");
    Options subscriberOptions =
        new MapOptions(
            Map.of("url", primary.getUrl(), "table", "t", "watermark_source", "subscription"));
    assertThatThrownBy(
            () -> connector.configure(subscriberOptions, new ViewDefinition(List.of(), false, 2)))
        .hasMessageContaining("one shard");
  }

  private static ServerStatus createStatus(long head, long slotPosition) {
    return new ServerStatus(false, head, head, slotPosition, "", 0, 0, Set.of());
  }

  static void runScrubPass(TableFollower follower, RowListener listener) throws Exception {
    do {
      follower.getFeed().readToHead(follower.readStatus(), RecordingRowListener.TIMEOUT, listener);
      follower.finishRead(null, listener);
    } while (!follower.scrubTable(8 << 20, 128 << 10, listener).isPassComplete());
  }

  private static Connection beginWriteTransaction() throws SQLException {
    Connection writer = primary.openConnection();
    Database.executeStatement(writer, "BEGIN; INSERT INTO t VALUES (1)");
    return writer;
  }

  /** The creation reads a record that lists the open transaction, and then waits for its end. */
  private static void waitUntilCreationIsBlocked() throws Exception {
    TestCluster.awaitMinute().until(() -> standby.queryLong(SLOT_COUNT_QUERY) == 1);
    primary.executeSql("SELECT pg_log_standby_snapshot()", "SELECT pg_switch_wal()");
    TestCluster.awaitMinute()
        .until(
            () ->
                standby.queryLong(
                        "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event IS NULL")
                    > 0);
  }

  private static void waitForReplay() throws SQLException {
    String query =
        "SELECT pg_last_wal_replay_lsn() - '%s'"
            .formatted(primary.queryText("SELECT pg_current_wal_flush_lsn()"));
    TestCluster.awaitMinute().until(() -> standby.queryLong(query) >= 0);
  }
}
