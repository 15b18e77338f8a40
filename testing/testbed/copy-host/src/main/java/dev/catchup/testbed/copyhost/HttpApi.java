package dev.catchup.testbed.copyhost;

import static dev.catchup.testbed.common.copyhost.CopyHostJson.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.catchup.testbed.common.copyhost.CopyHostClient;
import dev.catchup.testbed.common.copyhost.FaultRequest;
import dev.catchup.testbed.common.copyhost.ResyncRequest;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.copyhost.store.LuceneStore;
import dev.catchup.testbed.copyhost.store.ViewStore;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Serves the API of {@link CopyHostClient}. Bodies are JSON values, one per line. */
final class HttpApi implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpApi.class);

  private final CopyHost host;
  private final HttpServer server;
  private final ExecutorService executor = Executors.newCachedThreadPool();

  private interface Handler {
    void handleRequest(HttpExchange exchange, Consumer<Object> output) throws IOException;
  }

  /** Sends the status line with the first value, so that an earlier failure can set the status. */
  private static final class ResponseWriter {
    private final HttpExchange exchange;
    private @Nullable OutputStream body;

    ResponseWriter(HttpExchange exchange) {
      this.exchange = exchange;
    }

    void writeValue(Object value) {
      try {
        OutputStream output = openBody(200);
        output.write(MAPPER.writeValueAsBytes(value));
        output.write('\n');
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    OutputStream openBody(int status) throws IOException {
      if (body == null) {
        exchange.getResponseHeaders().set("Content-Type", "application/x-ndjson");
        exchange.sendResponseHeaders(status, 0);
        body = new BufferedOutputStream(exchange.getResponseBody());
      }
      return body;
    }
  }

  HttpApi(CopyHost host, InetSocketAddress address) throws IOException {
    this.host = host;
    server = HttpServer.create(address, 0);
    server.setExecutor(executor);
    addRoute("/health", (_, output) -> output.accept(Map.of("status", "ok")));
    addRoute("/progress", (_, output) -> host.getProgress().forEach(output));
    addRoute("/get", this::getRecord);
    addRoute("/search", this::searchTerm);
    addRoute(
        "/dump",
        (exchange, output) -> getStore(exchange).scanShard(getShard(exchange), output::accept));
    addRoute("/faults", this::injectFault);
    addRoute("/resync", this::resyncKeys);
    addRoute("/stop-appliers", (_, _) -> host.stopAppliers());
    server.start();
  }

  int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.close();
  }

  private void getRecord(HttpExchange exchange, Consumer<Object> output) throws IOException {
    List<String> keys = List.of(getParameter(exchange, "key"));
    getStore(exchange)
        .readRecords(getShard(exchange), keys)
        .values()
        .forEach(r -> r.forEach(output));
  }

  private void searchTerm(HttpExchange exchange, Consumer<Object> output) throws IOException {
    LuceneStore index = (LuceneStore) host.getStore(View.SEARCH);
    index.searchTerm(getShard(exchange), getParameter(exchange, "term")).forEach(output);
  }

  private void injectFault(HttpExchange exchange, Consumer<Object> output) throws IOException {
    FaultRequest request = MAPPER.readValue(exchange.getRequestBody(), FaultRequest.class);
    output.accept(host.getInjector(request.view()).injectFault(request));
  }

  private void resyncKeys(HttpExchange exchange, Consumer<Object> output) throws IOException {
    ResyncRequest request = MAPPER.readValue(exchange.getRequestBody(), ResyncRequest.class);
    output.accept(host.getInjector(request.view()).resyncKeys(request.shard(), request.keys()));
  }

  private void addRoute(String path, Handler handler) {
    server.createContext(path, exchange -> serveRequest(exchange, handler));
  }

  private static void serveRequest(HttpExchange exchange, Handler handler) throws IOException {
    ResponseWriter response = new ResponseWriter(exchange);
    try {
      handler.handleRequest(exchange, response::writeValue);
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Request failed: uri={}", exchange.getRequestURI(), e);
      if (response.body != null) {
        // The server drops the connection, so the client cannot take the body for complete.
        throw e;
      }
      boolean isBadRequest = e instanceof IllegalArgumentException || e instanceof JacksonException;
      response.openBody(isBadRequest ? 400 : 500);
      response.writeValue(Map.of("error", e.toString()));
    }
    response.openBody(200).close();
  }

  private ViewStore getStore(HttpExchange exchange) {
    return host.getStore(View.parseName(getParameter(exchange, "view")));
  }

  private static int getShard(HttpExchange exchange) {
    return Integer.parseInt(getParameter(exchange, "shard"));
  }

  private static String getParameter(HttpExchange exchange, String name) {
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    return Arrays.stream(query.split("&"))
        .filter(parameter -> parameter.startsWith(name + "="))
        .map(parameter -> URLDecoder.decode(parameter.substring(name.length() + 1), UTF_8))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("Missing query parameter: " + name));
  }
}
