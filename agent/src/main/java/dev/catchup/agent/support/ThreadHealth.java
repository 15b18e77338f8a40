package dev.catchup.agent.support;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Checks every running {@link PeriodicThread} of the process. Thread-safe. */
public final class ThreadHealth {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_PROBLEM_COUNT = 10;
  private static final Set<StepMonitor> MONITORS = ConcurrentHashMap.newKeySet();
  private static boolean isStarted;

  private ThreadHealth() {}

  /** Returns a sentence for each thread that makes no progress. */
  public static List<String> listProblems() {
    return MONITORS.stream()
        .flatMap(monitor -> monitor.findProblem().stream())
        .sorted()
        .limit(MAX_PROBLEM_COUNT)
        .toList();
  }

  static synchronized void addMonitor(StepMonitor monitor) {
    MONITORS.add(monitor);
    if (!isStarted) {
      isStarted = true;
      new PeriodicThread("thread-health", ThreadHealth::checkThreads).start();
    }
  }

  static void removeMonitor(StepMonitor monitor) {
    MONITORS.remove(monitor);
  }

  private static Duration checkThreads() {
    MONITORS.forEach(monitor -> monitor.checkProgress(CHECK_INTERVAL));
    return CHECK_INTERVAL;
  }
}
