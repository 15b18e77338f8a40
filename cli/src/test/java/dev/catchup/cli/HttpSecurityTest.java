package dev.catchup.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.RequestHeadersBuilder;
import dev.catchup.config.Address;
import dev.catchup.config.MonitorConfig;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP port, with and without a {@code security} section. */
class HttpSecurityTest {
  private static final String THROTTLES = "/api/v1/throttles";

  private static SecureCluster cluster;
  private static List<MonitorConfig> monitors;
  private static ClientFactory clientFactory;
  private static WebClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new SecureCluster(directory);
    cluster.startNodes();
    monitors = cluster.loadConfig().monitors();
    Files.writeString(cluster.getTokenFile("unknown"), "catchup_unknown\r\n");
    Path caFile = cluster.certificateDirectory.resolve("ca.crt");
    clientFactory =
        ClientFactory.builder().tlsCustomizer(tls -> tls.trustManager(caFile.toFile())).build();
    client =
        WebClient.builder("https://" + monitors.getFirst().httpAddress())
            .factory(clientFactory)
            .build();
  }

  @AfterAll
  static void stopCluster() {
    clientFactory.close();
    cluster.close();
  }

  @ParameterizedTest(name = "{0} {1} with token {2}")
  @CsvSource({
    "GET,  /healthz,                     ,         200",
    "GET,  /readyz,                      ,         200",
    "GET,  /ui/,                         ,         200",
    "GET,  /ui/main.js,                  ,         200",
    "GET,  /,                            ,         307",
    "GET,  /api/v1/status,               ,         401",
    "HEAD, /api/v1/status,               ,         401",
    "GET,  /api/v1/findings/export,      ,         401",
    "GET,  /unknown,                     ,         401",
    "POST, /api/v1/throttles,            ,         401",
    "GET,  /api/v1/status,               unknown,  401",
    "GET,  /api/v1/status,               reader,   200",
    "GET,  /api/v1/status,               operator, 200",
    "POST, /api/v1/throttles,            reader,   403",
    "POST, /api/v1/findings/f-1/ack,     reader,   403",
    "POST, /api/v1/findings/f-1/recheck, reader,   403",
    "GET,  /api/v1/backup,               reader,   403",
    "GET,  /api/v1/backup;a=b,           reader,   403",
    "GET,  /api/v1/backup,               operator, 200"
  })
  void requiresRoleOfRoute(HttpMethod method, String path, String tokenName, int expectedCode)
      throws IOException {
    AggregatedHttpResponse response = sendRequest(method, path, tokenName, "");

    assertThat(response.status().code()).isEqualTo(expectedCode);
    assertThat(response.headers().contains("www-authenticate")).isEqualTo(expectedCode == 401);
    assertThat(response.contentUtf8()).doesNotContain("catchup_");
  }

  @Test
  void forwardsOperationsToLeaderAndQueriesAgents() {
    for (MonitorConfig monitor : monitors) {
      cluster.waitForSuccess(monitor, "operator", "throttle", "resume");
      assertThat(cluster.waitForSuccess(monitor, "reader", "explain", "--key=key").output())
          .contains("CAUGHT_UP");
    }
  }

  @Test
  void explainsRefusalsInCommandLine() {
    MonitorConfig monitor = monitors.getFirst();
    String tokenOption = "--token-file=" + cluster.getTokenFile("reader");

    assertThat(cluster.runCommand(monitor, "unknown", "status").errorOutput())
        .contains("the token is not in security.tokens");
    assertThat(cluster.runCommand(monitor, "reader", "throttle", "pause").errorOutput())
        .contains("needs the role operate, but the token 'reader' has read");
    assertThat(
            CommandResult.runCommand("status", "--url=http://" + monitor.httpAddress(), tokenOption)
                .errorOutput())
        .contains("requires TLS");
    assertThat(
            CommandResult.runCommand("status", "--url=" + monitor.httpAddress(), tokenOption)
                .errorOutput())
        .contains("TLS failed, check --ca-file");
  }

  @Test
  void addsAndRevokesTokenOnReload() throws IOException {
    String originalText = Files.readString(cluster.configFile);
    String entry =
        CommandResult.runCommand(
                "init", "token", "--name=added", "--output=" + cluster.getTokenFile("added"))
            .output();

    reloadConfig(originalText.replace("  tokens:\n", "  tokens:\n" + entry));
    assertThat(sendRequest(HttpMethod.GET, THROTTLES, "added", "").status().code()).isEqualTo(200);
    reloadConfig(originalText);
    assertThat(sendRequest(HttpMethod.GET, THROTTLES, "added", "").status().code()).isEqualTo(401);
  }

  @Test
  void refusesMalformedAndOversizedRequests() throws IOException {
    assertError(sendRequest(HttpMethod.POST, THROTTLES, "operator", "{\"mode\":"), 400);
    assertError(sendRequest(HttpMethod.POST, THROTTLES, "operator", "[".repeat(10_000)), 400);
    assertError(sendRequest(HttpMethod.POST, THROTTLES, "operator", " ".repeat(16_385)), 413);
  }

  @Test
  void limitsRateOfOperationsButNotReads() throws Exception {
    RequestHeaders headers = createHeaders(HttpMethod.POST, "/unknown", "operator");

    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () ->
                Stream.generate(() -> client.execute(headers).aggregate())
                    .limit(500)
                    .toList()
                    .stream()
                    .map(response -> response.join().contentUtf8())
                    .toList()
                    .toString()
                    .contains("the limit of 100 operate requests per second is exceeded"));

    assertThat(sendRequest(HttpMethod.GET, THROTTLES, "operator", "").status().code())
        .isEqualTo(200);
    // The other tests share the token's limit.
    Thread.sleep(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {414, 431})
  void refusesOversizedRequestLineAndHeaders(int expectedCode) throws IOException {
    String padding = "a".repeat(9_000);
    String request =
        expectedCode == 414
            ? "GET /" + padding + " HTTP/1.1"
            : "GET / HTTP/1.1\r\nPadding: " + padding;

    assertThat(readStatusCode(monitors.getFirst().httpAddress(), request)).isEqualTo(expectedCode);
  }

  @Test
  void protectsUnsecuredMonitorFromBrowsers(@TempDir Path directory) throws Exception {
    try (InProcessCluster unsecured = new InProcessCluster(directory)) {
      unsecured.startNode("monitor-0");
      Address address = Address.parse(unsecured.getUrl(0).substring("http://".length()));
      String request = "GET /api/v1/cluster HTTP/1.1\r\nHost: ";

      for (String host : List.of("localhost:80", "127.0.0.1", "[::1]:7420")) {
        assertThat(readStatusCode(address, request + host)).as(host).isEqualTo(200);
      }
      for (String host : List.of("site.example", "127.0.0.1.site.example:7420")) {
        assertThat(readStatusCode(address, request + host)).as(host).isEqualTo(403);
      }
      assertThat(unsecured.sendRequest("/throttles", "text/plain", "{}").statusCode())
          .isEqualTo(415);
    }
  }

  private static void reloadConfig(String text) throws IOException {
    Files.writeString(cluster.configFile, text);
    cluster.monitors.getFirst().applyConfig(cluster.loadConfig());
  }

  private static void assertError(AggregatedHttpResponse response, int expectedCode) {
    assertThat(response.status().code()).isEqualTo(expectedCode);
    assertThat(response.contentUtf8()).startsWith("{\"error\":");
  }

  private static AggregatedHttpResponse sendRequest(
      HttpMethod method, String path, String tokenName, String body) throws IOException {
    return client.blocking().execute(createHeaders(method, path, tokenName), body);
  }

  private static RequestHeaders createHeaders(HttpMethod method, String path, String tokenName)
      throws IOException {
    RequestHeadersBuilder headers =
        RequestHeaders.builder(method, path).contentType(MediaType.JSON);
    if (tokenName != null) {
      String token = Files.readString(cluster.getTokenFile(tokenName)).strip();
      headers.set("authorization", "Bearer " + token);
    }
    return headers.build();
  }

  /** Uses a socket, because HTTP clients choose the Host header themselves. */
  private static int readStatusCode(Address address, String requestHead) throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write((requestHead + "\r\n\r\n").getBytes(UTF_8));
      String statusLine =
          new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
      return Integer.parseInt(statusLine.substring("HTTP/1.1 ".length()));
    }
  }
}
