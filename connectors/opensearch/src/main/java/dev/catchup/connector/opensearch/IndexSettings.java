package dev.catchup.connector.opensearch;

import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The concrete index behind the option {@code index}.
 *
 * @param refreshInterval negative if the index has no scheduled refresh
 */
record IndexSettings(
    String name,
    String uuid,
    int shardCount,
    Duration refreshInterval,
    boolean hasSegmentReplication) {
  private static final Map<String, ChronoUnit> UNITS =
      Map.of(
          "nanos", ChronoUnit.NANOS,
          "micros", ChronoUnit.MICROS,
          "ms", ChronoUnit.MILLIS,
          "s", ChronoUnit.SECONDS,
          "m", ChronoUnit.MINUTES,
          "h", ChronoUnit.HOURS,
          "d", ChronoUnit.DAYS);

  static IndexSettings fetchSettings(RestClient client, String indexOrAlias) throws IOException {
    JsonNode indexes =
        client.fetchJson(
            ("/%s/_settings/index.uuid,index.number_of_shards,index.refresh_interval,"
                    + "index.replication.type?include_defaults")
                .formatted(RestClient.encodeComponent(indexOrAlias)));
    if (indexes.size() != 1) {
      throw new IOException(
          "%s must resolve to one index, but resolves to %s"
              .formatted(indexOrAlias, indexes.propertyNames()));
    }
    String name = indexes.propertyNames().iterator().next();
    if (!name.equals(indexOrAlias)) {
      rejectRestrictedAlias(client, name, indexOrAlias);
    }
    JsonNode settings = indexes.path(name).at("/settings/index");
    String defaultInterval =
        indexes.path(name).at("/defaults/index/refresh_interval").asString("-1");
    return new IndexSettings(
        name,
        settings.required("uuid").asString(),
        settings.required("number_of_shards").asInt(),
        parseInterval(settings.path("refresh_interval").asString(defaultInterval)),
        settings.at("/replication/type").asString("").equalsIgnoreCase("SEGMENT"));
  }

  /** Each index shard refreshes by itself, so only a single one shows its writes in order. */
  Duration computeReorderingWindow() {
    if (shardCount == 1) {
      return Duration.ZERO;
    }
    return refreshInterval.isNegative() ? ChronoUnit.FOREVER.getDuration() : refreshInterval;
  }

  /** The whole index is read, so a verdict would not describe what such an alias returns. */
  private static void rejectRestrictedAlias(RestClient client, String index, String alias)
      throws IOException {
    JsonNode definition =
        client
            .fetchJson(
                "/%s/_alias/%s"
                    .formatted(
                        RestClient.encodeComponent(index), RestClient.encodeComponent(alias)))
            .path(index)
            .path("aliases")
            .path(alias);
    if (definition.has("filter") || definition.has("search_routing")) {
      throw new IOException(
          "the alias %s has a filter or search routing; set the option index to %s"
              .formatted(alias, index));
    }
  }

  private static Duration parseInterval(String text) {
    String unit = text.replaceAll("[-\\d\\s]", "").toLowerCase(Locale.ROOT);
    long amount = Long.parseLong(text.replaceAll("[^-\\d]", ""));
    return Duration.of(amount > 0 ? amount : -1, UNITS.getOrDefault(unit, ChronoUnit.SECONDS));
  }
}
