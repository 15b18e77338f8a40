package dev.catchup.testbed.runner.generate;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code catchup testbed generate}. */
@Command(name = "generate", description = "Prints a small scenario with random faults.")
public final class GenerateCommand implements Runnable {
  @Option(names = "--seed", required = true, description = "Equal seeds give equal scenarios.")
  private long seed;

  @Override
  public void run() {
    System.out.print(new ScenarioGenerator(seed).generateScenario());
  }
}
