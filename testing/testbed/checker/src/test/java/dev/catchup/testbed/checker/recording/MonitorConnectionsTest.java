package dev.catchup.testbed.checker.recording;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.catchup.testbed.common.MonitorAccess;
import dev.catchup.testbed.common.events.MonotonicClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class MonitorConnectionsTest {
  @Test
  void returnsALongBodyUnlessTheDeadlineHasPassed() throws IOException {
    String body = "0123456".repeat(150_000);
    HttpServer monitor =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    monitor.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
    monitor.start();
    URI url = URI.create("http://127.0.0.1:" + monitor.getAddress().getPort() + "/");

    try (var connections = new MonitorConnections(MonitorAccess.PLAINTEXT, Duration.ofMinutes(2))) {
      assertThat(connections.fetchBody(url, Long.MAX_VALUE)).hasContent(body);
      assertThat(connections.fetchBody(url, MonotonicClock.getNanos() - 1)).isNull();
    } finally {
      monitor.stop(0);
    }
  }
}
