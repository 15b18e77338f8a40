package dev.catchup.connector.postgresql;

import static dev.catchup.connector.postgresql.TestSources.listShards;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.contract.source.SourceRecorder.ShardState;
import dev.catchup.connector.postgresql.source.PostgresSource;
import dev.catchup.connector.postgresql.source.PostgresSourceReader;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.Head;
import dev.catchup.spi.source.SourceEvent;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Reads a source's table with a budget of 1 MiB/s. */
class PacedReadTest extends PipelineTestBase {
  private static final int ROWS_PER_MIB = 1024;

  private final SourceRecorder sink = new SourceRecorder();

  private final FakeClock clock = new FakeClock();

  @Test
  void pacesSnapshotAndVerificationAndStatesTheirProgress() throws Exception {
    insertRows(primary, 4);

    try (PostgresSourceReader reader = openReader(4096)) {
      assertThat(sink.readToHead(reader, 0).entries).hasSize(9 + 4 * ROWS_PER_MIB);
      assertThat(clock.getElapsedTime()).isGreaterThan(Duration.ofSeconds(3));
      assertThat(sink.progressDetails)
          .isNotEmpty()
          .allMatch(detail -> detail.matches(".* \\d+% of table t; .*per_second=1 .*"));

      primary.executeSql("ALTER TABLE t ALTER a TYPE text USING a || ''");
      sink.readUntil(reader, () -> sink.progressDetails.getLast().contains("to verify it"));
      long head = readHead();
      sink.readUntil(
          reader,
          () -> {
            clock.sleep(Duration.ofMillis(500).toNanos());
            return sink.getShard(0).head >= head;
          });
      assertThat(sink.getShard(0).entries).hasSize(9 + 4 * ROWS_PER_MIB);
      assertThat(clock.getElapsedTime()).isGreaterThan(Duration.ofSeconds(6));
    }
  }

  @Test
  void keepsTheBudgetWhileTheTablesOwnChangesExceedTheWalLimit() throws Exception {
    String update = "UPDATE t SET a = repeat('y', 1000) WHERE id %% 3 = 0 AND id / 30000 = %d";
    Duration scanTime = scanDuring(update.formatted(0), update.formatted(1));

    Map<String, String> documentsByKey = new HashMap<>();
    for (String entry : sink.getShard(0).entries) {
      documentsByKey.put(entry.split("=", 2)[0], entry);
    }
    assertThat(documentsByKey).hasSize(9 + 60 * ROWS_PER_MIB);
    assertThat(documentsByKey.values()).filteredOn(entry -> entry.contains("yyy")).hasSize(19999);
    assertThat(scanTime).isGreaterThan(Duration.ofSeconds(59));
  }

  @Test
  void keepsTheBudgetWhileTheServerWritesMoreWalThanTheSlotMayRetain() throws Exception {
    Duration scanTime =
        scanDuring("SELECT pg_logical_emit_message(true, 'p', repeat('x', 20000000))");

    assertThat(sink.getShard(0).entries).hasSize(9 + 60 * ROWS_PER_MIB);
    assertThat(scanTime).isGreaterThan(Duration.ofSeconds(59));
  }

  @Test
  void readsTenHeadsPerSecondHoweverOftenItIsPolled() throws Exception {
    try (PostgresSourceReader reader = openReader(4096)) {
      sink.readToHead(reader, 0);
      int[] headCount = {0};
      SourceRecorder counter =
          new SourceRecorder() {
            @Override
            public void acceptEvent(ShardId shard, SourceEvent event) {
              headCount[0] += event instanceof Head ? 1 : 0;
            }
          };

      for (int index = 0; index < 100; index++) {
        counter.pollReader(reader, Duration.ofMillis(20), Duration.ofMinutes(1));
      }

      assertThat(headCount[0]).isEqualTo(20);
    }
  }

  @Test
  void scrubsAtAQuarterOfTheBudget() throws Exception {
    insertRows(primary, 2);
    try (PostgresSourceReader reader = openReader(4096)) {
      sink.readToHead(reader, 0);
      // No budget is saved while the first pass is not due.
      clock.sleep(Duration.ofMinutes(1).toNanos());
      Duration startTime = clock.getElapsedTime();
      String query = "SELECT query_start FROM pg_stat_activity WHERE query ~ 'ctid >= [$]1'";

      while (clock.getElapsedTime().minus(startTime).toSeconds() < 8) {
        sink.pollReader(reader, Duration.ofSeconds(1), Duration.ofMinutes(1));
      }

      assertThat(primary.queryLong("SELECT count(*) FROM (" + query + ")"))
          .as("the pass of 2.3 MiB continues after 8 s")
          .isOne();
      while (clock.getElapsedTime().minus(startTime).toSeconds() < 11) {
        sink.pollReader(reader, Duration.ofSeconds(1), Duration.ofMinutes(1));
      }
      TestCluster.awaitMinute()
          .until(() -> primary.queryLong("SELECT count(*) FROM (" + query + ")") == 0);
    }
  }

  @Test
  void pacesABacklogAndStatesItsProgress() throws Exception {
    try (PostgresSourceReader reader = openReader(4096)) {
      sink.readToHead(reader, 0);
      // The commits are 6 ms apart, and each costs 2 ms of the budget.
      primary.executeSql(
          """
          DO $$ BEGIN FOR i IN 10..109 LOOP
            INSERT INTO t VALUES (i, repeat('x', 1950)); COMMIT; PERFORM pg_sleep(0.006);
          END LOOP; END $$
          """);
      List<SourceEvent> events = new ArrayList<>();
      SourceRecorder recorder =
          new SourceRecorder() {
            @Override
            public void acceptEvent(ShardId id, SourceEvent event) {
              events.add(event);
            }
          };
      clock.sleep(Duration.ofSeconds(1).toNanos());
      recorder.pollReader(reader, Duration.ofSeconds(1), Duration.ZERO);
      long requestedNanos = System.nanoTime();
      Duration startTime = clock.getElapsedTime();
      assertThat(events).anyMatch(SourceEvent.Backlog.class::isInstance);
      assertThat(events).noneMatch(Head.class::isInstance);

      recorder.pollReader(reader, Duration.ofSeconds(1), Duration.ofMinutes(1));

      assertThat(recorder.getShard(0).entries).hasSize(100);
      assertThat(events)
          .as("the head of the first poll")
          .anyMatch(event -> event instanceof Head head && head.requestedNanos() < requestedNanos);
      // The next read was due after 100 ms.
      assertThat(clock.getElapsedTime().minus(startTime).toMillis()).isBetween(280L, 300L);
    }
  }

  @Test
  void transfersOneSnapshotBetweenAgentsThatStartTogether() throws Exception {
    insertRows(primary, 4);
    insertRows(copy, 4);
    copy.executeSql(INSERT_ROWS);
    createSubscription(false);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    Logger logger = (Logger) LoggerFactory.getLogger("dev.catchup.agent.source.peer");
    appender.list = new CopyOnWriteArrayList<>();
    appender.start();
    logger.setLevel(Level.INFO);
    logger.addAppender(appender);

    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            "scrub_period: 1h, bulk_read_mib_per_second: 1",
            List.of("a", "b"),
            new TestCluster.View(VIEW, copy, "subscription", "watermark: contiguous"));
    cluster.waitForSourceAgents(primary);
    cluster.waitForStatus(VIEW, "CAUGHT_UP");

    logger.detachAppender(appender);
    assertThat(appender.list).anyMatch(event -> event.getMessage().startsWith("Fetched shard"));
  }

  @Test
  void namesTheOptionInTheVerdict() throws Exception {
    insertRows(primary, 60);
    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            "bulk_read_mib_per_second: 1",
            List.of("a"),
            new TestCluster.View(VIEW, copy, "inferred", "watermark: inferred"));

    cluster.waitForUnknown(VIEW, "% of table t; the source's option " + ReadBudget.OPTION_NAME);

    assertThat(cluster.fetchVerdict(VIEW).path("reason").asString()).isEqualTo("rebuilding");
  }

  @Test
  void refusesBudgetOfZero() {
    assertThatThrownBy(() -> configureSource(0, 1))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining(ReadBudget.OPTION_NAME);
  }

  /** Runs {@code commands} early in a scan of 60 MiB, with max_retained_wal_mib=16. */
  private Duration scanDuring(String... commands) throws Exception {
    insertRows(primary, 60);
    try (PostgresSourceReader reader = openReader(16)) {
      // The clock stands still, so the scan stops where the budget ends.
      clock.setSleepEnabled(false);
      sink.readUntil(reader, () -> !sink.getShard(0).entries.isEmpty());
      ShardState shard = sink.getShard(0);
      for (String command : commands) {
        primary.executeSql(command);
        long head = readHead();
        sink.readUntil(reader, () -> hasSlotConfirmed(head));
      }

      clock.setSleepEnabled(true);

      assertThat(sink.readToHead(reader, 0)).as("the first snapshot").isSameAs(shard);
      return clock.getElapsedTime();
    }
  }

  private static boolean hasSlotConfirmed(long position) {
    try {
      return primary.queryLong("SELECT max(confirmed_flush_lsn) - '0/0' FROM pg_replication_slots")
          >= position;
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private static void insertRows(TestServer server, int mibCount) throws SQLException {
    server.executeSql(
        "INSERT INTO t SELECT 9 + i, repeat('x', 1000) FROM generate_series(1, %d) i"
            .formatted(mibCount * ROWS_PER_MIB));
  }

  private PostgresSourceReader openReader(int maxWalMib) throws IOException {
    return configureSource(1, maxWalMib).openReader("reader", listShards(0), Map.of());
  }

  private PostgresSource configureSource(int mibPerSecond, int maxWalMib) {
    Map<String, Object> options =
        Map.of(
            "url",
            primary.getUrl(),
            "table",
            "t",
            ReadBudget.OPTION_NAME,
            mibPerSecond,
            "max_retained_wal_mib",
            maxWalMib);
    return PostgresSource.parseOptions(new MapOptions(options), Set.of(0), false, clock);
  }
}
