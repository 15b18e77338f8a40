package dev.catchup.connector.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends JSON requests, and rejects every failed or partial response. Thread-safe. */
final class RestClient implements AutoCloseable {
  /** Keeps decimals exact, because documents are serialized again to be hashed. */
  static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Endpoint endpoint;
  private final HttpClient client;

  RestClient(Endpoint endpoint) throws IOException {
    this.endpoint = endpoint;
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(endpoint.createSslContext())
            .build();
  }

  static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  JsonNode fetchJson(String path) throws IOException {
    return sendRequest("GET", path, "");
  }

  JsonNode sendRequest(String method, String path, String body) throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(endpoint.url() + path))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (endpoint.authorization() != null) {
      request.header("Authorization", endpoint.authorization());
    }
    try {
      return parseResponse(waitForResponse(request.build()));
    } catch (IOException e) {
      throw new IOException("%s %s%s: %s".formatted(method, endpoint, path, e.getMessage()), e);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  /** The timeout of {@link HttpRequest} would not cover the response body. */
  private HttpResponse<byte[]> waitForResponse(HttpRequest request) throws IOException {
    var response = client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      return response.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", e);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (TimeoutException e) {
      response.cancel(true);
      throw new IOException("no response within " + TIMEOUT.toSeconds() + " s", e);
    }
  }

  private static JsonNode parseResponse(HttpResponse<byte[]> response) throws IOException {
    JsonNode body;
    try {
      body = JSON.readTree(response.body());
    } catch (JacksonException e) {
      // The parser's message could quote a document.
      throw new IOException("HTTP " + response.statusCode() + " with a body that is not JSON");
    }
    if (response.statusCode() / 100 != 2) {
      throw new IOException(
          "HTTP "
              + response.statusCode()
              + " "
              + body.at("/error/root_cause/0/reason").asString(""));
    }
    if (body.at("/_shards/failed").asInt(0) > 0 || body.path("timed_out").asBoolean(false)) {
      throw new IOException("partial result: _shards=" + body.path("_shards"));
    }
    return body;
  }
}
