package dev.catchup.monitor.state;

import dev.catchup.core.command.Batch;
import dev.catchup.core.inventory.Settings;
import dev.catchup.core.verdict.MonitorState;
import dev.catchup.monitor.raft.ReplicatedLog;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While this monitor is the leader, appends the batches that its state plans, one at a time. */
public final class Proposer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Proposer.class);

  /** Bounds the delay after an event that sends no signal, such as an election. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(5);

  private final SharedState state;
  private final ReplicatedLog log;
  private final BooleanSupplier hasFirstReleasePeer;
  private final Thread thread =
      Thread.ofPlatform().name("proposer").daemon().unstarted(this::runProposals);

  private Proposer(SharedState state, ReplicatedLog log, BooleanSupplier hasFirstReleasePeer) {
    this.hasFirstReleasePeer = hasFirstReleasePeer;
    this.state = state;
    this.log = log;
  }

  public static Proposer start(
      SharedState state, ReplicatedLog log, BooleanSupplier hasFirstReleasePeer) {
    Proposer proposer = new Proposer(state, log, hasFirstReleasePeer);
    proposer.thread.start();
    return proposer;
  }

  /** Signals that the state may have a batch to propose. */
  public void signalChange() {
    LockSupport.unpark(thread);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runProposals() {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        if (!proposeBatch()) {
          LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether a batch was committed. */
  private boolean proposeBatch() throws InterruptedException {
    if (!log.isLeader() || !state.read(MonitorState::hasPendingChanges)) {
      return false;
    }
    try {
      Optional<Batch> batch = planBatch();
      if (batch.isPresent()) {
        log.appendEntry(StateCodec.encodeBatch(batch.get()).toByteArray())
            .get(APPEND_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      }
      return batch.isPresent();
    } catch (ExecutionException | TimeoutException e) {
      LOG.warn("Cannot commit a batch, which will be planned again: {}", e.toString());
    } catch (RuntimeException e) {
      LOG.error("Cannot plan a batch", e);
    }
    Thread.sleep(POLL_INTERVAL);
    return false;
  }

  /** An outdated configuration file on the leader alone must not change the inventory. */
  private Optional<Batch> planBatch() throws InterruptedException {
    Optional<Settings> settings = state.read(MonitorState::findUncommittedSettings);
    boolean isShared =
        settings.isPresent() && log.isInventoryShared(settings.get().computeInventoryFingerprint());
    // The first release would apply a merge without its notes, and keep that state in its snapshot.
    boolean mayMerge = !hasFirstReleasePeer.getAsBoolean();
    return state.compute(
        locked -> {
          locked.setMayMerge(mayMerge);
          return locked.planBatch(
              System.nanoTime(),
              System.currentTimeMillis(),
              isShared && locked.findUncommittedSettings().equals(settings));
        });
  }
}
