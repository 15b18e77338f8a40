package dev.catchup.testbed.runner.latency;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import dev.catchup.testbed.runner.TestbedOptions;
import dev.catchup.testbed.runner.WorkDirectory;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.cluster.PostgresServers;
import dev.catchup.testbed.runner.network.PortAllocator;
import dev.catchup.testbed.runner.process.LocalLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code catchup testbed latency}. */
@Command(
    name = "latency",
    description =
        "Compares the source's write latency with auditing on and off, and prints the result as JSON. Needs root and an idle machine.",
    footer =
        "%nExits with 0 if auditing is shown to add under 5%% at p99, 1 if not, and 3 on an error.")
public final class LatencyCommand implements Callable<Integer> {
  private enum SourceKind {
    KAFKA,
    POSTGRESQL,
    POSTGRESQL_STANDBY
  }

  @Parameters(
      paramLabel = "SCENARIO",
      description = "The scenario file; see docs/development/testbed.md.")
  private @Nullable Path scenarioFile;

  @Option(
      names = "--source",
      paramLabel = "STORE",
      description = "kafka (the default), postgresql, or postgresql_standby to read a standby.")
  private SourceKind sourceKind = SourceKind.KAFKA;

  @Option(
      names = "--agents-per-shard",
      paramLabel = "N",
      defaultValue = "2",
      description = "The source agents that read each shard. Default: ${DEFAULT-VALUE}.")
  private int agentsPerShard;

  @Mixin private final TestbedOptions options = new TestbedOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = ScenarioParser.parseFile(requireNonNull(scenarioFile));
    LatencyExperiment.checkDuration(scenario.duration());
    boolean isKafka = sourceKind == SourceKind.KAFKA;
    if (!isKafka) {
      PostgresTarget.checkScenario(scenario);
    }
    CpuPlan cpus =
        CpuPlan.divideCpus(
            Runtime.getRuntime().availableProcessors(),
            isKafka ? scenario.topology().sourceNodeCount() : 1);
    try (WorkDirectory workDirectory = options.createWorkDirectory(false);
        Interference interference =
            new Interference(isKafka ? KafkaTarget.INTERFERENCE : PostgresTarget.INTERFERENCE)) {
      ClusterOptions clusterOptions =
          options.createClusterOptions(workDirectory, null).withLatencySettings(agentsPerShard);
      try {
        LatencyReport report =
            isKafka
                ? measureKafka(scenario, clusterOptions, cpus, interference)
                : measurePostgres(scenario, clusterOptions, cpus, interference);
        System.out.println(report.formatJson());
        return report.outcome() == LatencyReport.Outcome.WITHIN_LIMIT ? 0 : 1;
      } catch (IOException | RuntimeException e) {
        workDirectory.keepAfterFailure();
        throw e;
      }
    }
  }

  private static LatencyReport measureKafka(
      Scenario scenario, ClusterOptions options, CpuPlan cpus, Interference interference)
      throws IOException, InterruptedException {
    return measureTarget(
        new KafkaTarget(scenario, options, new LocalLauncher(cpus::createCommandPrefix)),
        cpus,
        interference);
  }

  private LatencyReport measurePostgres(
      Scenario scenario, ClusterOptions options, CpuPlan cpus, Interference interference)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(
        options.workDirectory(), PosixFilePermissions.fromString("rwx--x--x"));
    try (PortAllocator ports = new PortAllocator();
        LocalPostgres primary = createServer(options, "primary", Role.SOURCE, ports, cpus);
        LocalPostgres standby = createServer(options, "standby", Role.COPY_HOST, ports, cpus);
        LocalPostgres subscriber =
            createServer(options, "subscriber", Role.COPY_HOST, ports, cpus)) {
      primary.startServer();
      subscriber.startServer();
      String standbyUrl = null;
      if (sourceKind == SourceKind.POSTGRESQL_STANDBY) {
        standby.startStandby(primary);
        standbyUrl = standby.getUrl();
      }
      PostgresServers servers =
          new PostgresServers(primary.getUrl(), standbyUrl, subscriber.getUrl());
      LocalLauncher launcher = new LocalLauncher(cpus::createCommandPrefix);
      return measureTarget(
          new PostgresTarget(scenario, options.withPostgres(servers), servers, launcher),
          cpus,
          interference);
    }
  }

  private static LocalPostgres createServer(
      ClusterOptions options, String name, Role role, PortAllocator ports, CpuPlan cpus)
      throws IOException {
    return new LocalPostgres(
        options.projectDirectory(),
        options.workDirectory().resolve(name),
        ports.allocatePort(),
        cpus.createCommandPrefix(role));
  }

  private static LatencyReport measureTarget(
      LatencyTarget target, CpuPlan cpus, Interference interference)
      throws IOException, InterruptedException {
    try (target) {
      // The target has sized its nodes by all CPUs of the machine, which pinning would hide.
      cpus.pinLoadGenerator();
      interference.startThreads(cpus.sourceCpus());
      target.startNodes();
      return new LatencyExperiment(target, interference).runExperiment();
    }
  }
}
