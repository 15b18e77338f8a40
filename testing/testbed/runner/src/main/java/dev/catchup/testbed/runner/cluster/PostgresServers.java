package dev.catchup.testbed.runner.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Running PostgreSQL servers, as pgJDBC URLs, which the auditor reads in place of the testbed's
 * brokers and copy hosts.
 *
 * @param standbyUrl a physical standby that the source agents read; null if they read the primary
 */
public record PostgresServers(
    String primaryUrl, @Nullable String standbyUrl, String subscriberUrl) {
  /** The name of the table, and of its publication and subscription. */
  public static final String TABLE = "catchup_latency";

  private static final String CONNECTOR = "postgresql";
  private static final String VIEW = "subscriber";

  /** Gives the agents the driver's default {@code sslmode}, which the load generator has too. */
  public PostgresServers {
    primaryUrl = addDefaultSslMode(primaryUrl);
    subscriberUrl = addDefaultSslMode(subscriberUrl);
  }

  /** Returns the server that has the source agents' slots. */
  public String getReadUrl() {
    return standbyUrl == null ? primaryUrl : standbyUrl;
  }

  Map<String, Object> declareSource() {
    Map<String, String> options = new TreeMap<>(Map.of("url", primaryUrl, "table", TABLE));
    if (standbyUrl != null) {
      options.put("standby_url", standbyUrl);
    }
    return Map.of("connector", CONNECTOR, "options", options);
  }

  Map<String, Object> declareViews() {
    return Map.of(VIEW, Map.of("watermark", "contiguous"));
  }

  List<Map<String, Object>> declareCopies() {
    Map<String, String> options =
        Map.of("url", subscriberUrl, "table", TABLE, "watermark_source", "subscription");
    return List.of(Map.of("view", VIEW, "connector", CONNECTOR, "options", options));
  }

  private static String addDefaultSslMode(String url) {
    return url.contains("sslmode=")
        ? url
        : url + (url.contains("?") ? "&" : "?") + "sslmode=prefer";
  }
}
