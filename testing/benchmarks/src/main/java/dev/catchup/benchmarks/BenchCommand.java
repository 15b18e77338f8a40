package dev.catchup.benchmarks;

import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code catchup testbed bench}. */
@Command(
    name = "catchup testbed bench",
    description =
        "Measures each single-machine figure of docs/performance.md, and checks the verdicts.",
    showDefaultValues = true,
    exitCodeOnInvalidInput = 3)
public final class BenchCommand implements Callable<Integer> {
  enum Name {
    INDEX,
    PROJECTION,
    TRAFFIC,
    INGEST,
    SOURCE,
    WRITE_COST,
    COPY,
    LUCENE,
    MONITOR,
    FINDINGS,
    HISTORY,
    FLEET,
    FAN_OUT,
    LARGE_LOSS,
    GROWTH
  }

  @Parameters(
      paramLabel = "NAME",
      description =
          "index, projection, traffic, ingest, source, write-cost, copy, lucene, monitor, findings, fleet, fan-out, large-loss or growth, which runs"
              + " 'ingest' and 'copy' with a tenth of the records and with all.")
  List<Name> names = List.of(Name.values());

  @Option(names = "--shards", description = "The shards in 'index', 'source' and 'copy'.")
  int shardCount = 33;

  @Option(
      names = "--ingest-shards",
      description = "The shards in 'ingest', with 30,000 writes/s each.")
  int ingestShardCount = 4;

  @Option(
      names = "--records-per-shard",
      description =
          "The records per shard in 'index', 'ingest', 'source' and 'copy', and in all in 'lucene', 'write-cost' and 'large-loss'; half as many in 'fan-out'.")
  int recordsPerShard = 2_000_000;

  @Mixin CopyHostOptions copyOptions = new CopyHostOptions();

  @Mixin WriteCostBenchmark writeCost = new WriteCostBenchmark();
  @Mixin FleetConfig fleet = new FleetConfig();

  @Option(
      names = "--changes",
      description =
          "Makes 'fleet' also add and remove a source agent, and move a tenth of the copies.")
  boolean changesFleet;

  @Mixin MonitorOptions monitorOptions = new MonitorOptions();

  @Option(names = "--document-bytes", description = "The size of a document; at least 200.")
  int documentBytes = 256;

  @Option(
      names = "--seconds",
      description =
          "The measured time of 'ingest', 'source', 'write-cost', 'copy', 'monitor' and 'findings'.")
  int seconds = 45;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean isHelpRequested;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new BenchCommand())
            .registerConverter(
                Name.class, text -> Name.valueOf(text.toUpperCase(Locale.ROOT).replace('-', '_')))
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    for (Name name : names) {
      runBenchmark(name, new Workload(shardCount, recordsPerShard, documentBytes));
    }
    return 0;
  }

  private void runBenchmark(Name name, Workload workload) throws Exception {
    Duration duration = Duration.ofSeconds(seconds);
    Path directory = Files.createTempDirectory("catchup-bench");
    try {
      switch (name) {
        case INDEX -> IndexBenchmark.runBenchmark(workload);
        case PROJECTION -> ProjectionBenchmark.runBenchmark(workload);
        case TRAFFIC -> TrafficBenchmark.runBenchmark();
        case INGEST ->
            IngestBenchmark.runBenchmark(
                new Workload(ingestShardCount, workload.recordsPerShard, documentBytes),
                duration,
                directory);
        case SOURCE -> SourceAgentBenchmark.runBenchmark(workload, duration, directory);
        case WRITE_COST -> writeCost.runBenchmark(workload, duration, directory);
        case COPY -> CopyHostBenchmark.runBenchmark(workload, copyOptions, duration, directory);
        case LUCENE -> LuceneBenchmark.runBenchmark(workload, directory);
        case MONITOR -> MonitorBenchmark.runBenchmark(monitorOptions, duration, directory);
        case FINDINGS -> MonitorBenchmark.runFindingsBenchmark(monitorOptions, duration, directory);
        case HISTORY -> MonitorBenchmark.runHistoryBenchmark(monitorOptions, duration, directory);
        case FLEET -> FleetBenchmark.runBenchmark(fleet, duration, changesFleet, directory);
        case FAN_OUT -> FanOutBenchmark.runBenchmark(recordsPerShard / 2);
        case LARGE_LOSS -> LargeLossBenchmark.runBenchmark(recordsPerShard);
        case GROWTH -> measureGrowth();
      }
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private void measureGrowth() throws Exception {
    for (Name name : List.of(Name.INGEST, Name.COPY)) {
      for (int recordCount : List.of(recordsPerShard / 10, recordsPerShard)) {
        System.out.println("growth, " + recordCount + " records per shard:");
        runBenchmark(name, new Workload(shardCount, recordCount, documentBytes));
      }
    }
  }
}
