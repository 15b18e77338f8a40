package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.latency.plugin.SwitchDirectory.Mode;
import dev.catchup.testbed.runner.load.LoadResult;
import dev.catchup.testbed.runner.load.RepeatedLoad;
import dev.catchup.testbed.runner.load.StoreWriter;
import dev.catchup.testbed.runner.support.Concurrency;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a target's load in blocks of 1 s windows. The arms of a block run in random order, so that
 * slow changes of the machine affect all arms alike.
 */
final class LatencyExperiment {
  /**
   * What a run needs besides its scenario.
   *
   * @param loadCpu the CPU of the load's thread; empty for any
   * @param warmUpPeriod the time in which the JVMs compile, and steal time is probed
   * @param maxBlockCount ends the run before the scenario's duration
   */
  record Settings(
      OptionalInt loadCpu, Duration warmUpPeriod, double maxStealPercent, int maxBlockCount) {}

  private record Counts(double entryCount, double headCount, double scannedRowCount) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(LatencyExperiment.class);
  private static final List<Arm> BLOCK_ARMS =
      List.of(
          Arm.OFF,
          Arm.OFF,
          Arm.OFF,
          Arm.CONTROL,
          Arm.CONTROL,
          Arm.STEADY,
          Arm.STEADY,
          Arm.START,
          Arm.START);
  private static final int POSITIVE_CONTROL_INTERVAL = 3;
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration SETTLING_PERIOD = Duration.ofMillis(150);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration SWITCH_TIMEOUT = Duration.ofMinutes(3);

  private final LatencyTarget target;
  private final Cluster cluster;
  private final ReaderSwitch readers;
  private final Interference interference;
  private final Settings settings;
  private final Random random;

  /** For each block, the start of each window. */
  private final List<Map<Arm, List<Long>>> windowNanosByBlock = new ArrayList<>();

  private final DoubleSummaryStatistics steadyEntryCounts = new DoubleSummaryStatistics();
  private final DoubleSummaryStatistics steadyHeadCounts = new DoubleSummaryStatistics();
  private final DoubleSummaryStatistics scrubbedRowCounts = new DoubleSummaryStatistics();
  private final DoubleSummaryStatistics startEntryCounts = new DoubleSummaryStatistics();
  private final DoubleSummaryStatistics catchUpSeconds = new DoubleSummaryStatistics();

  LatencyExperiment(
      LatencyTarget target, ReaderSwitch readers, Interference interference, Settings settings) {
    this.target = target;
    this.readers = readers;
    this.interference = interference;
    this.settings = settings;
    cluster = target.getCluster();
    random = new Random(cluster.getScenario().seed());
  }

  LatencyReport runExperiment() throws IOException, InterruptedException {
    try (StoreWriter writer = target.startSource()) {
      RepeatedLoad load = new RepeatedLoad(cluster.getScenario(), writer);
      for (Node agent : cluster.getLayout().listNodes(Role.SOURCE_AGENT)) {
        cluster.getNode(agent).startNode();
      }
      waitUntil("the agents have read the empty source", readers::isAtHead);
      LOGGER.info("Writing the initial records");
      load.writeInitialRecords();
      FutureTask<LoadResult> task = new FutureTask<>(() -> runLoad(load));
      long endNanos = System.nanoTime() + cluster.getScenario().duration().toNanos();
      Thread thread = Thread.ofPlatform().name("load").daemon().start(task);
      try {
        warmUp();
        CpuTimes startTimes = CpuTimes.readTimes();
        runBlocks(endNanos, task);
        double stealPercent = startTimes.measureStealPercent();
        load.stopLoad();
        return createReport(load, task.get(), stealPercent);
      } catch (ExecutionException e) {
        throw new TestbedException("A write to the source failed: " + e.getMessage(), e);
      } finally {
        thread.interrupt();
        thread.join();
      }
    }
  }

  private LoadResult runLoad(RepeatedLoad load) throws IOException, InterruptedException {
    if (settings.loadCpu().isPresent()) {
      CpuPlan.pinThread(settings.loadCpu().getAsInt());
    }
    return load.runLoad();
  }

  private void warmUp() throws IOException, InterruptedException {
    LOGGER.info("Warming up");
    Duration part = settings.warmUpPeriod().dividedBy(8);
    Thread.sleep(part.multipliedBy(3));
    switchReaders(Mode.START);
    Thread.sleep(part);
    switchReaders(Mode.ON);
    CpuTimes startTimes = CpuTimes.readTimes();
    Thread.sleep(part.multipliedBy(4));
    waitUntil("the agents have read their backlog", readers::isAtHead);
    double stealPercent = startTimes.measureStealPercent();
    if (stealPercent > settings.maxStealPercent()) {
      throw new TestbedException(
          "The machine's steal time is %.2f%%; expected at most --max-steal-percent=%s"
              .formatted(stealPercent, settings.maxStealPercent()));
    }
  }

  /** Discards the block that the end of the load interrupts. */
  private void runBlocks(long endNanos, FutureTask<?> load)
      throws IOException, InterruptedException {
    while (windowNanosByBlock.size() < settings.maxBlockCount()) {
      List<Arm> arms = new ArrayList<>(BLOCK_ARMS);
      if (windowNanosByBlock.size() % POSITIVE_CONTROL_INTERVAL == 0) {
        arms.add(Arm.POSITIVE_CONTROL);
      }
      Collections.shuffle(arms, random);
      Map<Arm, List<Long>> windowNanos = new EnumMap<>(Arm.class);
      for (Arm arm : arms) {
        long startNanos = runWindow(arm, windowNanos);
        if (System.nanoTime() - endNanos >= 0 || load.isDone()) {
          return;
        }
        windowNanos.computeIfAbsent(arm, _ -> new ArrayList<>()).add(startNanos);
      }
      windowNanosByBlock.add(windowNanos);
      LOGGER.info("Block {} has ended", windowNanosByBlock.size());
    }
  }

  /** Returns the window's start, and adds the windows of a catch-up to {@code windowNanos}. */
  private long runWindow(Arm arm, Map<Arm, List<Long>> windowNanos)
      throws IOException, InterruptedException {
    Mode mode =
        switch (arm) {
          case OFF, CONTROL, POSITIVE_CONTROL -> Mode.OFF;
          case STEADY, CATCH_UP -> Mode.ON;
          case START -> Mode.START;
        };
    if (mode != readers.getMode()) {
      switchReaders(mode);
      if (mode == Mode.ON) {
        windowNanos.computeIfAbsent(Arm.CATCH_UP, _ -> new ArrayList<>()).addAll(waitForHeads());
      }
    }
    interference.setActive(arm == Arm.POSITIVE_CONTROL);
    Thread.sleep(SETTLING_PERIOD);
    Counts before = readCounts();
    long startNanos = System.nanoTime();
    TimeUnit.NANOSECONDS.sleep(WINDOW_NANOS);
    Counts after = readCounts();
    interference.setActive(false);
    if (mode == Mode.ON) {
      steadyEntryCounts.accept(after.entryCount() - before.entryCount());
      steadyHeadCounts.accept(after.headCount() - before.headCount());
      scrubbedRowCounts.accept(after.scannedRowCount() - before.scannedRowCount());
    } else if (mode == Mode.START) {
      startEntryCounts.accept(after.entryCount() - before.entryCount());
    }
    cluster.requireNoCrash();
    return startNanos;
  }

  private Counts readCounts() throws IOException {
    return new Counts(
        (double) readers.countEntries(),
        (double) readers.countHeads(),
        (double) target.countScannedRows());
  }

  private void switchReaders(Mode mode) throws IOException, InterruptedException {
    if (readers.getMode() == Mode.ON) {
      // The feeds of starting readers must not be stopped too.
      readers.setMode(Mode.OFF);
      waitUntil("the readers have stopped", readers::isSwitched);
      target.stopFeeds();
    }
    if (mode == Mode.ON) {
      target.resumeFeeds();
    }
    if (mode != readers.getMode()) {
      readers.setMode(mode);
      waitUntil("the readers have switched to " + mode, readers::isSwitched);
    }
    if (mode == Mode.START) {
      waitUntil("a bulk read has begun", () -> readers.countEntries() > 0);
    }
  }

  /** Returns the starts of the windows that lie entirely within the catch-up. */
  private List<Long> waitForHeads() throws IOException, InterruptedException {
    long switchNanos = System.nanoTime();
    waitUntil("the readers have read their backlog", readers::isAtHead);
    long headNanos = System.nanoTime();
    catchUpSeconds.accept((headNanos - switchNanos) / 1e9);
    List<Long> windowNanos = new ArrayList<>();
    for (long nanos = switchNanos; headNanos - nanos >= WINDOW_NANOS; nanos += WINDOW_NANOS) {
      windowNanos.add(nanos);
    }
    return windowNanos;
  }

  private void waitUntil(String description, Concurrency.Condition condition)
      throws IOException, InterruptedException {
    Concurrency.waitUntil(
        description,
        SWITCH_TIMEOUT,
        POLL_INTERVAL,
        () -> {
          cluster.requireNoCrash();
          return condition.isMet();
        });
  }

  private LatencyReport createReport(RepeatedLoad load, LoadResult result, double stealPercent) {
    if (windowNanosByBlock.isEmpty()) {
      throw new TestbedException("No block has ended within the scenario's duration");
    }
    List<Block> blocks = new ArrayList<>();
    for (Map<Arm, List<Long>> windowNanos : windowNanosByBlock) {
      Map<Arm, List<int[]>> windows = new EnumMap<>(Arm.class);
      windowNanos.forEach(
          (arm, starts) -> windows.put(arm, starts.stream().map(load::listLatencyMicros).toList()));
      blocks.add(new Block(windows));
    }
    return LatencyReport.createReport(
        blocks,
        new LatencyReport.Activity(
            steadyEntryCounts.getAverage(),
            steadyHeadCounts.getAverage() / cluster.getScenario().topology().shardCount(),
            scrubbedRowCounts.getAverage(),
            startEntryCounts.getAverage(),
            catchUpSeconds.getAverage(),
            stealPercent,
            result));
  }
}
