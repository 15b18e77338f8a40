package dev.catchup.simulation;

import dev.catchup.simulation.check.Invariant;
import dev.catchup.simulation.check.KeylessChecker;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Parameters.SourceKind;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.fault.NodeFaults;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.store.KeylessCopy;
import dev.catchup.simulation.store.Keys;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One run of a table without a key, under the faults of nodes. The numbers of its equal rows rise
 * and fall, and updates give one further row a new key each time. The copy has at most one fault.
 */
final class KeylessSimulation {
  private static final long START_PHASE_MILLIS = 8_000;
  private static final long FAULT_PHASE_MILLIS = 90_000;
  private static final long RECOVERY_TIMEOUT_MILLIS = 30_000;
  private static final long DETECTION_TIMEOUT_MILLIS = 60_000;
  private static final long REPAIR_TIMEOUT_MILLIS = 15_000;
  private static final long CLIENT_INTERVAL_MILLIS = 500;
  private static final long APPLY_INTERVAL_MILLIS = 50;
  private static final int MAX_DAMAGED_ROW_COUNT = 3;

  private final SplittableRandom random;
  private final Scheduler scheduler;
  private final Cluster cluster;
  private final KeylessCopy copy;
  private final KeylessChecker checker;
  private final NodeFaults nodeFaults;
  private final boolean isPositionExact;
  private final boolean[] isRising = new boolean[Keys.REPEATED_VALUE_COUNT];
  private int movingValue = Keys.REPEATED_VALUE_COUNT;
  private long applyDelayMillis;
  private int requestCount;

  KeylessSimulation(long seed, Scheduler scheduler) {
    this.scheduler = scheduler;
    random = new SplittableRandom(seed);
    isPositionExact = random.nextInt(4) > 0;
    Parameters parameters = new Parameters();
    parameters.sourceKind =
        random.nextBoolean() ? SourceKind.TABLE : SourceKind.TABLE_WITH_DURABLE_SLOTS;
    parameters.keyCount = Keys.KEY_COUNT;
    parameters.hasPositions = false;
    parameters.isKeyless = true;
    parameters.watermarkKind =
        random.nextInt(4) > 0 ? WatermarkKind.CONTIGUOUS : WatermarkKind.MAX_APPLIED;
    applyDelayMillis = random.nextBoolean() ? 0 : random.nextLong(10_000);
    scheduler.trace(
        () ->
            "isPositionExact=%s applyDelayMillis=%d %s"
                .formatted(isPositionExact, applyDelayMillis, parameters));
    cluster = new Cluster(scheduler, random.split(), parameters);
    copy = new KeylessCopy(scheduler, cluster.source, isPositionExact);
    cluster.setAuditedCopy(copy);
    checker = new KeylessChecker(cluster, copy);
    cluster.setObserver(checker);
    nodeFaults = new NodeFaults(cluster, checker, random.split());
  }

  Simulation.Totals runPhases() {
    startCluster();
    if (random.nextInt(4) > 0) {
      scheduler.schedule(random.nextLong(FAULT_PHASE_MILLIS), this::damageCopy);
    }
    random
        .longs(random.nextInt(1 << random.nextInt(1, 4)), 0, FAULT_PHASE_MILLIS - 1_000)
        .forEach(
            millis ->
                scheduler.schedule(
                    millis, () -> nodeFaults.injectFault(FAULT_PHASE_MILLIS - millis)));
    scheduler.runUntil(FAULT_PHASE_MILLIS + 1_000, () -> false);
    scheduler.runUntil(RECOVERY_TIMEOUT_MILLIS, checker::isAuditing);
    Invariant.LIVENESS_AUDIT_RESUMES.check(
        checker.isAuditing(), () -> String.valueOf(checker.getLastReply()));
    scheduler.runUntil(DETECTION_TIMEOUT_MILLIS, () -> false);
    checker.checkLastingDamage();

    scheduler.trace(() -> "final repair");
    applyDelayMillis = 0;
    copy.repairRows();
    scheduler.runUntil(2_000, () -> false);
    scheduler.runUntil(REPAIR_TIMEOUT_MILLIS, checker::isCaughtUp);
    Invariant.LIVENESS_CAUGHT_UP_AFTER_REPAIR.check(
        checker.isCaughtUp(), () -> String.valueOf(checker.getLastReply()));
    return new Simulation.Totals(0, checker.getFindingCount());
  }

  private void startCluster() {
    copy.commitChange(null, movingValue);
    for (int value = 0; value < Keys.REPEATED_VALUE_COUNT; value++) {
      for (int count = random.nextInt(Keys.MAX_ORDINAL / 2); count > 0; count--) {
        copy.commitChange(null, value);
      }
    }
    copy.applyTransactions(0);
    for (Node node : cluster.listNodes()) {
      scheduler.schedule(
          random.nextBoolean() ? 0 : random.nextLong(START_PHASE_MILLIS), node::start);
    }
    scheduler.scheduleRepeatedly(100L << random.nextInt(5), this::commitChange);
    scheduler.scheduleRepeatedly(
        APPLY_INTERVAL_MILLIS, () -> copy.applyTransactions(applyDelayMillis));
    scheduler.scheduleRepeatedly(
        CLIENT_INTERVAL_MILLIS,
        () -> {
          checker.advanceClocks();
          cluster.monitors.get(requestCount++ % cluster.monitors.size()).requestVerdict();
        });
  }

  private void commitChange() {
    if (random.nextInt(4) == 0) {
      int previous = movingValue;
      movingValue = previous + 1 < Keys.VALUE_COUNT ? previous + 1 : Keys.REPEATED_VALUE_COUNT;
      copy.commitChange(previous, movingValue);
      return;
    }
    int value = random.nextInt(Keys.REPEATED_VALUE_COUNT);
    int other = (value + 1) % Keys.REPEATED_VALUE_COUNT;
    boolean turns = random.nextInt(value == 0 ? 2 : 40) == 0;
    isRising[value] =
        copy.getSourceCount(value) == 0 || (canGrow(value) && isRising[value] != turns);
    if (isRising[value]) {
      copy.commitChange(null, value);
    } else {
      copy.commitChange(value, canGrow(other) && random.nextBoolean() ? (Integer) other : null);
    }
  }

  private boolean canGrow(int value) {
    return copy.getSourceCount(value) < Keys.MAX_ORDINAL - MAX_DAMAGED_ROW_COUNT;
  }

  /** Without an exact position, a wrong number of equal rows can look like another position. */
  private void damageCopy() {
    if (isPositionExact && random.nextInt(4) > 0) {
      int count = random.nextInt(1, MAX_DAMAGED_ROW_COUNT + 1);
      copy.addRows(
          random.nextInt(Keys.REPEATED_VALUE_COUNT), random.nextBoolean() ? count : -count);
    } else {
      copy.filterHeldValues(IntStream.range(Keys.REPEATED_VALUE_COUNT, Keys.VALUE_COUNT))
          .forEach(value -> copy.addRows(value, -1));
    }
    checker.recordDamage();
  }
}
