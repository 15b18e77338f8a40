package dev.catchup.monitor;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.linecorp.armeria.client.BlockingWebClient;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.Server;
import dev.catchup.monitor.http.support.Json;
import dev.catchup.monitor.http.support.JsonErrorHandler;
import dev.catchup.monitor.http.support.ResponseBudget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResponseBudgetTest {
  private final AtomicInteger requestCount = new AtomicInteger();

  @Test
  void refusesOnlyLargeResponsesUntilStalledClientDisconnects() throws IOException {
    try (Server server = createServer()) {
      server.start().join();
      BlockingWebClient client =
          BlockingWebClient.of("http://127.0.0.1:" + server.activeLocalPort());
      try (Socket stalled = new Socket()) {
        stallResponse(stalled, server, 20_000);

        assertThat(client.get("/20000").status()).isEqualTo(HttpStatus.SERVICE_UNAVAILABLE);
        assertThat(client.get("/1").status()).isEqualTo(HttpStatus.OK);
      }
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> client.get("/1000").status().equals(HttpStatus.OK));
    }
  }

  @ParameterizedTest
  @CsvSource({"20000, 200, 2", "60000, 503, 1"})
  void refusesPostOnlyBeforeItRuns(
      int stalledKilobytes, int expectedStatusCode, int expectedRequestCount) throws IOException {
    try (Server server = createServer();
        Socket stalled = new Socket()) {
      server.start().join();
      stallResponse(stalled, server, stalledKilobytes);
      BlockingWebClient client =
          BlockingWebClient.of("http://127.0.0.1:" + server.activeLocalPort());

      assertThat(client.post("/1000", "").status().code()).isEqualTo(expectedStatusCode);
      assertThat(requestCount).hasValue(expectedRequestCount);
    }
  }

  private static void stallResponse(Socket stalled, Server server, int kilobytes)
      throws IOException {
    stalled.setReceiveBufferSize(4096);
    stalled.connect(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), server.activeLocalPort()));
    stalled
        .getOutputStream()
        .write(("GET /" + kilobytes + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(US_ASCII));
    assertThat(stalled.getInputStream().readNBytes(12)).asString(US_ASCII).endsWith("200");
  }

  private Server createServer() {
    return Server.builder()
        .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
        .requestTimeoutMillis(0)
        .errorHandler(new JsonErrorHandler())
        .decorator(new ResponseBudget(32 << 20))
        .service(
            "/{kilobytes}",
            (context, _) -> {
              requestCount.incrementAndGet();
              int count = Integer.parseInt(context.pathParam("kilobytes"));
              return Json.createResponse(
                  HttpStatus.OK,
                  json ->
                      Json.writeStrings(
                          json, "rows", Collections.nCopies(count, "x".repeat(1000))));
            })
        .build();
  }
}
