package dev.catchup.connector.opensearch.metadata;

import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.connector.opensearch.http.StatusException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** For how long a write to an index may stay invisible after a later one has become visible. */
public final class ReorderingWindow {
  private static final String DEFAULT_SETTING = "cluster.default.index.refresh_interval";
  private static final Duration UNBOUNDED = ChronoUnit.FOREVER.getDuration();

  /** The request makes a node list all of its settings, so its result is reused. */
  private static final long CACHE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final RestClient client;
  private @Nullable Duration defaultInterval;
  private long fetchedNanos;

  public ReorderingWindow(RestClient client) {
    this.client = client;
  }

  /** Each index shard refreshes by itself, so only a single one shows its writes in order. */
  public Duration fetchWindow(List<IndexSettings> indexes) throws IOException {
    Duration window = Duration.ZERO;
    if (indexes.stream().mapToInt(index -> index.searchedShards().size()).sum() > 1) {
      for (IndexSettings index : indexes) {
        window = Collections.max(List.of(window, fetchInterval(index)));
      }
    }
    return window;
  }

  private Duration fetchInterval(IndexSettings settings) throws IOException {
    Duration interval = settings.refreshInterval();
    if (interval == null) {
      if (defaultInterval == null || System.nanoTime() - fetchedNanos > CACHE_NANOS) {
        defaultInterval = fetchDefaultInterval();
        fetchedNanos = System.nanoTime();
      }
      interval = defaultInterval;
    }
    return interval.isNegative() ? UNBOUNDED : interval;
  }

  /** The index API reports a default of 1 s whatever the cluster's default is. */
  private Duration fetchDefaultInterval() throws IOException {
    JsonNode scopes;
    try {
      scopes =
          client.fetchJson("/_cluster/settings?include_defaults&filter_path=*." + DEFAULT_SETTING);
    } catch (StatusException e) {
      if (e.getStatusCode() == HttpURLConnection.HTTP_FORBIDDEN) {
        return UNBOUNDED;
      }
      throw e;
    }
    return IndexSettings.parseInterval(
        Stream.of("transient", "persistent", "defaults")
            .map(scope -> scopes.path(scope).at("/" + DEFAULT_SETTING.replace('.', '/')))
            .filter(JsonNode::isString)
            .map(JsonNode::asString)
            .findFirst()
            // A version without the setting has the fixed default.
            .orElse("1s"));
  }
}
