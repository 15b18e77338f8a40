package dev.catchup.agent.repair;

import com.google.common.collect.Comparators;
import dev.catchup.spi.repair.TablePair;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Waits until the source shows, and the copy has applied, the writes before a barrier. */
final class SourceBarriers {
  /** A condition that reads a store. */
  interface Condition {
    boolean isMet() throws IOException;
  }

  private static final long MIN_POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The applier may need a lock of the repair, and then waits this long beyond its own lag. */
  private static final Duration LOCKED_WAIT_TIMEOUT = Duration.ofSeconds(1);

  /** Below the 50 s after which a MySQL applier gives up on a lock. */
  private static final Duration MAX_STALL_DURATION = Duration.ofSeconds(20);

  private final TablePair<?> tables;
  private final RowRepairer.WatermarkQuery watermark;

  /** The duration of the last wait without locks. */
  private Duration applierLag = Duration.ZERO;

  /** The head that the copy has last passed. */
  private long appliedHead = Long.MIN_VALUE;

  private final Set<String> followerFacts = new HashSet<>();

  SourceBarriers(TablePair<?> tables, RowRepairer.WatermarkQuery watermark) {
    this.tables = tables;
    this.watermark = watermark;
  }

  /**
   * Throws unless the copy still follows this source. Otherwise it may have rows that the source
   * lacks: from another primary, or as one. A watermark ahead of the source passes every barrier.
   */
  void checkFollower() throws IOException {
    Set<String> facts = tables.listFollowerFacts();
    for (String fact : followerFacts) {
      if (!facts.contains(fact)) {
        throw new IOException(
            "it is no longer true that %s, as after a promotion or a switchover".formatted(fact));
      }
    }
    followerFacts.addAll(facts);
    long position = watermark.readWatermark();
    if (position < appliedHead) {
      throw new IOException(
          "the copy's watermark has fallen from %d to %d".formatted(appliedHead, position));
    }
    long logEnd = tables.readLogEnd();
    if (position > logEnd) {
      throw new IOException(
          "the copy's watermark %d is ahead of the source's position %d, so the source may have lost writes, or is not the one that the copy follows"
              .formatted(position, logEnd));
    }
  }

  void waitForWriters(TablePair.Barrier barrier, Duration timeout)
      throws IOException, InterruptedException {
    if (!waitUntil(barrier::haveWritersEnded, timeout)) {
      throw new IOException(
          "a transaction that writes the source's table has stayed open for %d s"
              .formatted(timeout.toSeconds()));
    }
  }

  void waitForApplier(TablePair.Barrier barrier, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    if (!waitUntil(() -> watermark.readWatermark() >= barrier.getHead(), timeout)) {
      throw new ApplierTimeoutException(barrier.getHead(), timeout);
    }
    applierLag = Duration.ofNanos(System.nanoTime() - startNanos);
    appliedHead = barrier.getHead();
    // The copy passes the head of a clone when the audited source overtakes that.
    checkFollower();
  }

  /** Returns false after a short timeout. */
  boolean waitForWritersUnderLocks(TablePair.Barrier barrier)
      throws IOException, InterruptedException {
    return waitUntil(barrier::haveWritersEnded, LOCKED_WAIT_TIMEOUT);
  }

  /**
   * Returns false as soon as {@code cancellation} is met, or the applier may be blocked. One that
   * advances is not, so a delayed replica gets as long as it needs.
   */
  boolean waitForApplierUnderLocks(TablePair.Barrier barrier, Condition cancellation)
      throws IOException, InterruptedException {
    Duration expectedWait = LOCKED_WAIT_TIMEOUT.plus(applierLag);
    long stallNanos = Comparators.min(expectedWait, MAX_STALL_DURATION).toNanos();
    AtomicLong position = new AtomicLong(Long.MIN_VALUE);
    AtomicLong progressNanos = new AtomicLong(System.nanoTime());
    Condition hasEnded =
        () -> {
          tables.keepTransactionOpen();
          long latest = watermark.readWatermark();
          if (latest > position.getAndSet(latest)) {
            progressNanos.set(System.nanoTime());
          }
          return latest >= barrier.getHead()
              || System.nanoTime() - progressNanos.get() >= stallNanos
              || cancellation.isMet();
        };
    return waitUntil(hasEnded, expectedWait.plus(applierLag))
        && position.get() >= barrier.getHead();
  }

  /** Adds at most a quarter to the time of the wait. */
  private static boolean waitUntil(Condition condition, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos >= timeout.toNanos()) {
        return false;
      }
      Thread.sleep(Duration.ofNanos(Math.clamp(elapsedNanos / 4, MIN_POLL_NANOS, MAX_POLL_NANOS)));
    }
    return true;
  }
}
