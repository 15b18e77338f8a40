package dev.catchup.testbed.runner.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardScheduleTest {
  private final ShardSchedule schedule = new ShardSchedule(1, 0.5, 10);

  @Test
  void countsWritesThatWereNeverSentAsRequested() {
    schedule.skipWritesBefore(ShardSchedule.NEVER);

    assertThat(schedule.getRequestedCount()).isEqualTo(10);
  }

  @Test
  void isSilentAfterWriteCount() {
    schedule.changeRate(new RateChange(4, 3, null), 2);

    assertThat(listWriteTimes()).containsExactly(2.0, 2.25, 2.5);
  }

  @Test
  void returnsToPreviousRateAfterDuration() {
    schedule.changeRate(new RateChange(0, null, Duration.ofSeconds(5)), 2);

    assertThat(listWriteTimes()).containsExactly(8.0, 9.0);
  }

  @Test
  void returnsToEnclosingChangeThatHasNotExpired() {
    schedule.changeRate(new RateChange(0, null, Duration.ofSeconds(7)), 1);
    schedule.changeRate(new RateChange(2, null, Duration.ofSeconds(1)), 2);

    assertThat(listWriteTimes()).containsExactly(2.0, 2.5, 9.0);
  }

  private List<Double> listWriteTimes() {
    List<Double> times = new ArrayList<>();
    for (double time = schedule.getNextTime();
        time < ShardSchedule.NEVER;
        time = schedule.getNextTime()) {
      if (schedule.advanceSchedule()) {
        times.add(time);
      }
    }
    return times;
  }
}
