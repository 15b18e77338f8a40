package dev.catchup.testbed.runner;

import dev.catchup.testbed.common.scenario.ScenarioException;
import dev.catchup.testbed.runner.demo.DemoCommand;
import dev.catchup.testbed.runner.generate.GenerateCommand;
import dev.catchup.testbed.runner.latency.LatencyCommand;
import dev.catchup.testbed.runner.run.RecheckCommand;
import dev.catchup.testbed.runner.run.RunCommand;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code catchup testbed} and {@code catchup demo}. */
@Command(
    name = "catchup",
    subcommands = {Main.TestbedCommand.class, DemoCommand.class},
    scope = CommandLine.ScopeType.INHERIT,
    exitCodeOnInvalidInput = Main.ERROR_EXIT_CODE,
    usageHelpAutoWidth = true)
public final class Main {
  static final int ERROR_EXIT_CODE = 3;
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(60);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Shows this help.")
  boolean isHelpRequested;

  @Command(
      name = "testbed",
      description = "Tests the auditor on real stores, under load and faults.",
      subcommands = {
        RunCommand.class,
        LatencyCommand.class,
        RecheckCommand.class,
        GenerateCommand.class
      })
  static final class TestbedCommand {}

  private Main() {}

  public static void main(String[] arguments) {
    System.setProperty("logback.configurationFile", "logback-runner.xml");
    CountDownLatch completion = new CountDownLatch(1);
    Thread mainThread = Thread.currentThread();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> interruptAndWait(mainThread, completion)));
    int exitCode;
    try {
      exitCode =
          new CommandLine(new Main())
              .setCaseInsensitiveEnumValuesAllowed(true)
              .setExecutionExceptionHandler(
                  (exception, commandLine, _) -> reportError(exception, commandLine.getErr()))
              .execute(arguments);
    } finally {
      completion.countDown();
    }
    System.exit(exitCode);
  }

  /** On SIGINT or SIGTERM, lets the command stop its nodes and delete its work directory. */
  private static void interruptAndWait(Thread mainThread, CountDownLatch completion) {
    try {
      if (completion.getCount() > 0) {
        mainThread.interrupt();
        var _ = completion.await(CLEANUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static int reportError(Exception exception, PrintWriter errorOutput) {
    if (exception instanceof InterruptedException || Thread.currentThread().isInterrupted()) {
      errorOutput.println("catchup: interrupted; all nodes have been stopped");
    } else if (exception instanceof ScenarioException || exception instanceof TestbedException) {
      errorOutput.println("catchup: " + exception.getMessage());
    } else {
      exception.printStackTrace(errorOutput);
    }
    return ERROR_EXIT_CODE;
  }
}
