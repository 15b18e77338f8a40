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

  private record Counts(
      double entryCount, double headCount, double scannedRowCount, double lookupCount) {}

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
  private static final int MAX_CATCH_UP_WINDOW_COUNT = 2;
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
  private final DoubleSummaryStatistics catchUpEntryRates = new DoubleSummaryStatistics();
  private final DoubleSummaryStatistics steadyLookupCounts = new DoubleSummaryStatistics();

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
      startNodes(Role.SOURCE_AGENT);
      waitUntil("the agents have read the empty source", readers::isAtHead);
      // A copy agent that started earlier might turn to a standby, which would then read too.
      startNodes(Role.COPY_AGENT, Role.MONITOR);
      LOGGER.info("Writing the initial records");
      load.writeInitialRecords();
      waitUntil("the copy's damage has a finding", () -> countFindings() > 0);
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

  private void startNodes(Role... roles) throws IOException, InterruptedException {
    for (Node node : cluster.getLayout().listNodes(roles)) {
      cluster.getNode(node).startNode();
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
    runCatchUp();
    CpuTimes startTimes = CpuTimes.readTimes();
    Thread.sleep(part.multipliedBy(4));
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
    if (mode == Mode.ON && readers.getMode() != mode) {
      windowNanos.computeIfAbsent(Arm.CATCH_UP, _ -> new ArrayList<>()).addAll(runCatchUp());
    } else if (readers.getMode() != mode) {
      switchReaders(mode);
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
      steadyLookupCounts.accept(after.lookupCount() - before.lookupCount());
      scrubbedRowCounts.accept(after.scannedRowCount() - before.scannedRowCount());
    } else if (mode == Mode.START) {
      startEntryCounts.accept(after.entryCount() - before.entryCount());
    }
    cluster.requireNoCrash();
    return startNanos;
  }

  private Counts readCounts() throws IOException, InterruptedException {
    return new Counts(
        (double) readers.countEntries(),
        (double) readers.countHeads(),
        (double) target.countScannedRows(),
        (double) readers.countLookups());
  }

  private void switchReaders(Mode mode) throws IOException, InterruptedException {
    if (readers.getMode() == Mode.ON) {
      // The feeds of starting readers must not be stopped too.
      setMode(Mode.OFF);
      target.stopFeeds();
    }
    if (mode != readers.getMode()) {
      setMode(mode);
    }
    if (mode == Mode.START) {
      waitUntil("a bulk read has begun", () -> readers.countEntries() > 0);
    }
  }

  private void setMode(Mode mode) throws IOException, InterruptedException {
    readers.setMode(mode);
    waitUntil("the readers have switched to " + mode, readers::isSwitched);
  }

  /**
   * Switches the readers on, and returns the starts of the catch-up's first windows. The first one
   * begins before the switch, so it has every burst, however soon the catch-up ends.
   */
  private List<Long> runCatchUp() throws IOException, InterruptedException {
    if (readers.getMode() == Mode.START) {
      setMode(Mode.OFF);
    }
    List<Long> windowNanos = new ArrayList<>();
    long startNanos = System.nanoTime();
    setMode(Mode.ON);
    target.resumeFeeds();
    do {
      windowNanos.add(startNanos);
      startNanos += WINDOW_NANOS;
      TimeUnit.NANOSECONDS.sleep(startNanos - System.nanoTime());
    } while (windowNanos.size() < MAX_CATCH_UP_WINDOW_COUNT && !readers.isAtHead());
    catchUpEntryRates.accept(readers.measureEntriesPerSecond());
    if (!readers.isAtHead()) {
      for (Mode mode : List.of(Mode.UNPACED, Mode.ON)) {
        readers.setMode(mode);
        waitUntil("the readers have read their backlog", readers::isAtHead);
      }
    }
    return windowNanos;
  }

  private int countFindings() throws InterruptedException {
    return cluster.getMonitorClient().fetchJson(0, "/api/v1/findings").path("findings").size();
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

  private LatencyReport createReport(RepeatedLoad load, LoadResult result, double stealPercent)
      throws IOException, InterruptedException {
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
            catchUpEntryRates.getAverage(),
            steadyLookupCounts.getAverage(),
            readers.countLookups() > 0,
            countFindings(),
            stealPercent,
            result));
  }
}
