package dev.catchup.testbed.runner.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Running PostgreSQL servers, as pgJDBC URLs, which the auditor reads in place of the testbed's
 * brokers.
 *
 * @param standbyUrl a physical standby that the source agents read; null if they read the primary
 */
public record PostgresServers(String primaryUrl, @Nullable String standbyUrl) {
  /** The name of the table, and of its publication. */
  public static final String TABLE = "catchup_latency";

  private static final String CONNECTOR = "postgresql";
  private static final String VIEW = "subscriber";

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

  /** A view needs a copy, although no copy agent runs. */
  List<Map<String, Object>> declareCopies() {
    Map<String, String> options =
        Map.of(
            "url",
            "postgresql://catchup@127.0.0.1:1/unused",
            "table",
            TABLE,
            "watermark_source",
            "subscription");
    return List.of(Map.of("view", VIEW, "connector", CONNECTOR, "options", options));
  }
}
