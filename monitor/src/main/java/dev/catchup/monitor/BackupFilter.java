package dev.catchup.monitor;

import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.TableBackup;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Limits how often one stream repeats a backup. A monitor offers it until the view-shard has a
 * result, and a restarted agent ends many holds before that. Not thread-safe.
 */
final class BackupFilter {
  private static final long REPEAT_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final Set<ViewShard> sent = new HashSet<>();
  private long periodStartNanos;

  /** Returns those of {@code backups} that a request at {@code nowNanos} must have. */
  Map<ViewShard, TableBackup> selectDue(Map<ViewShard, TableBackup> backups, long nowNanos) {
    if (sent.isEmpty() || nowNanos - periodStartNanos >= REPEAT_INTERVAL_NANOS) {
      sent.clear();
      periodStartNanos = nowNanos;
    }
    Map<ViewShard, TableBackup> due = new LinkedHashMap<>(backups);
    due.keySet().removeAll(sent);
    sent.addAll(due.keySet());
    return due;
  }
}
