package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.copy.Scrub;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The scrub of a copy with several tables. */
class MysqlCopyScrubTest {
  private TableCopyFixture fixture;
  private CopyFollower follower;

  @BeforeEach
  void readTables() throws Exception {
    fixture = new TableCopyFixture();
    fixture.server.executeSql(
        "INSERT INTO t_0 VALUES ('a', 1, 'title')", "INSERT INTO t_1 VALUES ('a', 1, 'title')");
    follower =
        new CopyFollower(
            fixture.configureCopy(List.of()),
            Set.of(0, 1),
            Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1));
    follower.readUntil(() -> assertThat(follower.getRecorder().getRows(1)).hasSize(1));
  }

  @AfterEach
  void closeFollower() throws IOException {
    follower.close();
    fixture.close();
  }

  @Test
  void endsPassWhoseStepsEndWithTheirTables() throws IOException {
    boolean isComplete = false;
    for (int step = 0; step < 20 && !isComplete; step++) {
      isComplete = follower.getCapability(Scrub.class).scrubStorage(1).isPassComplete();
      follower.readChanges();
    }

    assertThat(isComplete).isTrue();
  }

  @Test
  void scrubsOtherTablesWhileOneIsLocked() throws IOException {
    follower.setUnavailableShardConsumer(_ -> {});
    fixture.server.executeUnlogged("DELETE FROM t_1");
    try (Session locker = fixture.server.openSession()) {
      locker.queryRows("LOCK TABLES app.t_0 WRITE");

      follower.completeScrubPass();

      follower.readUntil(
          () -> {
            assertThat(follower.getRecorder().getRows(1)).isEmpty();
            assertThat(follower.getStatus(1).problem()).isNull();
          });
      assertThat(follower.getStatus(0).problem().detail()).contains("its scrub failed");
    }

    follower.readUntil(
        () -> {
          follower.completeScrubPass();
          assertThat(follower.getStatus(0).problem()).isNull();
        });
  }

  @Test
  void sendsTwoQueriesForEachUnchangedSmallTable() throws IOException {
    long startCount = countQueries();

    follower.completeScrubPass();

    assertThat(countQueries() - startCount).isEqualTo(4);
  }

  @Test
  void findsColumnThatWasAddedWithoutTheBinlog() throws IOException {
    follower.setUnavailableShardConsumer(_ -> {});
    Object rows = List.copyOf(follower.getRecorder().getRows(1));
    fixture.server.executeUnlogged("ALTER TABLE t_1 ADD extra int DEFAULT 7");

    follower.completeScrubPass();

    follower.readUntil(
        () -> assertThat(follower.getRecorder().getRows(1)).hasSize(1).isNotEqualTo(rows));
  }

  private long countQueries() throws IOException {
    return Long.parseLong(
        fixture.server.queryText(
            "SELECT SUM(COUNT_STAR) FROM performance_schema.events_statements_summary_by_user_by_event_name"
                + " WHERE USER = 'catchup' AND EVENT_NAME LIKE 'statement/sql/%'"));
  }
}
