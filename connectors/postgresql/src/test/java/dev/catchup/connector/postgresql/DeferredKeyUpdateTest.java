package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.postgresql.follow.TableFollower;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Updates of a deferrable key, under which two rows may share a key until the commit. */
class DeferredKeyUpdateTest extends PipelineTestBase {
  @BeforeEach
  void createDeferrableKey() throws Exception {
    for (TestServer server : List.of(primary, copy)) {
      server.createTable("id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, a text");
      server.executeSql(
          "ALTER TABLE t REPLICA IDENTITY FULL",
          "INSERT INTO t SELECT i, i FROM generate_series(1, 5) i");
    }
  }

  @Test
  void movesFindingOfLostRowToItsNewKey() throws Exception {
    createSubscription(false);
    startCluster("subscription", "watermark: contiguous");
    cluster.waitUntilVerified(VIEW, primary);
    copy.executeSql("DELETE FROM t WHERE id = 5");
    cluster.waitForFindings(VIEW, "absent:5");
    String findingId = cluster.fetchVerdict(VIEW).at("/findings/0/id").asString();

    primary.executeSql("UPDATE t SET id = 9 WHERE id = 5");

    cluster.waitForFindings(VIEW, "absent:9");
    assertThat(cluster.fetchVerdict(VIEW).at("/findings/0/id").asString()).isEqualTo(findingId);
  }

  @Test
  void deliversRowsOfRandomTransactions() throws Exception {
    Random random = new Random(1);
    try (RecordingRowListener listener = new RecordingRowListener()) {
      TableFollower follower = listener.scanTable(primary);
      assertThat(follower.finishSnapshot(RecordingRowListener.TIMEOUT, listener)).isTrue();
      for (int index = 0; index < 200; index++) {
        String transaction = drawTransaction(random);
        primary.executeSql(transaction);

        assertThat(
                follower
                    .getFeed()
                    .readToHead(follower.readStatus(), RecordingRowListener.TIMEOUT, listener))
            .isTrue();
        assertThat(
                new TreeMap<>(listener.rows)
                    .values().stream()
                        .map(RecordingRowListener.Version::document)
                        .collect(Collectors.joining()))
            .as(transaction)
            .isEqualTo(
                primary.queryText(
                    "SELECT coalesce(string_agg(row_to_json(t)::text, '' ORDER BY id), '') FROM t"));
        assertThat(follower.createState().rowCount())
            .as(transaction)
            .isEqualTo(listener.rows.size());
      }
    }
  }

  /** Its last statement removes the rows that would share a key at the commit. */
  private static String drawTransaction(Random random) {
    List<String> statements = new ArrayList<>();
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      String template =
          switch (random.nextInt(6)) {
            case 0, 1 -> "INSERT INTO t VALUES (%1$d, %3$d)";
            case 2 -> "DELETE FROM t WHERE id = %1$d";
            case 3 -> "UPDATE t SET id = (id + %1$d) %% 8 WHERE id >= %2$d";
            case 4 -> "UPDATE t SET id = %2$d WHERE id = %1$d";
            default -> "UPDATE t SET id = %2$d, a = %3$d WHERE id = %1$d";
          };
      statements.add(template.formatted(random.nextInt(8), random.nextInt(8), random.nextInt(3)));
    }
    statements.add("DELETE FROM t WHERE ctid NOT IN (SELECT max(ctid) FROM t GROUP BY id)");
    return String.join("; ", statements);
  }
}
