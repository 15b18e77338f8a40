package dev.catchup.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Answers every request with one response, and records the request targets. */
final class FakeMonitor implements AutoCloseable {
  private final HttpServer server;
  private final List<String> requestTargets = new CopyOnWriteArrayList<>();

  FakeMonitor(int statusCode, String body) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            requestTargets.add(exchange.getRequestURI().toString());
            exchange.getResponseHeaders().set("Content-Disposition", "attachment");
            exchange.sendResponseHeaders(statusCode, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  List<String> getRequestTargets() {
    return requestTargets;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
