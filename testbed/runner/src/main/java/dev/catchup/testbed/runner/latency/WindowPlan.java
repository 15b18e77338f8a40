package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.scenario.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/**
 * The windows of an experiment, and the latencies measured in each. A block has one window per arm,
 * in random order, so that slow changes of the machines affect all arms alike. Thread-safe.
 */
final class WindowPlan {
  /** The start of a window is not measured, because resumed agents first read their backlog. */
  static final Duration SETTLING_PERIOD = Duration.ofMillis(2_500);

  static final Duration WINDOW_LENGTH = SETTLING_PERIOD.plusSeconds(3);

  /** Lets all JVMs compile their hot paths, with auditing on. */
  static final Duration WARM_UP_PERIOD = Duration.ofSeconds(30);

  private final List<Window> windows = new ArrayList<>();

  /** Auditing is off in {@code CONTROL} too, so its ratio to {@code OFF} shows the noise. */
  enum Arm {
    ON,
    OFF,
    CONTROL
  }

  /** {@code startTime} counts from the start of the load. */
  record Window(Arm arm, Duration startTime, Histogram latencyMicros) {}

  WindowPlan(Duration loadDuration, long seed) {
    List<Arm> arms = new ArrayList<>(List.of(Arm.values()));
    long blockCount =
        loadDuration.minus(WARM_UP_PERIOD).dividedBy(WINDOW_LENGTH.multipliedBy(arms.size()));
    Random random = new Random(seed);
    for (long block = 0; block < blockCount; block++) {
      Collections.shuffle(arms, random);
      for (Arm arm : arms) {
        Duration startTime = WARM_UP_PERIOD.plus(WINDOW_LENGTH.multipliedBy(windows.size()));
        Histogram latencyMicros = new SynchronizedHistogram(3);
        latencyMicros.setTag(arm.name());
        windows.add(new Window(arm, startTime, latencyMicros));
      }
    }
  }

  List<Window> listWindows() {
    return List.copyOf(windows);
  }

  ArmHistograms getHistograms() {
    return new ArmHistograms(windows.stream().map(Window::latencyMicros).toList());
  }

  /** A write belongs to the window in which it was scheduled, however late it completes. */
  void recordLatency(double scheduledSeconds, long latencyMicros) {
    double seconds = scheduledSeconds - Durations.convertToSeconds(WARM_UP_PERIOD);
    double windowSeconds = Durations.convertToSeconds(WINDOW_LENGTH);
    int index = (int) (seconds / windowSeconds);
    if (index < windows.size()
        && seconds % windowSeconds >= Durations.convertToSeconds(SETTLING_PERIOD)) {
      windows.get(index).latencyMicros().recordValue(latencyMicros);
    }
  }
}
