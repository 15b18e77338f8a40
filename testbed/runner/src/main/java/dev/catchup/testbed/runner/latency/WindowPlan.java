package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.scenario.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/**
 * The windows of an experiment, and the latencies measured in each. A block has one window per arm,
 * in random order, so that slow changes of the machines affect all arms alike. Thread-safe.
 */
final class WindowPlan {
  /** Lets all JVMs compile their hot paths, with auditing on. */
  static final Duration WARM_UP_PERIOD = Duration.ofSeconds(30);

  /** By the start of their measured period, in seconds. */
  private final NavigableMap<Double, Window> windows = new TreeMap<>();

  /** Auditing is off in {@code CONTROL} too, so its ratio to {@code OFF} shows the noise. */
  enum Arm {
    ON,
    OFF,
    CONTROL
  }

  /** A window has a settling period, which depends on its arm, and then a measured period. */
  record Timing(Duration onSettlingPeriod, Duration offSettlingPeriod, Duration measuredPeriod) {
    Duration getWindowLength(Arm arm) {
      return measuredPeriod.plus(arm == Arm.ON ? onSettlingPeriod : offSettlingPeriod);
    }
  }

  /** Times count from the start of the load. */
  record Window(Arm arm, Duration startTime, Duration endTime, Histogram latencyMicros) {}

  WindowPlan(Timing timing, Duration loadDuration, long seed) {
    List<Arm> arms = new ArrayList<>(List.of(Arm.values()));
    Duration blockLength =
        arms.stream().map(timing::getWindowLength).reduce(Duration.ZERO, Duration::plus);
    long blockCount = loadDuration.minus(WARM_UP_PERIOD).dividedBy(blockLength);
    Random random = new Random(seed);
    Duration startTime = WARM_UP_PERIOD;
    for (long block = 0; block < blockCount; block++) {
      Collections.shuffle(arms, random);
      for (Arm arm : arms) {
        Duration endTime = startTime.plus(timing.getWindowLength(arm));
        Histogram latencyMicros = new SynchronizedHistogram(3);
        latencyMicros.setTag(arm.name());
        windows.put(
            Durations.convertToSeconds(endTime.minus(timing.measuredPeriod())),
            new Window(arm, startTime, endTime, latencyMicros));
        startTime = endTime;
      }
    }
  }

  List<Window> listWindows() {
    return List.copyOf(windows.values());
  }

  ArmHistograms getHistograms() {
    return new ArmHistograms(windows.values().stream().map(Window::latencyMicros).toList());
  }

  /** A write belongs to the window in which it was scheduled, however late it completes. */
  void recordLatency(double scheduledSeconds, long latencyMicros) {
    Map.Entry<Double, Window> entry = windows.floorEntry(scheduledSeconds);
    if (entry != null
        && scheduledSeconds < Durations.convertToSeconds(entry.getValue().endTime())) {
      entry.getValue().latencyMicros().recordValue(latencyMicros);
    }
  }
}
