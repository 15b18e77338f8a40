package dev.catchup.testbed.checker;

import dev.catchup.testbed.checker.recording.RecordingClients;
import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.checker.rules.RunCheck;
import dev.catchup.testbed.checker.truth.FaultLog;
import dev.catchup.testbed.checker.truth.GroundTruthCollector;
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
import org.jspecify.annotations.Nullable;

/**
 * Records what the monitors tell their clients during a run, and then holds it against ground
 * truth; see docs/development/checker.md. Thread-safe.
 */
public final class Checker implements AutoCloseable {
  private final RunSpec spec;
  private final WallClockOrigin origin = WallClockOrigin.readClocks();

  private final GroundTruthCollector collector;
  private final RecordingClients clients;
  private final Queue<RunEvent> events = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private volatile long recordingEndTime;

  private Checker(RunSpec spec, MonitorAccess access) throws IOException {
    this.spec = spec;
    collector = new GroundTruthCollector(spec, origin, events::add);
    clients = RecordingClients.start(spec, origin, access);
  }

  /** Starts recording. Call when the initial records are committed, and before the timed load. */
  public static Checker start(RunSpec spec, MonitorAccess access) throws IOException {
    Files.createDirectories(spec.directory());
    return new Checker(spec, access);
  }

  /** Checks the files that {@link #finish} left in {@code directory}; needs no running node. */
  public static CheckResult recheck(Path directory) throws IOException {
    return RunCheck.checkRun(RunManifest.readFile(directory));
  }

  /** Like {@link #recheck(Path)}, with the outages of the {@link ExternalFaultLog} {@code file}. */
  public static CheckResult recheck(Path directory, Path file) throws IOException {
    RunManifest manifest = RunManifest.readFile(directory);
    return RunCheck.checkRun(
        manifest.addEvents(ExternalFaultLog.readFile(file, manifest.origin())));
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
    close();
    RunManifest manifest =
        new RunManifest(
            spec,
            origin,
            List.copyOf(events),
            recordingEndTime,
            clients.getFirstError().orElse(null));
    manifest.writeFile();
    collector.collectShards(new FaultLog(spec, manifest.events()));
    return RunCheck.checkRun(manifest);
  }

  /** Stops recording. {@link #finish} may precede or follow it. */
  @Override
  public void close() throws IOException {
    if (!isClosed.getAndSet(true)) {
      recordingEndTime = MonotonicClock.getNanos();
      clients.close();
      collector.close();
    }
  }
}
