package dev.catchup.testbed.checker;

import dev.catchup.testbed.checker.recording.RecordingClients;
import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.checker.rules.RunCheck;
import dev.catchup.testbed.checker.truth.FaultLog;
import dev.catchup.testbed.checker.truth.GroundTruthCollector;
import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.RunEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Records what the monitors tell their clients during a run, and then holds it against ground
 * truth; see docs/checker.md. Thread-safe.
 */
public final class Checker implements AutoCloseable {
  private final RunSpec spec;

  private final GroundTruthCollector collector;
  private final RecordingClients clients;
  private final Queue<RunEvent> events = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private Checker(RunSpec spec) throws IOException {
    this.spec = spec;
    WallClockOrigin origin = WallClockOrigin.readClocks();

    collector = new GroundTruthCollector(spec, origin);
    clients = RecordingClients.start(spec, origin);
  }

  /** Starts recording. Call when the initial records are committed, and before the timed load. */
  public static Checker start(RunSpec spec) throws IOException {
    Files.createDirectories(spec.directory());
    return new Checker(spec);
  }

  /** Checks the files that {@link #finish} left in {@code directory}; needs no running node. */
  public static CheckResult recheck(Path directory) throws IOException {
    return RunCheck.checkRun(RunManifest.readFile(directory));
  }

  /** Call for every write that the source acknowledges; {@code json} is null for a delete. */
  public void recordEntry(
      int shard, long position, long createEpochMillis, String key, byte @Nullable [] json) {

    collector.recordEntry(shard, position, createEpochMillis, key, json);
  }

  public void recordEvent(RunEvent event) {
    events.add(event);
  }

  /** Stops recording and checks the run. The source and the copy hosts must be up and at rest. */
  public CheckResult finish() throws IOException {
    long recordingEndTime = MonotonicClock.getNanos();
    close();
    RunManifest manifest =
        new RunManifest(
            spec, List.copyOf(events), recordingEndTime, clients.getFirstError().orElse(null));
    manifest.writeFile();
    collector.collectShards(new FaultLog(spec, manifest.events()));
    return RunCheck.checkRun(manifest);
  }

  /** Stops recording without a check. Does nothing after {@link #finish}. */
  @Override
  public void close() throws IOException {
    if (!isClosed.getAndSet(true)) {
      clients.close();
      collector.close();
    }
  }
}
