package dev.catchup.testbed.runner.latency;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** Sorts latencies into windows. Times are seconds since the start of the load. Thread-safe. */
final class WindowRecorder {
  static final Duration WINDOW_LENGTH = Duration.ofSeconds(2);

  private final NavigableMap<Double, Histogram> histogramsByStart = new ConcurrentSkipListMap<>();

  /** Returns the histogram that receives the window's latencies, in microseconds. */
  Histogram openWindow(double startSeconds) {
    Histogram histogram = new SynchronizedHistogram(3);
    histogramsByStart.put(startSeconds, histogram);
    return histogram;
  }

  /** A write belongs to the window in which it was scheduled, however late it completes. */
  void recordLatency(double scheduledSeconds, long latencyMicros) {
    Map.Entry<Double, Histogram> entry = histogramsByStart.floorEntry(scheduledSeconds);
    if (entry != null && scheduledSeconds < entry.getKey() + WINDOW_LENGTH.toSeconds()) {
      entry.getValue().recordValue(latencyMicros);
    }
  }
}
