package dev.catchup.agent.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RoundScheduleTest {
  private static final Duration INTERVAL = Duration.ofHours(1);

  @Test
  void insertsASecondReadWithoutDelayingTheRegularRound() {
    RoundSchedule schedule = new RoundSchedule();
    schedule.setInterval(INTERVAL);

    assertThat(schedule.beginStep()).isFalse();
    assertThat(schedule.endStep(true)).isEqualTo(INTERVAL.dividedBy(4));
    assertThat(schedule.beginStep()).isTrue();
    assertThat(schedule.endStep(false)).isLessThan(INTERVAL);
    assertThat(schedule.beginStep()).isFalse();
    assertThat(schedule.endStep(false)).isEqualTo(INTERVAL);
  }
}
