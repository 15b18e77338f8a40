package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.kafka.client.LeaderHead;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HeadProgressTest {
  private final HeadProgress heads = new HeadProgress();

  /** The log grows by 300 offsets a second, of which 100 are read. */
  @Test
  void reportsEachHeadThatAReaderWhichFallsBehindHasPassed() {
    for (int second = 1; second <= 60; second++) {
      long nextOffset = 100L * second;
      heads.acceptHead(createHead(second), nextOffset, nextOffset);

      assertThat(heads.getReached()).isEqualTo(second < 3 ? null : createHead(second / 3));
      assertThat(heads.hasTarget()).isTrue();
    }

    heads.acceptHead(createHead(61), 300 * 61, 300 * 61);

    assertThat(heads.getReached()).isEqualTo(createHead(61));
    assertThat(heads.hasTarget()).isFalse();
  }

  private static LeaderHead createHead(int second) {
    return new LeaderHead(300L * second, 300L * second, 0, 0, TimeUnit.SECONDS.toNanos(second));
  }
}
