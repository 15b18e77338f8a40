package dev.catchup.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.config.ConfigException;
import dev.catchup.config.ConfigLoader;
import dev.catchup.projection.Projection;
import dev.catchup.spi.Field;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinConfigTest {
  private static final String CONFIG =
      """
      cluster: test
      source: {connector: postgresql, options: {url: 'postgresql://u@127.0.0.1/d', tables: [documents, folders, teams, tags, acl]}}
      views:
        search:
          watermark: contiguous
          projection:
            table: documents
            fields: {title: text}
            joins:
              folders:
                match: {id: folder_id}
                required: true
                filter: "!doc.archived"
                fields: {folder_name: {type: text, from: name}}
                joins:
                  team: {table: public.teams, match: {id: team_id}, fields: {team: {type: string, from: name}}}
              acl:
                match: {folder_id: folder_id, tenant: tenant}
                element_key: [principal]
                fields: {principal: string, role: string}
              tags:
                match: {document_id: id}
                fields: {tag_count: {type: integer, aggregate: count}}
      copies: []
      """;

  @TempDir Path directory;

  @Test
  void derivesTheKindOfEachJoinFromItsDeclaration() throws IOException {
    Projection projection = loadProjection(CONFIG);

    assertThat(projection.joins().nodes())
        .map(node -> node.table() + " " + node.parentIndex() + " " + node.kind())
        .containsExactly(
            "documents -1 SINGLE",
            "folders 0 SINGLE",
            "teams 1 VALUES",
            "acl 0 ELEMENTS",
            "tags 0 COUNT");
    assertThat(projection.getFields())
        .map(Field::name)
        .containsExactly("title", "folder_name", "team", "acl.principal", "acl.role", "tag_count");
    assertThat(projection.hasSeveralRowsPerRecord()).isFalse();
  }

  @Test
  void namesTheFieldsOfRowsWithoutAPrefix() throws IOException {
    Projection projection =
        loadProjection(CONFIG.replace("table: documents", "table: documents\n      rows: acl"));

    assertThat(projection.hasSeveralRowsPerRecord()).isTrue();
    assertThat(projection.joins().getNode(3).elementKey()).containsExactly("principal");
  }

  @Test
  void refusesFieldOfElementsFromFurtherCollection() {
    String config =
        CONFIG.replace(
            "role: string}",
            "role: string}\n          joins: {tags: {match: {owner: principal}, element_key: label, fields: {label: string},"
                + " joins: {teams: {match: {id: team_id}, fields: {acl.team: {type: string, from: name}}}}}}");

    assertThatThrownBy(() -> loadProjection(config))
        .hasMessageContaining(
            "array 'acl' cannot come from a join of the further collection 'tags'");
  }

  @Test
  void keepsTheFingerprintWhenColumnsAndFieldsAreReordered() throws IOException {
    String reordered =
        CONFIG
            .replace("folder_id: folder_id, tenant: tenant", "tenant: tenant, folder_id: folder_id")
            .replace("principal: string, role: string", "role: string, principal: string");
    long fingerprint = loadProjection(CONFIG).computeFingerprint(0);

    assertThat(loadProjection(reordered).computeFingerprint(0)).isEqualTo(fingerprint);
    assertThat(loadProjection(CONFIG.replace("required: true", "")).computeFingerprint(0))
        .isNotEqualTo(fingerprint);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          aggregate: count         | aggregate: sum                        | 23 | the aggregate 'sum' is not supported
          aggregate: count         | aggregate: max                        | 23 | the aggregate 'max' is not supported
          aggregate: count         | aggregate: count, from: label         | 23 | to count only some rows
          {type: integer, agg      | {type: string, agg                    | 23 | expected {type: integer, aggregate: count}
          {tag_count:              | {label: string, tag_count:            | 23 | a join with a count can have no other field
          title: text              | n: {type: integer, aggregate: count}  |  8 | an aggregate must be the only field of an entry of joins
          title: text              | role: text, team: string              | 16 | another table of the view supplies the field 'team'
          title: text              | t: {type: string, expression: row.t}  |  8 | reads row
          role: string             | role: text                            | 20 | a collection cannot have a field of type text
          [principal]              | [name]                                | 19 | element_key must name fields of this join, but has 'name'
          [principal]              | []                                    | 19 | element_key must name the fields that identify one element
          !doc.archived            | doc.owner == documents.owner          | 13 | filters across tables are not supported
          {id: folder_id}          | {id: lower(folder_id)}                | 11 | expressions are not supported
          {id: folder_id}          | {}                                    | 11 | at least one pair of columns
          match: {document_id: id} |                                       | 21 | a value for 'match' is required
          required: true           | on: id                                | 12 | unknown key 'on'
          public.teams             | groups                                | 16 | does not select the table 'groups'
          public.teams             | 'team*'                               | 16 | expected one table
          table: documents         |                                       |  6 | a value for 'table' is required
          fields: {title: text}    | rows: team                            |  8 | rows must name one of [folders, acl, tags]
          fields: {title: text}    | ttl: {field: a, duration: 1d}         |  8 | ttl cannot be combined with joins
          fields: {title: text}    | null_equals_absent: false             |  8 | null always equals absent
          copies: []               | copies: [{view: search, connector: kafka-log}] | 24 | cannot audit a copy of view 'search', which has joins
          watermark: contiguous    | watermark: inferred                   |  5 | cannot have an inferred watermark
          `postgresql, options: {url: 'postgresql://u@127.0.0.1/d', tables` | `kafka, options: {bootstrap_servers: '127.0.0.1:1', topics` | 9 | for several Kafka topics
          """)
  void refusesWhatCannotBeAuditedByName(
      String original, String replacement, int expectedLine, String expectedMessage) {
    String text = CONFIG.replace(original, Objects.requireNonNullElse(replacement, ""));

    assertThatThrownBy(() -> loadProjection(text))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("cluster.yaml:" + expectedLine + ":")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesMoreThan32Tables() throws IOException {
    assertThat(loadProjection(addJoins(27)).joins().nodes()).hasSize(32);
    assertThatThrownBy(() -> loadProjection(addJoins(28)))
        .hasMessageContaining("a view can join at most 32 tables");
  }

  private static String addJoins(int count) {
    String join = "        t%d: {table: teams, match: {id: id}, fields: {f%<d: string}}\n";
    return CONFIG.replace(
        "copies:",
        IntStream.range(0, count).mapToObj(join::formatted).collect(Collectors.joining())
            + "copies:");
  }

  private Projection loadProjection(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), text);
    return ConfigLoader.load(file).views().getFirst().projection();
  }
}
