package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.ResumableScrub;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The scrub's lookups through the secondary indexes of a copy. */
class SecondaryIndexTest {
  private static final String NUMBERS =
      "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 99)";

  private TableCopyFixture fixture;
  private CopyFollower follower;

  @BeforeEach
  void createFixture() throws Exception {
    fixture = new TableCopyFixture();
    openFollower();
  }

  private void openFollower() throws Exception {
    follower =
        new CopyFollower(
            fixture.configureCopy(List.of()),
            Set.of(0),
            Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1));
    follower.setUnavailableShardConsumer(_ -> {});
  }

  @AfterEach
  void closeFixture() throws IOException {
    follower.close();
    fixture.close();
  }

  /** The imported file has an index of column b, which differs from a only in the last row. */
  @Test
  void findsRowThatIndexLacksUntilTableIsRebuilt() throws Exception {
    String definition = "(k int PRIMARY KEY, position bigint, a int, b int, KEY i (%s))";
    fixture.server.executeSql(
        "DROP TABLE t_0, t_1",
        "CREATE TABLE t_0 " + definition.formatted("a"),
        "CREATE TABLE t_1 " + definition.formatted("b"),
        "INSERT INTO t_1 %s SELECT x.i * 100 + y.i, 1, NULLIF(x.i % 2, 0), NULLIF(x.i % 2, 0) FROM n x, n y"
            .replace("%s", NUMBERS),
        "UPDATE t_1 SET a = 7 WHERE k = 9999",
        "ALTER TABLE t_0 DISCARD TABLESPACE",
        "FLUSH TABLES t_1 FOR EXPORT");
    Path directory = Path.of(fixture.server.queryText("SELECT @@datadir"), "app");
    Files.copy(directory.resolve("t_1.ibd"), directory.resolve("t_0.ibd"));
    fixture.server.executeSql("UNLOCK TABLES", "ALTER TABLE t_0 IMPORT TABLESPACE");
    assertThat(fixture.server.queryText("SELECT count(*) FROM t_0 WHERE a = 7")).isEqualTo("0");
    follower.readUntil(() -> assertThat(follower.getRecorder().getRows(0)).hasSize(10_000));

    assertThat(scrubAndFindDamage()).as("after the first 8,192 rows").isEmpty();
    follower.readUntil(
        () ->
            assertThat(scrubAndFindDamage().orElse(""))
                .contains("the index i misses a row of app.t_0"));
    assertThat(scrubAndFindDamage()).isPresent();

    String progress = ((ResumableScrub) follower.getReader()).getScrubProgress();
    follower.close();
    openFollower();
    ((ResumableScrub) follower.getReader()).restoreScrubProgress(progress);
    follower.readUntil(() -> assertThat(follower.getRecorder().getRows(0)).hasSize(10_000));
    assertThat(scrubAndFindDamage()).as("after a restart").isPresent();

    fixture.server.executeSql("ALTER TABLE t_0 FORCE");
    follower.readUntil(() -> assertThat(scrubAndFindDamage()).isEmpty());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          float                     | a         | 0.1
          decimal(20, 5)            | a DESC, k | -1.5
          text                      | a(2)      | 'Äb😀 '
          char(5) CHARSET latin1    | a         | 'é '
          varbinary(5)              | a         | x'00ff20'
          enum('x', 'y')            | a         | 'invalid'
          set('x', 'y')             | a         | 'x,y'
          bit(64)                   | a         | 18446744073709551615
          date                      | a         | '0000-00-00'
          datetime(6)               | a         | '2020-02-00 01:02:03.456'
          timestamp(3)              | a         | 0
          time(2)                   | a         | '-838:59:59'
          year                      | a         | 0
          int AS (length(k)) VIRTUAL | a        | DEFAULT
          """)
  void acceptsIntactIndex(String type, String keyParts, String value) throws Exception {
    fixture.server.executeSql(
        "ALTER TABLE t_0 ADD a %s".formatted(type),
        "ALTER TABLE t_0 ADD KEY i (%s)".formatted(keyParts),
        "INSERT IGNORE INTO t_0 VALUES ('a', 1, '', %1$s), ('B', 1, '', %1$s), ('c', 1, '', DEFAULT)"
            .formatted(value));
    follower.readUntil(() -> assertThat(follower.getRecorder().getRows(0)).hasSize(3));

    assertThat(scrubAndFindDamage()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"date(Stamp)", "date(from_unixtime(seconds))", "day + INTERVAL 1 DAY"})
  void acceptsIndexThatWasWrittenInAnotherTimeZone(String expression) throws Exception {
    fixture.server.executeSql(
        "ALTER TABLE t_0 ADD stamp timestamp, ADD seconds int, ADD day date AS (date(stamp))",
        "ALTER TABLE t_0 ADD a date AS (%s)".formatted(expression),
        "ALTER TABLE t_0 ADD KEY i (a)",
        "SET time_zone = '+02:00'",
        "INSERT INTO t_0 VALUES ('a', 1, '', '2027-01-02 00:30:00', 84600, DEFAULT, DEFAULT)",
        "SET time_zone = '+00:00'");
    follower.readUntil(() -> assertThat(follower.getRecorder().getRows(0)).hasSize(1));

    assertThat(scrubAndFindDamage()).isEmpty();
  }

  private Optional<String> scrubAndFindDamage() throws IOException {
    follower.completeScrubPass();
    follower.readChanges();
    return follower
        .getStatus(0)
        .findCondition(CopyCondition.StorageDamaged.class)
        .map(CopyCondition.StorageDamaged::detail);
  }
}
