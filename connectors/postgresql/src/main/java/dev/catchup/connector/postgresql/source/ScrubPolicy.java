package dev.catchup.connector.postgresql.source;

import dev.catchup.spi.ReadBudget;
import java.time.Duration;

/**
 * How often and how fast a source's table is read again.
 *
 * @param agentCount the source agents, each of which scrubs with an equal part of {@code budget}
 */
record ScrubPolicy(Duration period, ReadBudget budget, int agentCount) {}
