package dev.catchup.connector.postgresql.stream;

import dev.catchup.connector.support.pacing.PacingClock;
import dev.catchup.connector.support.pacing.ReadBudget;
import java.time.Duration;

/**
 * Slows a feed that is behind, and so its WAL sender. The feed runs at the rate of the budget, or
 * at 1.5 times the speed at which its transactions were committed, whichever is faster. It thus
 * gains on the head at any write rate. See journal/postgresql-backlog.md.
 */
public final class BacklogPacer {
  private static final double MIN_SPEEDUP = 1.5;

  /** The feed makes up for the time that its caller takes, at up to this multiple of its pace. */
  private static final int MAX_RECOVERY_FACTOR = 2;

  private static final long MAX_SAVED_NANOS = Duration.ofSeconds(1).toNanos();

  /** The sender has decoded a large transaction in one piece, which no later pause divides. */
  private static final long MAX_TRANSACTION_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MIN_SLEEP_NANOS = Duration.ofMillis(1).toNanos();

  private final ReadBudget budget;
  private final PacingClock clock;
  private long paidNanos;

  /** Like {@code paidNanos}, at the pace of a recovery and without savings. */
  private long recoveryPaidNanos;

  private long lastCommitMicros;
  private long byteCount;
  private boolean hasBegun;

  /** The feed is not charged to {@code budget}. */
  public BacklogPacer(ReadBudget budget, PacingClock clock) {
    this.budget = budget;
    this.clock = clock;
  }

  /** The time until the next transaction is not saved. */
  public void beginBacklog() {
    hasBegun = false;
  }

  void addBytes(int count) {
    byteCount += count;
  }

  /** May wait for the bytes of the former transaction. */
  void beginTransaction(long commitMicros) {
    double byteNanos = 1e9 * byteCount / budget.getBytesPerSecond();
    double commitNanos = 1e3 * (commitMicros - lastCommitMicros) / MIN_SPEEDUP;
    long costNanos = Math.clamp((long) Math.min(byteNanos, commitNanos), 0, MAX_TRANSACTION_NANOS);
    // Concurrent commits are logged slightly out of the order of their times.
    lastCommitMicros = Math.max(lastCommitMicros, commitMicros);
    byteCount = 0;
    long nowNanos = clock.readNanos();
    if (!hasBegun) {
      hasBegun = true;
      paidNanos = nowNanos;
      recoveryPaidNanos = nowNanos;
    }
    paidNanos = nowNanos + Math.max(paidNanos - nowNanos, -MAX_SAVED_NANOS) + costNanos;
    recoveryPaidNanos =
        nowNanos
            + Math.max(recoveryPaidNanos - nowNanos, -MIN_SLEEP_NANOS)
            + costNanos / MAX_RECOVERY_FACTOR;
    long delayNanos = Math.max(paidNanos - nowNanos, recoveryPaidNanos - nowNanos);
    if (delayNanos >= MIN_SLEEP_NANOS) {
      clock.sleep(delayNanos);
    }
  }
}
