package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

class WebUiTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  private TestCluster cluster;
  private Browser browser;

  @BeforeEach
  void openHealthyCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1, 20_000);
    cluster.startMonitors(0);
    browser = new Browser();
    browser.driver.get("http://" + cluster.getNode(0).httpAddress());
    browser.waitForText("[data-status=CAUGHT_UP]", "20,000");
  }

  @AfterEach
  void closeCluster() {
    browser.close();
    cluster.close();
  }

  @Test
  void leadsFromHeatMapToAcknowledgedFinding() {
    cluster.getAgent().setGaps(17, 999_000);
    browser.waitForText("[data-status=MISSING]", "1");
    browser.clickText("By host");
    browser.waitForText(".hosts", "copy-0", "1 missing");
    browser.clickText("Incidents");
    browser.waitForText("main", "1 incident", "1 wrong or absent record in 1 view-shard");

    browser.clickText("search 17");
    browser.waitForText("main", "MISSING", "verified 998,999", "watermark 1,000,000", "key-999000");
    assertThat(browser.countElements("svg .finding")).isOne();

    browser.clickText("Acknowledge");
    Alert prompt =
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .until(() -> browser.driver.switchTo().alert(), _ -> true);
    prompt.sendKeys(MARKUP);
    prompt.accept();
    browser.waitForText("table", "Acknowledged: " + MARKUP);
    assertThat(browser.countElements("img")).isZero();

    cluster.getAgent().setGaps(17);
    browser.clickText("Findings");
    browser.clickText("show closed");
    browser.waitForText("main", "1 closed finding", "repaired");
  }

  @Test
  void showsSearchedKeyAsText() {
    browser.driver.findElement(By.name("query")).sendKeys(MARKUP, Keys.ENTER);

    // The cluster has no source agent, so nobody can tell.
    browser.waitForText("h1", MARKUP, "UNKNOWN");
    assertThat(browser.countElements("img")).isZero();
  }

  @Test
  void turnsUnknownWhileMonitorIsLost() throws IOException {
    cluster.stopMonitors(0);
    browser.waitForText("[data-status=UNKNOWN]", "20,000");
    browser.waitForText("#connection:not([hidden])", "the monitor does not answer");
    assertThat(browser.countElements("canvas.cells[data-statuses*=C]")).isZero();

    cluster.startMonitors(0);
    browser.waitForText("[data-status=CAUGHT_UP]", "20,000");
    waitUntilAsserted(() -> assertThat(browser.countElements("#connection[hidden]")).isOne());
  }
}
