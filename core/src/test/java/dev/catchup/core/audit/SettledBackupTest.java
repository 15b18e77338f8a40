package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.TableBackup;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open findings alone cause few backups, each of which goes to every monitor. */
class SettledBackupTest {
  private final AuditFixture audit = new AuditFixture(false);

  @BeforeEach
  void confirmGaps() {
    for (int key = 0; key < 20; key += 2) {
      audit.replicateWrite(key, 1);
      audit.skipWrite(key + 1, 1);
    }
    assertThat(audit.runRounds(55).gaps().groups()).hasSize(10).allMatch(GapGroup::isConfirmed);
  }

  @Test
  void makesOneBackupPerMinuteWhileOnlyOtherKeysChange() {
    Set<TableBackup> backups = new HashSet<>(Set.of(audit.keeper.getBackup()));

    for (int count = 0; count < 30; count++) {
      audit.replicateWrite(100 + count, 1);
      audit.runRounds(2);
      backups.add(audit.keeper.getBackup());
    }

    assertThat(backups).hasSize(2);
  }

  @Test
  void keepsTheAgeOfANewGapAndTheRepairOfAnOldOne() throws IOException {
    audit.replicateWrite(1, 2);
    audit.skipWrite(100, 1);
    audit.runRounds(30);

    audit.restartCopyAgent(audit.keeper.getBackup());

    assertThat(audit.runRounds(22).gaps().groups()).hasSize(10).allMatch(GapGroup::isConfirmed);
  }
}
