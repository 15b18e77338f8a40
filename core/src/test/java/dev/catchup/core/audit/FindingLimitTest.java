package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.SharedLimit;
import dev.catchup.core.report.GapGroup;
import java.util.List;
import org.junit.jupiter.api.Test;

class FindingLimitTest {
  @Test
  void countsEveryGapBeyondTheFindingsOfOneViewShard() {
    AuditFixture fixture = new AuditFixture(true, 1L << 30);
    for (int key = 0; key < 6000; key++) {
      fixture.skipWrite(key, key);
      if (key % 2 == 0) {
        fixture.putRecord(key, key, key);
      }
    }

    List<GapGroup> groups = listConfirmed(fixture.runRounds(30));

    assertThat(groups).hasSizeLessThanOrEqualTo(1024 + 1);
    assertThat(groups.stream().mapToLong(GapGroup::recordCount).sum()).isEqualTo(3000);
  }

  @Test
  void guaranteesSixteenFindingsOnceTheAgentHasItsLimit() {
    SharedLimit limit = GapLimits.createForMemory(1 << 20).groupLimit();
    SharedLimit.Share flooded = limit.new Share();
    SharedLimit.Share other = limit.new Share();

    flooded.setUsedCount(16 + 8191);
    assertThat(other.getAllowance()).isEqualTo(17);
    flooded.setUsedCount(16 + 9000);
    assertThat(other.getAllowance()).isEqualTo(16);
  }
}
