package dev.catchup.cli;

import static dev.catchup.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code check-config} on the options that give a copy its own keys, rows and shards. */
class CopyShapeConfigTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      postgresql | 0-3 |                                     |                                                  | is valid
      opensearch | 0-3 | key_template: 'doc-{id}'            | ignored_fields: [a.b]                            | is valid
      opensearch | 0-1 | shard_field: s, filter: '!doc.gone' | fields: {a: {type: string, expression: doc.b}}   | is valid
      postgresql | 0-3 | key_columns: [id]                   | rows: acl, fields: {a: string}                   | is valid
      postgresql | 0-3 |                                     | rows: acl, fields: {a: string}                   | set key_columns
      opensearch | 0-1 |                                     |                                                  | lists only some shards
      opensearch | 0-3 | key_template: doc                   |                                                  | key_template must name each key column once
      opensearch | 0-3 | key_template: '{a}{b}'              |                                                  | with text between two
      postgresql | 0-3 | key_template: '{a}', key_columns: [a, b] |                                             | applies to one value
      postgresql | 0-3 | filter: 'deleted IS NULL'           |                                                  | options.filter: filter is not a valid CEL predicate
      opensearch | 0-3 |                                     | fields: {a: {type: string, expression: 'b +'}}   | not a valid CEL expression
      opensearch | 0-3 |                                     | fields: {a: {type: string, expression: row.a}}   | has no rows
      opensearch | 0-3 |                                     | fields: {a: {type: string, from: b, expression: doc.b}} | both from and expression
      opensearch | 0-3 |                                     | fields: {a: string}, ignored_fields: [a]         | applies to whole documents
      """)
  void checksOptions(
      String connector, String shards, String options, String projection, String expectedMessage)
      throws IOException {
    String text =
        """
        cluster: test
        source: {connector: kafka, shards: 4, options: {bootstrap_servers: '127.0.0.1:9092', topic: t}}
        views: {sink: {projection: {%s}}}
        copies: [{view: sink, shards: %s, connector: %s, options: {%s, %s}}]
        """
            .formatted(
                Objects.toString(projection, ""),
                shards,
                connector,
                connector.equals("opensearch")
                    ? "url: 'http://127.0.0.1:9200', index: i"
                    : "url: 'postgresql://u@127.0.0.1/d', table: t",
                Objects.toString(options, ""));

    CommandResult result =
        runCommand(
            "check-config",
            "--config",
            Files.writeString(directory.resolve("cluster.yaml"), text).toString());

    assertThat(result.output() + result.errorOutput()).contains(expectedMessage);
    assertThat(result.exitCode()).isEqualTo(expectedMessage.equals("is valid") ? 0 : 3);
  }
}
