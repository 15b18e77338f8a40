package dev.catchup.core.verdict;

import dev.catchup.core.command.Snapshot;
import dev.catchup.core.inventory.Assignment;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The replicated set of view-shards whose findings may have been in lost log entries, and have not
 * been rebuilt from an audit since. See journal/monitor-recovery.md.
 */
final class RebuildTable {
  private final Inventory inventory;
  private final Set<ViewShard> pendingViewShards = new HashSet<>();
  private LogPosition lossPosition = LogPosition.EMPTY;

  /** When this monitor learned of the latest loss; not replicated. */
  private long startNanos;

  RebuildTable(Inventory inventory) {
    this.inventory = inventory;
  }

  void restoreSnapshot(Snapshot snapshot, long nowNanos) {
    pendingViewShards.addAll(snapshot.pendingRebuilds());
    lossPosition = snapshot.lossPosition();
    startNanos = nowNanos;
  }

  void recordLoss(LogPosition position, long nowNanos) {
    if (lossPosition.isBefore(position)) {
      lossPosition = position;
      startNanos = nowNanos;
      pendingViewShards.addAll(inventory.getAssignments().keySet());
    }
  }

  /** Must be called before the inventory assigns {@code viewShard}. */
  void recordAssignment(ViewShard viewShard, long nowNanos) {
    if (inventory.getAssignments().isEmpty()) {
      startNanos = nowNanos;
    }
    if (isPending(viewShard)) {
      pendingViewShards.add(viewShard);
    }
  }

  void removeViewShard(ViewShard viewShard) {
    pendingViewShards.remove(viewShard);
  }

  /** An empty log cannot show that the cluster is new, so it counts as a lost one. */
  boolean isRebuilding() {
    return !pendingViewShards.isEmpty() || inventory.getAssignments().isEmpty();
  }

  /** The lost entries may also have held view-shards that the inventory lacks. */
  boolean isPending(ViewShard viewShard) {
    return isRebuilding()
        && (pendingViewShards.contains(viewShard) || inventory.getAssignment(viewShard) == null);
  }

  /** Without an owner no audit can end the rebuild, and the verdict already says so. */
  boolean mayLackFindings(ViewShard viewShard, Assignment assignment) {
    return isPending(viewShard) && !assignment.owner().equals(Assignment.NO_OWNER);
  }

  /**
   * Returns the failure of a view-shard that may lack findings.
   *
   * @param cause the failure that its verdict would have otherwise
   */
  Failure createFailure(@Nullable Failure cause) {
    String detail =
        "findings may be unlisted until an audit completes, because the monitors started with an"
            + " empty or possibly old log";
    if (cause != null) {
      Problem problem = cause.problem();
      detail =
          problem.reason().name().toLowerCase(Locale.ROOT)
              + ": "
              + problem.detail()
              + "; "
              + detail;
    }
    return new Failure(new Problem(Reason.NO_QUORUM, detail), startNanos);
  }

  List<ViewShard> listPendingViewShards() {
    return pendingViewShards.stream().sorted().toList();
  }

  LogPosition getLossPosition() {
    return lossPosition;
  }

  long getStartNanos() {
    return startNanos;
  }
}
