package dev.catchup.benchmarks;

import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
    COPY,
    LUCENE,
    MONITOR
  }

  @Parameters(
      paramLabel = "NAME",
      description = "index, projection, traffic, ingest, source, copy, lucene or monitor.")
  List<Name> names = List.of(Name.values());

  @Option(names = "--shards", description = "The shards in 'index' and 'copy'.")
  int shardCount = 33;

  @Option(
      names = "--records-per-shard",
      description =
          "The records per shard in 'index', 'ingest' and 'copy', and in all in 'lucene'.")
  int recordsPerShard = 2_000_000;

  @Mixin CopyHostOptions copyOptions = new CopyHostOptions();

  @Option(names = "--document-bytes", description = "The size of a document; at least 200.")
  int documentBytes = 256;

  @Option(
      names = "--seconds",
      description = "The measured time of 'ingest', 'source', 'copy' and 'monitor'.")
  int seconds = 45;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean isHelpRequested;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new BenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Workload workload = new Workload(shardCount, recordsPerShard, documentBytes);
    Duration duration = Duration.ofSeconds(seconds);
    for (Name name : names) {
      Path directory = Files.createTempDirectory("catchup-bench");
      try {
        switch (name) {
          case INDEX -> IndexBenchmark.runBenchmark(workload);
          case PROJECTION -> ProjectionBenchmark.runBenchmark(workload);
          case TRAFFIC -> TrafficBenchmark.runBenchmark();
          case INGEST -> IngestBenchmark.runBenchmark(workload, duration, directory);
          case SOURCE -> SourceBenchmark.runBenchmark(workload, duration, directory);
          case COPY -> CopyHostBenchmark.runBenchmark(workload, copyOptions, duration, directory);
          case LUCENE -> LuceneBenchmark.runBenchmark(workload, directory);
          case MONITOR -> MonitorBenchmark.runBenchmark(duration, directory);
        }
      } finally {
        MoreFiles.deleteRecursively(directory);
      }
    }
    return 0;
  }
}
