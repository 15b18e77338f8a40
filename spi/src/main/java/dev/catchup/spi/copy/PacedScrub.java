package dev.catchup.spi.copy;

import java.io.IOException;

/**
 * A {@link Scrub} that keeps its reads short, since the store's writes may wait for a whole one. The
 * agent uses it for each pass that no verdict is waiting for.
 */
public interface PacedScrub extends Scrub {
  /**
   * Like {@link Scrub#scrubStorage}, in the shortest reads that reach {@code bytesPerSecond}. It
   * need not wait if it is faster.
   */
  Step scrubStorage(long maxByteCount, double bytesPerSecond) throws IOException;

  /** Returns about what the shortest reads deliver. The agent asks for more only to keep its period. */
  double getPreferredBytesPerSecond();
}
