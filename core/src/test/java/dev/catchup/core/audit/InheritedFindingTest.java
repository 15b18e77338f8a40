package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.createVerifiedCopy;
import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.digest.Fingerprints;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Findings from before an upgrade, whose evidence the new release lacks. */
class InheritedFindingTest {
  /** A new projection makes a key undecodable if the log has lost its entry. */
  @Test
  @ExpectedToFail(value = "api-8", withExceptions = AssertionError.class)
  void closesAfterTheRepairOfAKeyThatCannotBeHashedAgain() {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.deleteRecord(7);
    long groupId = listConfirmed(fixture.runRounds(3)).getFirst().id();
    fixture.replaceSource(AuditFixture.HISTORY_ID, 0);
    for (int key = 0; key < 100; key++) {
      if (key == 7) {
        fixture.commitFingerprint(key, key, Fingerprints.UNDECODABLE);
      } else {
        fixture.commitEntry(key, key, key);
      }
    }

    fixture.putRecord(7, 7, 7);

    assertThat(fixture.runRounds(3).gaps().addedCountsOfEmptyGroups()).containsKey(groupId);
  }
}
