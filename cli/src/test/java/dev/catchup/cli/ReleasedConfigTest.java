package dev.catchup.cli;

import static dev.catchup.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loads the configurations of the first release: its examples, the output of its {@code init}, and
 * the fragments of its manual joined into whole files. Do not edit them.
 */
class ReleasedConfigTest {
  @ParameterizedTest
  @MethodSource("listFiles")
  void acceptsFile(Path releasedFile, @TempDir Path directory) throws IOException {
    String text =
        Files.readString(releasedFile)
            .replace("${env:KAFKA_ADDRESS}", "127.0.0.1:9092")
            .replace("${env:OPENSEARCH_URL}", "http://127.0.0.1:9200")
            .replaceAll("\\$\\{env:(\\w+)_URL}", "jdbc:postgresql://127.0.0.1/$1")
            .replaceAll("\\$\\{env:\\w+PASSWORD}", "hunter2");
    Files.writeString(
        directory.resolve("kafka-login.conf"),
        "org.apache.kafka.common.security.plain.PlainLoginModule required"
            + " username=\"catchup\" password=\"hunter2\";");
    Path file = Files.writeString(directory.resolve("cluster.yaml"), text);

    CommandResult result = runCommand("check-config", "--config", file.toString());

    assertThat(result.errorOutput()).isEmpty();
    assertThat(result.exitCode()).isZero();
  }

  private static List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/released-configs"))) {
      return files.sorted().toList();
    }
  }
}
