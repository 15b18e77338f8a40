package dev.catchup.benchmarks;

import dev.catchup.benchmarks.Workload.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The CPU time per source write of two source agents, five copies and a monitor, as checked. */
final class WriteCostBenchmark {
  /** Covers most compilation, and the merges of the segments that the initial load left. */
  private static final Duration WARM_UP_PERIOD = Duration.ofSeconds(45);

  /** The load outlasts the measurement, whose start is polled. */
  private static final Duration MARGIN = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final double MIN_PRINTED_MICROS = 0.1;

  @Option(names = "--keys", split = ",", description = "The key distributions of 'write-cost'.")
  List<Distribution> distributions = List.of(Distribution.values());

  @Option(names = "--writes-per-second", description = "The source's rate in 'write-cost'.")
  int writesPerSecond = 30_000;

  @Option(
      names = "--text-file",
      description = "In 'write-cost', bodies are excerpts of this file, such as English prose.")
  @Nullable Path textFile;

  @Option(
      names = "--testbed-option",
      paramLabel = "OPTION",
      description = "Passed to the testbed of 'write-cost', such as --tls or --auditor=DIRECTORY.")
  List<String> testbedOptions = List.of();

  void runBenchmark(Workload workload, Duration duration, Path directory)
      throws IOException, InterruptedException {
    for (Distribution distribution : distributions) {
      Path scenario = directory.resolve("write-cost.yaml");
      Path reportFile = directory.resolve("report.json");
      Path logFile = directory.resolve("testbed.log");
      Files.writeString(scenario, formatScenario(workload, distribution, duration));
      List<String> arguments =
          new ArrayList<>(List.of("testbed", "run", scenario.toString(), "--report=" + reportFile));
      arguments.addAll(testbedOptions);
      try (ProductProcess testbed =
          new ProductProcess(logFile, "16g", arguments.toArray(String[]::new))) {
        while (!Files.readString(logFile).contains("Running the load")) {
          Measurements.checkResult(testbed.isAlive(), Files.readString(logFile));
          Thread.sleep(POLL_INTERVAL);
        }
        Thread.sleep(WARM_UP_PERIOD);
        ThreadTimes start = ThreadTimes.readTimes(testbed.streamDescendants());
        int logLength = Files.readString(logFile).length();
        Thread.sleep(duration);
        ThreadTimes end = ThreadTimes.readTimes(testbed.streamDescendants());
        String progress = Files.readString(logFile).substring(logLength);
        int exitCode = testbed.waitForExit();
        JsonNode report = JsonMapper.shared().readTree(reportFile);
        if (report.has("achieved_writes_per_second")) {
          printCosts(distribution, start, end, report);
        }
        Measurements.checkResult(exitCode == 0, Files.readString(logFile));
        // A copy or an agent that falls behind does less than one write's work per write.
        Measurements.checkResult(!progress.matches("(?s).*(LAGGING|UNKNOWN).*"), progress);
      }
    }
  }

  /** The faults follow the measurement, and show that each view was really compared. */
  private String formatScenario(Workload workload, Distribution distribution, Duration duration) {
    long endSeconds = WARM_UP_PERIOD.plus(duration).toSeconds();
    return """
        seed: 7
        duration: %ds
        topology: {shards: 4, source_nodes: 2, copy_hosts: 1, monitors: 1}
        workload:
          initial_records: %d
          writes_per_second: %d
          key_skew: %s
          mix: {insert: 0.1, update: 0.8, delete: 0.1}
          value_bytes: {min: %d, max: %<d}
          %s
        faults:
          - {at: %ds, kind: corrupt_record, view: replica-a, shard: all, pick: cold}
          - {at: %<ds, kind: delete_record, view: replica-b, shard: all, pick: cold}
          - {at: %<ds, kind: corrupt_record, view: listing, shard: all, pick: cold}
          - {at: %<ds, kind: corrupt_record, view: permissions, shard: all, pick: cold}
          - {at: %<ds, kind: corrupt_record, view: search, shard: all, pick: cold}
        """
        .formatted(
            endSeconds + MARGIN.toSeconds(),
            workload.recordsPerShard,
            writesPerSecond,
            distribution == Distribution.ZIPF ? Workload.ZIPF_EXPONENT : 0,
            workload.documentBytes,
            textFile == null
                ? ""
                : "text_file: "
                    + JsonMapper.shared().writeValueAsString(textFile.toAbsolutePath().toString()),
            endSeconds + 1);
  }

  private static void printCosts(
      Distribution distribution, ThreadTimes start, ThreadTimes end, JsonNode report) {
    double millionWrites =
        report.get("achieved_writes_per_second").asDouble() * (end.nanos() - start.nanos()) / 1e15;
    double totalMicros = 0;
    double compilerSeconds = 0;
    for (Map.Entry<String, Double> role : end.secondsByRole().entrySet()) {
      double seconds = role.getValue() - start.secondsByRole().getOrDefault(role.getKey(), 0.0);
      totalMicros += seconds / millionWrites;
      Measurements.printFigure(role.getKey(), seconds / millionWrites, "us");
      Map<String, Double> secondsByName = end.sumThreadSeconds(role.getKey(), start);
      compilerSeconds += secondsByName.getOrDefault("compiler", 0.0);
      secondsByName.forEach(
          (name, threadSeconds) -> {
            if (threadSeconds / millionWrites >= MIN_PRINTED_MICROS) {
              Measurements.printFigure("  " + name, threadSeconds / millionWrites, "us");
            }
          });
    }
    Measurements.printFigure(
        "compilers, which are included", compilerSeconds / millionWrites, "us");
    Measurements.printFigure("total, " + distribution + " keys", totalMicros, "us per write");
  }
}
