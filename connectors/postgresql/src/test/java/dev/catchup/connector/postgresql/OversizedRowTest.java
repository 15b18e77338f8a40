package dev.catchup.connector.postgresql;

import dev.catchup.spi.OversizedValue;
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

  private void assertOnlyFirstKeyIsUndecidable() throws Exception {
    copy.executeSql("DELETE FROM t WHERE id = 2");
    cluster.waitForFindings(VIEW, "absent:2");

    primary.executeSql("UPDATE t SET a = 'short' WHERE id = 1; DELETE FROM t WHERE id = 2");
    cluster.waitUntilVerified(VIEW, primary);
  }
}
