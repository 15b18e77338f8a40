package dev.catchup.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactionTrackerTest {
  @ParameterizedTest
  @CsvSource({"true, PT0S, true", "true, PT1H, false", "false, PT0S, false"})
  void takesHoleAtTheHeadForCompactionOnlyIfTheCleanerCanReachIt(
      boolean hasShortSegments, Duration minLag, boolean expectedHole) {
    CompactionTracker tracker = new CompactionTracker();
    tracker.recordHeadReached(System.nanoTime());

    tracker.recordHole(
        new CleanupPolicy(true, false, minLag, Duration.ofDays(1), hasShortSegments));

    assertThat(tracker.takeHole()).isEqualTo(expectedHole);
  }
}
