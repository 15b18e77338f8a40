package dev.catchup.cli;

import static dev.catchup.cli.CommandResult.runCommand;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigLoader;
import dev.catchup.protocol.tls.NodeCredentials;
import dev.catchup.protocol.tls.NodeIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link SecureCluster} runs the cluster that the command writes. */
class InitCommandTest {
  @TempDir Path directory;

  @Test
  void keepsSecretsInPrivateFiles() throws IOException {
    CommandResult result = runInit();

    Map<Path, String> secrets = readFiles();
    secrets.keySet().removeIf(file -> !file.toString().matches(".*\\.(key|token)"));
    assertThat(secrets).hasSize(6);
    for (Map.Entry<Path, String> secret : secrets.entrySet()) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret.getKey())))
          .isEqualTo("rw-------");
      assertThat(result.output() + Files.readString(getConfigFile()))
          .doesNotContain(secret.getValue().strip());
    }
  }

  @Test
  void drawsAnotherHashSeedForTheSameClusterName(@TempDir Path otherDirectory) {
    runInit();
    runCommand("init", "--directory=" + otherDirectory);

    assertThat(ConfigLoader.load(getConfigFile()).hashSeed())
        .isNotEqualTo(ConfigLoader.load(otherDirectory.resolve("cluster.yaml")).hashSeed());
  }

  @Test
  void assignsDistinctPortsToNodesOfOneHost() {
    runInit("--monitors=a.example,a.example,[::1]:9000", "--copy-agents=a.example,b.example");

    ClusterConfig config = ConfigLoader.load(getConfigFile());
    assertThat(config.monitors())
        .map(monitor -> monitor.raftAddress().toString())
        .containsExactly("a.example:7421", "a.example:7423", "[::1]:9001");
    assertThat(config.agents())
        .map(agent -> agent.address().toString())
        .containsExactly("127.0.0.1:7430", "a.example:7440", "b.example:7440");
  }

  @Test
  void hasValidCommentedExamples() throws IOException {
    runInit();
    String text = Files.readString(getConfigFile());
    Files.writeString(getConfigFile(), text.replaceAll("(?m)^( +)# (?= |copies:|search:)", "$1"));

    ClusterConfig config = ConfigLoader.load(getConfigFile());
    assertThat(config.views()).hasSize(2);
    assertThat(config.listCopyAgents()).hasSize(1);
  }

  @Test
  void neverOverwritesFiles() throws IOException {
    runInit();
    Map<Path, String> files = readFiles();

    assertThat(runInit().errorOutput()).contains("cluster.yaml already exists");
    assertThat(runCommand("init", "token", "--name=a", "--output=" + getConfigFile()).errorOutput())
        .contains("already exists");
    assertThat(readFiles()).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--monitors=a b", "--monitors=a:1,a:2", "--cluster=a\"b"})
  void writesNothingForInvalidOption(String option) throws IOException {
    assertThat(runInit(option).errorOutput()).startsWith("catchup: ").doesNotContain("internal");
    assertThat(readFiles()).isEmpty();
  }

  @Test
  void issuesCertificateForAddedNodeOnly() throws IOException {
    runInit();
    Files.writeString(getConfigFile(), "  - {name: added, address: \"a.example:1\"}\n", APPEND);
    Map<Path, String> files = readFiles();

    CommandResult result = runCommand("init", "certificates", "--config=" + getConfigFile());

    assertThat(result.output()).contains("Issued 1 node certificate");
    assertThat(readFiles()).containsAllEntriesOf(files);
    NodeIdentity added = new NodeIdentity(NodeIdentity.Role.AGENT, "added");
    assertThat(NodeCredentials.load(directory.resolve("security"), added).getCertificateChain())
        .hasSize(1);
  }

  private CommandResult runInit(String... options) {
    return runCommand(
        Stream.concat(Stream.of("init", "--directory=" + directory), Stream.of(options))
            .toArray(String[]::new));
  }

  private Path getConfigFile() {
    return directory.resolve("cluster.yaml");
  }

  private Map<Path, String> readFiles() throws IOException {
    Map<Path, String> contentsByFile = new HashMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contentsByFile.put(file, Files.readString(file));
      }
    }
    return contentsByFile;
  }
}
