package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.recovery.FindingLoss;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.report.Problem;
import dev.catchup.monitor.raft.RatisLog;
import dev.catchup.monitor.raft.ReplicaContext;
import dev.catchup.monitor.raft.ReplicatedLog;
import dev.catchup.protocol.Transport;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A replicated log whose snapshot write is blocked or fails. */
class SnapshotTest extends ClusterFixture {
  /** Fills two log segments before the first snapshot. */
  private static final byte[] ENTRY = new byte[4_096];

  private static final int BATCH_SIZE = 64;

  private final EntryCounter counter = new EntryCounter();

  @Test
  void servesReadsAndKeepsTheLogUntilTheSnapshotIsDurable() throws Exception {
    cluster = new TestCluster(directory, 1, SHARD_COUNT);
    int entryCount;
    try (ReplicatedLog log = startLog()) {
      try {
        while (counter.writeCount.get() == 0) {
          appendBatch(log);
        }
        appendBatch(log);

        assertThat(log.awaitReadBarrier().get()).isEmpty();
        assertThat(counter.writeCount).hasValue(1);
        assertThat(listFileNames(0, "current")).anyMatch(name -> name.startsWith("log_0-"));
      } finally {
        counter.writePermit.complete(true);
      }
      waitUntilAsserted(
          () -> {
            appendBatch(log);
            assertThat(listFileNames(0, "current")).noneMatch(name -> name.startsWith("log_0-"));
          });
      entryCount = counter.entryCount.get();
      // Without a snapshot at the stop, the restart must combine the first one with the log.
      counter.writePermit = CompletableFuture.completedFuture(false);
    }

    try (ReplicatedLog _ = startLog()) {
      assertThat(counter.entryCount).hasValue(entryCount);
    }
  }

  @Test
  void keepsTheLogAndRetriesAfterAFailedWrite() throws Exception {
    cluster = new TestCluster(directory, 1, SHARD_COUNT);
    counter.writePermit.complete(false);
    try (ReplicatedLog log = startLog()) {
      while (counter.writeCount.get() < 2) {
        appendBatch(log);
      }

      assertThat(listFileNames(0, "current")).anyMatch(name -> name.startsWith("log_0-"));
    }
    assertThat(listFileNames(0, "sm")).isEmpty();
  }

  @Test
  void appliesEachEntryOnceOnAFollowerWhoseStateIsAheadOfItsLog() throws Exception {
    cluster = new TestCluster(directory, 3, SHARD_COUNT);
    cluster.setClusterName(directory.getFileName().toString());
    List<EntryCounter> counters = Stream.generate(EntryCounter::new).limit(3).toList();
    List<ReplicatedLog> logs = new ArrayList<>();
    try {
      int leader = startLogs(counters, logs);
      int follower = (leader + 1) % 3;
      AtomicInteger followerCount = counters.get(follower).entryCount;
      try (LogSyncStall _ = new LogSyncStall(cluster.getNode(follower), () -> 400)) {
        while (counters.get(follower).writeCount.get() == 0) {
          Stream.generate(() -> logs.get(leader).appendEntry(new byte[1]))
              .limit(8 * BATCH_SIZE)
              .toList()
              .forEach(CompletableFuture::join);
          waitForBarrier(logs.get(follower));
          assertThat(followerCount).hasValue(counters.get(leader).entryCount.get());
        }
      }
      // The restart combines the snapshot with the log, so their positions must fit.
      logs.get(follower).close();
      logs.set(follower, openLog(follower, counters.get(follower)));
      waitForBarrier(logs.get(follower));
      assertThat(followerCount).hasValue(counters.get(leader).entryCount.get());
    } finally {
      logs.parallelStream().forEach(ReplicatedLog::close);
    }
  }

  /** Ratis 3.3.1 discards its queue of writes when it installs a snapshot (RATIS-2902). */
  @Test
  @Timeout(300)
  void installsNoSnapshotWhileLogWritesAreQueued() throws Exception {
    cluster = new TestCluster(directory, 3, SHARD_COUNT);
    cluster.setClusterName(directory.getFileName().toString());
    List<EntryCounter> counters = Stream.generate(EntryCounter::new).limit(3).toList();
    List<ReplicatedLog> logs = new ArrayList<>();
    try {
      int leader = startLogs(counters, logs);
      int follower = (leader + 1) % 3;
      try (LogSyncStall _ = new LogSyncStall(cluster.getNode(follower))) {
        // Fills more log segments than the follower's few requests hold.
        for (int count = 0; count < 48; count++) {
          logs.get(leader).appendEntry(new byte[512 << 10]).join();
        }
        // A stop writes a snapshot, but may end before the purge of the full segments.
        List<Integer> others = List.of(leader, (leader + 2) % 3);
        do {
          for (int index : others) {
            logs.get(index).close();
            logs.set(index, openLog(index, counters.get(index)));
          }
          waitUntilAsserted(() -> assertThat(logs).anyMatch(ReplicatedLog::isLeader));
        } while (others.stream().anyMatch(this::hasFirstSegment));
        // The new leader offers its snapshot several times meanwhile.
        await().during(Duration.ofSeconds(3)).until(() -> listFileNames(follower, "sm").isEmpty());
      }

      waitUntilAsserted(() -> assertThat(listFileNames(follower, "sm")).isNotEmpty());
      waitForBarrier(logs.get(follower));
      assertThat(counters.get(follower).entryCount).hasValue(48);
    } finally {
      logs.parallelStream().forEach(ReplicatedLog::close);
    }
  }

  /** Adds a log for each of {@code counters} to {@code logs}, and returns the leader's index. */
  private int startLogs(List<EntryCounter> counters, List<ReplicatedLog> logs) throws IOException {
    for (int index = 0; index < counters.size(); index++) {
      counters.get(index).writePermit.complete(true);
      logs.add(openLog(index, counters.get(index)));
    }
    logs.forEach(SnapshotTest::waitForBarrier);
    return IntStream.range(0, logs.size())
        .filter(index -> logs.get(index).isLeader())
        .findFirst()
        .orElseThrow();
  }

  private static void waitForBarrier(ReplicatedLog log) {
    waitUntilAsserted(() -> assertThat(log.awaitReadBarrier().get()).isEmpty());
  }

  private ReplicatedLog openLog(int index, EntryCounter state) throws IOException {
    return RatisLog.start(
        new ReplicaContext(
            cluster.createConfig(), "", cluster.getNode(index), Transport.PLAINTEXT, state, state),
        _ -> Long.MAX_VALUE);
  }

  private ReplicatedLog startLog() throws IOException {
    ReplicatedLog log = openLog(0, counter);
    waitUntilAsserted(
        () -> assertThat(log.isLeader() && log.awaitReadBarrier().get().isEmpty()).isTrue());
    return log;
  }

  private static void appendBatch(ReplicatedLog log) {
    Stream.generate(() -> log.appendEntry(ENTRY))
        .limit(BATCH_SIZE)
        .toList()
        .forEach(CompletableFuture::join);
  }

  private boolean hasFirstSegment(int index) {
    return listFileNames(index, "current").stream().anyMatch(name -> name.startsWith("log_0-"));
  }

  private List<String> listFileNames(int index, String directoryName) {
    File group = cluster.getNode(index).dataDirectory().resolve("raft").toFile().listFiles()[0];
    return Arrays.asList(new File(group, directoryName).list());
  }

  /** A state that is the number of applied entries. */
  private static final class EntryCounter
      implements ReplicatedLog.Applier, ReplicatedLog.RecoveryTarget {
    final AtomicInteger entryCount = new AtomicInteger();
    final AtomicInteger writeCount = new AtomicInteger();

    /** A write waits for this value, and fails if it is false. */
    volatile CompletableFuture<Boolean> writePermit = new CompletableFuture<>();

    @Override
    public void applyEntry(byte[] entry) {
      entryCount.incrementAndGet();
    }

    @Override
    public ReplicatedLog.CapturedState captureState() {
      int capturedCount = entryCount.get();
      return output -> {
        writeCount.incrementAndGet();
        if (!writePermit.join()) {
          throw new IOException("injected write failure");
        }
        new DataOutputStream(output).writeInt(capturedCount);
      };
    }

    @Override
    public void restoreSnapshot(InputStream input) throws IOException {
      entryCount.set(new DataInputStream(input).readInt());
    }

    @Override
    public long computeDigest() {
      return 0;
    }

    @Override
    public void resetState() {
      entryCount.set(0);
    }

    @Override
    public ReplicatedLog.Applier createEmptyCopy() {
      return new EntryCounter();
    }

    @Override
    public List<RetainedFinding> listOpenFindings() {
      return List.of();
    }

    @Override
    public void recordReplacedFindings(List<RetainedFinding> findings) {}

    @Override
    public boolean isRecorded(RetainedFinding finding) {
      return false;
    }

    @Override
    public void setOutageCause(Problem cause) {}

    @Override
    public long getLastFindingId() {
      return 0;
    }

    @Override
    public void reserveFindingIds(long lastFindingId) {}

    @Override
    public void suspectLoss(LogPosition position) {}

    @Override
    public void setFindingLoss(FindingLoss loss) {}

    @Override
    public boolean hasUnrecordedLoss() {
      return false;
    }
  }
}
