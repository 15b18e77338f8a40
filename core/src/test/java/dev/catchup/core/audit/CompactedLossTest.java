package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.report.GapGroup;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compaction has removed the entry that a copy lacks, but the copy has held that key. */
class CompactedLossTest {
  private static final int KEY = 7;

  private final AuditFixture fixture = new AuditFixture(false, 0);

  @BeforeEach
  void verifyCopy() {
    fixture.compactionAge = Duration.ZERO;
    fixture.replicateWrite(0, 0);
    fixture.runRounds(2);
  }

  @Test
  void confirmsALossThatIsFirstReadAtARemovedVersion() {
    fixture.replicateWrite(KEY, 1);
    fixture.runRounds(2);

    fixture.deleteRecord(KEY);
    fixture.skipWrite(KEY, 2);
    supersedeEntry(fixture.head);

    assertThat(findGapAfterTimeout()).get().matches(GapGroup::isConfirmed);
  }

  @Test
  void confirmsALossOfARecordThatWasOnlyReadDuringAnOverflow() {
    for (int key = 1_000; key < 1_000 + 2 * GapLimits.GUARANTEED_KEY_COUNT; key++) {
      fixture.skipWrite(key, key);
    }
    fixture.replicateWrite(KEY, 1);
    supersedeEntry(fixture.head);
    fixture.runRounds(2);

    fixture.deleteRecord(KEY);

    assertThat(findGapAfterTimeout()).get().matches(GapGroup::isConfirmed);
  }

  @Test
  void excusesAVersionOfAKeyThatTheCopyNeverHeld() {
    fixture.skipWrite(KEY, 1);
    supersedeEntry(fixture.head);

    assertThat(findGapAfterTimeout()).isEmpty();
  }

  private void supersedeEntry(long position) {
    fixture.commitEntry(position + 1, KEY, 3);
    fixture.removedPositions.add(position);
  }

  private Optional<GapGroup> findGapAfterTimeout() {
    fixture.runRounds(50);
    return fixture.keeper.getTable().findGap(AuditFixture.hashKey(KEY));
  }
}
