package dev.catchup.testbed.runner.load;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.scenario.Durations;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.Workload;
import dev.catchup.testbed.runner.support.Concurrency;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Writes a scenario's workload to the source: first the initial records, then the timed load. */
public final class LoadGenerator implements AutoCloseable {
  private final Scenario scenario;
  private final List<ShardLoad> shards = new ArrayList<>();
  private final List<LoadWorker> workers = new ArrayList<>();
  private final Map<Integer, LoadWorker> workersByShard = new HashMap<>();
  private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();
  private @Nullable LoadMeter meter;
  private LatencyListener latencyListener = (_, _) -> {};

  /** Is called for each acknowledged write of the schedule, on a producer's thread. */
  public interface LatencyListener {
    /** {@code scheduledSeconds} counts from the start of the load, and the latency from then. */
    void recordLatency(double scheduledSeconds, long latencyMicros);
  }

  /** Is called for each acknowledged write of the timed load, on a producer's thread. */
  public interface CommitListener {
    /** Receives the entry; {@code json} is null for a delete. */
    void recordEntry(
        int shard, long position, long createEpochMillis, String key, byte @Nullable [] json);
  }

  /**
   * Creates the producers; {@code changedRates} has the highest rate that a fault sets, by shard.
   */
  public LoadGenerator(
      Scenario scenario,
      Map<Integer, Double> changedRates,
      String bootstrapServers,
      Duration linger) {
    this.scenario = scenario;
    Workload workload = scenario.workload();
    double[] rates = ShardRates.computeRates(workload, scenario.topology().shardCount());
    double meanValueBytes = (workload.valueBytes().min() + workload.valueBytes().max()) / 2.0;
    double[] peakBytesPerSecond = new double[rates.length];
    SplittableRandom random = new SplittableRandom(scenario.seed());
    for (int shard = 0; shard < rates.length; shard++) {
      ShardSchedule schedule =
          new ShardSchedule(
              rates[shard], random.nextDouble(), Durations.convertToSeconds(scenario.duration()));
      shards.add(new ShardLoad(shard, new ShardWrites(shard, workload, random.split()), schedule));
      peakBytesPerSecond[shard] =
          meanValueBytes * Math.max(rates[shard], changedRates.getOrDefault(shard, 0.0));
    }
    for (ProducerGroup group : ProducerGroup.groupShards(peakBytesPerSecond)) {
      LoadWorker worker =
          new LoadWorker(
              group.createProducer(bootstrapServers, linger),
              group.shards().stream().map(shards::get).toList(),
              failure -> firstFailure.compareAndSet(null, failure));
      workers.add(worker);
      group.shards().forEach(shard -> workersByShard.put(shard, worker));
    }
  }

  /** Returns when all initial records are acknowledged. */
  public void writeInitialRecords() throws IOException, InterruptedException {
    Concurrency.runForEach(
        workers,
        worker ->
            worker.writeInitialRecords(scenario.workload().initialRecordCount(), shards.size()));
    requireNoFailure();
  }

  /** Starts the timed load. Requested writes are served until {@link #stopLoad}. */
  public void startLoad(CommitListener commitListener) {
    LoadMeter newMeter = new LoadMeter(scenario.duration(), commitListener, latencyListener);
    meter = newMeter;
    workers.forEach(worker -> worker.startLoad(newMeter));
  }

  /** Must be called before {@link #startLoad}. */
  public void setLatencyListener(LatencyListener listener) {
    latencyListener = listener;
  }

  public void changeRate(int shard, RateChange change) {
    submitAction(shard, (load, time) -> load.schedule.changeRate(change, time));
  }

  /** Requests writes, and returns the position of the last one, or -1 if {@code count} is 0. */
  public CompletableFuture<Long> requestWrites(int shard, WriteKind kind, int count) {
    CompletableFuture<Long> lastPosition = new CompletableFuture<>();
    submitAction(shard, (load, time) -> load.addRequest(kind, count, time, lastPosition));
    return lastPosition;
  }

  /** Inserts what is lacking for {@code count} cold deletes; returns as {@link #requestWrites}. */
  public CompletableFuture<Long> prepareColdDeletes(int shard, int count) {
    CompletableFuture<Long> lastPosition = new CompletableFuture<>();
    submitAction(
        shard,
        (load, time) ->
            load.addRequest(
                WriteKind.COLD_DELETABLE_INSERT,
                count - load.countUnclaimedDeletableRecords(),
                time,
                lastPosition));
    return lastPosition;
  }

  private void submitAction(int shard, LoadWorker.ShardAction action) {
    requireNonNull(workersByShard.get(shard)).submitAction(shards.get(shard), action);
  }

  public long getAcknowledgedCount() {
    return requireNonNull(meter).getAcknowledgedCount();
  }

  /** Throws if Kafka rejected a write with an error that retries cannot resolve. */
  public void requireNoFailure() {
    Exception failure = firstFailure.get();
    if (failure != null) {
      throw new TestbedException("A write to the source failed", failure);
    }
  }

  /** Stops writing, and returns when every write is acknowledged. */
  public LoadResult stopLoad() throws InterruptedException {
    for (LoadWorker worker : workers) {
      worker.stopLoad();
    }
    requireNoFailure();
    long requestedCount = 0;
    for (ShardLoad shard : shards) {
      shard.schedule.skipWritesBefore(ShardSchedule.NEVER);
      requestedCount += shard.schedule.getRequestedCount();
    }
    return requireNonNull(meter).createResult(requestedCount);
  }

  @Override
  public void close() {
    workers.forEach(LoadWorker::close);
  }
}
