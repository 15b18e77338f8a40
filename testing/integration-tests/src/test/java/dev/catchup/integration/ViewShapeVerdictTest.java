package dev.catchup.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.kafka.TestAuditor;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Audits copies of a table whose keys, rows and fields are not those of the source. */
class ViewShapeVerdictTest extends SinkTestBase {
  private static final String TITLE_ONLY = "projection: {fields: {title: string}}";

  @BeforeEach
  void createSourceTable() throws Exception {
    postgres.executeSql(
        "CREATE TABLE documents (id int, tenant text, title text, size int, acl jsonb, PRIMARY KEY (tenant, id))",
        """
        INSERT INTO documents VALUES (1, 'a', 'One', 2048, '[{"user": "x"}, {"user": "y"}]'),
          (2, 'a', 'Two', 4096, '[{"user": "x"}]'), (1, 'b', 'Three', 1024, '[]')
        """);
  }

  @Test
  void auditsIndexWithKeyTemplateAndSoftDeletes() throws Exception {
    createIndex();
    putDocument("doc-1@a", "{'title': 'One'}");
    putDocument("doc-2@a", "{'title': 'Two', 'deleted': false}");
    putDocument("doc-1@b", "{'title': 'Three'}");
    putDocument("doc-9@a", "{'title': 'Gone', 'deleted': true}");
    putDocument("user-1", "{'name': 'of another table'}");
    auditIntactCopy(
        TITLE_ONLY,
        formatIndexCopy(
            "key_template: 'doc-{id}@{tenant}', filter: \"!id.startsWith('user-') && !(has(doc.deleted) && doc.deleted)\""));
    assertThat(explainKey("a,2")).contains("title");

    putDocument("doc-2@a", "{'title': 'Two', 'deleted': true}");
    putDocument("a,1", "{'title': 'One'}");

    waitForFindings("0:absent:a,2", "0:unexpected:(row without a key) a,1");
  }

  @Test
  void auditsIndexWhoseKeyIsInFields() throws Exception {
    createIndex();
    putDocument("p", "{'title': 'One', 'ref': {'tenant': 'a', 'id': 1}}");
    putDocument("q", "{'title': 'Two', 'ref': {'tenant': 'a', 'id': 2}}");
    putDocument("r", "{'title': 'Three', 'ref': {'tenant': 'b', 'id': 1}}");
    auditIntactCopy(TITLE_ONLY, formatIndexCopy("key_fields: [ref.tenant, ref.id]"));
    assertThat(explainKey("a,2")).contains("title");

    putDocument("s", "{'title': 'Two', 'ref': {'tenant': 'a', 'id': 2}}");

    waitForFindings("0:duplicate:a,2");
  }

  @Test
  void auditsTableWithSeveralComputedRowsPerRecord() throws Exception {
    postgres.executeSql(
        "CREATE TABLE sink (row_id serial PRIMARY KEY, document_id bigint, tenant_id text, principal text, kib int, deleted_at date)",
        "INSERT INTO sink VALUES (1, 1, 'a', 'a/X', 2), (2, 1, 'a', 'a/Y', 2), (3, 2, 'a', 'a/X', 4)",
        "INSERT INTO sink VALUES (4, 2, 'a', 'a/Z', 4, '2020-01-01')");
    auditIntactCopy(
        """
        projection: {rows: acl, fields: {kib: {type: integer, expression: doc.size / 1024},
          principal: {type: string, expression: "doc.tenant + '/' + row.user.upperAscii()"}}}
        """,
        formatTableCopy("key_columns: [tenant_id, document_id], filter: doc.deleted_at == null"));
    assertThat(explainKey("a,1")).contains("principal");

    postgres.executeSql(
        "UPDATE sink SET deleted_at = NULL WHERE row_id = 4", "DELETE FROM sink WHERE row_id <= 2");
    waitForFindings("0:absent:a,1", "0:duplicate:a,2");

    postgres.executeSql(
        "DELETE FROM sink WHERE row_id = 4",
        "INSERT INTO sink VALUES (7, 1, 'a', 'a/Y', 2), (8, 1, 'a', 'a/X', 2)");
    auditor.waitForStatus("sink", 0, "CAUGHT_UP", _ -> true);
  }

  @Test
  void auditsWholeRowsButIgnoredAndOwnColumns() throws Exception {
    postgres.executeSql(
        "CREATE TABLE sink (name text PRIMARY KEY, id int, tenant text, title text, size int, is_deleted bool)",
        "INSERT INTO sink SELECT id || ':' || tenant, id, tenant, title, 0, false FROM documents",
        "INSERT INTO sink VALUES ('9:a', 9, 'a', 'Gone', 0, true)");
    auditIntactCopy(
        "projection: {ignored_fields: [size, acl]}",
        formatTableCopy("key_template: '{id}:{tenant}', filter: '!doc.is_deleted'"));

    postgres.executeSql(
        "UPDATE sink SET size = 1", "UPDATE sink SET title = 'x' WHERE name = '1:b'");

    waitForFindings("0:corrupt:b,1");
  }

  @Test
  void auditsWholeDocumentsButIgnoredFields() throws Exception {
    createIndex();
    putDocument("a:1", "{'id': 1, 'tenant': 'a', 'title': 'One', 'meta': {'indexed': 1}}");
    putDocument("a:2", "{'id': 2, 'tenant': 'a', 'title': 'Two', 'size': 0}");
    putDocument("b:1", "{'id': 1, 'tenant': 'b', 'title': 'Three'}");
    auditIntactCopy(
        "projection: {ignored_fields: [size, acl, meta.indexed]}",
        formatIndexCopy("key_template: '{tenant}:{id}'"));

    putDocument("b:1", "{'id': 1, 'tenant': 'b', 'title': 'Three', 'meta': {'other': 1}}");

    waitForFindings("0:corrupt:b,1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "key_template: 'doc-{id}'      | the source's key is [tenant, id]",
        "key_template: '{tenant}:{id}' | in several ways",
        "key_fields: [tenant, di]      | key_fields is di",
        "filter: doc.deleted           | guard an optional member"
      })
  void namesOptionThatDoesNotFit(String options, String expectedDetail) throws Exception {
    createIndex();
    putDocument("a:b:1", "{'id': 1, 'tenant': 'a:b', 'title': 'One'}");

    startAuditor(TITLE_ONLY, formatIndexCopy(options));

    JsonNode verdict =
        auditor.waitForStatus(
            "sink", 0, "UNKNOWN", each -> each.toString().contains(expectedDetail));
    assertThat(verdict.toString()).contains("\"configuration_mismatch");
    assertThat(verdict.path("findings")).isEmpty();
  }

  private String explainKey(String key) throws IOException {
    return auditor.fetchJson("explain?key=" + key).toString();
  }

  private void auditIntactCopy(String viewSettings, String copy) throws Exception {
    startAuditor(viewSettings, copy);
    auditor.waitForStatus("sink", 0, "CAUGHT_UP", _ -> true);
    auditor.assertNoFinding("sink", Duration.ZERO);
  }

  /** The source is idle, so the copy claims its head. */
  private void startAuditor(String viewSettings, String copy) throws IOException {
    auditor =
        new TestAuditor(
            directory,
            "{connector: postgresql, options: {url: '%s', table: documents}}"
                .formatted(postgres.getUrl()),
            "{sink: {watermark: contiguous, gap_timeout: 2s, %s}}".formatted(viewSettings),
            "[{view: sink, %s, watermark_source: {connector: postgresql, options: {url: '%s', query: SELECT pg_current_wal_flush_lsn()}}}]"
                .formatted(copy, postgres.getUrl()));
  }
}
