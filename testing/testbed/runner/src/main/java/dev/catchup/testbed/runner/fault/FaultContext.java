package dev.catchup.testbed.runner.fault;

import static java.util.Objects.requireNonNullElse;

import dev.catchup.testbed.common.events.RunEvent;
import dev.catchup.testbed.common.scenario.Fault;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.load.SourceLoad;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * What the faults of one run act on.
 *
 * @param events receives the fault log
 */
record FaultContext(Cluster cluster, SourceLoad load, Consumer<RunEvent> events, FaultTasks tasks) {
  /** Returns the fault's duration, or one that outlasts the run if it has none. */
  Duration getDurationOrRestOfRun(Fault fault) {
    return requireNonNullElse(
        fault.duration(), cluster.getScenario().duration().plus(Scenario.OBSERVATION_PERIOD));
  }

  /** Runs {@code undo} when the fault's duration has passed, or at the end of the run. */
  void scheduleUndo(Firing firing, FaultTasks.Task undo) {
    tasks.scheduleTask(firing, getDurationOrRestOfRun(firing.fault()), undo);
  }
}
