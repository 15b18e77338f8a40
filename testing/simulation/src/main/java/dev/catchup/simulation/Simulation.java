package dev.catchup.simulation;

import dev.catchup.simulation.check.Invariant;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.node.SourceAgentNode;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One run: a phase of faults, a phase in which every gap must be found, and a repair. */
final class Simulation {
  /**
   * The outcome of some seeds.
   *
   * @param failureCount the seeds that violated an invariant
   */
  record Totals(long failureCount, long findingCount) {
    static final Totals NONE = new Totals(0, 0);

    Totals addTotals(Totals other) {
      return new Totals(failureCount + other.failureCount, findingCount + other.findingCount);
    }
  }

  /** The seeds from this one on also slow source agents down. */
  static final long FIRST_SLOW_AGENT_SEED = 500_000_000;

  /** Those from this one on instead replay a log into a copy without a watermark. */
  static final long FIRST_REPLAY_SEED = 900_000_000;

  /** The seeds from this one on run a {@link JoinSimulation}. */
  static final long FIRST_JOIN_SEED = 1_000_000_000;

  /** Those from this one on run a {@link KeylessSimulation}. */
  static final long FIRST_KEYLESS_SEED = 100_000_000_000L;

  private static final long START_PHASE_MILLIS = 8_000;
  private static final long FAULT_PHASE_MILLIS = 90_000;
  private static final long RECOVERY_TIMEOUT_MILLIS = 30_000;
  private static final long DETECTION_PHASE_MILLIS = 65_000;

  private final SplittableRandom random;
  private final boolean hasSlowAgents;
  private final boolean hasReplays;
  private final Scheduler scheduler;
  private final World world;

  private Simulation(long seed, Scheduler scheduler) {
    this.scheduler = scheduler;
    random = new SplittableRandom(seed);
    hasReplays = seed >= FIRST_REPLAY_SEED;
    hasSlowAgents = seed >= FIRST_SLOW_AGENT_SEED && !hasReplays;
    Parameters parameters = Parameters.drawParameters(random);
    if (hasReplays) {
      parameters.sourceKind = Parameters.SourceKind.LOG;
      parameters.hasShortHistory = true;
      parameters.watermarkKind = Parameters.WatermarkKind.NONE;
    }
    world = new World(scheduler, random, parameters);
  }

  /**
   * Runs one seed.
   *
   * @throws AssertionError with the seed, if an invariant is violated or the product throws
   */
  static Totals runSeed(long seed, @Nullable Consumer<String> traceSink) {
    Scheduler scheduler = new Scheduler(traceSink);
    try {
      if (seed >= FIRST_KEYLESS_SEED) {
        return new KeylessSimulation(seed, scheduler).runPhases();
      }
      return seed >= FIRST_JOIN_SEED
          ? new JoinSimulation(seed, scheduler).runPhases()
          : new Simulation(seed, scheduler).runPhases();
    } catch (AssertionError | RuntimeException e) {
      String cause = e instanceof AssertionError ? e.getMessage() : e.toString();
      throw new AssertionError(
          "seed=%d millis=%d %s".formatted(seed, scheduler.getMillis(), cause), e);
    }
  }

  /** Runs seeds in parallel, and passes a line about each failure to {@code sink}, serially. */
  static Totals runSeeds(long firstSeed, long seedCount, Consumer<String> sink) {
    Object lock = new Object();
    Consumer<String> serialSink =
        line -> {
          synchronized (lock) {
            sink.accept(line);
          }
        };
    // Ranges that are split in advance leave processors idle at the end.
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    return IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .mapToObj(
            _ ->
                LongStream.generate(nextSeed::getAndIncrement)
                    .takeWhile(seed -> seed < firstSeed + seedCount)
                    .mapToObj(seed -> runReportedSeed(seed, serialSink))
                    .reduce(Totals.NONE, Totals::addTotals))
        .reduce(Totals.NONE, Totals::addTotals);
  }

  private static Totals runReportedSeed(long seed, Consumer<String> sink) {
    try {
      return runSeed(seed, null);
    } catch (AssertionError e) {
      sink.accept(String.valueOf(e.getMessage()));
      return new Totals(1, 0);
    }
  }

  private Totals runPhases() {
    startCluster(world.cluster);
    scheduleFaults(random.nextInt(9), world.dataFaults::injectFault);
    scheduleFaults(random.nextInt(1 << random.nextInt(1, 5)), world.nodeFaults::injectFault);
    if (hasSlowAgents) {
      world.cluster.sourceAgents.forEach(this::scheduleSlowPeriod);
    }
    if (hasReplays) {
      scheduler.schedule(
          random.nextLong(FAULT_PHASE_MILLIS / 2, FAULT_PHASE_MILLIS),
          world.dataFaults::injectReplay);
    }
    world.advanceTime(FAULT_PHASE_MILLIS + 1_000);
    scheduler.runUntil(RECOVERY_TIMEOUT_MILLIS, world.checker::isAuditing);
    Invariant.LIVENESS_AUDIT_RESUMES.check(
        world.checker.isAuditing(), () -> String.valueOf(world.checker.getLastReply()));
    world.advanceTime(DETECTION_PHASE_MILLIS);
    world.repairCopy();
    return new Totals(0, world.checker.getFindingCount());
  }

  /** Loads the source with most of the keys. The agents first read it at different positions. */
  private void startCluster(Cluster cluster) {
    for (int key = 0; key < cluster.parameters.keyCount - 1; key++) {
      cluster.source.commitTransaction(key);
    }
    for (Node node : cluster.listNodes()) {
      scheduler.schedule(
          random.nextBoolean() ? 0 : random.nextLong(START_PHASE_MILLIS), node::start);
    }
  }

  private void scheduleSlowPeriod(SourceAgentNode agent) {
    long startMillis = random.nextLong(FAULT_PHASE_MILLIS / 2);
    long durationMillis = random.nextLong(FAULT_PHASE_MILLIS - startMillis);
    long delayMillis = random.nextLong(500, 8_000);
    if (random.nextInt(3) > 0) {
      scheduler.schedule(
          startMillis, () -> world.nodeFaults.slowDownAgent(agent, delayMillis, durationMillis));
    }
  }

  private void scheduleFaults(int count, LongConsumer injectFault) {
    random
        .longs(count, 0, FAULT_PHASE_MILLIS - 1_000)
        .forEach(
            millis ->
                scheduler.schedule(millis, () -> injectFault.accept(FAULT_PHASE_MILLIS - millis)));
  }
}
