package dev.catchup.connector.opensearch.metadata;

import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The concrete index behind the option {@code index}.
 *
 * @param refreshInterval null if the index uses the cluster's default; negative if it has no
 *     scheduled refresh
 * @param pipelines the IDs of its default and final ingest pipelines
 * @param hasDerivedSource whether {@code _source} is rebuilt from the indexed values
 * @param maxHitCount how many documents one search may list in a terms query, and return
 */
public record IndexSettings(
    String name,
    String uuid,
    int shardCount,
    @Nullable Duration refreshInterval,
    boolean hasSegmentReplication,
    List<String> pipelines,
    boolean hasDerivedSource,
    int maxHitCount) {
  private static final String NO_PIPELINE = "_none";
  private static final Map<String, ChronoUnit> UNITS =
      Map.of(
          "nanos", ChronoUnit.NANOS,
          "micros", ChronoUnit.MICROS,
          "ms", ChronoUnit.MILLIS,
          "s", ChronoUnit.SECONDS,
          "m", ChronoUnit.MINUTES,
          "h", ChronoUnit.HOURS,
          "d", ChronoUnit.DAYS);

  public static IndexSettings fetchSettings(RestClient client, String indexOrAlias)
      throws IOException {
    JsonNode indexes = client.fetchJson(formatPath(indexOrAlias) + "/_settings?flat_settings");
    if (indexes.size() != 1) {
      throw new ConfigurationMismatchException(
          "the option index must resolve to one index, but %s resolves to %s"
              .formatted(indexOrAlias, indexes.propertyNames()));
    }
    String name = indexes.propertyNames().iterator().next();
    if (!name.equals(indexOrAlias)) {
      rejectRestrictedAlias(client, name, indexOrAlias);
    }
    JsonNode settings = indexes.path(name).path("settings");
    JsonNode interval = settings.path("index.refresh_interval");
    return new IndexSettings(
        name,
        settings.required("index.uuid").asString(),
        settings.required("index.number_of_shards").asInt(),
        interval.isString() ? parseInterval(interval.asString()) : null,
        settings.path("index.replication.type").asString("").equalsIgnoreCase("SEGMENT"),
        Stream.of("index.default_pipeline", "index.final_pipeline")
            .map(setting -> settings.path(setting).asString(NO_PIPELINE))
            .filter(id -> !id.equals(NO_PIPELINE))
            .toList(),
        Stream.of("index.derived_source.enabled", "index.knn.derived_source.enabled")
            .anyMatch(setting -> settings.path(setting).asBoolean(false)),
        Math.min(
            settings.path("index.max_result_window").asInt(10_000),
            settings.path("index.max_terms_count").asInt(65_536)));
  }

  public static String formatPath(String index) {
    return "/" + RestClient.encodeComponent(index);
  }

  static Duration parseInterval(String text) {
    String unit = text.replaceAll("[-\\d\\s]", "").toLowerCase(Locale.ROOT);
    long amount = Long.parseLong(text.replaceAll("[^-\\d]", ""));
    return Duration.of(amount > 0 ? amount : -1, UNITS.getOrDefault(unit, ChronoUnit.SECONDS));
  }

  /** The whole index is read, so a verdict would not describe what such an alias returns. */
  private static void rejectRestrictedAlias(RestClient client, String index, String alias)
      throws IOException {
    JsonNode definition =
        client.fetchJson(formatPath(index) + "/_alias").path(index).path("aliases").path(alias);
    if (definition.has("filter") || definition.has("search_routing")) {
      throw new ConfigurationMismatchException(
          "the alias %s has a filter or search routing; set the option index to %s"
              .formatted(alias, index));
    }
  }
}
