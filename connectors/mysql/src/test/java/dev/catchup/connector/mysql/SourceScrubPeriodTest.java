package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The default period of a source's re-reads, of which this test waits for one. */
class SourceScrubPeriodTest extends SourceTestBase {
  @Test
  void findsUnloggedWriteToSmallBusyTable() throws Exception {
    server.executeSql(
        "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0), (2, 0)");
    readToHead();
    server.executeUnlogged("DELETE FROM t WHERE id = 1");
    AtomicInteger value = new AtomicInteger();

    await()
        .pollInSameThread()
        .untilAsserted(
            () -> {
              server.executeSql("UPDATE t SET v = " + value.incrementAndGet());
              assertThat(readRecords()).containsOnlyKeys("2");
            });
  }
}
