package dev.catchup.testbed.runner.run;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import dev.catchup.testbed.runner.Testbed;
import dev.catchup.testbed.runner.TestbedOptions;
import dev.catchup.testbed.runner.WorkDirectory;
import dev.catchup.testbed.runner.multihost.HostList;
import dev.catchup.testbed.runner.multihost.HostOptions;
import dev.catchup.testbed.runner.multihost.MachineServer;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code catchup testbed run}. */
@Command(
    name = "run",
    description = "Starts a testbed, runs a scenario on it and checks every verdict.",
    footer = "%nExits with 0 if the scenario passes, 1 if it fails, and 3 on an error.")
public final class RunCommand implements Callable<Integer> {
  static final int FAILED_EXIT_CODE = 1;

  @Parameters(
      paramLabel = "SCENARIO",
      description = "The scenario file; see docs/development/testbed.md.")
  private @Nullable Path scenarioFile;

  @Option(names = "--report", paramLabel = "FILE", description = "Receives the report as JSON.")
  private @Nullable Path reportFile;

  @Mixin private final TestbedOptions options = new TestbedOptions();

  @ArgGroup(exclusive = false)
  private @Nullable HostOptions hostOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = ScenarioParser.parseFile(requireNonNull(scenarioFile));
    HostList hosts = hostOptions == null ? null : hostOptions.readHostList(scenario);
    if (hosts != null && !hosts.isCoordinator()) {
      try (WorkDirectory workDirectory = options.createWorkDirectory(true)) {
        MachineServer.serveRun(
            scenario, options.createClusterOptions(workDirectory, null).withHosts(hosts));
      }
      return 0;
    }
    // This finds an unwritable path before the run, and replaces the report of an earlier one.
    writeReport(RunReport.formatAbortedJson("the run did not finish"));
    try (WorkDirectory workDirectory = options.createWorkDirectory(false)) {
      RunReport report;
      try (Testbed testbed =
          new Testbed(
              scenario, options.createClusterOptions(workDirectory, null).withHosts(hosts))) {
        report = new ScenarioRun(testbed).runScenario();
      } catch (IOException | RuntimeException e) {
        workDirectory.keepAfterFailure();
        writeReport(RunReport.formatAbortedJson(String.valueOf(e.getMessage())));
        throw e;
      }
      writeReport(report.formatJson());
      new SummaryPrinter(System.out).printSummary(report);
      if (!report.hasPassed()) {
        workDirectory.keepAfterFailure();
      }
      return report.hasPassed() ? 0 : FAILED_EXIT_CODE;
    }
  }

  private void writeReport(String json) {
    if (reportFile != null) {
      try {
        FileUtils.writeStringToFile(reportFile.toFile(), json, StandardCharsets.UTF_8);
      } catch (IOException e) {
        throw new TestbedException("Cannot write the report " + reportFile, e);
      }
    }
  }
}
