package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.connector.mysql.copy.GtidWatermark;
import dev.catchup.connector.mysql.server.Session;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The watermark of a replica whose transactions have several origins. */
class GtidWatermarkTest extends SourceTestBase {
  private static final String FIRST_ORIGIN = new UUID(0, 1).toString();
  private static final String SECOND_ORIGIN = new UUID(0, 2).toString();

  @Test
  void readsOrderOfTransactionsThatPrecedeItsStart() throws Exception {
    TestServer replica = TestServer.resetSecondary();
    List<String> gtids =
        List.of(
            FIRST_ORIGIN + ":1",
            FIRST_ORIGIN + ":2",
            SECOND_ORIGIN + ":1",
            FIRST_ORIGIN + ":3",
            SECOND_ORIGIN + ":2");
    for (String gtid : gtids) {
      commitEmptyTransaction(server, gtid);
    }
    commitEmptyTransaction(replica, gtids.get(0));
    commitEmptyTransaction(replica, gtids.get(1));
    commitEmptyTransaction(replica, gtids.get(3));

    try (GtidWatermark watermark = createWatermark();
        Session copy = replica.openSession()) {
      waitForPosition(watermark, copy, 2);
      commitEmptyTransaction(replica, gtids.get(2));
      waitForPosition(watermark, copy, 4);
    }
  }

  @Test
  void refusesReplicaOfUnlistedWriter() throws Exception {
    TestServer replica = TestServer.resetSecondary();
    replica.replicateFrom(server);
    server.executeSql("CREATE TABLE t (id int PRIMARY KEY)");
    replica.waitUntilReplicated(server);

    TestServer source = TestServer.resetTertiary();
    options.put("url", "mysql://%s/app".formatted(source.getAddress()));
    try (GtidWatermark watermark = createWatermark();
        Session copy = replica.openSession()) {
      assertThatThrownBy(() -> watermark.readWatermark(copy))
          .hasMessageContaining("the copy replicates from " + server.getAddress());

      // The writer is now a replica of the source, so its own transaction is errant.
      server.replicateFrom(source);
      source.executeSql("CREATE TABLE u (id int PRIMARY KEY)");
      waitForPosition(watermark, copy, GtidSet.parse(source.readGtids()).countGtids());
    }
  }

  private GtidWatermark createWatermark() {
    return new GtidWatermark(
        new GtidWatermark.Query("SELECT @@global.gtid_executed", configureSource().getServer()));
  }

  private static void waitForPosition(GtidWatermark watermark, Session copy, long expected) {
    await()
        .pollInSameThread()
        .atMost(Duration.ofSeconds(45))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> {
              long position = watermark.readWatermark(copy).position();
              assertThat(position).isLessThanOrEqualTo(expected);
              return position == expected;
            });
  }

  private static void commitEmptyTransaction(TestServer target, String gtid) throws IOException {
    target.executeSql(
        "SET gtid_next = '" + gtid + "'", "BEGIN", "COMMIT", "SET gtid_next = AUTOMATIC");
  }
}
