package dev.catchup.connector.postgresql;

import static dev.catchup.connector.postgresql.TestCluster.awaitMinute;

import dev.catchup.connector.postgresql.TestCluster.View;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the number of equal rows at the position that the subscriber's feed names. */
class ExactPositionTest extends KeylessTestBase {
  /** The stopped subscriber's extra row equals the insert that it has yet to apply. */
  @ParameterizedTest
  @ValueSource(strings = {"subscription", "{connector: postgresql, options: {url: '%s', slot: s}}"})
  void findsExtraRowThatEqualsPendingInsert(String watermarkSource) throws Exception {
    String insert = "INSERT INTO t VALUES ('writer', 1)";
    startCluster(
        new View(
            "copy",
            subscriber,
            watermarkSource.formatted(source.getUrl()),
            "watermark: contiguous"));
    cluster.waitUntilVerified("copy", source);
    source.executeSql(insert);
    cluster.waitUntilVerified("copy", source);
    subscriber.executeSql("ALTER SUBSCRIPTION s DISABLE");
    awaitMinute()
        .until(() -> subscriber.queryLong("SELECT count(pid) FROM pg_stat_subscription") == 0);

    source.executeSql(insert);
    subscriber.executeSql(insert);

    String hash = source.queryText("SELECT md5('(writer,1)')");
    cluster.waitForFindings("copy", "unexpected:" + hash + "#402");
    subscriber.executeSql("ALTER SUBSCRIPTION s ENABLE");
    cluster.waitForFindings("copy", "unexpected:" + hash + "#403");
  }

  /** The subscriber's feed streams such a transaction without its position in the source. */
  @Test
  void takesNoRowOfStreamedTransactionForExtra() throws Exception {
    subscriber.setParameter("logical_decoding_work_mem", "64kB");
    startCluster(new View("copy", subscriber, "subscription", "watermark: contiguous"));
    cluster.waitUntilVerified("copy", source);

    for (int count = 0; count < 3; count++) {
      source.executeSql(WRITE, "INSERT INTO t SELECT 'bulk', 1 FROM generate_series(1, 20000)");
      cluster.waitUntilVerified("copy", source);
    }

    cluster.assertNeverMissing("copy");
  }
}
