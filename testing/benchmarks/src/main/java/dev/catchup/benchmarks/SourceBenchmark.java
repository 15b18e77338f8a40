package dev.catchup.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The source agents of a checked testbed run with a few hot shards, from Kafka to verdicts. */
final class SourceBenchmark {
  private static final int AGENTS_PER_SHARD = 2;
  private static final int VIEW_COUNT = 5;

  private SourceBenchmark() {}

  static void runBenchmark(Workload workload, Duration duration, Path directory)
      throws IOException, InterruptedException {
    Path scenario = directory.resolve("hot-shards.yaml");
    Files.writeString(
        scenario,
        """
        seed: 7
        duration: %ds
        topology: {shards: 4, source_nodes: 3, copy_hosts: 4, monitors: 1}
        workload:
          initial_records: 2000000
          writes_per_second: 100000
          key_skew: 0.99
          value_bytes: {min: %d, max: %<d}
        faults:
          - {at: 5s, kind: skip_entry, view: search, shard: all, pick: cold}
        """
            .formatted(duration.toSeconds(), workload.documentBytes));
    Path reportFile = directory.resolve("report.json");
    Path logFile = directory.resolve("testbed.log");
    try (ProductProcess testbed =
        new ProductProcess(
            logFile,
            "16g",
            "testbed",
            "run",
            scenario.toString(),
            "--report",
            reportFile.toString())) {
      int exitCode = testbed.waitForExit();
      Measurements.checkResult(exitCode == 0, Files.readString(logFile));
    }
    JsonNode report = JsonMapper.shared().readTree(reportFile);
    double writeCount = report.get("achieved_writes_per_second").asDouble() * duration.toSeconds();
    JsonNode usage = report.get("usage_during_load");
    Measurements.printFigure(
        "source agent, 5 views with text",
        AGENTS_PER_SHARD * writeCount / usage.at("/source_agent/cpu_seconds").asDouble(),
        "entries per CPU-second");
    Measurements.printFigure(
        "copy agents, RocksDB and Lucene",
        VIEW_COUNT * writeCount / usage.at("/copy_agent/cpu_seconds").asDouble(),
        "applies per CPU-second");
  }
}
