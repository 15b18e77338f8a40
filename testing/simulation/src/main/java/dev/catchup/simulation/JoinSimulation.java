package dev.catchup.simulation;

import dev.catchup.simulation.check.Invariant;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.join.Database.RowId;
import dev.catchup.simulation.join.JoinApplier;
import dev.catchup.simulation.join.JoinView;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * One run of a joined view: a phase of moves and faults, a phase in which only two rows' values
 * change and every fault must be found, and a repair.
 */
final class JoinSimulation {
  /** In the seeds from this one on, the two busy rows also move, until the history is trimmed. */
  static final long FIRST_BUSY_MOVE_SEED = Simulation.FIRST_JOIN_SEED + 1_000_000_000;

  private static final long BUSY_PHASE_MILLIS = 150_000;
  private static final long START_PHASE_MILLIS = 8_000;
  private static final long FAULT_PHASE_MILLIS = 90_000;
  private static final long RECOVERY_TIMEOUT_MILLIS = 200_000;
  private static final long DETECTION_TIMEOUT_MILLIS = 60_000;
  private static final long REPAIR_TIMEOUT_MILLIS = 15_000;
  private static final long HOT_WRITE_INTERVAL_MILLIS = 1_700;

  /** An applier lags by up to three times {@code gap_timeout}. */
  private static final long[] DELAYS_MILLIS = {0, 0, 1_000, 10_000, 90_000, 135_000};

  private static final List<WatermarkKind> WATERMARK_KINDS =
      List.of(
          WatermarkKind.CONTIGUOUS,
          WatermarkKind.CONTIGUOUS,
          WatermarkKind.MAX_APPLIED,
          WatermarkKind.MAX_APPLIED,
          WatermarkKind.NONE);

  private final SplittableRandom random;
  private final Scheduler scheduler;
  private final Parameters parameters = new Parameters();
  private final JoinWorld world;

  /** Whether join keys and counts keep changing, in a phase before the faults must be found. */
  private final boolean hasBusyMoves;

  private boolean isMoving;
  private boolean hasUndecodableRow;
  private boolean isRepaired;

  JoinSimulation(long seed, Scheduler scheduler) {
    this.scheduler = scheduler;
    random = new SplittableRandom(seed);
    hasBusyMoves = seed >= FIRST_BUSY_MOVE_SEED;
    isMoving = hasBusyMoves;
    parameters.watermarkKind = pickElement(WATERMARK_KINDS);
    parameters.hasShortHistory = random.nextInt(8) == 0;
    parameters.hasLowGapLimit = random.nextInt(6) == 0;
    JoinView view = pickElement(List.of(JoinView.values()));
    world =
        new JoinWorld(
            scheduler,
            random,
            parameters,
            view,
            pickElement(List.of(JoinApplier.Behavior.values())),
            random
                .ints(JoinApplier.WORKER_COUNT, 0, hasShortDelays(view) ? 4 : DELAYS_MILLIS.length)
                .mapToLong(index -> DELAYS_MILLIS[index])
                .toArray());
  }

  Simulation.Totals runPhases() {
    world.source.commitWrites(world.source.listRowIds(), true);
    world.applier.loadCopy();
    for (Node node : world.cluster.listNodes()) {
      scheduler.schedule(
          random.nextBoolean() ? 0 : random.nextLong(START_PHASE_MILLIS), node::start);
    }
    scheduleWrites();
    if (random.nextBoolean()) {
      scheduleDataFaults();
    }
    scheduleEvents(
        random.nextInt(4) == 0 ? 2 : 0, _ -> world.applier.replayEntries(random.nextLong(40)));
    scheduleEvents(random.nextInt(1 << random.nextInt(1, 4)), world.nodeFaults::injectFault);
    world.advanceTime(FAULT_PHASE_MILLIS + 1_000);
    if (hasBusyMoves) {
      world.advanceTime(BUSY_PHASE_MILLIS);
      isMoving = false;
    }
    findFaults();
    repairCopy();
    return new Simulation.Totals(0, world.checker.getFindingCount());
  }

  /** The oracle's time grows exponentially with the pending moves of the deepest view. */
  private boolean hasShortDelays(JoinView view) {
    return random.nextBoolean() || (hasBusyMoves && view == JoinView.CATALOG);
  }

  private void scheduleWrites() {
    scheduleEvents(
        10 << random.nextInt(5),
        _ ->
            world.source.commitWrites(
                Stream.generate(world.source::pickRow)
                    .limit(random.nextInt(3) == 0 ? 3 : 1)
                    .toList(),
                true));
    List<RowId> hotRows = List.of(world.source.pickRow(), world.source.pickRow());
    scheduler.scheduleRepeatedly(
        HOT_WRITE_INTERVAL_MILLIS,
        () -> {
          if (!isRepaired) {
            hotRows.forEach(row -> world.source.commitWrites(List.of(row), isMoving));
          }
        });
    hasUndecodableRow = random.nextInt(10) == 0;
    scheduleEvents(
        hasUndecodableRow ? 2 : 0,
        _ -> world.source.commitUndecodableValue(world.source.pickRow()));
  }

  private void scheduleDataFaults() {
    double skipProbability = random.nextDouble(0.15);
    world.applier.setSkipCondition(
        (entry, key) -> {
          boolean isSkipped =
              entry.millis() < FAULT_PHASE_MILLIS && random.nextDouble() < skipProbability;
          if (isSkipped) {
            scheduler.trace(() -> "skip position=" + entry.position() + " key=" + key);
            world.checker.recordDataFault();
          }
          return isSkipped;
        });
    scheduleEvents(
        random.nextInt(4),
        _ -> {
          world.checker.recordDataFault();
          world.applier.damageRecord(random.nextInt(world.source.getKeyCount()));
        });
  }

  /** The deadline runs from when the applier has passed the last move, and any new snapshot. */
  private void findFaults() {
    scheduler.runUntil(RECOVERY_TIMEOUT_MILLIS, world.checker::isAuditing);
    Invariant.LIVENESS_AUDIT_RESUMES.check(
        world.checker.isAuditing(), () -> String.valueOf(world.checker.getLastReply()));
    long head = world.source.getHead();
    scheduler.runUntil(
        RECOVERY_TIMEOUT_MILLIS,
        () -> world.copy.getWatermark() >= head && world.applier.findContiguousPosition() >= head);
    long startMillis = scheduler.getMillis();
    world.advanceTime(DETECTION_TIMEOUT_MILLIS);
    if (!parameters.hasShortHistory && !hasUndecodableRow) {
      world.checker.checkLastingFaults(head, world.copy.countChangesBefore(startMillis));
    }
  }

  private void repairCopy() {
    scheduler.trace(() -> "final repair");
    isRepaired = true;
    world.source.deleteUndecodableRows();
    world.applier.rebuildCopy();
    world.advanceTime(2_000);
    scheduler.runUntil(REPAIR_TIMEOUT_MILLIS, world.checker::isCaughtUp);
    Invariant.LIVENESS_CAUGHT_UP_AFTER_REPAIR.check(
        world.checker.isCaughtUp(), () -> String.valueOf(world.checker.getLastReply()));
  }

  /** Schedules events in the phase of faults; each gets the time that then remains of it. */
  private void scheduleEvents(int count, LongConsumer event) {
    random
        .longs(count, 0, FAULT_PHASE_MILLIS - 1_000)
        .forEach(
            millis -> scheduler.schedule(millis, () -> event.accept(FAULT_PHASE_MILLIS - millis)));
  }

  private <T> T pickElement(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }
}
