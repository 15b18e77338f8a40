package dev.catchup.testbed.runner.latency;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import dev.catchup.testbed.runner.TestbedOptions;
import dev.catchup.testbed.runner.WorkDirectory;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.cluster.PostgresServers;
import dev.catchup.testbed.runner.multihost.HostList;
import dev.catchup.testbed.runner.multihost.HostOptions;
import dev.catchup.testbed.runner.multihost.MachineServer;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code catchup testbed latency}. */
@Command(
    name = "latency",
    description =
        "Compares the source's write latency with auditing on and off, and prints the result as JSON.",
    footer = LatencyReport.EXIT_CODE_HELP)
public final class LatencyCommand implements Callable<Integer> {
  /** With fewer blocks, the bootstrap's interval is far too narrow. */
  private static final int MIN_BLOCK_COUNT = 10;

  @Parameters(paramLabel = "SCENARIO", description = "The scenario file; see docs/testbed.md.")
  private @Nullable Path scenarioFile;

  @Option(
      names = "--agents-per-shard",
      paramLabel = "N",
      defaultValue = "2",
      description = "The source agents that read each shard. Default: ${DEFAULT-VALUE}.")
  private int agentsPerShard;

  @Option(
      names = "--histograms",
      paramLabel = "FILE",
      description = "Receives the latencies of each window, for `testbed pool-latency`.")
  private @Nullable Path histogramFile;

  @Mixin private final TestbedOptions options = new TestbedOptions();

  @ArgGroup(exclusive = false)
  private @Nullable HostOptions hostOptions;

  @ArgGroup(exclusive = false)
  private @Nullable PostgresOptions postgresOptions;

  private static final class PostgresOptions {
    @Option(
        names = "--primary",
        required = true,
        paramLabel = "URL",
        description = "Measures this PostgreSQL server, given as a pgJDBC URL, instead of Kafka.")
    private @Nullable String primaryUrl;

    @Option(
        names = "--subscriber",
        required = true,
        paramLabel = "URL",
        description = "The PostgreSQL server that receives a copy of the primary's table.")
    private @Nullable String subscriberUrl;

    PostgresServers getServers() {
      return new PostgresServers(requireNonNull(primaryUrl), requireNonNull(subscriberUrl));
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = ScenarioParser.parseFile(requireNonNull(scenarioFile));
    PostgresServers postgres = postgresOptions == null ? null : postgresOptions.getServers();
    if (postgres != null) {
      PostgresTarget.checkScenario(scenario);
    }
    WindowPlan plan =
        new WindowPlan(
            postgres == null ? KafkaTarget.TIMING : PostgresTarget.TIMING,
            scenario.duration(),
            scenario.seed());
    int blockCount = plan.getHistograms().selectArm(WindowPlan.Arm.ON).size();
    if (blockCount < MIN_BLOCK_COUNT) {
      throw new TestbedException(
          "%s: duration allows %d windows per arm; expected at least %d"
              .formatted(scenarioFile, blockCount, MIN_BLOCK_COUNT));
    }
    HostList hosts = hostOptions == null ? null : hostOptions.readHostList(scenario);
    boolean isCoordinator = hosts == null || hosts.isCoordinator();
    try (WorkDirectory workDirectory = options.createWorkDirectory(!isCoordinator)) {
      ClusterOptions clusterOptions =
          options
              .createClusterOptions(workDirectory, null)
              .withHosts(hosts)
              .withAgentsPerShard(agentsPerShard)
              .withPostgres(postgres);
      if (!isCoordinator) {
        MachineServer.serveRun(scenario, clusterOptions);
        return 0;
      }
      try (LatencyTarget target =
          postgres == null
              ? new KafkaTarget(scenario, clusterOptions)
              : new PostgresTarget(scenario, clusterOptions, postgres)) {
        LatencyReport.Run run = new LatencyExperiment(target, plan).runExperiment();
        LatencyReport report = new LatencyReport(plan.getHistograms(), run);
        System.out.println(report.formatJson());
        if (histogramFile != null) {
          plan.getHistograms().writeFile(histogramFile);
        }
        return report.chooseExitCode();
      } catch (IOException | RuntimeException e) {
        workDirectory.keepAfterFailure();
        throw e;
      }
    }
  }
}
