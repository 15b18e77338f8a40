package dev.catchup.testbed.runner;

import static java.util.Objects.requireNonNullElse;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options of every command that starts a testbed. */
public final class TestbedOptions {
  @Option(
      names = "--work-directory",
      paramLabel = "DIRECTORY",
      description =
          "An empty directory for data and logs, which is kept. Default: a temporary one, kept only after a failure.")
  private @Nullable Path workDirectory;

  @Option(
      names = "--java-options",
      paramLabel = "ROLE=OPTIONS",
      description =
          "Additional JVM options for source, copy_host, source_agent, copy_agent or monitor, separated by spaces.")
  private Map<Role, String> javaOptions = new EnumMap<>(Role.class);

  @Option(
      names = "--auditor",
      paramLabel = "DIRECTORY",
      description = "Another built checkout, whose agents and monitors run.")
  private @Nullable Path auditorDirectory;

  @Option(
      names = "--tls",
      description = "Makes the auditor use TLS, as it does on several machines.")
  private boolean usesTls;

  @Option(
      names = "--default-read-budget",
      description = "Does not raise bulk_read_mib_per_second, which the first release lacks.")
  private boolean usesDefaultReadBudget;

  /**
   * Returns the work directory, which may hold the files of a former process if {@code isReused}.
   */
  public WorkDirectory createWorkDirectory(boolean isReused) throws IOException {
    return new WorkDirectory(workDirectory, isReused);
  }

  /** Returns the options of a cluster whose monitor 0 listens on {@code apiPort}, if not null. */
  public ClusterOptions createClusterOptions(WorkDirectory directory, @Nullable Integer apiPort) {
    Map<Role, List<String>> optionsByRole = new EnumMap<>(Role.class);
    javaOptions.forEach(
        (role, text) -> optionsByRole.put(role, List.of(text.strip().split("\\s+", -1))));
    Path projectDirectory = Path.of(System.getProperty("catchup.home", "")).toAbsolutePath();
    return new ClusterOptions(
        projectDirectory,
        directory.getPath(),
        apiPort,
        optionsByRole,
        null,
        null,
        usesDefaultReadBudget,
        requireNonNullElse(auditorDirectory, projectDirectory).toAbsolutePath(),
        usesTls,
        null,
        false);
  }
}
