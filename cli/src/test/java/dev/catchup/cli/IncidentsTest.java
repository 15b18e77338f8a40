package dev.catchup.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class IncidentsTest extends ClusterTestBase {
  @Test
  void groupsFindingsOfOneViewAndExitsWithTheWorstStatus() throws IOException {
    cluster.startNodes();
    CommandResult healthy = cluster.waitForOutput("No incidents.", "incidents");
    assertThat(healthy.exitCode()).isZero();

    cluster.skipWrite(0, "skipped-0");
    cluster.skipWrite(1, "skipped-1");

    CommandResult damaged =
        cluster.waitForCommand(
            result ->
                result.output().matches("(?s).*\nMISSING +- +\\S+ +replica +\\S+ +2 +2 +2\n.*"),
            "incidents");
    assertThat(damaged.exitCode()).isEqualTo(2);
  }
}
