package dev.catchup.cli;

import static dev.catchup.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupCommandsTest {
  private static final Path FIXTURE =
      Path.of("../monitor/src/test/resources/formats/v1/backup.json");

  @TempDir Path directory;

  @Test
  void restoresWhatBackupWroteOnlyOnce() throws IOException {
    String backup = directory.resolve("backup.json").toString();
    String config =
        Files.writeString(
                directory.resolve("cluster.yaml"),
                """
                cluster: restored
                source: {connector: kafka, options: {bootstrap_servers: "127.0.0.1:1", topic: t}}
                views: {search: {}}
                agents: [{name: source-0, address: "127.0.0.1:2", source: true}]
                """)
            .toString();
    try (FakeMonitor monitor = new FakeMonitor(200, Files.readString(FIXTURE))) {
      assertThat(runCommand("backup", "--url", monitor.getUrl(), "--output", backup).exitCode())
          .isZero();
    }

    CommandResult first = runCommand("restore", "--config", config, backup);
    CommandResult second = runCommand("restore", "--config", config, backup);

    assertThat(first.output()).as(first.errorOutput()).contains("open findings: 2");
    assertThat(second.errorOutput()).contains("already has a log");
  }

  @Test
  void keepsTheLastBackupWithoutAQuorum() throws IOException {
    Path backup = Files.writeString(directory.resolve("backup.json"), "previous");
    try (FakeMonitor monitor = new FakeMonitor(503, "{\"error\": \"no quorum\"}")) {
      CommandResult result =
          runCommand("backup", "--url", monitor.getUrl(), "--output", backup.toString());

      assertThat(result.errorOutput()).contains("no quorum");
    }
    assertThat(backup).hasContent("previous");
  }
}
