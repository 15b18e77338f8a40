package dev.catchup.connector.kafka.source;

import java.time.Duration;

/** Adds up the time for which the consumer has polled one partition without a result. */
final class StallDetector {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

  private Duration stallTime = Duration.ZERO;
  private int stallCount;

  void recordPoll(boolean hasProgress, Duration timeout) {
    stallTime = hasProgress ? Duration.ZERO : stallTime.plus(timeout);
    stallCount = hasProgress ? 0 : stallCount;
  }

  /** Each further stall takes a second longer, so that a slow fetch completes in the end. */
  boolean detectStall() {
    if (stallTime.compareTo(STALL_TIMEOUT.plusSeconds(stallCount)) < 0) {
      return false;
    }
    stallTime = Duration.ZERO;
    stallCount++;
    return true;
  }
}
