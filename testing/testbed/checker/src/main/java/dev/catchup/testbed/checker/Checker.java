package dev.catchup.testbed.checker;

import dev.catchup.testbed.checker.recording.RecordingClients;
import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.checker.rules.PartialResult;
import dev.catchup.testbed.checker.rules.RunCheck;
import dev.catchup.testbed.checker.truth.LogObserver;
import dev.catchup.testbed.common.MonitorAccess;
import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.RunEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records what the monitors tell their clients during a run, and then holds it against ground
 * truth; see docs/development/checker.md. Thread-safe.
 */
public final class Checker implements AutoCloseable {
  private final RunSpec spec;
  private final WallClockOrigin origin = WallClockOrigin.readClocks();

  private final LogObserver observer;
  private final RecordingClients clients;
  private final Queue<RunEvent> events = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private volatile long recordingEndTime;

  private Checker(RunSpec spec, MonitorAccess access) throws IOException {
    this.spec = spec;
    observer = new LogObserver(spec, origin, events::add);
    clients = RecordingClients.start(spec, origin, access);
  }

  /** Starts recording. Call when the initial records are committed, and before the timed load. */
  public static Checker start(RunSpec spec, MonitorAccess access) throws IOException {
    Files.createDirectories(spec.directory());
    return new Checker(spec, access);
  }

  /** Checks the files that {@link #finish} left in {@code directory}; needs no running node. */
  public static CheckResult recheck(Path directory) throws IOException {
    return recheckManifest(RunManifest.readFile(directory));
  }

  /** Like {@link #recheck(Path)}, with the outages of the {@link ExternalFaultLog} {@code file}. */
  public static CheckResult recheck(Path directory, Path file) throws IOException {
    RunManifest manifest = RunManifest.readFile(directory);
    return recheckManifest(manifest.addEvents(ExternalFaultLog.readFile(file, manifest.origin())));
  }

  private static CheckResult recheckManifest(RunManifest manifest) throws IOException {
    return PartialResult.summarizeRun(manifest, RunCheck.checkBatches(manifest));
  }

  /** Replaces {@link #recordEntry} for an uncompacted shard that another machine writes. */
  public void recordHead(int shard, long position) {
    observer.recordHead(shard, position);
  }

  /** Call for every write that the source acknowledges; {@code json} is null for a delete. */
  public void recordEntry(
      int shard, long position, long createEpochMillis, String key, byte @Nullable [] json) {

    observer.recordEntry(shard, position, createEpochMillis, key, json);
  }

  public void recordEvent(RunEvent event) {
    events.add(event);
  }

  /** Stops recording and checks the run. The source and the copy hosts must be up and at rest. */
  public CheckResult finish() throws IOException {
    close();
    CheckTask task = createTask(listShards(), 0);
    return summarizeResults(task.checkShards(spec, observer.getObservations()));
  }

  /**
   * Returns the check of {@code shards} for another machine. Call after {@link #close}.
   *
   * @param producerOffsetNanos a lower bound of this machine's wall clock minus the producer's
   */
  public CheckTask createTask(List<Integer> shards, long producerOffsetNanos) {
    return new CheckTask(
        createManifest(),
        new WallClockOrigin(origin.epochMillis(), origin.time() + producerOffsetNanos),
        shards.stream()
            .collect(
                Collectors.toMap(shard -> shard, observer.getObservations().ackTimes::listAcks)));
  }

  /** Returns the result of the run from those of tasks that cover each shard once. */
  public CheckResult summarizeResults(List<PartialResult> results) {
    return PartialResult.summarizeRun(createManifest(), results);
  }

  private RunManifest createManifest() {
    return new RunManifest(
        spec,
        origin,
        List.copyOf(events),
        recordingEndTime,
        clients.getFirstError().orElse(null),
        List.of(listShards()));
  }

  private List<Integer> listShards() {
    return IntStream.range(0, spec.shardCount()).boxed().toList();
  }

  /** Stops recording. {@link #finish} may precede or follow it. */
  @Override
  public void close() throws IOException {
    if (!isClosed.getAndSet(true)) {
      recordingEndTime = MonotonicClock.getNanos();
      clients.close();
      observer.close();
    }
  }
}
