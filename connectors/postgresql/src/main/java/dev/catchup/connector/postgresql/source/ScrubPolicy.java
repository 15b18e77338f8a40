package dev.catchup.connector.postgresql.source;

import dev.catchup.spi.ReadBudget;
import java.time.Duration;

/**
 * How often and how fast a source's table is read again.
 *
 * @param agentCount the source agents, which verify a rewritten table at the same time
 */
record ScrubPolicy(Duration period, ReadBudget budget, int agentCount) {}
