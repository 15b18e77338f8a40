package dev.catchup.integration;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.kafka.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A standalone Kafka Connect worker in a child process, with the JSON converter's defaults. */
final class ConnectWorker implements AutoCloseable {
  private final String url = "http://127.0.0.1:" + findFreePort();
  private final HttpClient client = HttpClient.newHttpClient();
  private final Process process;

  ConnectWorker(Path directory, String bootstrapServers) throws IOException {
    String config =
        """
        bootstrap.servers=%s
        listeners=%s
        offset.storage.file.filename=%s
        key.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        offset.flush.interval.ms=300
        plugin.discovery=service_load
        """
            .formatted(bootstrapServers, url, directory.resolve("connect.offsets"));
    Path configFile = Files.writeString(directory.resolve("connect.properties"), config);
    process =
        TestCluster.startJava(
            directory.resolve("connect.log"),
            formatClassPath(),
            "-Duser.timezone=UTC",
            "org.apache.kafka.connect.cli.ConnectStandalone",
            configFile.toString());
  }

  /** Creates a connector; {@code properties} is in the syntax of a properties file. */
  void createConnector(String name, String properties) throws Exception {
    Properties config = new Properties();
    config.load(new StringReader(properties));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/connectors/" + name + "/config"))
            .header("Content-Type", "application/json")
            .PUT(BodyPublishers.ofString(JsonMapper.shared().writeValueAsString(config)))
            .build();
    HttpResponse<String> response =
        await()
            .atMost(Duration.ofMinutes(2))
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(
                () -> client.send(request, BodyHandlers.ofString()),
                each -> each.statusCode() != 404);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(201);
  }

  /** Fails with the root cause of any task that has failed. */
  void assertNoFailedTask() throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/connectors?expand=status")).build();
    JsonNode statuses =
        JsonMapper.shared().readTree(client.send(request, BodyHandlers.ofString()).body());
    assertThat(
            statuses.findValuesAsString("trace").stream()
                .map(trace -> trace.substring(Math.max(0, trace.lastIndexOf("Caused by")))))
        .isEmpty();
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
  }

  /** Replaces the Kafka jars of the tests by those of the release that Debezium supports. */
  private static String formatClassPath() {
    Stream<String> otherJars =
        Arrays.stream(System.getProperty("java.class.path").split(":"))
            .filter(jar -> !jar.contains("/org/apache/kafka/"));
    return otherJars.collect(
        Collectors.joining(":", Path.of("target/connect").toAbsolutePath() + "/*:", ""));
  }
}
