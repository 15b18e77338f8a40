package dev.catchup.testbed.common.copyhost;

import static dev.catchup.testbed.common.copyhost.CopyHostJson.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;

/** A client of one copy host's HTTP API. Thread-safe. Any failure is an {@link IOException}. */
public final class CopyHostClient {
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(3);
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final String baseUrl;

  public CopyHostClient(String host, int httpPort) {
    baseUrl = "http://" + host + ":" + httpPort;
  }

  public String getHealthUrl() {
    return baseUrl + "/health";
  }

  public boolean isHealthy() {
    try {
      sendRequest(createRequest("/health").timeout(HEALTH_TIMEOUT)).close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns once the damage is in storage or, for a fault in the apply path, once it is armed. */
  public FaultResponse injectFault(FaultRequest request) throws IOException {
    return readList(createPost("/faults", request), FaultResponse.class).getFirst();
  }

  public FaultResponse resyncKeys(ResyncRequest request) throws IOException {
    return readList(createPost("/resync", request), FaultResponse.class).getFirst();
  }

  /** Returns once the stores and their journals have stopped changing. */
  public void stopAppliers() throws IOException {
    sendRequest(createRequest("/stop-appliers").POST(HttpRequest.BodyPublishers.noBody())).close();
  }

  /** Returns the progress of every view-shard that the host owns. */
  public List<ShardProgress> getProgress() throws IOException {
    return readList(createRequest("/progress"), ShardProgress.class);
  }

  public List<StoredRow> getRecord(View view, int shard, String key) throws IOException {
    String path =
        "/get?view=%s&shard=%d&key=%s"
            .formatted(view.getName(), shard, URLEncoder.encode(key, UTF_8));
    return readList(createRequest(path), StoredRow.class);
  }

  /** Returns up to 100 documents of {@code shard} whose title or body has the term. */
  public List<StoredRow> searchTerm(int shard, String term) throws IOException {
    String path = "/search?shard=%d&term=%s".formatted(shard, URLEncoder.encode(term, UTF_8));
    return readList(createRequest(path), StoredRow.class);
  }

  /** Streams every stored row of a view-shard, in no particular order. */
  public void dumpShard(View view, int shard, Consumer<StoredRow> sink) throws IOException {
    String path = "/dump?view=%s&shard=%d".formatted(view.getName(), shard);
    readValues(createRequest(path), StoredRow.class, sink);
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(baseUrl + path)).timeout(REQUEST_TIMEOUT);
  }

  private HttpRequest.Builder createPost(String path, Object body) {
    return createRequest(path)
        .POST(HttpRequest.BodyPublishers.ofByteArray(MAPPER.writeValueAsBytes(body)));
  }

  private <T> List<T> readList(HttpRequest.Builder request, Class<T> type) throws IOException {
    List<T> values = new ArrayList<>();
    readValues(request, type, values::add);
    return values;
  }

  /** Every response body is a sequence of JSON values, one per line. */
  private <T> void readValues(HttpRequest.Builder request, Class<T> type, Consumer<T> sink)
      throws IOException {
    try (InputStream body = sendRequest(request);
        MappingIterator<T> values = MAPPER.readerFor(type).readValues(body)) {
      values.forEachRemaining(sink);
    } catch (JacksonException e) {
      throw new IOException("Cannot read the response of copy host " + baseUrl, e);
    }
  }

  private InputStream sendRequest(HttpRequest.Builder builder) throws IOException {
    HttpRequest request = builder.build();
    try {
      HttpResponse<InputStream> response =
          HTTP_CLIENT.send(request, HttpResponse.BodyHandlers.ofInputStream());
      if (response.statusCode() == 200) {
        return response.body();
      }
      try (InputStream body = response.body()) {
        throw new IOException(
            "%s returned status %d: %s"
                .formatted(
                    request.uri(), response.statusCode(), new String(body.readAllBytes(), UTF_8)));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for " + request.uri());
    }
  }
}
