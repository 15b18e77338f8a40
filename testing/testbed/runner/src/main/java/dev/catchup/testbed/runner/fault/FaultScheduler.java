package dev.catchup.testbed.runner.fault;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.events.RunEvent;
import dev.catchup.testbed.common.scenario.Fault;
import dev.catchup.testbed.common.scenario.FaultKind;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.load.RateChange;
import dev.catchup.testbed.runner.load.SourceLoad;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fires a scenario's faults on time, and concurrently where {@link Firing#mustFollow} allows. */
public final class FaultScheduler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultScheduler.class);
  private static final int MAX_LOGGED_REPEAT_TIMES = 10;

  private final FaultSchedule schedule;
  private final FaultTasks tasks = new FaultTasks();
  private final SourceLoad load;
  private final NodeFaults nodeFaults;
  private final DiskFaults diskFaults;
  private final DataFaults dataFaults;
  private final SourceFaults sourceFaults;
  private final AtomicInteger firedCount = new AtomicInteger();
  private final AtomicLong maxDelayNanos = new AtomicLong();
  private final long startNanos = System.nanoTime();

  private record PendingFiring(Firing firing, CountDownLatch completion) {}

  /**
   * How well the schedule was kept.
   *
   * @param maxDelaySeconds the longest time from a fault's scheduled time until it began
   */
  public record Statistics(int firedCount, double maxDelaySeconds) {}

  /** Creates a scheduler whose time 0 is now; {@code events} receives the fault log. */
  public FaultScheduler(
      FaultSchedule schedule, Cluster cluster, SourceLoad load, Consumer<RunEvent> events) {
    this.schedule = schedule;
    this.load = load;
    FaultContext context = new FaultContext(cluster, load, events, tasks);
    nodeFaults = new NodeFaults(context);
    diskFaults = new DiskFaults(context, nodeFaults);
    dataFaults = new DataFaults(context, nodeFaults);
    sourceFaults = new SourceFaults(context, dataFaults);
  }

  public void startSchedule() {
    schedule.listFirings(FaultKind.RESTORE_OLD_DISK).forEach(diskFaults::scheduleSnapshot);
    tasks.startTask("schedule", this::runSchedule);
  }

  private void runSchedule() throws InterruptedException {
    List<PendingFiring> pendingFirings = new ArrayList<>();
    for (Firing firing : schedule.listFiringsByTime()) {
      if (!tasks.sleepWhileRunning(firing.time().minusNanos(System.nanoTime() - startNanos))) {
        return;
      }
      pendingFirings.removeIf(pending -> pending.completion().getCount() == 0);
      List<PendingFiring> predecessors =
          pendingFirings.stream().filter(pending -> firing.mustFollow(pending.firing())).toList();
      CountDownLatch completion = new CountDownLatch(1);
      pendingFirings.add(new PendingFiring(firing, completion));
      tasks.startTask(
          firing.describeFiring(),
          () -> {
            try {
              for (PendingFiring predecessor : predecessors) {
                predecessor.completion().await();
              }
              recordStart(firing);
              fireFault(firing);
            } finally {
              completion.countDown();
            }
          });
    }
  }

  private void recordStart(Firing firing) {
    firedCount.incrementAndGet();
    maxDelayNanos.accumulateAndGet(
        System.nanoTime() - startNanos - firing.time().toNanos(), Math::max);
    if (firing.fault().repeat().times() <= MAX_LOGGED_REPEAT_TIMES
        || firing.time().equals(firing.fault().at())) {
      LOGGER.info("Fault at {} s: {}", firing.time().toSeconds(), firing.describeFiring());
    }
  }

  private void fireFault(Firing firing) throws IOException, InterruptedException {
    Fault fault = firing.fault();
    switch (fault.kind()) {
      case SKIP_ENTRY, SKIP_DELETE, SKIP_KEY, CRASH_AFTER_CURSOR -> dataFaults.skipEntries(firing);
      case DELETE_RECORD, CORRUPT_RECORD, INSERT_UNEXPECTED_RECORD, DUPLICATE_RECORD ->
          dataFaults.damageRecords(firing);
      case RESTORE_OLD_SNAPSHOT, ADVANCE_WATERMARK -> dataFaults.moveCursor(firing);
      case REWIND_WATERMARK, DELAY_APPLY, STALL_WORKER -> dataFaults.sendToOwners(firing);
      case FLIP_STORED_BIT -> {
        if (fault.target() == null) {
          dataFaults.damageRecords(firing);
        } else {
          sourceFaults.flipReplicaBits(firing);
        }
      }
      case REPAIR -> {
        if (fault.view() == null) {
          sourceFaults.repairReplicas(firing);
        }
        dataFaults.repairRecords(firing);
      }
      case SET_RATE -> {
        RateChange change =
            new RateChange(
                requireNonNull(fault.writesPerSecond()), fault.count(), fault.duration());
        firing.shards().forEach(shard -> load.changeRate(shard, change));
      }
      case SOURCE_FAILOVER -> sourceFaults.failOverLeaders(firing);
      case MOVE_SHARD -> dataFaults.moveShards(firing);
      case KILL -> nodeFaults.killTargets(firing, _ -> {});
      case PAUSE -> nodeFaults.pauseTargets(firing);
      case PARTITION -> nodeFaults.partitionTargets(firing);
      case WIPE_DISK -> diskFaults.wipeDisks(firing);
      case RESTORE_OLD_DISK -> diskFaults.restoreDisks(firing);
      case SKEW_CLOCK -> nodeFaults.skewClocks(firing);
    }
  }

  /** Throws if a fault could not be injected. */
  public void requireNoFailure() {
    tasks.requireNoFailure();
  }

  /** Undoes the node faults that are still in force, and returns when all nodes are ready. */
  public Statistics finishSchedule() throws IOException, InterruptedException {
    tasks.completeTasks();
    return new Statistics(firedCount.get(), maxDelayNanos.get() / 1e9);
  }

  /** Undoes the bit flips in broker logs, without an entry in the fault log. */
  public void restoreSourceReplicas() throws IOException {
    sourceFaults.restoreAllBits();
  }

  @Override
  public void close() {
    tasks.close();
  }
}
