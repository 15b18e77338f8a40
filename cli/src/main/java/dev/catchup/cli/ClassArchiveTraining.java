package dev.catchup.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * Runs {@code status} against a server of its own, so that the launcher's build can archive the
 * classes that client commands load. See "Startup time" in docs/cli.md.
 */
final class ClassArchiveTraining {
  private static final String RESPONSE =
      """
      {"summary": {"LAGGING": 2}, "views": {"a": {"LAGGING": 2}},
       "verdicts": [{"view": "a", "shard": 0, "status": "LAGGING", "lag_seconds": 6.5}]}
      """;

  private ClassArchiveTraining() {}

  static void main() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(RESPONSE.getBytes(UTF_8));
          }
        });
    server.start();
    try {
      String url = "--url=localhost:" + server.getAddress().getPort();
      Main.createCommandLine("status").execute("status", url);
      Main.createCommandLine("status").execute("status", url, "--json");
    } finally {
      server.stop(0);
    }
  }
}
