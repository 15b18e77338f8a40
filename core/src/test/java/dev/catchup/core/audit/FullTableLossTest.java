package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapStatus;
import dev.catchup.spi.Positions;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A copy without a watermark loses a record that it held, and whose next update is pending. */
class FullTableLossTest {
  @Test
  void confirmsTheLossBesideOneOtherGap() {
    assertThat(findStatusAfterLoss(1)).contains(GapStatus.CONFIRMED);
  }

  @Test
  void confirmsTheLossIfOtherGapsFillHalfOfTheTable() {
    assertThat(findStatusAfterLoss(GapLimits.GUARANTEED_KEY_COUNT / 2))
        .contains(GapStatus.CONFIRMED);
  }

  @Test
  void confirmsTheLossIfOtherGapsFillTheTable() {
    assertThat(findStatusAfterLoss(GapLimits.GUARANTEED_KEY_COUNT)).contains(GapStatus.CONFIRMED);
  }

  private static Optional<GapStatus> findStatusAfterLoss(long otherGapCount) {
    AuditFixture fixture = new AuditFixture(false, 0);
    fixture.runRounds(2);
    for (int key = 1_000; key < 1_000 + otherGapCount; key++) {
      fixture.commitEntry(fixture.head + 1, key, key);
      fixture.putRecord(key, Positions.NONE, -key);
    }
    for (int key = 0; key < 50; key++) {
      fixture.commitEntry(fixture.head + 1, key, key);
      fixture.putRecord(key, Positions.NONE, key);
    }
    fixture.runRounds(60);

    fixture.commitEntry(fixture.head + 1, 7, -1);
    fixture.deleteRecord(7);
    fixture.runRounds(60);

    return fixture.keeper.getTable().findGap(AuditFixture.hashKey(7)).map(GapGroup::status);
  }
}
