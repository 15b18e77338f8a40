package dev.catchup.testbed.checker;

import static dev.catchup.testbed.checker.truth.Limits.SECOND;

import dev.catchup.testbed.checker.SimulatedAuditor.Defect;
import dev.catchup.testbed.checker.recording.Exchange;
import dev.catchup.testbed.checker.recording.RecordingWriter;
import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.checker.truth.Projection;
import dev.catchup.testbed.checker.truth.RemovalTimes;
import dev.catchup.testbed.checker.truth.ShardLogBuilder;
import dev.catchup.testbed.common.events.Damage;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Outage;
import dev.catchup.testbed.common.events.RunEvent;
import dev.catchup.testbed.common.events.StoreJournal;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A run of one view-shard in virtual time, which leaves the same files as a real one. */
final class SimulatedRun {
  /** The workload never writes the keys "cold-0" to "cold-9" after the start. */
  static final int COLD_KEY_COUNT = 10;

  /** These keys take few values, so versions repeat. */
  static final int HOT_KEY_COUNT = 6;

  private static final String VIEW = "replica-a";
  private static final Node COPY_HOST = new Node(Node.Role.COPY_HOST, 0);
  private static final long STEP = SECOND / 10;

  final SimulatedCopy copy;
  final SimulatedAuditor auditor;

  private final RunSpec spec;
  private final Random random;
  private final StoreJournal journal;
  private final RecordingWriter writer;
  private final List<RunEvent> events = new ArrayList<>();
  private long time = SECOND;
  private int nextFaultId;
  private boolean isCopyHostDown;

  SimulatedRun(Path directory, Defect defect, boolean isContiguous, long seed) throws IOException {
    List<URI> unusedUrls = List.of(URI.create("http://127.0.0.1:0"));
    spec =
        new RunSpec(
            directory,
            directory,
            "unused",
            "unused",
            1,
            null,
            List.of(new RunSpec.View(VIEW, isContiguous)),
            unusedUrls,
            unusedUrls,
            3,
            2,
            0);
    random = new Random(seed);
    journal = StoreJournal.open(directory, 0, VIEW, () -> time);
    writer = new RecordingWriter(directory);
    copy = new SimulatedCopy(journal);
    auditor = new SimulatedAuditor(copy, defect, isContiguous);
    events.add(
        new RunEvent.OwnerAssigned(
            time, VIEW, 0, COPY_HOST, new Node(Node.Role.COPY_AGENT, 0), SimulatedAuditor.HOST));
    events.add(new RunEvent.LoadStarted(time));
    for (int index = 0; index < COLD_KEY_COUNT; index++) {
      copy.commitEntry(time, "cold-" + index, createDocument(index));
    }
    advanceSeconds(3);
  }

  /** Each second has two writes, one apply, one audit round and one poll, at distinct times. */
  void advanceSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      long startTime = time;
      time += STEP / 2;
      commitRandomEntry();
      time += STEP / 2;
      if (!isCopyHostDown) {
        copy.applyEntries(time);
        time += STEP;
        commitRandomEntry();
        time += STEP;
        auditor.runRound(time);
      }
      time += STEP;
      Exchange exchange = new Exchange(0, time, time + STEP);
      writer.addVerdicts(exchange, 0, List.of(auditor.getVerdict(time)));
      writer.addFindings(exchange, Map.of(0, auditor.listFindings()));
      time = startTime + SECOND;
    }
  }

  void skipNewKey(String key) {
    skipKey(key);
    copy.commitEntry(time, key, createDocument(0));
  }

  void skipKey(String key) {
    copy.skipKey(key, requestFault("skip_key"));
  }

  void damageKey(Damage.Kind kind, String key) {
    copy.damageKey(
        kind,
        key,
        requestFault(kind == Damage.Kind.BIT_FLIPPED ? "flip_stored_bit" : "corrupt_record"));
  }

  int requestFault(String kind) {
    events.add(new RunEvent.FaultRequested(time, nextFaultId, kind, VIEW, 0));
    return nextFaultId++;
  }

  void killCopyHost(int seconds) {
    interruptCopyHost(Outage.Kind.DOWN, seconds);
  }

  void interruptCopyHost(Outage.Kind kind, int seconds) {
    events.add(new RunEvent.OutageStarted(time, COPY_HOST, kind));
    stopCopyHost(seconds);
    events.add(new RunEvent.OutageEnded(time, COPY_HOST, kind));
  }

  /** Causes an outage that is not in the fault log. */
  void stopCopyHost(int seconds) {
    isCopyHostDown = true;
    advanceSeconds(seconds);
    isCopyHostDown = false;
  }

  CheckResult checkRun() throws IOException {
    journal.close();
    writer.close();
    ShardLogBuilder builder = new ShardLogBuilder();
    builder.addEntries(copy.log);
    builder.compareStore(VIEW, Projection.WHOLE_DOCUMENT, copy.rows::forEach);
    builder
        .build(position -> copy.log.get((int) position).createTime(), new RemovalTimes())
        .writeFile(spec.directory(), 0);
    new RunManifest(spec, new WallClockOrigin(0, 0), events, time, null, List.of(List.of(0)))
        .writeFile();
    return Checker.recheck(spec.directory());
  }

  private void commitRandomEntry() {
    String json = random.nextInt(5) == 0 ? null : createDocument(random.nextInt(8));
    copy.commitEntry(time, "hot-" + random.nextInt(HOT_KEY_COUNT), json);
  }

  private static String createDocument(int value) {
    return "{\"title\":\"value " + value + "\"}";
  }
}
