package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium. It reads the page by script, because a refresh replaces elements. */
final class Browser implements AutoCloseable {
  final ChromeDriver driver;

  Browser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--window-size=1400,1000");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium does not start as root otherwise.
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
  }

  void waitForText(String selector, String... expected) {
    waitUntilAsserted(
        () ->
            assertThat(
                    (String)
                        driver.executeScript(
                            "return document.querySelector(arguments[0])?.textContent ?? ''",
                            selector))
                .contains(expected));
  }

  long countElements(String selector) {
    return (Long)
        driver.executeScript("return document.querySelectorAll(arguments[0]).length", selector);
  }

  /** Clicks the link or button with this text, after the call returns, so a dialog may open. */
  void clickText(String text) {
    waitForText("body", text);
    driver.executeScript(
        "const target = [...document.querySelectorAll('a, button')].find(e => e.textContent === arguments[0]);"
            + " setTimeout(() => target.click())",
        text);
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File findProgram(String name) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(name + " is not on PATH; run scripts/install-browser.sh"))
        .toFile();
  }
}
