package dev.catchup.testbed.runner.latency;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code catchup testbed pool-latency}. */
@Command(
    name = "pool-latency",
    description = "Compares the arms over the blocks of several runs of `testbed latency`.",
    footer = LatencyReport.EXIT_CODE_HELP)
public final class PoolCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The --histograms file of a run.")
  private List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    LatencyReport report = new LatencyReport(ArmHistograms.readFiles(files), null);
    System.out.println(report.formatJson());
    return report.chooseExitCode();
  }
}
