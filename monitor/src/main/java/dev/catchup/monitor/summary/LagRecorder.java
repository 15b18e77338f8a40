package dev.catchup.monitor.summary;

import static dev.catchup.monitor.state.TaskGuard.guardTask;

import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Progress;
import dev.catchup.core.verdict.Measurement;
import dev.catchup.core.verdict.Status;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.monitor.state.SharedState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Samples the lag of every view-shard. The history is soft state of one monitor. */
public final class LagRecorder implements AutoCloseable {
  private final SharedState state;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("lag-recorder").daemon().factory());
  private final Map<ViewShard, LagHistory> histories = new ConcurrentHashMap<>();

  private LagRecorder(SharedState state) {
    this.state = state;
  }

  public static LagRecorder start(SharedState state) {
    LagRecorder recorder = new LagRecorder(state);
    long interval = LagHistory.SAMPLE_INTERVAL_SECONDS;
    var _ =
        recorder.executor.scheduleWithFixedDelay(
            guardTask(recorder::recordSamples), interval, interval, TimeUnit.SECONDS);
    return recorder;
  }

  public LagHistory getHistory(ViewShard viewShard) {
    LagHistory history = histories.get(viewShard);
    return history == null ? new LagHistory() : history;
  }

  /** Returns when the lag of a LAGGING verdict began, which stays the same while it lasts. */
  public long recordLagOnset(Verdict verdict, long timeMillis) {
    Measurement measurement = Objects.requireNonNull(verdict.measurement());
    return histories
        .computeIfAbsent(verdict.viewShard(), _ -> new LagHistory())
        .recordOnset(timeMillis - measurement.ageMillis() - measurement.lagMillis());
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private static float convertToSeconds(long millis) {
    return millis < 0 ? Float.NaN : millis / 1000f;
  }

  private void recordSamples() {
    // Lag comes from the evidence alone, so it needs no quorum.
    List<Verdict> verdicts = state.listVerdicts((_, _) -> true, OptionalLong.empty());
    long timeMillis = System.currentTimeMillis();
    for (Verdict verdict : verdicts) {
      Measurement measurement = verdict.measurement();
      LagHistory history = histories.computeIfAbsent(verdict.viewShard(), _ -> new LagHistory());
      Progress.Lag lag =
          measurement != null && verdict.hasCurrentEvidence()
              ? measurement.lag()
              : Progress.Lag.UNKNOWN;
      history.addSample(convertToSeconds(lag.millis()), convertToSeconds(lag.applierMillis()));
      // An UNKNOWN interval does not show that the lag has ended.
      if (verdict.status() == Status.LAGGING) {
        recordLagOnset(verdict, timeMillis);
      } else if (verdict.status() != Status.UNKNOWN) {
        history.endEpisode();
      }
    }
    histories
        .keySet()
        .retainAll(verdicts.stream().map(Verdict::viewShard).collect(Collectors.toSet()));
  }
}
