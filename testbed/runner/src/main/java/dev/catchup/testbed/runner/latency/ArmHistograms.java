package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.runner.latency.WindowPlan.Arm;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;
import org.HdrHistogram.HistogramLogWriter;

/**
 * The latencies of whole blocks, from one run or several.
 *
 * @param histograms one per window, in microseconds, tagged with the name of its arm
 */
record ArmHistograms(List<Histogram> histograms) {
  /** Concatenates the blocks of files that {@link #writeFile} wrote. */
  static ArmHistograms readFiles(List<Path> files) throws IOException {
    List<Histogram> histograms = new ArrayList<>();
    for (Path file : files) {
      histograms.addAll(readFile(file).histograms());
    }
    return new ArmHistograms(histograms);
  }

  /** Returns the histograms of {@code arm}, by block. */
  List<Histogram> selectArm(Arm arm) {
    return histograms.stream().filter(histogram -> arm.name().equals(histogram.getTag())).toList();
  }

  /** Writes HdrHistogram's interval log format. */
  void writeFile(Path file) throws IOException {
    HistogramLogWriter writer = new HistogramLogWriter(file.toFile());
    writer.outputLogFormatVersion();
    histograms.forEach(writer::outputIntervalHistogram);
    writer.close();
  }

  private static ArmHistograms readFile(Path file) throws IOException {
    List<Histogram> histograms = new ArrayList<>();
    try (HistogramLogReader reader = new HistogramLogReader(file.toFile())) {
      while (reader.nextIntervalHistogram() instanceof Histogram histogram) {
        histograms.add(histogram);
      }
    }
    ArmHistograms run = new ArmHistograms(histograms);
    List<Integer> counts = Stream.of(Arm.values()).map(arm -> run.selectArm(arm).size()).toList();
    if (counts.contains(0) || counts.stream().distinct().count() > 1) {
      throw new TestbedException(
          "%s has %s windows in the arms %s; expected equal counts above 0"
              .formatted(file, counts, List.of(Arm.values())));
    }
    return run;
  }
}
