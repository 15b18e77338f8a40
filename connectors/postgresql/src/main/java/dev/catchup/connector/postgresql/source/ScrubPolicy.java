package dev.catchup.connector.postgresql.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.spi.ReadBudget;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;

/**
 * How often and how fast a source's table is read again.
 *
 * @param sharedPeriod changes at a reload, also for open readers
 * @param agentCount the source agents, which verify a rewritten table at the same time
 */
record ScrubPolicy(AtomicReference<Duration> sharedPeriod, ReadBudget budget, int agentCount) {
  ScrubPolicy(Duration period, ReadBudget budget, int agentCount) {
    this(new AtomicReference<>(period), budget, agentCount);
  }

  Duration period() {
    return requireNonNull(sharedPeriod.get());
  }

  void adoptLimits(ScrubPolicy other) {
    sharedPeriod.set(other.period());
    budget.adoptRate(other.budget);
  }
}
