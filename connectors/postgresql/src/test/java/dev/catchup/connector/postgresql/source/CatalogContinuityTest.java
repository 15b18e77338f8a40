package dev.catchup.connector.postgresql.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.postgresql.PostgresConnector;
import dev.catchup.connector.postgresql.TestServer;
import dev.catchup.connector.postgresql.TestSources;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CurrentRecordLookup;
import dev.catchup.spi.source.HeadCondition;
import dev.catchup.spi.source.SourceEntry;
import dev.catchup.spi.source.SourceReader;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks which catalog changes make a source's reader read its table again. */
class CatalogContinuityTest {
  private static final String PARTITIONED =
      "CREATE TABLE t (id int PRIMARY KEY, v text) PARTITION BY LIST (id);"
          + " CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t DEFAULT;"
          + " INSERT INTO t VALUES (1, 'a'), (2, 'a');";

  private static TestServer server;

  private final SourceRecorder sink = new SourceRecorder();

  @BeforeAll
  static void startServer() throws Exception {
    server = TestServer.startPrimary();
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.close();
  }

  static List<Arguments> listUnloggedChanges() {
    String plain = "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a');";
    return List.of(
        Arguments.of(
            PARTITIONED + "CREATE PUBLICATION p FOR TABLE t",
            "ALTER TABLE t DETACH PARTITION t1; UPDATE t1 SET v = 'new'; ALTER TABLE t ATTACH PARTITION t1 FOR VALUES IN (1)"),
        Arguments.of(
            plain + "CREATE PUBLICATION p FOR TABLES IN SCHEMA public",
            "CREATE SCHEMA other; ALTER TABLE t SET SCHEMA other; UPDATE other.t SET v = 'new'; ALTER TABLE other.t SET SCHEMA public"),
        Arguments.of(
            plain
                + "ALTER TABLE t ADD g text GENERATED ALWAYS AS ('new') STORED; CREATE PUBLICATION p FOR TABLE t",
            "ALTER TABLE t ALTER g DROP EXPRESSION"),
        Arguments.of(
            PARTITIONED
                + "CREATE TABLE top (LIKE t INCLUDING ALL) PARTITION BY LIST (id);"
                + " ALTER TABLE top ATTACH PARTITION t DEFAULT; CREATE PUBLICATION p FOR TABLE top",
            "ALTER TABLE top DETACH PARTITION t; UPDATE t SET v = 'new'; ALTER TABLE top ATTACH PARTITION t DEFAULT"));
  }

  @ParameterizedTest
  @MethodSource("listUnloggedChanges")
  void statesNoHeadBeforeItHasTheChangedRows(String definition, String change) throws Exception {
    try (SourceReader reader = openReader(definition)) {
      sink.readToHead(reader, 0);
      server.executeSql(change);

      assertThat(sink.readToHead(reader, 0).entries).asString().contains("\"new\"");
    }
  }

  @Test
  void readsNoRowAfterRoutineDdl() throws Exception {
    try (SourceReader reader = openReader(PARTITIONED + "CREATE PUBLICATION p FOR TABLE t");
        Connection locker = server.openConnection()) {
      SourceRecorder.ShardState history = sink.readToHead(reader, 0);
      server.executeSql(
          "CREATE INDEX ON t (v); GRANT SELECT ON t TO PUBLIC; COMMENT ON TABLE t IS 'x'",
          "ALTER TABLE t ADD c int DEFAULT 1, ADD d int, ADD CHECK (id > 0), ALTER v SET NOT NULL, ALTER v SET DEFAULT 'x', ALTER v SET STATISTICS 5",
          "ALTER TABLE t DROP d; ALTER TABLE t1 SET (fillfactor = 50), REPLICA IDENTITY FULL",
          "CREATE TABLE t3 PARTITION OF t FOR VALUES IN (3); ALTER TABLE t2 RENAME TO other",
          "VACUUM (FREEZE, ANALYZE)");
      // A verification would wait for this lock.
      locker.createStatement().execute("BEGIN; LOCK TABLE t1");

      assertThat(sink.readToHead(reader, 0)).isSameAs(history);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | TRUNCATE t1
          false | DROP TABLE t1
          """)
  void givesPositionToRowsThatWereRemovedWithoutMessageAndInsertedAgain(
      boolean isViaRoot, String removal) throws Exception {
    try (SourceReader reader =
        openReader(
            PARTITIONED
                + "CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root = %s)"
                    .formatted(isViaRoot))) {
      sink.readToHead(reader, 0);
      server.executeSql(removal, "INSERT INTO t VALUES (1, 'a')");

      assertThat(sink.readToHead(reader, 0).headConditions)
          .anyMatch(
              condition ->
                  condition instanceof HeadCondition.UnloggedChanges changes
                      && changes
                          .positionsByMember()
                          .containsKey(HeadCondition.UnloggedChanges.ALL_MEMBERS));
    }
  }

  @Test
  void statesNewCollation() throws Exception {
    try (SourceReader reader = openReader(PARTITIONED + "CREATE PUBLICATION p FOR TABLE t")) {
      sink.readToHead(reader, 0);
      server.executeSql(
          "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
          "ALTER TABLE t ALTER v TYPE text COLLATE caseless");

      assertThat(sink.readToHead(reader, 0).schema.members()).asString().contains("caseless");
    }
  }

  @Test
  void givesLookedUpRowAPositionThatCoversAnAsynchronousCommit() throws Exception {
    openReader(PARTITIONED + "CREATE PUBLICATION p FOR TABLE t").close();
    long earlierPosition = server.queryLong("SELECT pg_current_wal_insert_lsn() - '0/0'");
    server.executeSql("SET synchronous_commit = off", "UPDATE t SET v = 'new'");

    try (CurrentRecordLookup.Reader reader =
        TestSources.configureSource(server.getUrl()).openRecordReader()) {
      SourceEntry row = reader.readRecords(ShardId.of(0), List.of("1".getBytes(UTF_8))).getFirst();

      assertThat(row.document()).asString(UTF_8).contains("new");
      assertThat(row.position()).isGreaterThan(earlierPosition);
    }
  }

  @Test
  void looksUpRowWithTheColumnsThatItHasAfterDdl() throws Exception {
    openReader(PARTITIONED + "CREATE PUBLICATION p FOR TABLE t").close();
    List<byte[]> keys = List.of("1".getBytes(UTF_8));

    try (CurrentRecordLookup.Reader reader =
        TestSources.configureSource(server.getUrl()).openRecordReader()) {
      reader.readRecords(ShardId.of(0), keys);
      server.executeSql("ALTER TABLE t ADD w text; UPDATE t SET w = 'added'");

      assertThat(reader.readRecords(ShardId.of(0), keys).getFirst().document())
          .asString(UTF_8)
          .contains("added");
    }
  }

  /** A temporary view stands for the catalog of PostgreSQL 19. */
  @Test
  void refusesPublicationOfAllTablesThatExcludesTheTable() throws Exception {
    openReader(PARTITIONED + "CREATE PUBLICATION p FOR ALL TABLES").close();
    try (Connection connection = server.openConnection()) {
      connection
          .createStatement()
          .execute(
              "CREATE TEMPORARY VIEW pg_publication_rel AS SELECT oid, oid AS prpubid, 't'::regclass::oid AS prrelid,"
                  + " NULL::text AS prqual, NULL::int2vector AS prattrs, true AS prexcept FROM pg_publication");

      assertThatIOException()
          .isThrownBy(() -> SchemaReader.readSchema(connection, "t", ""))
          .withMessageContaining("no publication has");
    }
  }

  private static SourceReader openReader(String definition) throws Exception {
    server.executeSql(
        "DROP PUBLICATION IF EXISTS p; DROP SCHEMA public CASCADE; CREATE SCHEMA public",
        definition);
    return new PostgresConnector()
        .configure(
            new MapOptions(
                Map.of("url", server.getUrl(), "table", "t", "scrub_period", Duration.ofHours(1))),
            1)
        .openReader("agent", Set.of(ShardId.of(0)), Map.of());
  }
}
