package dev.catchup.monitor.summary;

import dev.catchup.core.verdict.Measurement;
import dev.catchup.core.verdict.ReadTime;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.core.verdict.ViewShard;
import dev.catchup.monitor.state.SharedState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Samples the lag of every view-shard. The history is soft state of one monitor. */
public final class LagRecorder implements AutoCloseable {
  private final SharedState state;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("lag-recorder").daemon().factory());
  private volatile Map<ViewShard, LagHistory> histories = Map.of();

  private LagRecorder(SharedState state) {
    this.state = state;
  }

  public static LagRecorder start(SharedState state) {
    LagRecorder recorder = new LagRecorder(state);
    long interval = LagHistory.SAMPLE_INTERVAL_SECONDS;
    var _ =
        recorder.executor.scheduleWithFixedDelay(
            recorder::recordSamples, interval, interval, TimeUnit.SECONDS);
    return recorder;
  }

  public LagHistory getHistory(ViewShard viewShard) {
    LagHistory history = histories.get(viewShard);
    return history == null ? new LagHistory() : history;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void recordSamples() {
    // Lag comes from the evidence alone, so it needs no quorum.
    List<Verdict> verdicts =
        state.read(
            locked ->
                locked.listVerdicts(
                    (_, _) -> true, new ReadTime(System.nanoTime(), OptionalLong.empty())));
    Map<ViewShard, LagHistory> updated = HashMap.newHashMap(verdicts.size());
    for (Verdict verdict : verdicts) {
      Measurement measurement = verdict.measurement();
      LagHistory history = getHistory(verdict.viewShard());
      history.addSample(
          measurement != null && measurement.lagMillis() >= 0 && verdict.hasCurrentEvidence()
              ? measurement.lagMillis() / 1000f
              : Float.NaN);
      updated.put(verdict.viewShard(), history);
    }
    histories = updated;
  }
}
