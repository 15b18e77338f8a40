package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CommitTimeTest extends SourceTestBase {
  @AfterEach
  void resetClock() throws IOException {
    server.executeSql("SET GLOBAL init_connect = ''");
  }

  /** The sessions only claim a later time, so the converted commit time is as much earlier. */
  @Test
  void convertsCommitTimeOfServerWhoseClockIsAhead() throws IOException {
    server.executeSql(
        "CREATE TABLE t (id int PRIMARY KEY)",
        "SET GLOBAL init_connect = 'SET timestamp = UNIX_TIMESTAMP() + 3600'");
    readToHead();
    long expectedMillis = System.currentTimeMillis() - Duration.ofHours(1).toMillis();

    server.executeSql("INSERT INTO t VALUES (1)");

    assertThat(readToHead().lastCommitTimeMillis)
        .isCloseTo(expectedMillis, within(Duration.ofMinutes(5).toMillis()));
  }
}
