package dev.catchup.core.verdict;

import static dev.catchup.core.verdict.MonitorFixture.buildResult;
import static dev.catchup.core.verdict.MonitorFixture.createGap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.GapGroup;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClosedFindingLimitTest {
  @Test
  void dropsTheOldestClosedFindings() {
    MonitorFixture monitor = new MonitorFixture();
    for (long step = 0; step <= 100; step++) {
      GapGroup[] gaps =
          LongStream.rangeClosed(step * 1000 + 1, step * 1000 + 1000)
              .mapToObj(id -> createGap(id, 2 * id))
              .toArray(GapGroup[]::new);
      monitor.commitResult(buildResult(1, 2 * step + 1, gaps));
      monitor.commitResult(buildResult(1, 2 * step + 2));
    }

    assertThat(
            monitor.state.listClosedFindings().stream()
                .mapToLong(each -> each.finding().group().id())
                .summaryStatistics())
        .matches(ids -> ids.getCount() == 100_000 && ids.getMin() == 1001);
  }
}
