package dev.catchup.connector.kafka;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.agent.Agent;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigLoader;
import dev.catchup.monitor.Monitor;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A monitor and one agent in this process, observed through the HTTP API. */
public final class TestAuditor implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final int httpPort = findFreePort();
  private final Path configFile;
  private ClusterConfig config;
  private final Monitor monitor;
  private Agent agent;

  /** Each of {@code source}, {@code views} and {@code copies} is that key's value in flow style. */
  public TestAuditor(Path directory, String source, String views, String copies)
      throws IOException {
    String text =
        """
        cluster: test
        audit: {round_interval: 200ms, history_max_size: 256MiB}
        monitors: [{name: monitor, http_address: "127.0.0.1:%d", raft_address: "127.0.0.1:%d"}]
        source: %s
        views: %s
        agents: [{name: agent, address: "127.0.0.1:%d", source: true, copies: %s}]
        """
            .formatted(
                httpPort,
                findFreePort(),
                source.replace('\n', ' '),
                views.replace('\n', ' '),
                findFreePort(),
                copies.replace('\n', ' '));
    configFile = Files.writeString(directory.resolve("catchup.yaml"), text);
    config = ConfigLoader.load(configFile);
    monitor = Monitor.start(config, "monitor");
    startAgent();
  }

  public void startAgent() throws IOException {
    agent = Agent.start(config, "agent");
  }

  /** Edits the configuration file, and reloads both nodes. */
  public void replaceInConfig(String oldText, String newText) throws IOException {
    config =
        ConfigLoader.load(
            Files.writeString(configFile, Files.readString(configFile).replace(oldText, newText)));
    agent.applyConfig(config);
    monitor.applyConfig(config);
  }

  public void stopAgent() {
    agent.close();
  }

  /** Waits for a verdict of shard 0 with {@code status} and {@code verifiedPosition}. */
  public JsonNode waitForVerdict(String view, String status, long verifiedPosition) {
    return waitForStatus(
        view,
        0,
        status,
        verdict -> verdict.path("verified_position").asLong(-2) == verifiedPosition);
  }

  public JsonNode waitForStatus(
      String view, int shard, String status, Predicate<JsonNode> condition) {
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> fetchJson("status/" + view + "/" + shard),
            verdict -> verdict.path("status").asString().equals(status) && condition.test(verdict));
  }

  /** Waits until shard 0 is UNKNOWN, with {@code text} in its verdict. */
  public void waitForUnknown(String view, String text) {
    waitForStatus(view, 0, "UNKNOWN", verdict -> verdict.toString().contains(text));
  }

  /** Waits until shard 0 is MISSING, and returns its only finding. */
  public JsonNode waitForFinding(String view, String expectedKind, String expectedKey) {
    JsonNode findings = waitForStatus(view, 0, "MISSING", _ -> true).get("findings");
    assertThat(findings).hasSize(1);
    assertThat(findings.at("/0/kind").asString()).isEqualTo(expectedKind);
    assertThat(findings.at("/0/first_key").asString()).isEqualTo(expectedKey);
    return findings.get(0);
  }

  /** Asserts that the view has had no finding, and gets none within {@code duration}. */
  public void assertNoFinding(String view, Duration duration) throws Exception {
    Thread.sleep(duration);
    assertThat(fetchJson("findings?state=all&view=" + view).get("findings")).isEmpty();
  }

  @Override
  public void close() {
    agent.close();
    monitor.close();
  }

  public JsonNode fetchJson(String path) throws IOException {
    try (InputStream body =
        URI.create("http://127.0.0.1:" + httpPort + "/api/v1/" + path).toURL().openStream()) {
      return JsonMapper.shared().readTree(body);
    }
  }
}
