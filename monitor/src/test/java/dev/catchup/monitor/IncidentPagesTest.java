package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Reason;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The onsets and links of incidents, in a browser. */
class IncidentPagesTest extends ClusterFixture {
  private static final Problem FAILURE = new Problem(Reason.COPY_UNREADABLE, "I/O error");

  private final Browser browser = new Browser();

  @BeforeEach
  void openIncidents() throws IOException {
    startCluster(1);
    browser.openPage("http://" + cluster.getNode(0).httpAddress());
    browser.clickText("Incidents");
  }

  @AfterEach
  void closeBrowser() {
    browser.close();
  }

  @Test
  void listsOneOfTwoOutagesAlsoAfterARestartOfTheAgent() throws IOException {
    // The monitor must not have seen an audit during the outage.
    cluster.stopMonitors(0);
    FakeCopyAgent agent = cluster.getAgent();
    agent.failureAgeMillisByShard = Map.of(0, 540_000L);
    agent.setFailure(FAILURE);
    cluster.startMonitors(0);
    browser.waitForText("main", "2 incidents", "cannot be read");

    // A restarted agent dates every failure from its own start.
    agent.failureAgeMillisByShard = Map.of();
    agent.setFailure(new Problem(FAILURE.reason(), "after the restart"));
    waitUntilAsserted(
        () -> assertThat(browser.driver.getPageSource()).contains("after the restart"));
    assertThat(browser.getText("main")).contains("2 incidents");

    browser.clickText("List the view-shards");
    assertThat(browser.waitForText("main table", "search 1")).doesNotContain("search 0");
  }

  @Test
  void keepsTheOnsetOfALagThroughARestartOfTheMonitor() throws IOException {
    cluster.getAgent().lag = new Progress.Lag(600_000, 1, 600_000);
    browser.waitForText("main", "4 view-shards behind the source");
    String expectedOnset = browser.getText("main time");

    cluster.stopMonitors(0);
    cluster.getAgent().lag = new Progress.Lag(300_000, 1, 300_000);
    cluster.startMonitors(0);
    browser.driver.navigate().refresh();

    browser.waitForText("main", "4 view-shards behind the source");
    assertThat(browser.getText("main time")).isEqualTo(expectedOnset);
  }
}
