package dev.catchup.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.kafka.TestAuditor;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

/** Pipelines with the settings and tables of the reports in public-reports-replication.md. */
abstract class ReportedSinkCases extends DebeziumPipelineBase {
  @Test
  void auditsSinkOfSeveralPartitions() throws Exception {
    name = "partitioned";
    partitionCount = 3;
    postgres.executeSql(
        "CREATE TABLE partitioned (id int PRIMARY KEY, title text)",
        "CREATE TABLE partitioned_sink (LIKE partitioned INCLUDING ALL)",
        "INSERT INTO partitioned SELECT i, 'a' FROM generate_series(1, 60) i");
    try (TestAuditor auditor = startPipeline("", "", "")) {
      postgres.executeSql(
          "UPDATE partitioned SET title = 'b' WHERE id <= 20",
          "DELETE FROM partitioned WHERE id > 50");
      waitUntilCaughtUp(auditor);
      auditor.assertNoFinding("sink", Duration.ZERO);

      postgres.executeSql("DELETE FROM partitioned_sink WHERE id = 7");

      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(
                          auditor
                              .fetchJson("findings")
                              .path("findings")
                              .findValuesAsString("first_key"))
                      .containsExactly("7"));
    }
  }

  @Test
  void ignoresOwnColumnsAndComparesAddedColumnAlsoAfterRestart() throws Exception {
    name = "added";
    postgres.executeSql(
        "CREATE TABLE added (id int PRIMARY KEY, a text)",
        "CREATE TABLE added_sink (LIKE added INCLUDING ALL, updated_at timestamptz DEFAULT now())",
        "INSERT INTO added VALUES (1, 'a'), (2, 'b')");
    try (TestAuditor auditor = startPipeline("", "", "")) {
      String addColumn = "ALTER TABLE %s ADD state text NOT NULL DEFAULT 'new'";
      postgres.executeSql(addColumn.formatted("added_sink"), "INSERT INTO added VALUES (3)");
      waitUntilCaughtUp(auditor);
      postgres.executeSql(
          addColumn.formatted("added"),
          "INSERT INTO added VALUES (4, 'd', 'new'), (5, 'e', 'old')");
      waitUntilCaughtUp(auditor);
      auditor.stopAgent();
      auditor.startAgent();
      postgres.executeSql("INSERT INTO added VALUES (6)");
      waitUntilCaughtUp(auditor);
      auditor.assertNoFinding("sink", Duration.ZERO);

      postgres.executeSql("UPDATE added_sink SET state = 'new' WHERE id = 5");
      auditor.waitForFinding("sink", "corrupt", "5");
    }
  }

  @Test
  void ignoresOwnColumnsInSinkOfJsonTopicWithOptionalMembers() throws Exception {
    name = "plain";
    postgres.executeSql(
        "CREATE TABLE plain_sink (id text PRIMARY KEY, a text, b jsonb, note text)",
        "INSERT INTO plain_sink VALUES ('1', 'x', NULL, 'own'), ('2', NULL, '{\"c\": 1}', NULL)");
    try (var producer = createProducer();
        TestAuditor auditor = startAuditor("json", "")) {
      producer.send(new ProducerRecord<>(getTopic(), "1", "{\"id\": \"1\", \"a\": \"x\"}")).get();
      producer
          .send(new ProducerRecord<>(getTopic(), "2", "{\"b\": {\"c\": 1}, \"id\": \"2\"}"))
          .get();
      commitOffset(2);
      waitUntilVerified(auditor);
      auditor.stopAgent();
      auditor.startAgent();
      postgres.executeSql(
          "ALTER TABLE plain_sink ADD updated_at timestamptz DEFAULT now()",
          "INSERT INTO plain_sink VALUES ('3')");
      producer.send(new ProducerRecord<>(getTopic(), "3", "{\"id\": \"3\"}")).get();
      commitOffset(3);
      waitUntilVerified(auditor);
      auditor.assertNoFinding("sink", Duration.ZERO);

      postgres.executeSql("UPDATE plain_sink SET b = '2' WHERE id = '1'");
      auditor.waitForFinding("sink", "corrupt", "1");
    }
  }

  @Test
  void namesColumnWhoseValueNoEventStates() throws Exception {
    name = "unstated";
    postgres.executeSql(
        "CREATE TABLE unstated (id int PRIMARY KEY, a text)",
        "CREATE TABLE unstated_sink (LIKE unstated INCLUDING ALL)",
        "INSERT INTO unstated VALUES (1, 'a')");
    try (TestAuditor auditor = startPipeline("", "", "")) {
      postgres.executeSql(
          "ALTER TABLE unstated_sink ADD b int",
          "ALTER TABLE unstated ADD b int; ALTER TABLE unstated ALTER b SET DEFAULT 11",
          "INSERT INTO unstated VALUES (2, 'b')");
      auditor.waitForUnknown("sink", "predates the columns [b]");
      postgres.executeSql("UPDATE unstated SET b = 11 WHERE id = 1");
      waitUntilCaughtUp(auditor);

      String addColumn = "ALTER TABLE %s ADD c timestamptz NOT NULL DEFAULT now()";
      postgres.executeSql(
          addColumn.formatted("unstated_sink"),
          addColumn.formatted("unstated"),
          "INSERT INTO unstated VALUES (3, 'c')");
      auditor.waitForUnknown("sink", "added column 'c'");

      postgres.executeSql("ALTER TABLE unstated DROP a", "UPDATE unstated SET b = 12 WHERE id = 1");
      auditor.waitForUnknown("sink", "column 'a', which the source's latest events lack");
      auditor.assertNoFinding("sink", Duration.ZERO);
    }
    try (TestAuditor auditor = startAuditor("excluded_columns: [a, c],")) {
      waitUntilCaughtUp(auditor);
    }
  }

  @Test
  void auditsRenamedColumnOnceFieldReadsBothNames() throws Exception {
    name = "renamed";
    postgres.executeSql(
        "CREATE TABLE renamed_sink (id int PRIMARY KEY, title text)",
        "INSERT INTO renamed_sink VALUES (1, 'a'), (2, 'a')");
    String event = "{\"op\": \"c\", \"after\": {\"id\": %d, \"%s\": \"a\"}}";
    try (var producer = createProducer()) {
      producer
          .send(new ProducerRecord<>(getTopic(), "{\"id\": 1}", event.formatted(1, "title")))
          .get();
      producer
          .send(new ProducerRecord<>(getTopic(), "{\"id\": 2}", event.formatted(2, "heading")))
          .get();
    }
    commitOffset(2);
    String projection = "projection: {fields: {title: {type: string, %s}}},";
    for (String column : List.of("title", "heading")) {
      try (TestAuditor auditor =
          startAuditor("debezium", "", projection.formatted("from: " + column))) {
        auditor.waitForUnknown("sink", "has(doc.%s) ? doc.%1$s : ".formatted(column));
      }
    }
    String expression = "expression: 'has(doc.heading) ? doc.heading : doc.title'";
    try (TestAuditor auditor = startAuditor("debezium", "", projection.formatted(expression))) {
      waitUntilVerified(auditor);
      auditor.assertNoFinding("sink", Duration.ZERO);
      postgres.executeSql("UPDATE renamed_sink SET title = NULL WHERE id = 1");
      auditor.waitForFinding("sink", "corrupt", "1");
    }
  }

  @Test
  void namesDroppedColumnOfOptionalField() throws Exception {
    name = "replaced";
    postgres.executeSql(
        "CREATE TABLE replaced_sink (id int PRIMARY KEY, legacy text, note text)",
        "INSERT INTO replaced_sink VALUES (1, 'a', 'a')");
    writeEvents("legacy", "note");
    String projection =
        "projection: {fields: {legacy: %1$s, note: %1$s}},"
            .formatted("{type: string, optional: true}");
    try (TestAuditor auditor = startAuditor("debezium", "", projection)) {
      auditor.waitForUnknown("sink", "column 'legacy', which the source's latest events lack");
    }
  }

  @Test
  void auditsNewNameOnlyWhileNoRowAtWatermarkPredatesRename() throws Exception {
    name = "rewritten";
    postgres.executeSql(
        "CREATE TABLE rewritten_sink (id int PRIMARY KEY, heading text)",
        "INSERT INTO rewritten_sink VALUES (1, 'a')");
    writeEvents("title", "heading");
    try (TestAuditor auditor =
        startAuditor("debezium", "", "projection: {fields: {heading: {type: string}}},")) {
      waitUntilVerified(auditor);
      commitOffset(1);
      auditor.waitForUnknown("sink", "has(doc.heading)");
      auditor.stopAgent();
      commitOffset(2);
      auditor.startAgent();
      waitUntilVerified(auditor);
      auditor.assertNoFinding("sink", Duration.ZERO);

      postgres.executeSql("UPDATE rewritten_sink SET heading = 'b'");
      auditor.waitForFinding("sink", "corrupt", "1");
    }
  }

  @Test
  void statesRenameExpressionForWholeRows() throws Exception {
    name = "whole";
    postgres.executeSql(
        "CREATE TABLE whole_sink (id int PRIMARY KEY, heading text)",
        "INSERT INTO whole_sink VALUES (1, 'a')");
    writeEvents("title", "heading");
    try (TestAuditor auditor = startAuditor("")) {
      auditor.waitForUnknown("sink", "has(doc.title) ? doc.title : has(doc.heading)");
    }
  }

  @Test
  void namesFieldWhoseAddedColumnLacksSourceDefault() throws Exception {
    name = "defaulted";
    postgres.executeSql(
        "CREATE TABLE defaulted (id int PRIMARY KEY, a text)",
        "CREATE TABLE defaulted_sink (id int PRIMARY KEY, a text, b text)",
        "INSERT INTO defaulted VALUES (1, 'a')");
    startConnectors("", "");
    postgres.executeSql(
        "ALTER TABLE defaulted ADD b text DEFAULT 'b'", "INSERT INTO defaulted VALUES (2, 'a')");
    try (TestAuditor auditor =
        startAuditor("debezium", "", "projection: {fields: {b: {type: string}}},")) {
      auditor.waitForUnknown("sink", "the copy has NULL instead of the default");
    }
  }

  @Test
  void namesColumnThatVolatileDefaultFilled() throws Exception {
    name = "random";
    postgres.executeSql(
        "CREATE TABLE random (id int PRIMARY KEY, a text)",
        "CREATE TABLE random_sink (LIKE random INCLUDING ALL)",
        "INSERT INTO random VALUES (1, 'a')");
    try (TestAuditor auditor = startPipeline("", "", "")) {
      String addColumns =
          "ALTER TABLE %s ADD b bigint DEFAULT 5, ADD c uuid NOT NULL DEFAULT gen_random_uuid()";
      postgres.executeSql(
          addColumns.formatted("random_sink"),
          addColumns.formatted("random"),
          "INSERT INTO random VALUES (2, 'b')");
      auditor.waitForUnknown("sink", "added column 'c'");
      auditor.assertNoFinding("sink", Duration.ofSeconds(1));
    }
    try (TestAuditor auditor = startAuditor("excluded_columns: [c],")) {
      waitUntilCaughtUp(auditor);
    }
  }

  @Test
  void acceptsLowerCaseColumnsOfOtherTypesAndKeyUpdate() throws Exception {
    name = "folded";
    postgres.executeSql(
        """
        CREATE TABLE folded (id int PRIMARY KEY, "createdAt" timestamp, "jsonData" jsonb);
        CREATE TABLE folded_sink (id int PRIMARY KEY, createdAt timestamptz, jsonData text);
        INSERT INTO folded VALUES (1, '2027-01-07 10:00', '{"a": 1}'), (2, NULL, NULL), (3, now(), '[]')
        """);
    try (TestAuditor auditor = startPipeline("", "", "")) {
      postgres.executeSql("UPDATE folded SET id = 11 WHERE id = 1");
      waitForSinkRow("id = 11");
      waitUntilCaughtUp(auditor);
      auditor.assertNoFinding("sink", Duration.ZERO);

      postgres.executeSql("UPDATE folded_sink SET createdAt = createdAt + '5 hours' WHERE id = 11");
      auditor.waitForFinding("sink", "corrupt", "11");
    }
  }

  @Test
  void findsNullThatSinkReplacedByDefault() throws Exception {
    name = "nulls";
    postgres.executeSql(
        "CREATE TABLE nulls (id int PRIMARY KEY, a text DEFAULT 'default')",
        "INSERT INTO nulls VALUES (1)");
    String sourceProperties =
        """
        value.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter.replace.null.with.default=false
        """;
    try (TestAuditor auditor = startPipeline(sourceProperties, "schema.evolution=basic", "")) {
      postgres.executeSql("INSERT INTO nulls VALUES (2, NULL)");
      waitForSinkRow("id = 2 AND a = 'default'");
      auditor.waitForFinding("sink", "corrupt", "2");
    }
  }

  @Test
  void findsDeleteThatSinkIgnoredAndRowThatItRejected() throws Exception {
    name = "dropped";
    postgres.executeSql(
        "CREATE TABLE dropped (id int PRIMARY KEY, a text)",
        "CREATE TABLE dropped_sink (LIKE dropped INCLUDING ALL)",
        "INSERT INTO dropped VALUES (1, '1'), (2, '2')");
    // The transformation fails for a row whose text is no number, and the sink skips that row.
    String sinkProperties =
        """
        errors.tolerance=all
        transforms=flatten,parse
        transforms.flatten.type=io.debezium.transforms.ExtractNewRecordState
        transforms.flatten.delete.tombstone.handling.mode=drop
        transforms.parse.type=org.apache.kafka.connect.transforms.Cast$Value
        transforms.parse.spec=a:int32
        """;
    try (TestAuditor auditor = startPipeline("", sinkProperties, "")) {
      // The sink commits an offset only after a record that it has written.
      postgres.executeSql("DELETE FROM dropped WHERE id = 1", "UPDATE dropped SET a = '22'");
      auditor.waitForFinding("sink", "unexpected", "1");
      postgres.executeSql("DELETE FROM dropped_sink WHERE id = 1");
      waitUntilCaughtUp(auditor);

      postgres.executeSql("INSERT INTO dropped VALUES (3, 'x'), (4, '4')");
      auditor.waitForFinding("sink", "absent", "3");
    }
  }

  @Test
  void namesOptionForTableThatStoresEncodedValues() throws Exception {
    name = "encoded";
    postgres.executeSql(
        "CREATE TABLE encoded (id int PRIMARY KEY, day date, price numeric(5, 2), tags jsonb)",
        "CREATE TABLE encoded_sink (id int PRIMARY KEY, day date, price numeric, tags text)",
        "INSERT INTO encoded VALUES (1, NULL, NULL, NULL), (2, '1970-01-03', 1, '[]')");
    startConnectors("", "");
    postgres.executeSql(
        """
        ALTER TABLE encoded_sink ALTER day TYPE int USING day - '1970-01-01',
          ALTER price TYPE text USING CASE id WHEN 2 THEN 'ZA==' END
        """);
    try (TestAuditor auditor = startAuditor("")) {
      auditor.waitForUnknown("sink", "decode_logical_types");
    }
    try (TestAuditor auditor = startAuditor("decode_logical_types: false,")) {
      waitUntilCaughtUp(auditor);
      auditor.assertNoFinding("sink", Duration.ZERO);
    }
  }

  /** Writes and commits one event of the key 1 for each of {@code columnNames}. */
  private void writeEvents(String... columnNames) throws Exception {
    try (var producer = createProducer()) {
      for (String columnName : columnNames) {
        String event =
            "{\"op\": \"u\", \"after\": {\"id\": 1, \"%s\": \"a\"}}".formatted(columnName);
        producer.send(new ProducerRecord<>(getTopic(), "{\"id\": 1}", event)).get();
      }
    }
    commitOffset(columnNames.length);
  }

  private void waitForSinkRow(String condition) {
    String query = "SELECT count(*) FROM " + name + "_sink WHERE " + condition;
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(() -> postgres.queryLong(query) == 1);
  }
}
