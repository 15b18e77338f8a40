package dev.catchup.connector.postgresql.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.catchup.connector.postgresql.FakeClock;
import dev.catchup.connector.support.pacing.ReadBudget;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogPacerTest {
  /** Each backlog was committed in 30 s, and the budget is 1 MiB/s. */
  @ParameterizedTest
  @CsvSource({
    "3000,   1024,     2930", // The budget is faster than 1.5 times the write rate.
    "300000, 1024,     20000", // The write rate exceeds the budget.
    "3,      10000000, 30" // A pause after a large transaction divides no work.
  })
  void readsAtTheBudgetOrFasterThanTheWrites(int count, int byteCount, long expectedMillis) {
    FakeClock clock = new FakeClock();
    BacklogPacer pacer = new BacklogPacer(new ReadBudget(1, clock::readNanos), clock);

    for (long index = 0; index <= count; index++) {
      pacer.beginTransaction(30_000_000 * index / count);
      pacer.addBytes(byteCount);
    }

    assertThat(clock.getElapsedTime().toMillis()).isCloseTo(expectedMillis, within(2L));
  }

  /** The 30 s of commits take 20 s, unless the caller alone takes over half of that. */
  @ParameterizedTest
  @CsvSource({"0, 20000", "30, 20000", "100, 40000"})
  void makesUpForTheTimeThatItsCallerTakes(long pauseMillis, long expectedMillis) {
    FakeClock clock = new FakeClock();
    BacklogPacer pacer = new BacklogPacer(new ReadBudget(1, clock::readNanos), clock);
    clock.sleep(Duration.ofMinutes(1).toNanos());
    pacer.beginBacklog();

    for (long index = 0; index < 300_000; index++) {
      if (index % 1000 == 0) {
        clock.sleep(Duration.ofMillis(pauseMillis).toNanos());
      }
      pacer.beginTransaction(100 * index);
      pacer.addBytes(1024);
    }

    assertThat(clock.getElapsedTime().minusMinutes(1).toMillis())
        .isCloseTo(expectedMillis, withinPercentage(2));
  }
}
