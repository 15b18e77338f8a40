package dev.catchup.testbed.runner.demo;

import static java.util.Objects.requireNonNullElse;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Durations;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import dev.catchup.testbed.runner.Testbed;
import dev.catchup.testbed.runner.TestbedOptions;
import dev.catchup.testbed.runner.WorkDirectory;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.Machine;
import dev.catchup.testbed.runner.cluster.MonitorClient;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code catchup demo}. */
@Command(
    name = "demo",
    description =
        "Runs the whole system on this machine, stages three faults and prints the auditor's answers.")
public final class DemoCommand implements Callable<Integer> {
  private static final int API_PORT = 7420;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "The number of shards. Default: 32 with up to 4 cores, else 256.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--duration",
      paramLabel = "D",
      description =
          "Stops this long after start-up has finished, such as 90s. Default: until Ctrl-C.")
  private @Nullable String durationText;

  @Mixin private final TestbedOptions options = new TestbedOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = createScenario();
    Duration duration = durationText == null ? scenario.duration() : parseDuration(durationText);
    try (WorkDirectory workDirectory = options.createWorkDirectory(false);
        Testbed testbed =
            new Testbed(
                scenario,
                options.createClusterOptions(workDirectory, API_PORT).withIndefiniteDuration())) {
      try {
        testbed.startStores();
        testbed.startAuditor();
        showAnswers(testbed, duration);
      } catch (IOException | RuntimeException e) {
        workDirectory.keepAfterFailure();
        throw e;
      }
    }
    System.out.println("The demo has ended, and all of its processes have been stopped.");
    return 0;
  }

  private Scenario createScenario() {
    Machine machine = Machine.detectMachine();
    int count = requireNonNullElse(shardCount, DemoScenario.chooseShardCount(machine));
    if (count < 1 || count > ScenarioParser.MAX_SHARD_COUNT) {
      throw new TestbedException(
          "--shards must be from 1 to " + ScenarioParser.MAX_SHARD_COUNT + ", found " + count);
    }
    return DemoScenario.createScenario(count, machine);
  }

  private static Duration parseDuration(String text) {
    try {
      Duration duration = Durations.parseDuration(text);
      if (!duration.isPositive()) {
        throw new TestbedException("--duration must be positive, found " + text);
      }
      return duration;
    } catch (IllegalArgumentException e) {
      throw new TestbedException("--duration: " + e.getMessage());
    }
  }

  private static void showAnswers(Testbed testbed, Duration duration)
      throws IOException, InterruptedException {
    MonitorClient monitors = testbed.getCluster().getMonitorClient();
    int shardCount = testbed.getCluster().getScenario().topology().shardCount();
    List<StagedFault> unanswered = new ArrayList<>(StagedFault.listStagedFaults(shardCount));
    printCommands(testbed.getCluster(), DemoScenario.chooseMissingShard(shardCount));
    System.out.println("Staging three faults under load, without telling the auditor:");
    long startNanos = System.nanoTime();
    testbed.startWorkload((_, _, _, _, _) -> {}, _ -> {});
    for (Duration elapsed = Duration.ZERO;
        elapsed.compareTo(duration) < 0;
        elapsed = Duration.ofNanos(System.nanoTime() - startNanos)) {
      // Once the answers are shown, the user is free to kill nodes.
      if (!unanswered.isEmpty()) {
        testbed.requireNoFailure();
        printNewAnswers(monitors, unanswered, elapsed);
      }
      Thread.sleep(POLL_INTERVAL);
    }
    if (!unanswered.isEmpty()) {
      System.out.printf(
          "%n--duration ended the demo with %d of its answers not yet shown.%n", unanswered.size());
    }
  }

  private static void printNewAnswers(
      MonitorClient monitors, List<StagedFault> unanswered, Duration elapsed)
      throws InterruptedException {
    for (StagedFault fault : List.copyOf(unanswered)) {
      JsonNode verdict = monitors.fetchJson(0, fault.getVerdictPath());
      if (fault.isAnswer().test(verdict)) {
        System.out.print(fault.formatAnswer(verdict, elapsed.toSeconds()));
        unanswered.remove(fault);
      }
    }
    if (unanswered.isEmpty()) {
      System.out.printf(
          "%nAll view-shards: %s. The faults stay in force; Ctrl-C ends the demo.%n",
          monitors.describeSummary(0));
    }
  }

  private static void printCommands(Cluster cluster, int missingShard) {
    URI apiUrl = cluster.getLayout().listHttpUrls(Role.MONITOR).getFirst();
    System.out.printf(
        "%nThe web UI and the API are at %s. Try these in another terminal:%n", apiUrl);
    System.out.println("  ./catchup status");
    System.out.printf("  ./catchup status --view search --shard %d%n", missingShard);
    System.out.println("  ./catchup findings list");
    System.out.printf("  curl %s/api/v1/status/listing/%d%n", apiUrl, DemoScenario.LAGGING_SHARD);
    System.out.printf("  less %s%n%n", cluster.getLayout().getAuditorConfigFile());
  }
}
