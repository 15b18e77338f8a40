package dev.catchup.core.report;

import dev.catchup.spi.ScrubCoverage;

/**
 * What the scrubs behind a result cover, where that depends on the stores.
 *
 * @param coverage of the copy's last complete pass
 * @param sourcePeriodMillis the time between two re-reads of the source; 0 if it has none
 * @param sourceTimeMillis when the last complete one began; 0 if that is unknown
 */
public record ScrubScope(ScrubCoverage coverage, long sourcePeriodMillis, long sourceTimeMillis) {
  public static final ScrubScope UNSTATED = new ScrubScope(ScrubCoverage.UNSTATED, 0, 0);
}
