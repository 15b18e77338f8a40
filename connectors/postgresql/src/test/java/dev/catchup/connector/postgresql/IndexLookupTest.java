package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.postgresql.integrity.IntegrityScrub;
import dev.catchup.connector.postgresql.server.Database;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lookups through the kinds of index that need no optional grant. */
class IndexLookupTest extends PipelineTestBase {
  private final IntegrityScrub scrub =
      new IntegrityScrub(
          new Database(new MapOptions(Map.of("url", copy.getUrl())), "any")::openConnection);

  @AfterEach
  void dropObjects() throws SQLException {
    scrub.close();
    copy.executeSql(
        "DROP TABLE IF EXISTS indexed; DROP TYPE IF EXISTS state; DROP FUNCTION IF EXISTS fold, public.lower");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(lower(name))",
        "(name COLLATE \"POSIX\" DESC)",
        "(name varchar_pattern_ops)",
        "((body->>'id'), id)",
        "((100 / id)) WHERE id <> 0",
        "(name) WHERE state = 'open' OR name LIKE '%s'",
        "USING hash (upper(name))",
        "USING gin (body)",
        "USING gin (body jsonb_path_ops)",
        "USING gin (tags)",
        "USING gin (name gin_trgm_ops)",
        "USING spgist (name)",
        "USING gist (int4range(id, id + 5))",
        "USING gist (to_tsvector('english', name))",
        "(email)",
        "(email text_ops)",
        "(code)",
        "(state)",
        "USING gin (to_tsvector('english', name))"
      })
  void findsRowThatIndexLacks(String definition) throws Exception {
    createIndex(definition);
    runPass();
    assertThat(scrub.findDamage("indexed")).isEmpty();
    assertThat(scrub.getCoverage().detail()).doesNotContain("no row");

    insertWithoutIndexEntry();
    runPass();
    assertThat(scrub.findDamage("indexed").orElse("")).contains("the index i misses a row");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(fold(name))", "(id) WHERE fold(name) = ''", "USING brin (name)"})
  void namesIndexThatItNeverChecks(String definition) throws Exception {
    copy.executeSql("CREATE FUNCTION fold(text) RETURNS text IMMUTABLE RETURN lower($1)");
    createIndex(definition);

    runPass();

    assertThat(scrub.getCoverage().detail()).endsWith("no row is looked up through i of indexed");
  }

  @Test
  void callsNoFunctionThatHidesBuiltInOne() throws Exception {
    createIndex("(lower(name))");
    copy.executeSql(
        "CREATE FUNCTION public.lower(varchar) RETURNS text RETURN (1 / (length($1) * 0))::text");
    insertWithoutIndexEntry();

    runPass();

    assertThat(scrub.findDamage("indexed")).isPresent();
  }

  private static void createIndex(String definition) throws SQLException {
    copy.executeSql(
        "CREATE EXTENSION IF NOT EXISTS citext; CREATE EXTENSION IF NOT EXISTS pg_trgm",
        "CREATE TYPE state AS ENUM ('open', 'closed')",
        "CREATE TABLE indexed (id int, name varchar, state state, body jsonb, tags text[],"
            + " email citext GENERATED ALWAYS AS (name) STORED, code char(30) GENERATED ALWAYS AS (name) STORED)",
        "CREATE INDEX i ON indexed " + definition,
        """
        INSERT INTO indexed VALUES (0, NULL, NULL, NULL, NULL), (1, '', 'open', '{}', '{}'),
          (2, 'The', 'closed', '[]', '{NULL}'), (3, 'it''s a\\b http://x/a''b:*', 'open', '1.0', '{a,a}'),
          (4, 'Äb', 'open', '{"id": [null, {}]}', '{{a},{b}}'), (5, 'äB', 'open', '1.00', '{b}')
        """);
  }

  private static void insertWithoutIndexEntry() throws SQLException {
    String setReady = "UPDATE pg_index SET indisready = %b WHERE indexrelid = 'i'::regclass";
    copy.executeSql(
        setReady.formatted(false),
        "INSERT INTO indexed VALUES (10, 'Lost words', 'open', '{\"id\": 10}', '{a,c}')",
        setReady.formatted(true));
  }

  private void runPass() throws IOException {
    scrub.beginPass(List.of("indexed"));
  }
}
