package dev.catchup.benchmarks;

import dev.catchup.benchmarks.LuceneCopy.ReadTime;
import dev.catchup.benchmarks.Workload.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;

/** The CPU time of the Lucene connector per write, and its reads' durations, which age verdicts. */
final class LuceneBenchmark {
  /** A shard of 2M records at 30,000 writes/s, committed once per second. */
  private static final double UPDATED_FRACTION_PER_COMMIT = 0.015;

  private static final int WARMUP_COMMIT_COUNT = 30;
  private static final int MEASURED_COMMIT_COUNT = 90;

  private LuceneBenchmark() {}

  static void runBenchmark(Workload workload, Path directory) throws IOException {
    try (LuceneCopy copy = new LuceneCopy(workload, directory)) {
      copy.writeAllDocuments();
      printReadTime("first read", copy.commitAndRead());
      int[] keys = sampleUpdates(workload, Distribution.UNIFORM, 2);
      copy.writeDocuments(Arrays.copyOf(keys, keys.length / 2));
      printReadTime("commit", copy.commitAndRead());
      // As under load, the commit that publishes the merge also deletes from the merged segment.
      copy.mergeAllSegments();
      copy.writeDocuments(Arrays.copyOfRange(keys, keys.length / 2, keys.length));
      printReadTime("merge of " + workload.recordsPerShard + " documents", copy.commitAndRead());
    }
    for (Distribution distribution : Distribution.values()) {
      Measurements.printFigure(
          "lucene, steady merges, %d bytes, %s".formatted(workload.documentBytes, distribution),
          measureMicrosPerWrite(workload, distribution, directory),
          "CPU-us per write");
    }
  }

  /**
   * Returns the reader's CPU microseconds per write under steady merges, without the scrub. The
   * index has {@code workload.recordsPerShard} records, and each is updated 1.8 times on average.
   */
  static double measureMicrosPerWrite(Workload workload, Distribution distribution, Path directory)
      throws IOException {
    int commitCount = WARMUP_COMMIT_COUNT + MEASURED_COMMIT_COUNT;
    int[] keys = sampleUpdates(workload, distribution, commitCount);
    int updateCount = keys.length / commitCount;
    double cpuSeconds = 0;
    try (LuceneCopy copy = new LuceneCopy(workload, Files.createTempDirectory(directory, "copy"))) {
      copy.writeAllDocuments();
      copy.commitAndRead();
      for (int commit = 0; commit < commitCount; commit++) {
        int start = commit * updateCount;
        copy.writeDocuments(Arrays.copyOfRange(keys, start, start + updateCount));
        ReadTime time = copy.commitAndRead();
        cpuSeconds += commit < WARMUP_COMMIT_COUNT ? 0 : time.cpuSeconds();
      }
    }
    return 1e6 * cpuSeconds / MEASURED_COMMIT_COUNT / updateCount;
  }

  private static int[] sampleUpdates(
      Workload workload, Distribution distribution, int commitCount) {
    int updateCount = (int) Math.ceil(workload.recordsPerShard * UPDATED_FRACTION_PER_COMMIT);
    return Workload.sampleKeys(distribution, workload.recordsPerShard, commitCount * updateCount);
  }

  private static void printReadTime(String name, ReadTime time) {
    System.out.printf(
        Locale.ROOT, "lucene, %s: %.2f s, %.2f CPU-s%n", name, time.seconds(), time.cpuSeconds());
  }
}
