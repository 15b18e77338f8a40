package dev.catchup.simulation;

import dev.catchup.simulation.check.Invariant;
import dev.catchup.simulation.check.PromiseChecker;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.fault.DataFaults;
import dev.catchup.simulation.fault.NodeFaults;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.store.CopyStore;
import dev.catchup.simulation.store.SourceStore;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One run: a phase of faults, a phase in which every gap must be found, and a repair. */
final class Simulation {
  private static final long FAULT_PHASE_MILLIS = 70_000;
  private static final long RECOVERY_TIMEOUT_MILLIS = 25_000;
  private static final long DETECTION_PHASE_MILLIS = 70_000;
  private static final long REPAIR_TIMEOUT_MILLIS = 10_000;
  private static final long CLIENT_INTERVAL_MILLIS = 500;

  private final SplittableRandom random;
  private final Scheduler scheduler;
  private final Cluster cluster;
  private final PromiseChecker checker;
  private final DataFaults dataFaults;
  private final NodeFaults nodeFaults;
  private int requestCount;

  private Simulation(long seed, Scheduler scheduler) {
    this.scheduler = scheduler;
    random = new SplittableRandom(seed);
    Parameters parameters = Parameters.drawParameters(random);
    scheduler.trace(parameters::toString);
    SourceStore source = new SourceStore(scheduler, random.split(), parameters);
    checker = new PromiseChecker(scheduler, source, parameters.keyCount());
    cluster = new Cluster(scheduler, random.split(), parameters, source, checker);
    dataFaults = new DataFaults(cluster, random.split());
    nodeFaults = new NodeFaults(cluster, checker, random.split());
  }

  /**
   * Runs one seed, and returns the number of findings that it led to.
   *
   * @throws AssertionError with the seed, if an invariant is violated or the product throws
   */
  static int runSeed(long seed, @Nullable Consumer<String> traceSink) {
    Scheduler scheduler = new Scheduler(traceSink);
    try {
      return new Simulation(seed, scheduler).runPhases();
    } catch (AssertionError | RuntimeException e) {
      String cause = e instanceof AssertionError ? e.getMessage() : e.toString();
      throw new AssertionError(
          "seed=%d millis=%d %s".formatted(seed, scheduler.getMillis(), cause), e);
    }
  }

  /**
   * Runs seeds in parallel, and returns the number of findings. Calls {@code failureSink} serially.
   */
  static long runSeeds(long firstSeed, long seedCount, Consumer<String> failureSink) {
    Object lock = new Object();
    return LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .map(
            seed -> {
              try {
                return runSeed(seed, null);
              } catch (AssertionError e) {
                synchronized (lock) {
                  failureSink.accept(String.valueOf(e.getMessage()));
                }
                return 0;
              }
            })
        .sum();
  }

  private int runPhases() {
    cluster.start();
    scheduler.scheduleRepeatedly(
        CLIENT_INTERVAL_MILLIS,
        () -> {
          advanceDetectionClocks();
          cluster.monitors.get(requestCount++ % cluster.monitors.size()).requestVerdict();
        });
    scheduleFaults(random.nextInt(9), dataFaults::injectFault);
    scheduleFaults(random.nextInt(1 << random.nextInt(1, 5)), nodeFaults::injectFault);
    scheduler.runUntil(FAULT_PHASE_MILLIS, () -> false);
    scheduler.runUntil(RECOVERY_TIMEOUT_MILLIS, nodeFaults::isRecovered);
    Invariant.LIVENESS_AUDIT_RESUMES.check(
        nodeFaults.isRecovered(), () -> String.valueOf(checker.getLastReply()));

    checker.resetReplyCounts();
    scheduler.runUntil(
        DETECTION_PHASE_MILLIS, () -> checker.getCompleteReplyCount() >= cluster.monitors.size());

    scheduler.trace(() -> "final repair");
    dataFaults.repairCopy();
    checker.resetReplyCounts();
    scheduler.runUntil(REPAIR_TIMEOUT_MILLIS, this::isCaughtUp);
    Invariant.LIVENESS_CAUGHT_UP_AFTER_REPAIR.check(
        isCaughtUp(), () -> String.valueOf(checker.getLastReply()));
    return checker.getFindingCount();
  }

  private boolean isCaughtUp() {
    return checker.getCaughtUpReplyCount() >= cluster.monitors.size();
  }

  private void scheduleFaults(int count, LongConsumer injectFault) {
    random
        .longs(count, 0, FAULT_PHASE_MILLIS - 1_000)
        .forEach(
            millis ->
                scheduler.schedule(millis, () -> injectFault.accept(FAULT_PHASE_MILLIS - millis)));
  }

  private void advanceDetectionClocks() {
    CopyStore store = cluster.getApplier().getStore();
    store
        .getOracle()
        .advanceDetectionClocks(
            nodeFaults.isAuditResumed() ? CLIENT_INTERVAL_MILLIS : 0,
            key -> isDetectable(key, store.getLowestWatermark()));
    store.resetLowestWatermark();
  }

  private boolean isDetectable(int key, long watermark) {
    // A key with a later write may lack a version that compaction has removed, which is lag.
    boolean isExcused =
        cluster.parameters.compactionAge() != null
            && cluster.source.getLog().listEntries(key).stream()
                .anyMatch(entry -> entry.position() > watermark);
    return !isExcused
        && cluster.sourceAgents.stream().allMatch(agent -> agent.getHistoryFloor() <= watermark);
  }
}
