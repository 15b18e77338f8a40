package dev.catchup.testbed.common.scenario;

import dev.catchup.testbed.common.copyhost.ApplierSettings;
import dev.catchup.testbed.common.copyhost.View;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A validated testbed scenario.
 *
 * @param duration how long the load runs
 * @param appliers the settings of every view, with defaults resolved
 * @param faults in file order
 */
public record Scenario(
    long seed,
    Duration duration,
    Topology topology,
    Workload workload,
    Map<View, ApplierSettings> appliers,
    List<Fault> faults) {
  /** How long verdicts are read after the load has stopped. */
  public static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(60);

  public Scenario {
    appliers = Map.copyOf(appliers);
    faults = List.copyOf(faults);
  }

  public ApplierSettings getApplierSettings(View view) {
    return Objects.requireNonNull(appliers.get(view));
  }

  public boolean hasFault(FaultKind kind) {
    return faults.stream().anyMatch(fault -> fault.kind() == kind);
  }
}
