package dev.catchup.connector.postgresql;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.postgresql.integrity.IntegrityScrub;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.spi.ScrubCoverage;
import dev.catchup.spi.ScrubCoverage.Check;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Damages what a scan of a copy's rows does not read, with the role and the SQL of the manual. */
class ScrubCoverageTest extends PipelineTestBase {
  private static final int STEP_BYTE_COUNT = 64 << 10;

  @BeforeEach
  void createRole() throws SQLException {
    copy.executeSql(
        "CREATE ROLE catchup LOGIN REPLICATION; GRANT SELECT ON t TO catchup", INSERT_ROWS);
  }

  @AfterEach
  void dropRole() throws SQLException {
    copy.executeSql(
        "DROP EXTENSION IF EXISTS amcheck, citext, pageinspect CASCADE; DROP OWNED BY catchup; DROP ROLE catchup");
  }

  @Test
  void findsDamagedFileWhosePageIsCached() throws Exception {
    grantChecks();
    replicateCommand("UPDATE t SET a = 'marker' WHERE id = 1");
    startAuditAsRole();
    cluster.waitForVerdict(VIEW, verdict -> verdict.path("pages_checked").asBoolean(false));

    flipBitOfMarker("t");

    assertThat(waitForDamage()).contains("page 0 in the file of t fails its checksum");
    copy.executeSql("VACUUM FULL t");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);
  }

  @Test
  void findsRowThatAnIndexLacks() throws Exception {
    grantChecks();
    primary.executeSql("INSERT INTO t VALUES (10)");
    insertWithoutIndexEntry("INSERT INTO t VALUES (10)");
    startAuditAsRole();

    assertThat(waitForDamage()).contains("REINDEX INDEX CONCURRENTLY t_pkey");

    // The rows are still audited.
    copy.executeSql("UPDATE t SET a = 'wrong' WHERE id = 1");
    cluster.waitForFindings(VIEW, "corrupt:1");
    copy.executeSql("UPDATE t SET a = 'ab' WHERE id = 1", "REINDEX INDEX CONCURRENTLY t_pkey");
    assertThat(cluster.waitUntilVerified(VIEW, primary).path("indexes_checked").asBoolean())
        .isTrue();
  }

  @Test
  void findsRowThatAnIndexLacksWithoutGrants() throws Exception {
    insertWithoutIndexEntry("INSERT INTO t VALUES (10)");
    try (IntegrityScrub scrub = openScrub()) {
      runPass(scrub);
      assertThat(scrub.findDamage("t").orElse("")).contains("REINDEX INDEX CONCURRENTLY t_pkey");
      copy.executeSql("REINDEX INDEX CONCURRENTLY t_pkey");
      runPass(scrub);
      assertThat(scrub.findDamage("t")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"(a)", "(a DESC, id) INCLUDE (b)", "USING hash (a)"})
  void reachesLastRowOfSecondaryIndexWithoutGrants(String definition) throws Exception {
    copy.executeSql(
        "CREATE INDEX t_a ON t " + definition,
        "INSERT INTO t SELECT i, CASE i % 3 WHEN 0 THEN 'frequent' WHEN 1 THEN (i / 9)::text END"
            + " FROM generate_series(100, 50000) i",
        "UPDATE t SET b = 'moved' WHERE id % 100 = 0");
    try (IntegrityScrub scrub = openScrub()) {
      for (int pass = 0; pass < 8; pass++) {
        runPass(scrub);
        assertThat(scrub.findDamage("t")).isEmpty();
      }
      String setReady = "UPDATE pg_index SET indisready = %b WHERE indexrelid = 't_a'::regclass";
      copy.executeSql(
          setReady.formatted(false), "INSERT INTO t VALUES (10, '20')", setReady.formatted(true));

      for (int pass = 0; pass < 50 && scrub.findDamage("t").isEmpty(); pass++) {
        runPass(scrub);
      }
      assertThat(scrub.findDamage("t").orElse("")).contains("the index t_a misses a row");
      copy.executeSql("DROP INDEX t_a");
      runPass(scrub);
      assertThat(scrub.findDamage("t")).isEmpty();
    }
  }

  @Test
  void keepsMissOfIndexAcrossRestartOfAgent() throws Exception {
    // The first pass of a new rotation ends before the last page.
    replicateCommand("INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(100, 2100) i");
    copy.executeSql("VACUUM t");
    String insert = "INSERT INTO t VALUES (10, repeat('x', 1500))";
    primary.executeSql(insert);
    insertWithoutIndexEntry(insert);
    startAuditAsRole();
    waitForDamage();

    cluster.stopAgent("agent");
    Instant restartTime = Instant.now();
    cluster.startAgent("agent");

    JsonNode verdict =
        cluster.waitForVerdict(
            VIEW,
            each ->
                each.hasNonNull("storage_checked_at")
                    && Instant.parse(each.path("storage_checked_at").asString())
                        .isAfter(restartTime)
                    && (each.path("status").asString().equals("CAUGHT_UP")
                        || each.path("reason").asString("").equals("copy_unreadable")));
    assertThat(verdict.path("reason").asString("")).isEqualTo("copy_unreadable");
  }

  @Test
  void acceptsIndexOfTypeWithItsOwnEquality() throws Exception {
    copy.executeSql(
        "CREATE EXTENSION IF NOT EXISTS citext; ALTER TABLE t ADD c citext; CREATE INDEX ON t (a, c)",
        "INSERT INTO t (id, a, c) VALUES (10, 'x', 'A'), (11, 'x', 'a')");
    try (IntegrityScrub scrub = openScrub()) {
      runPass(scrub);
      assertThat(scrub.findDamage("t")).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(value = "L19", withExceptions = AssertionError.class)
  void findsRowThatAnIndexOnUserFunctionLacksWithoutGrants() throws Exception {
    String setReady = "UPDATE pg_index SET indisready = %b WHERE indexrelid = 't_a'::regclass";
    copy.executeSql(
        "CREATE OR REPLACE FUNCTION fold_case(text) RETURNS text IMMUTABLE RETURN lower($1)",
        "CREATE INDEX t_a ON t (fold_case(a))",
        setReady.formatted(false),
        "INSERT INTO t VALUES (10, 'A')",
        setReady.formatted(true));
    try (IntegrityScrub scrub = openScrub()) {
      runPass(scrub);
      assertThat(scrub.findDamage("t")).isPresent();
    }
  }

  @Test
  void statesInTheVerdictWhatIsChecked() throws Exception {
    Instant startTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    startAuditAsRole();
    JsonNode verdict = cluster.waitForVerdict(VIEW, each -> each.has("pages_checked"));
    assertThat(verdict.path("pages_checked").asBoolean()).isFalse();
    assertThat(verdict.path("indexes_checked").asBoolean()).isFalse();
    assertThat(verdict.path("unchecked_detail").asString())
        .contains("catchup_list_damaged_pages", "bt_index_check");

    grantChecks();

    verdict =
        cluster.waitForVerdict(
            VIEW,
            each ->
                each.path("indexes_checked").asBoolean() && each.path("pages_checked").asBoolean());
    assertThat(verdict.has("unchecked_detail")).isFalse();
    assertThat(cluster.waitUntilVerified(VIEW, primary).path("source_scrub_period_seconds").asInt())
        .isEqualTo(40);
    assertThat(Instant.parse(verdict.path("source_scrubbed_at").asString()))
        .isBetween(startTime, Instant.now());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'t_a_idx'::regclass", "(SELECT reltoastrelid FROM pg_class WHERE relname = 't')"})
  void findsDamagedPageOfIndexOrToastTable(String relation) throws Exception {
    grantChecks();
    copy.executeSql(
        "CREATE INDEX ON t (a); INSERT INTO t VALUES (10, 'marker', repeat('marker', 9000))");
    flipBitOfMarker(copy.queryText("SELECT %s::regclass".formatted(relation)));

    try (IntegrityScrub scrub = openScrub()) {
      runPass(scrub);
      assertThat(scrub.findDamage("t")).get().asString().contains("fails its checksum");
    }
  }

  @Test
  void chargesEveryReadInStepsAndFindsNoDamageUnderWrites() throws Exception {
    grantChecks();
    copy.executeSql("INSERT INTO t SELECT i, repeat('x', 500) FROM generate_series(10, 5000) i");
    long fileByteCount =
        copy.queryLong("SELECT pg_relation_size('t') + pg_relation_size('t_pkey')");
    FutureTask<Void> writer =
        new FutureTask<>(
            () -> {
              for (int round = 0; round < 10; round++) {
                copy.executeSql("UPDATE t SET b = random()", "CHECKPOINT", "VACUUM t");
              }
              return null;
            });
    Thread.ofPlatform().start(writer);

    try (IntegrityScrub scrub = openScrub()) {
      do {
        List<Long> byteCounts = runPass(scrub);
        assertThat(scrub.findDamage("t")).isEmpty();
        assertThat(byteCounts).allMatch(byteCount -> byteCount <= STEP_BYTE_COUNT);
        assertThat(byteCounts.stream().mapToLong(Long::longValue).sum())
            .isGreaterThanOrEqualTo(2 * fileByteCount);
      } while (!writer.isDone());
    }
    writer.get();
  }

  @Test
  void checksBtreesBesideAnIndexOfAnotherTypeButStatesThatIndexesAreUnchecked() throws Exception {
    grantChecks();
    copy.executeSql("CREATE INDEX ON t USING hash (a)");
    insertWithoutIndexEntry("INSERT INTO t VALUES (10)");

    try (IntegrityScrub scrub = openScrub()) {
      runPass(scrub);
      assertThat(scrub.findDamage("t")).get().asString().contains("t_pkey");
      assertThat(scrub.getCoverage())
          .isEqualTo(
              new ScrubCoverage(
                  Check.CHECKED,
                  Check.UNCHECKED,
                  "only B-tree indexes are checked, and t_a_idx is a hash index"));
    }
  }

  @Test
  void ignoresPageFunctionOfAnOrdinaryRole() throws Exception {
    grantChecks();
    copy.executeSql("ALTER FUNCTION catchup_list_damaged_pages OWNER TO catchup");

    try (IntegrityScrub scrub = openScrub()) {
      runPass(scrub);
      assertThat(scrub.getCoverage().pages()).isEqualTo(Check.UNCHECKED);
    }
  }

  private static void grantChecks() throws Exception {
    String manual =
        Files.readString(
            Path.of(System.getProperty("catchup.home"), "docs/connectors/postgresql.md"));
    int start = manual.indexOf("CREATE EXTENSION IF NOT EXISTS amcheck");
    copy.runScript(manual.substring(start, manual.indexOf("```", start)));
  }

  private static void insertWithoutIndexEntry(String command) throws SQLException {
    String setReady = "UPDATE pg_index SET indisready = %b WHERE indrelid = 't'::regclass";
    copy.executeSql(setReady.formatted(false), command, setReady.formatted(true));
    try (Connection connection = copy.openConnection()) {
      connection.createStatement().execute("SET enable_seqscan = off");
      assertThat(connection.createStatement().executeQuery("SELECT FROM t WHERE id = 10").next())
          .isFalse();
    }
  }

  /** Changes the file in place, after the last write that the server could make to the page. */
  private static void flipBitOfMarker(String relation) throws Exception {
    copy.executeSql("VACUUM FREEZE t", "CHECKPOINT");
    Path file =
        copy.getDataDirectory()
            .resolve(copy.queryText("SELECT pg_relation_filepath('%s')".formatted(relation)));
    byte[] pages = Files.readAllBytes(file);
    pages[new String(pages, ISO_8859_1).indexOf("marker")] ^= 1;
    Files.write(file, pages, StandardOpenOption.WRITE);
  }

  private void startAuditAsRole() throws Exception {
    cluster =
        new TestCluster(
            directory,
            """
            source: {connector: postgresql, options: {url: '%s', table: t}}
            views: {%s: {gap_timeout: 2s, scrub_period: 4s}}
            agents:
            - name: agent
              address: 127.0.0.1:%3$d
              source: true
              copies: [{view: %2$s, connector: postgresql, options: {url: '%4$s', table: t}}]
            """
                .formatted(primary.getUrl(), VIEW, findFreePort(), formatRoleUrl()));
  }

  private String waitForDamage() {
    return cluster
        .waitForVerdict(
            VIEW, verdict -> verdict.path("reason").asString("").equals("copy_unreadable"))
        .path("reason_detail")
        .asString();
  }

  private static String formatRoleUrl() {
    return copy.getUrl().replace("user=postgres", "user=catchup");
  }

  private static IntegrityScrub openScrub() {
    Database database = new Database(new MapOptions(Map.of("url", formatRoleUrl())), "any");
    return new IntegrityScrub(database::openConnection);
  }

  /** Returns the bytes of each step. */
  private static List<Long> runPass(IntegrityScrub scrub) throws Exception {
    List<Long> byteCounts = new ArrayList<>();
    scrub.beginPass(List.of("t"));
    while (scrub.findCurrentTable().isPresent()) {
      byteCounts.add(scrub.runStep(STEP_BYTE_COUNT));
    }
    return byteCounts;
  }
}
