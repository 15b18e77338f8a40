package dev.catchup.connector.opensearch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class IndexSettingsTest {
  @Test
  void reordersWritesOnlyBetweenIndexShards() {
    assertThat(computeWindow(1, 60)).isZero();
    assertThat(computeWindow(2, 60)).hasSeconds(60);
    assertThat(computeWindow(2, -1)).isGreaterThan(Duration.ofDays(365));
  }

  private static Duration computeWindow(int shardCount, long refreshSeconds) {
    return new IndexSettings("index", "uuid", shardCount, Duration.ofSeconds(refreshSeconds), false)
        .computeReorderingWindow();
  }
}
