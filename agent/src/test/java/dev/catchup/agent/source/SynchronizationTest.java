package dev.catchup.agent.source;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.source.SourceShardCodec.ClockReading;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SynchronizationTest {
  /** A lag is a lower bound, so it must not count from before the commit. */
  @Test
  @ExpectedToFail(value = "K44", withExceptions = AssertionError.class)
  void datesNoEntryBeforeItsCommitByASlowBroker() {
    Synchronization lastRead = new Synchronization(0, 0, 0, "", null, false);
    long producerTimeMillis = 0;
    long commitNanos = SECONDS.toNanos(9);
    ClockReading now = new ClockReading(SECONDS.toNanos(10), SECONDS.toMillis(10));

    assertThat(Synchronization.estimateCommitNanos(lastRead, producerTimeMillis, now))
        .isGreaterThanOrEqualTo(commitNanos);
  }
}
