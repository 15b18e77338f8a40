package dev.catchup.cli;

import static dev.catchup.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code check-config} on the example of the manual, with the real connectors. */
class DocumentedConfigTest {
  @TempDir Path directory;

  @Test
  void acceptsExample() throws IOException {
    assertThat(checkConfig(readExample()))
        .isEqualTo(
            new CommandResult(
                0,
                "Cluster 'ledgerfield' is valid: 8 shards, 2 views, 16 view-shards, 1 monitor,"
                    + " 2 agents.\n",
                ""));
  }

  @Test
  void warnsOfShardsWithoutOwner() throws IOException {
    String text = readExample().replace("- view: search", "- view: search\n        shards: 1-5");

    assertThat(checkConfig(text).output()).contains("no agent owns shards 0,6-7 of view 'search'");
  }

  @Test
  void printsOneLineForInvalidFile() throws IOException {
    CommandResult result = checkConfig(readExample().replace("topic:", "topik:"));

    assertThat(result.exitCode()).isEqualTo(3);
    assertThat(result.errorOutput())
        .hasLineCount(1)
        .contains("cluster.yaml:5: source.options.topik", "did you mean 'topic'?");
  }

  @Test
  void printsFilterErrorOnSeveralLines() throws IOException {
    assertThat(checkConfig(readExample().replace("doc.state != ", "doc.state = ")).errorOutput())
        .contains("\n   | doc.state = 'archived'\n")
        .doesNotContain("\\u000a");
    assertThat(checkConfig(readExample().replace("'archived'", "‘archived’")).errorOutput())
        .contains("The filter has U+2018");
  }

  private CommandResult checkConfig(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), text);
    return runCommand("check-config", "--config", file.toString());
  }

  private static String readExample() throws IOException {
    return Files.readString(Path.of("../docs/configuration.md")).split("```(yaml)?\n", -1)[3];
  }
}
