package dev.catchup.testbed.runner.fault;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.scenario.Fault;
import dev.catchup.testbed.common.scenario.FaultKind;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.common.scenario.Target;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * One repetition of a fault.
 *
 * @param id unique within the run; the ground truth refers to it
 * @param time from the start of the load
 */
record Firing(int id, Duration time, Fault fault, List<Integer> shards) {
  /** Returns the view of a fault whose kind requires one. */
  View getView() {
    return requireNonNull(fault.view());
  }

  /**
   * Returns whether this firing must wait until {@code earlier} has been injected: if their times
   * are equal, or if they may act on the same view-shard.
   */
  boolean mustFollow(Firing earlier) {
    return time.equals(earlier.time)
        || (!Collections.disjoint(listViews(), earlier.listViews())
            && !Collections.disjoint(Set.copyOf(shards), earlier.shards));
  }

  /** Returns the views that the fault acts on; a repair that names nothing acts on all. */
  List<View> listViews() {
    if (fault.view() != null) {
      return List.of(fault.view());
    }
    return fault.kind() == FaultKind.REPAIR && fault.target() == null
        ? List.of(View.values())
        : List.of();
  }

  String getKindName() {
    return Names.formatConstant(fault.kind());
  }

  String describeFiring() {
    StringBuilder text = new StringBuilder(getKindName());
    if (fault.view() != null) {
      text.append(' ').append(fault.view().getName());
      text.append(
          shards.size() == 1 ? ", shard " + shards.getFirst() : ", " + shards.size() + " shards");
    }
    switch (fault.target()) {
      case Target.Single single -> text.append(" on ").append(Names.formatNode(single.node()));
      case Target.Monitors monitors ->
          text.append(" on monitor:").append(Names.formatConstant(monitors));
      case null -> {}
    }
    return text.append(" (line ").append(fault.line()).append(')').toString();
  }
}
