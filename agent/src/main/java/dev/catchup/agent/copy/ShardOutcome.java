package dev.catchup.agent.copy;

import dev.catchup.agent.support.Environment;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.gap.TableKeeper;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.Orphan;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gap table and the latest result of one view-shard, as monitors collect it. Thread-safe. The
 * table has a lock of its own, so that a round with many gaps delays no report.
 */
public final class ShardOutcome {
  private record Latest(
      AuditResult result,
      ReadTime readTime,
      String sourceAgent,
      long resultNanos,
      @Nullable TableBackup backup,
      long backupNanos) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ShardOutcome.class);

  private final String view;
  private final int shard;
  private final TableKeeper keeper;
  private final Runnable onFindingChange;
  private final Environment environment;
  private @Nullable Latest latest;
  private @Nullable Failure failure;

  public ShardOutcome(
      String view,
      int shard,
      TableKeeper keeper,
      Runnable onFindingChange,
      Environment environment) {
    this.onFindingChange = onFindingChange;
    this.environment = environment;
    this.keeper = keeper;
    this.view = view;
    this.shard = shard;
  }

  /** The caller must hold the keeper's lock while it uses it. */
  public TableKeeper getKeeper() {
    return keeper;
  }

  /** Calls {@code function} under the table's lock. */
  <T> T callTable(Function<GapTable, T> function) {
    synchronized (keeper) {
      return function.apply(keeper.getTable());
    }
  }

  /** Records a result of the present table. The caller holds the keeper's lock. */
  synchronized void recordResult(AuditResult result, ReadTime readTime, String sourceAgent) {
    long nowNanos = environment.readNanos();
    keeper.recordResult(nowNanos);
    boolean hasChanged =
        !listGroupSizes(result).equals(latest == null ? Map.of() : listGroupSizes(latest.result()));
    latest =
        new Latest(
            result, readTime, sourceAgent, nowNanos, keeper.getBackup(), keeper.getBackupNanos());
    failure = null;
    if (hasChanged) {
      onFindingChange.run();
    }
  }

  synchronized void recordFailure(Problem problem) {
    failure = Failure.continueFailure(failure, problem, environment.readNanos());
  }

  /** Takes a monitor's backup, which stems from an earlier process unless this one is older. */
  public void restoreBackup(TableBackup backup) {
    synchronized (keeper) {
      try {
        keeper.restoreBackup(backup, environment.readNanos());
        discardResultOfOtherTable(keeper.getTable());
      } catch (IOException e) {
        LOGGER.warn(
            "Discarding a backup of the gaps of view {}, shard {}: {}", view, shard, e.toString());
      }
    }
  }

  /** See {@link GapTable#offerOrphan}. */
  public void offerOrphan(Orphan orphan) {
    synchronized (keeper) {
      keeper.getTable().offerOrphan(orphan);
    }
  }

  /** Records what a scan of the copy found for {@link GapTable#listKeysToSearch}. */
  void recordKeyNames(Iterable<KeyId> keys, Map<KeyId, String> names) {
    synchronized (keeper) {
      keys.forEach(key -> keeper.getTable().recordSearch(key, names.get(key)));
      nameKeysOfResult(keeper.getTable());
    }
  }

  synchronized boolean isComplete() {
    return latest != null && latest.result().gaps().isComplete();
  }

  synchronized boolean hasUpdateSince(long nanos) {
    return latest == null || failure != null || latest.resultNanos() - nanos >= 0;
  }

  /**
   * Creates a report; {@code storeFailure} takes precedence over a failure of this shard alone.
   *
   * @param sinceNanos the monitor has any backup that was created before
   */
  public synchronized ViewShardReport createReport(
      @Nullable Failure storeFailure, ScrubSchedule schedule, OptionalLong sinceNanos) {
    Failure shown = storeFailure != null ? storeFailure : failure;
    Problem problem = shown == null ? null : shown.problem();
    long failureAgeMillis = shown == null ? 0 : computeAgeMillis(shown.sinceNanos());
    if (latest == null) {
      return new ViewShardReport(
          view, shard, null, 0, "", problem, failureAgeMillis, -1, null, null);
    }
    ReadTime readTime = latest.readTime();
    boolean hasNewBackup =
        sinceNanos.isEmpty() || latest.backupNanos() - sinceNanos.getAsLong() >= 0;
    return new ViewShardReport(
        view,
        shard,
        latest.result(),
        computeAgeMillis(readTime.startNanos()),
        latest.sourceAgent(),
        problem,
        failureAgeMillis,
        readTime.storageCheckedNanos().isPresent()
            ? computeAgeMillis(readTime.storageCheckedNanos().getAsLong())
            : -1,
        schedule.findProblem(readTime),
        hasNewBackup ? latest.backup() : null);
  }

  /** The replaced table knew less, and may have taken a lost record for a late one. */
  private synchronized void discardResultOfOtherTable(GapTable table) {
    if (latest != null && latest.result().round().tableId() != table.getId()) {
      latest = null;
    }
  }

  private synchronized void nameKeysOfResult(GapTable table) {
    if (latest != null && latest.result().round().tableId() == table.getId()) {
      latest =
          new Latest(
              table.addNamesTo(latest.result()),
              latest.readTime(),
              latest.sourceAgent(),
              environment.readNanos(),
              latest.backup(),
              latest.backupNanos());
    }
  }

  private static Map<Long, Long> listGroupSizes(AuditResult result) {
    List<GapGroup> groups = result.gaps().groups();
    return groups.isEmpty()
        ? Map.of()
        : groups.stream()
            .filter(GapGroup::isConfirmed)
            .collect(Collectors.toMap(GapGroup::id, GapGroup::recordCount));
  }

  private long computeAgeMillis(long nanos) {
    return Math.ceilDiv(environment.readNanos() - nanos, TimeUnit.MILLISECONDS.toNanos(1));
  }
}
