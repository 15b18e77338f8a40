package dev.catchup.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.cli.terminal.CommandException;
import dev.catchup.monitor.state.Backup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** Saves the monitors' replicated state. */
@Command(name = "backup", description = "Saves findings and acknowledgements to a file.")
public final class BackupCommand implements Runnable {
  @Spec CommandSpec spec = CommandSpec.create();

  @Mixin ClientOptions options = new ClientOptions();

  @Option(
      names = "--output",
      paramLabel = "FILE",
      required = true,
      description = "The backup. An existing file is replaced only by a complete one.")
  Path outputFile = Path.of("");

  @Override
  public void run() {
    JsonNode backup =
        options
            .createClient()
            .fetchJson(new MonitorClient.Request("/api/v1/backup", Map.of(), "state"));
    try {
      int lostCount = Backup.countLostNotes(outputFile, backup.toString().getBytes(UTF_8));
      if (lostCount > 0) {
        throw new CommandException(
            "%s has notes that the monitors have lost (%d); restore it, move it away, or choose another --output"
                .formatted(outputFile, lostCount));
      }
      replaceOutputFile(backup + "\n");
    } catch (IOException e) {
      throw new CommandException("cannot write " + outputFile + ": " + e, e);
    }
    spec.commandLine().getErr().println("Wrote " + outputFile + ".");
  }

  /** A temporary file is readable by its owner only, which suits the key names in a backup. */
  private void replaceOutputFile(String text) throws IOException {
    Path temporary =
        Files.createTempFile(outputFile.toAbsolutePath().resolveSibling("."), "backup", ".tmp");
    try {
      Files.writeString(temporary, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporary, outputFile, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }
}
