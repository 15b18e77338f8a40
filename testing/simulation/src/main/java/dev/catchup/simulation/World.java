package dev.catchup.simulation;

import dev.catchup.simulation.check.Invariant;
import dev.catchup.simulation.check.PromiseChecker;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.fault.DataFaults;
import dev.catchup.simulation.fault.NodeFaults;
import dev.catchup.simulation.node.Cluster;
import java.util.SplittableRandom;

/** A cluster with its checker, a client and the fault injectors, for a seed or a directed test. */
final class World {
  private static final long CLIENT_INTERVAL_MILLIS = 500;
  private static final long CLOCK_INTERVAL_MILLIS = 250;
  private static final long REPAIR_TIMEOUT_MILLIS = 15_000;

  final Scheduler scheduler;
  final Cluster cluster;
  final PromiseChecker checker;
  final DataFaults dataFaults;
  final NodeFaults nodeFaults;
  private int requestCount;

  /** Creates a world in which no node has started. */
  World(Scheduler scheduler, SplittableRandom random, Parameters parameters) {
    this.scheduler = scheduler;
    scheduler.trace(parameters::toString);
    cluster = new Cluster(scheduler, random.split(), parameters);
    checker = new PromiseChecker(cluster);
    cluster.setObserver(checker);
    dataFaults = new DataFaults(cluster, random.split());
    nodeFaults = new NodeFaults(cluster, checker, random.split());
    scheduler.scheduleRepeatedly(CLOCK_INTERVAL_MILLIS, checker::advanceClocks);
    scheduler.scheduleRepeatedly(
        CLIENT_INTERVAL_MILLIS,
        () -> cluster.monitors.get(requestCount++ % cluster.monitors.size()).requestVerdict());
  }

  void advanceTime(long millis) {
    scheduler.runUntil(millis, () -> false);
  }

  /** Repairs every record, and checks that every monitor then answers CAUGHT_UP. */
  void repairCopy() {
    scheduler.trace(() -> "final repair");
    // At a high rate, too many rounds would read a record half applied.
    cluster.source.setWriteInterval(2_000);
    dataFaults.repairCopy();
    advanceTime(CLIENT_INTERVAL_MILLIS * cluster.monitors.size());
    scheduler.runUntil(REPAIR_TIMEOUT_MILLIS, this::isCaughtUp);
    Invariant.LIVENESS_CAUGHT_UP_AFTER_REPAIR.check(
        isCaughtUp() || !checker.canVerifyHead(), () -> String.valueOf(checker.getLastReply()));
  }

  private boolean isCaughtUp() {
    return checker.getCaughtUpReplyCount() >= cluster.monitors.size();
  }
}
