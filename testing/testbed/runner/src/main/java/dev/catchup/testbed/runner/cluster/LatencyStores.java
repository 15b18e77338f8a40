package dev.catchup.testbed.runner.cluster;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the auditor reads in {@code catchup testbed latency}: a source, and one view whose copy is a
 * plugin of the copy agents.
 *
 * @param database the declaration of a running database as the source; null for the brokers
 */
public record LatencyStores(@Nullable Map<String, Object> database) {
  /** The name of a database's table, and of its publication. */
  public static final String TABLE = "catchup_latency";

  /** The name of the view, and of its copy's connector. */
  public static final String MIRROR = "mirror";

  Map<String, Object> declareViews() {
    return Map.of(MIRROR, Map.of("watermark", "contiguous"));
  }

  List<Map<String, Object>> declareCopies(List<Integer> shards) {
    return List.of(Map.of("view", MIRROR, "connector", MIRROR, "shards", shards));
  }
}
