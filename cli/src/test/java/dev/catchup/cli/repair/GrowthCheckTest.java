package dev.catchup.cli.repair;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class GrowthCheckTest {
  private final AtomicLong recordCount = new AtomicLong(5);
  private final GrowthCheck check = new GrowthCheck(recordCount::get, Duration.ZERO);

  @Test
  void refusesCopyWhoseFindingsGrow() {
    recordCount.incrementAndGet();

    assertThatIOException().isThrownBy(check::requireNoGrowth).withMessageContaining("from 5 to 6");
  }

  @Test
  void refusesCountThatRisesBelowItsStart() {
    Iterator<Long> counts = List.of(9L, 9L, 7L, 8L).iterator();
    GrowthCheck varying = new GrowthCheck(counts::next, Duration.ZERO);

    assertThatIOException()
        .isThrownBy(() -> varying.requireNoRise(Duration.ofSeconds(1)))
        .withMessageContaining("from 7 to 8");
  }

  @Test
  void acceptsFindingsThatAnotherRepairShrinks() {
    recordCount.decrementAndGet();

    assertThatCode(check::requireNoGrowth).doesNotThrowAnyException();
  }
}
