package dev.catchup.testbed.runner.latency;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import dev.catchup.testbed.runner.TestbedOptions;
import dev.catchup.testbed.runner.WorkDirectory;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.network.PortAllocator;
import dev.catchup.testbed.runner.process.LocalLauncher;
import dev.catchup.testbed.runner.support.Commands;
import dev.catchup.testbed.runner.support.Concurrency;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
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
    MYSQL,
    POSTGRESQL,
    POSTGRESQL_STANDBY
  }

  /** With a shorter load there are too few blocks for the bootstrap. */
  private static final Duration MIN_DURATION = Duration.ofMinutes(4);

  private static final Duration WARM_UP_PERIOD = Duration.ofSeconds(40);

  /** A broker gets this many CPUs, and so does a database for each part of its write rate. */
  private static final int CPUS_PER_UNIT = 4;

  private static final double DATABASE_WRITES_PER_UNIT = 10_000;

  /** The memory of the source's and the agents' processes. */
  private static final long PROCESS_BYTE_COUNT = 10L << 30;

  private static final int TOUCH_THREAD_COUNT = 8;

  @Parameters(
      paramLabel = "SCENARIO",
      description = "The scenario file; see docs/development/testbed.md.")
  private @Nullable Path scenarioFile;

  @Option(
      names = "--source",
      paramLabel = "STORE",
      description =
          "kafka (the default), mysql, postgresql, or postgresql_standby to read a standby.")
  private SourceKind sourceKind = SourceKind.KAFKA;

  @Option(
      names = "--agents-per-shard",
      paramLabel = "N",
      defaultValue = "2",
      description = "The source agents that read each shard. Default: ${DEFAULT-VALUE}.")
  private int agentsPerShard;

  @Option(
      names = "--max-steal-percent",
      paramLabel = "PERCENT",
      defaultValue = "0.1",
      description = "Refuses a machine with more steal time. Default: ${DEFAULT-VALUE}.")
  private double maxStealPercent;

  @Option(
      names = "--commit-micros",
      paramLabel = "N",
      defaultValue = "500",
      description =
          "The longest wait of a database's commit for its flush. Default: ${DEFAULT-VALUE}.")
  private int commitMicros;

  @Option(
      names = "--first-cpu",
      paramLabel = "N",
      description = "Leaves the CPUs below this one to other programs. Default: 0.")
  private int firstCpu;

  @Mixin private final TestbedOptions options = new TestbedOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = ScenarioParser.parseFile(requireNonNull(scenarioFile));
    checkScenario(scenario);
    boolean isKafka = sourceKind == SourceKind.KAFKA;
    double unitCount =
        isKafka
            ? scenario.topology().sourceNodeCount()
            : Math.ceil(scenario.workload().getTotalWritesPerSecond() / DATABASE_WRITES_PER_UNIT);
    CpuPlan cpus =
        CpuPlan.divideCpus(
            firstCpu, Runtime.getRuntime().availableProcessors(), CPUS_PER_UNIT * (int) unitCount);
    try (WorkDirectory workDirectory = options.createWorkDirectory(false);
        PortAllocator ports = new PortAllocator();
        Interference interference =
            new Interference(isKafka ? KafkaTarget.INTERFERENCE : PostgresTarget.INTERFERENCE)) {
      ClusterOptions clusterOptions =
          options.createClusterOptions(workDirectory, null).withLatencySettings(agentsPerShard);
      touchMemory(scenario, clusterOptions.workDirectory());
      ReaderSwitch readers =
          new ReaderSwitch(
              new LocalLauncher(cpus::createCommandPrefix),
              sourceKind.name().split("_", 2)[0].toLowerCase(Locale.ROOT),
              scenario.topology().shardCount()
                  * Math.min(agentsPerShard, scenario.topology().sourceAgentCount()),
              clusterOptions.workDirectory());
      try (LatencyTarget target =
          switch (sourceKind) {
            case KAFKA -> new KafkaTarget(scenario, clusterOptions, readers);
            case MYSQL ->
                new MysqlTarget(
                    scenario,
                    clusterOptions,
                    ports.allocatePort(),
                    cpus.createCommandPrefix(Role.SOURCE),
                    commitMicros,
                    readers);
            case POSTGRESQL, POSTGRESQL_STANDBY ->
                createPostgresTarget(scenario, clusterOptions, ports, cpus, readers);
          }) {
        // The target has sized its nodes by all CPUs of the machine, which pinning would hide.
        cpus.pinRunner();
        interference.startThreads(cpus.sourceCpus());
        LatencyExperiment.Settings settings =
            new LatencyExperiment.Settings(
                OptionalInt.of(cpus.loadCpu()), WARM_UP_PERIOD, maxStealPercent, Integer.MAX_VALUE);
        LatencyReport report =
            new LatencyExperiment(target, readers, interference, settings).runExperiment();
        System.out.println(report.formatJson());
        return report.outcome() == LatencyReport.Outcome.WITHIN_LIMIT ? 0 : 1;
      } catch (IOException | RuntimeException e) {
        workDirectory.keepAfterFailure();
        throw e;
      }
    }
  }

  private void checkScenario(Scenario scenario) {
    if (scenario.duration().compareTo(MIN_DURATION) < 0) {
      throw new TestbedException(
          "The scenario's duration is %d s; expected at least %d s"
              .formatted(scenario.duration().toSeconds(), MIN_DURATION.toSeconds()));
    }
    if (!scenario.faults().isEmpty() || scenario.workload().getTotalWritesPerSecond() < 100) {
      throw new TestbedException("The scenario must have no faults, and at least 100 writes/s");
    }
    if (sourceKind != SourceKind.KAFKA && scenario.topology().shardCount() != 1) {
      throw new TestbedException("A database needs a scenario with shards: 1");
    }
  }

  private LatencyTarget createPostgresTarget(
      Scenario scenario,
      ClusterOptions clusterOptions,
      PortAllocator ports,
      CpuPlan cpus,
      ReaderSwitch readers)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(
        clusterOptions.workDirectory(), PosixFilePermissions.fromString("rwx--x--x"));
    return new PostgresTarget(
        scenario,
        clusterOptions,
        createServer(clusterOptions, "primary", Role.SOURCE, ports, cpus),
        sourceKind == SourceKind.POSTGRESQL_STANDBY
            ? createServer(clusterOptions, "standby", Role.COPY_HOST, ports, cpus)
            : null,
        readers);
  }

  private LocalPostgres createServer(
      ClusterOptions options, String name, Role role, PortAllocator ports, CpuPlan cpus)
      throws IOException {
    return new LocalPostgres(
        options.projectDirectory(),
        options.workDirectory().resolve(name),
        ports.allocatePort(),
        cpus.createCommandPrefix(role),
        commitMicros);
  }

  /**
   * Writes and deletes files of the run's size. A virtual machine fills memory several times slower
   * the first time, which would stall the source.
   */
  private static void touchMemory(Scenario scenario, Path directory)
      throws IOException, InterruptedException {
    long byteCount = PROCESS_BYTE_COUNT + 5 * LoadSize.estimateByteCount(scenario, 100);
    List<Path> files =
        IntStream.range(0, TOUCH_THREAD_COUNT)
            .mapToObj(index -> directory.resolve("touch-" + index))
            .toList();
    Concurrency.runForEach(
        files,
        file ->
            Commands.runCommand(
                "dd",
                "if=/dev/zero",
                "of=" + file,
                "bs=1M",
                "count=" + ((byteCount >> 20) / TOUCH_THREAD_COUNT)));
    Concurrency.runForEach(files, Files::delete);
  }
}
