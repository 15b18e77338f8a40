package dev.catchup.monitor.raft;

import dev.catchup.config.DataDirectories;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.ReadTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a replica running: recovers it, stops it on a full disk, and restarts it on a failure. */
final class ReplicaSupervisor implements AutoCloseable {
  /** Holds several log segments and a snapshot of a full finding history. */
  private static final long MIN_FREE_BYTES = 64L << 20;

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private record Run(
      RatisReplica replica,
      Recovery recovery,
      LeaderTasks leaderTasks,
      FollowerTasks followerTasks) {}

  private final ReplicaContext context;
  private final SpaceProbe spaceProbe;
  private final Supplier<Future<?>> emptyEntryAppender;
  private final Path storageDirectory;

  /** An interrupt would close the file channel that Ratis is writing on this thread. */
  private final CountDownLatch closeSignal = new CountDownLatch(1);

  private final Thread thread =
      Thread.ofPlatform().name("raft-supervisor").daemon().unstarted(this::runSteps);
  private volatile @Nullable Run run;
  private volatile Problem outageCause = ReadTime.NO_QUORUM;

  ReplicaSupervisor(
      ReplicaContext context, SpaceProbe spaceProbe, Supplier<Future<?>> emptyEntryAppender) {
    this.emptyEntryAppender = emptyEntryAppender;
    this.context = context;
    this.spaceProbe = spaceProbe;
    storageDirectory = RatisSettings.getStorageDirectory(context.node);
  }

  /**
   * Throws if the first replica cannot start for another cause than a full disk or a slow start.
   */
  void start() throws IOException {
    DataDirectories.createDirectory(context.node.dataDirectory());
    Optional<Problem> diskProblem = findDiskProblem();
    diskProblem.ifPresent(this::setOutageCause);
    if (diskProblem.isEmpty()) {
      try {
        startReplica();
      } catch (EarlyElectionException e) {
        LOG.warn("Starting Raft again: {}", e.getMessage());
      }
    }
    thread.start();
  }

  Optional<RatisReplica> findReplica() {
    return Optional.ofNullable(run).map(Run::replica);
  }

  Problem getOutageCause() {
    return outageCause;
  }

  @Override
  public void close() {
    closeSignal.countDown();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runSteps() {
    try {
      Duration delay = Duration.ZERO;
      while (!closeSignal.await(delay.toMillis(), TimeUnit.MILLISECONDS)) {
        try {
          setOutageCause(runStep().orElse(ReadTime.NO_QUORUM));
          delay = STEP_INTERVAL;
        } catch (IOException | RuntimeException e) {
          LOG.debug("A step of the Raft replica failed", e);
          setOutageCause(new Problem(Reason.NO_QUORUM, "this monitor's Raft replica failed: " + e));
          delay = RETRY_DELAY;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      stopReplica();
    }
  }

  private Optional<Problem> runStep() throws IOException, InterruptedException {
    Optional<Problem> diskProblem = findDiskProblem();
    if (diskProblem.isPresent()) {
      setOutageCause(diskProblem.get());
      stopReplica();
      return diskProblem;
    }
    if (run == null && !context.isConfigured()) {
      return Optional.of(new Problem(Reason.NO_QUORUM, "this monitor was removed from 'monitors'"));
    }
    Run current = run == null ? startReplica() : run;
    RatisReplica replica = current.replica();
    if (replica.gate.isDiverged()) {
      replica.saveOpenFindings();
      stopReplica();
      archiveStorage();
      throw new IOException("the log has diverged from the leader's, and is being replaced");
    }
    Optional<String> failure = replica.findFailure();
    if (failure.isPresent()) {
      stopReplica();
      throw new IOException(failure.get());
    }
    context.connectPeers(replica.listMemberAddresses());
    Optional<Problem> obstacle = current.recovery().advanceRecovery();
    current.leaderTasks().runIfDue();
    current.followerTasks().runIfDue();
    return obstacle.or(
        () -> replica.findUnappliedPosition().map(ReplicaSupervisor::describeUnappliedPosition));
  }

  private static Problem describeUnappliedPosition(LogPosition position) {
    return new Problem(
        Reason.NO_QUORUM,
        "a majority of the monitors responds, but none has supplied the committed log up to "
            + position
            + "; a disk is stalled on a majority, or there is no leader");
  }

  private Optional<Problem> findDiskProblem() throws IOException {
    Path directory = context.node.dataDirectory();
    // The margin keeps the space that a start preallocates from stopping the replica again.
    long requiredBytes = run == null ? MIN_FREE_BYTES : MIN_FREE_BYTES / 2;
    if (spaceProbe.getUsableBytes(directory) >= requiredBytes) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            Reason.DISK_FULL,
            "monitor %s needs %d MiB of free space in its data directory %s"
                .formatted(context.node.name(), MIN_FREE_BYTES >> 20, directory)));
  }

  private Run startReplica() throws IOException {
    RatisReplica replica;
    try {
      replica = openReplica();
    } catch (NonMemberLogException e) {
      if (!context.isConfigured()) {
        throw new IOException("this monitor was removed from 'monitors', and is no member", e);
      }
      // It was removed, or stopped while it joined. The members have every committed entry.
      LOG.warn("Replacing the log: {}", e.getMessage());
      archiveStorage();
      replica = openReplica();
    }
    Run started =
        new Run(
            replica,
            new Recovery(context, replica),
            new LeaderTasks(context, replica, emptyEntryAppender),
            new FollowerTasks(context, replica));
    run = started;
    return started;
  }

  private RatisReplica openReplica() throws IOException {
    StorageRepair.repairStorage(storageDirectory, context.groupId);
    // Without a snapshot, Ratis applies the log again from its first entry.
    context.applier.resetState();
    return RatisReplica.start(context);
  }

  private void stopReplica() {
    Optional<RatisReplica> replica = findReplica();
    run = null;
    replica.ifPresent(RatisReplica::close);
  }

  /** The replica then recovers like one with an empty disk. The latest diverged log is kept. */
  private void archiveStorage() throws IOException {
    Path archive = storageDirectory.resolveSibling("raft.diverged");
    FileUtils.deleteFully(archive);
    Files.move(storageDirectory, archive);
  }

  private void setOutageCause(Problem cause) {
    if (!cause.equals(outageCause)) {
      if (!cause.equals(ReadTime.NO_QUORUM)) {
        LOG.warn("Answering UNKNOWN: {}", cause.detail());
      }
      context.recoveryTarget.setOutageCause(cause);
      outageCause = cause;
    }
  }
}
