package dev.catchup.testbed.runner.fault;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.scenario.Fault;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.common.scenario.Target;
import java.time.Duration;
import java.util.List;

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
