package dev.catchup.agent.source;

import com.google.common.collect.Comparators;
import dev.catchup.agent.support.PeriodicThread;
import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.audit.LogChecks;
import dev.catchup.spi.source.CompactionProbe;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks one reader's source whether it still has the entries that copies lack. It has its own
 * thread, so that no head waits for it, and takes the sessions in turns.
 */
final class CompactionLookup implements AutoCloseable {
  private record Task(ShardHandle shard, LogChecks checks) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionLookup.class);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(200);

  /** A log is read in batches, so neighbors share a read, and each distant position costs one. */
  private static final long NEIGHBOR_DISTANCE = 8_192;

  private static final int MAX_DISTANT_POSITION_COUNT = 16;

  /** A broker that does not answer must not delay the other lookups twice. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(1);

  private final CompactionProbe probe;
  private final Supplier<Collection<ShardHandle>> shards;
  private final PeriodicThread thread;
  private final Deque<Task> tasks = new ArrayDeque<>();

  CompactionLookup(String name, CompactionProbe probe, Supplier<Collection<ShardHandle>> shards) {
    this.probe = probe;
    this.shards = shards;
    thread = new PeriodicThread(name, this::runNextLookup);
  }

  /** Returns those of the lowest {@code ascendingPositions} that one lookup takes. */
  private static long[] selectPositions(long[] ascendingPositions) {
    int count = Math.min(ascendingPositions.length, MAX_DISTANT_POSITION_COUNT);
    while (count < ascendingPositions.length
        && ascendingPositions[count] - ascendingPositions[0] < NEIGHBOR_DISTANCE) {
      count++;
    }
    return Arrays.copyOf(ascendingPositions, count);
  }

  void start() {
    thread.start();
  }

  @Override
  public void close() {
    thread.close();
  }

  /** Leaves the source alone for as long as the lookup has taken. */
  private Duration runNextLookup() {
    Task task = tasks.poll();
    if (task == null) {
      ShardHandle.callAll(
              shards.get().stream()
                  .filter(shard -> shard.getSummary().hasPendingLookups())
                  .toList(),
              CompactionLookup::listTasks)
          .forEach(tasks::addAll);
      return tasks.isEmpty() ? IDLE_INTERVAL : Duration.ZERO;
    }
    long startNanos = System.nanoTime();
    boolean hasSucceeded = thread.runBoundedWait(() -> runLookup(task));
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    // A refusal may come at once, and the next pass would then repeat it without a pause.
    return elapsed.plus(
        hasSucceeded || !tasks.isEmpty() ? Comparators.min(elapsed, MAX_PAUSE) : IDLE_INTERVAL);
  }

  private static List<Task> listTasks(ShardState shard) {
    return shard
        .getRounds()
        .streamSessions()
        .map(AuditSession::getLogChecks)
        .filter(LogChecks::hasPendingPositions)
        .map(checks -> new Task(shard.getHandle(), checks))
        .toList();
  }

  private boolean runLookup(Task task) {
    ShardHandle shard = task.shard();
    long[] positions =
        selectPositions(
            shard.call(
                state ->
                    state.isClosed()
                        ? new long[0]
                        : task.checks().listPendingPositions(CompactionProbe.MAX_POSITION_COUNT)));
    if (positions.length == 0) {
      return false;
    }
    try {
      long[] removedPositions = probe.findRemovedPositions(shard.getId(), positions);
      shard.execute(_ -> task.checks().recordLookup(positions, removedPositions));
      return true;
    } catch (IOException e) {
      // The gaps stay unconfirmed, and the next turn asks again.
      LOGGER.debug("Cannot look up entries of shard {}", shard.getId(), e);
      return false;
    }
  }
}
