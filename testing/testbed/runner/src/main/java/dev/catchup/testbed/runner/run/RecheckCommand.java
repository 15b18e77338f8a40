package dev.catchup.testbed.runner.run;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.checker.CheckResult;
import dev.catchup.testbed.checker.Checker;
import dev.catchup.testbed.runner.cluster.ClusterLayout;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code catchup testbed recheck}. */
@Command(
    name = "recheck",
    description =
        "Checks the recorded verdicts of a finished run again, without starting any node.")
public final class RecheckCommand implements Callable<Integer> {
  @Parameters(paramLabel = "WORK_DIRECTORY", description = "The work directory that the run kept.")
  private @Nullable Path workDirectory;

  @Option(
      names = "--external-faults",
      paramLabel = "FILE",
      description =
          "The outages that were injected from outside the testbed; see docs/development/testbed.md.")
  private @Nullable Path externalFaultFile;

  @Override
  public Integer call() throws IOException {
    Path directory = requireNonNull(workDirectory).resolve(ClusterLayout.CHECKER_DIRECTORY);
    if (!Files.isDirectory(directory)) {
      throw new TestbedException(
          workDirectory + " holds no recording: " + directory + " does not exist");
    }
    CheckResult result =
        externalFaultFile == null
            ? Checker.recheck(directory)
            : Checker.recheck(directory, externalFaultFile);
    new SummaryPrinter(System.out).printCheck(result, result.violations(), result.passed());
    return result.passed() ? 0 : RunCommand.FAILED_EXIT_CODE;
  }
}
