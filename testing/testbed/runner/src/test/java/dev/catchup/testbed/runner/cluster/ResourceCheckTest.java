package dev.catchup.testbed.runner.cluster;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResourceCheckTest {
  private static final Path DIRECTORY = Path.of("run");
  private static final long GIGABYTE = 1_000_000_000;
  private static final Scenario SCENARIO =
      ScenarioParser.parseText(
          "scenario.yaml",
          """
          duration: 100s
          topology: {shards: 4000, source_nodes: 6}
          workload: {writes_per_second: 100000, value_bytes: {min: 980, max: 980}}
          """);

  private final ResourceCheck brokerCheck =
      new ResourceCheck(SCENARIO, List.of(Role.SOURCE), false);

  @Test
  void refusesLogThatExceedsTheDisk() {
    assertThatThrownBy(() -> brokerCheck.requireLimits(DIRECTORY, 4 * GIGABYTE, 10_000))
        .hasMessageContaining("needs at least 5.0 GB in run, which has 4.0 GB");
  }

  @Test
  void refusesMorePartitionsThanOpenFiles() {
    assertThatThrownBy(() -> brokerCheck.requireLimits(DIRECTORY, 6 * GIGABYTE, 1024))
        .hasMessageContaining("at least 2500 open files, and the limit is 1024");
  }

  @Test
  void countsOnlyTheNodesOfThisMachine() {
    ResourceCheck monitorCheck = new ResourceCheck(SCENARIO, List.of(Role.MONITOR), false);

    assertThatNoException().isThrownBy(() -> monitorCheck.requireLimits(DIRECTORY, GIGABYTE, 1024));
    assertThatNoException()
        .isThrownBy(() -> brokerCheck.requireLimits(DIRECTORY, 6 * GIGABYTE, 10_000));
  }
}
