package dev.catchup.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.cli.terminal.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Queries the first of several monitors that can answer. Uses {@link HttpURLConnection}, because
 * {@code java.net.http} initializes TLS even for a plain connection, which delays every command.
 */
final class MonitorClient {
  /**
   * One query.
   *
   * @param requiredMember the array that every response of a monitor has
   * @param isFinal false for a response that is used only if no other monitor has a final one
   */
  record Request(
      String path,
      Map<String, String> parameters,
      String requiredMember,
      Predicate<JsonNode> isFinal) {}

  private final List<URI> baseUrls;
  private final int timeoutMillis;

  MonitorClient(List<URI> baseUrls, Duration timeout) {
    this.baseUrls = baseUrls;
    this.timeoutMillis = Math.toIntExact(timeout.toMillis());
  }

  /** Throws {@link CommandException} if a monitor rejects the request, or if none answers. */
  JsonNode fetchJson(Request request) {
    List<String> failures = new ArrayList<>();
    JsonNode fallbackResponse = null;
    for (URI baseUrl : baseUrls) {
      try {
        JsonNode response = fetchFromMonitor(baseUrl, request);
        if (request.isFinal().test(response)) {
          return response;
        }
        fallbackResponse = response;
      } catch (IOException e) {
        String cause = e instanceof UnknownHostException ? "unknown host" : e.getMessage();
        failures.add(baseUrl + " (" + cause + ")");
      }
    }
    if (fallbackResponse != null) {
      return fallbackResponse;
    }
    throw new CommandException(
        "no monitor could answer: "
            + String.join(", ", failures)
            + "; set the monitors' addresses with --url or CATCHUP_URL");
  }

  private JsonNode fetchFromMonitor(URI baseUrl, Request request) throws IOException {
    URI url = URI.create(baseUrl + request.path() + encodeQuery(request.parameters()));
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection();
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Accept", "application/json");
    try {
      int statusCode = connection.getResponseCode();
      JsonNode body = readBody(connection);
      if (statusCode == HttpURLConnection.HTTP_OK
          && body.path(request.requiredMember()).isArray()) {
        return body;
      }
      if (statusCode / 100 == 4 && body.path("error").isString()) {
        throw new CommandException(body.path("error").asString());
      }
      throw new IOException(
          "HTTP " + statusCode + ": " + body.path("error").stringValue("not a monitor's response"));
    } finally {
      connection.disconnect();
    }
  }

  /** Returns a missing node for a body that is absent, truncated or not JSON. */
  private static JsonNode readBody(HttpURLConnection connection) throws IOException {
    boolean isError = connection.getResponseCode() >= HttpURLConnection.HTTP_BAD_REQUEST;
    try (InputStream body = isError ? connection.getErrorStream() : connection.getInputStream()) {
      return JsonMapper.shared().readTree(body == null ? new byte[0] : body.readAllBytes());
    } catch (JacksonException e) {
      return JsonMapper.shared().missingNode();
    }
  }

  private static String encodeQuery(Map<String, String> parameters) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    parameters.forEach((name, value) -> query.add(name + "=" + URLEncoder.encode(value, UTF_8)));
    return query.toString();
  }
}
