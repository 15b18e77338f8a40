package dev.catchup.projection;

import static dev.catchup.projection.Projection.WHOLE_DOCUMENT;
import static dev.catchup.projection.ProjectionResult.SEED;
import static dev.catchup.projection.ProjectionResult.hashSource;
import static dev.catchup.projection.ProjectionResult.hashStored;
import static dev.catchup.projection.ProjectionResult.projectAll;
import static dev.catchup.projection.ProjectionResult.projectDocument;
import static dev.catchup.spi.FieldType.INTEGER;
import static dev.catchup.spi.FieldType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.projection.value.ValueHasher;
import dev.catchup.spi.OversizedValue;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHasher;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentProjectorTest {
  private static final Projection TWO_STRINGS =
      new Projection(
          null,
          null,
          List.of(new FieldDeclaration("a", STRING), new FieldDeclaration("b", STRING)));
  private static final Projection ACL_ROWS =
      new Projection(
          null,
          "acl",
          List.of(
              new FieldDeclaration("level", INTEGER, "row.level"),
              new FieldDeclaration("owner", STRING, "meta.owner")));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          doc.state != 'archived'                 | {"state":"open"}          | 1
          doc.state != 'archived'                 | {"state":"archived"}      | 0
          doc.state != 'archived'                 | {"state":null}            | 1
          doc.state == null                       | {"state":null}            | 1
          has(doc.state)                          | {"other":1}               | 0
          has(doc.state)                          | {"state":1}               | 1
          doc['a b'] == 1 && size(doc) == 2       | {"a b":1.0,"c":2}         | 1
          doc.size > 1 && doc.size < 2.5          | {"size":1.5}              | 1
          doc.acl.exists(e, e.role == 'owner')    | {"acl":[{"role":"owner"}]}| 1
          doc.visible                             | {"visible":false}         | 0
          """)
  void appliesFilter(String filter, String json, int expectedRowCount) {
    ProjectionResult result = projectDocument(new Projection(filter, null, List.of()), json);
    assertThat(result.causes()).isEmpty();
    assertThat(result.rowHashes()).hasSize(expectedRowCount);
  }

  @Test
  void rejectsOversizedValueOnlyInProjectionsThatReadIt() {
    String json = "{\"a\":\"x\",\"meta\":" + OversizedValue.MARKER + "}";

    assertThat(projectDocument(TWO_STRINGS, json).rowHashes())
        .isEqualTo(projectDocument(TWO_STRINGS, "{\"a\":\"x\"}").rowHashes())
        .hasSize(1);
    for (Projection projection :
        List.of(
            Projection.WHOLE_DOCUMENT,
            new Projection("doc.meta != null", null, TWO_STRINGS.fields()),
            new Projection(null, null, List.of(new FieldDeclaration("meta", STRING))),
            new Projection(null, null, List.of(new FieldDeclaration("o", STRING, "meta.owner"))))) {
      assertThat(projectDocument(projection, json).causes())
          .singleElement()
          .asString()
          .endsWith(OversizedValue.DETAIL);
    }
  }

  @Test
  void rejectsDocumentWithMoreValuesThanItsLimit() {
    String json = "{\"c\":[" + "1,".repeat((1 << 23) - 2) + "1]}";

    assertThat(projectDocument(TWO_STRINGS, json).causes())
        .singleElement()
        .asString()
        .contains("limit");
    assertThat(projectDocument(TWO_STRINGS, json.replaceFirst("1,", "")).causes()).isEmpty();
  }

  @Test
  void rejectsDocumentWhoseFilterExceedsAMillionIterations() {
    Projection projection = new Projection("doc.c.all(x, doc.c.all(y, x == y))", null, List.of());
    String json = "{\"c\":[%s1]}";

    assertThat(projectDocument(projection, json.formatted("1,".repeat(900))).causes()).isEmpty();
    assertThat(projectDocument(projection, json.formatted("1,".repeat(1000))).causes()).hasSize(1);
  }

  @Test
  void cachesFilterResultsOnlyForEqualMembers() {
    CachingFilter filter = new CachingFilter("has(doc.a) && doc.b % 3 == 0", new ValueHasher(SEED));
    JsonDocument document = new JsonDocument(new ValueHasher(SEED));
    for (int index = 0; index < 20_000; index++) {
      boolean hasMember = index % 2 == 0;
      int value = index / 4 % 2500;
      byte[] json =
          "{\"%s\":null,\"b\":%d,\"c\":%d}"
              .formatted(hasMember ? "a" : "x", value, index)
              .getBytes(UTF_8);
      assertThat(filter.matchesDocument(document.parseObject(json, 0, json.length)))
          .isEqualTo(hasMember && value % 3 == 0);
    }
  }

  @Test
  void rejectsOnlyAffectedProjectionsWithoutQuotingTheDocument() {
    List<ProjectionResult> results =
        projectAll(
            List.of(
                WHOLE_DOCUMENT,
                new Projection("int(doc.a) > 0", null, List.of()),
                new Projection("doc.missing == 1", null, List.of()),
                new Projection("doc.a", null, List.of()),
                ACL_ROWS),
            """
            {"a": "secret", "acl": [{"level": 1}, {"level": "secret"}]}
            """);
    assertThat(results.getFirst().rowHashes()).hasSize(1);
    for (ProjectionResult result : results.subList(1, results.size())) {
      assertThat(result.rowHashes()).isEmpty();
      assertThat(result.causes()).singleElement().asString().doesNotContain("secret");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "secret", "[1]", "{\"a\":", "{\"a\":[1", "{} {}", "{\"a\":secret}"})
  void treatsMalformedJsonAsInvalidOnBothSides(String json) {
    assertThat(projectDocument(TWO_STRINGS, json).causes())
        .singleElement()
        .asString()
        .doesNotContain("secret");
    assertThat(hashStored(TWO_STRINGS, json).hash()).isNotEqualTo(hashSource(TWO_STRINGS, "{}"));
    assertThat(hashStored(TWO_STRINGS, json).position()).isEqualTo(Positions.NONE);
  }

  @Test
  void rejectsExcessiveNesting() {
    String json = "{\"a\":" + "[".repeat(100_000) + "]".repeat(100_000) + "}";
    assertThat(projectDocument(WHOLE_DOCUMENT, json).causes()).hasSize(1);
  }

  @Test
  void expandsRowsWithDocumentFields() {
    String json = "{\"meta\":{\"owner\":\"ann\"},\"acl\":[{\"level\":1},{\"level\":2}]}";
    assertThat(projectDocument(ACL_ROWS, json).rowHashes())
        .containsExactly(
            hashStored(ACL_ROWS, "{\"level\":1,\"owner\":\"ann\"}").hash(),
            hashStored(ACL_ROWS, "{\"level\":2,\"owner\":\"ann\",\"undeclared\":0}").hash());
    assertThat(projectDocument(ACL_ROWS, "{}"))
        .isEqualTo(new ProjectionResult(List.of(), List.of()));
    assertThat(projectDocument(ACL_ROWS, "{\"acl\":1}").causes()).hasSize(1);
  }

  @Test
  void bindsValuesToFieldNames() {
    assertThat(
            List.of(
                "{}",
                "{\"a\":\"x\",\"b\":\"y\"}",
                "{\"a\":\"y\",\"b\":\"x\"}",
                "{\"a\":\"xy\",\"b\":\"\"}",
                "{\"a\":[\"x\",\"y\"]}",
                "{\"a\":[\"x\",\"x\"]}",
                "{\"a\":null}",
                "{\"a\":\"null\"}",
                "{\"a\":\"\"}"))
        .map(json -> hashSource(TWO_STRINGS, json))
        .doesNotHaveDuplicates();
  }

  @Test
  void equatesNullAndAbsentIfDeclared() {
    Projection fields = new Projection(null, null, TWO_STRINGS.fields(), true);
    Projection document = new Projection(null, null, List.of(), true);
    assertThat(hashSource(fields, "{\"a\":null}")).isEqualTo(hashStored(fields, "{}").hash());
    assertThat(hashSource(document, "{\"a\":{\"b\":null}}"))
        .isEqualTo(hashStored(document, "{\"a\":{}}").hash());
  }

  @Test
  void keepsLastMemberOfRepeatedName() {
    assertThat(hashSource(WHOLE_DOCUMENT, "{\"a\":1,\"b\":3,\"a\":2}"))
        .isEqualTo(hashSource(WHOLE_DOCUMENT, "{\"a\":2,\"b\":3}"));
  }

  @Test
  void readsPositionWithoutHashingIt() {
    assertThat(hashStored(WHOLE_DOCUMENT, "{\"_position\":4611686018427387903,\"a\":1}"))
        .isEqualTo(new RowHasher.JsonRow(hashSource(WHOLE_DOCUMENT, "{\"a\":1}"), Positions.MAX));
    assertThat(hashStored(WHOLE_DOCUMENT, "{\"_position\":-1}").position())
        .isEqualTo(Positions.NONE);
    assertThat(hashStored(TWO_STRINGS, "{\"_position\":7,\"a\":{}}").position()).isEqualTo(7);
  }

  @Test
  void addsSkippedFieldsAndMultipleValues() {
    RowHasher hasher = Hashers.createRowHasher(TWO_STRINGS, SEED);
    byte[] row = "{\"a\":\"ignored\",\"b\":\"z\"}".getBytes(UTF_8);
    BitSet skippedFields = BitSet.valueOf(new long[] {1});
    long rowHash =
        hasher.createJsonRowHasher("_position", skippedFields).hashRow(row, 0, row.length).hash();
    assertThat(rowHash + hasher.hashString(0, "y") + hasher.hashString(0, "x"))
        .isEqualTo(hashSource(TWO_STRINGS, "{\"a\":[\"x\",\"y\"],\"b\":\"z\"}"));
    assertThat(hasher.hashKey(row, 0, row.length))
        .isEqualTo(new DocumentProjector(List.of(), SEED).hashKey(row));
  }

  @Test
  void hashesTextAsPostings() {
    FieldDeclaration field =
        FieldDeclaration.parseAttributes("t", Map.of("type", "text", "analyzer", "whitespace"));
    Projection projection = new Projection(null, null, List.of(field));
    RowHasher hasher = Hashers.createRowHasher(projection, SEED);
    long x = hasher.hashTerm(0, new byte[] {'x'}, 0, 1);
    long y = hasher.hashTerm(0, new byte[] {'y'}, 0, 1);
    assertThat(hasher.hashPosting(x, 0) + hasher.hashPosting(y, 1) + hasher.hashPosting(x, 2))
        .isEqualTo(hashSource(projection, "{\"t\":\"X y  x\"}"))
        .isEqualTo(hashSource(projection, "{\"t\":[\"x y\",\"x\"]}"))
        .isEqualTo(hashStored(projection, "{\"t\":\"x Y x\"}").hash())
        .isEqualTo(hasher.hashString(0, "x y x"))
        .isNotEqualTo(hashSource(projection, "{\"t\":\"x x y\"}"));
  }
}
