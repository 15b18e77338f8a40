package dev.catchup.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.TableBackup;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackupFilterTest {
  private static final ViewShard FIRST = new ViewShard("search", 0);
  private static final ViewShard SECOND = new ViewShard("search", 1);
  private static final TableBackup BACKUP = new TableBackup(new byte[1]);

  @Test
  void sendsANewBackupAtOnceAndRepeatsItTwicePerSecond() {
    BackupFilter filter = new BackupFilter();
    Map<ViewShard, TableBackup> both = Map.of(FIRST, BACKUP, SECOND, BACKUP);

    assertThat(filter.selectDue(Map.of(FIRST, BACKUP), 0)).containsOnlyKeys(FIRST);
    assertThat(filter.selectDue(both, MILLISECONDS.toNanos(50))).containsOnlyKeys(SECOND);
    assertThat(filter.selectDue(both, MILLISECONDS.toNanos(450))).isEmpty();
    assertThat(filter.selectDue(both, MILLISECONDS.toNanos(500))).isEqualTo(both);
  }
}
