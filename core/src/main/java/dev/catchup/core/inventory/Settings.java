package dev.catchup.core.inventory;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;

/**
 * What the verdict logic needs from one monitor's configuration.
 *
 * @param owners every expected view-shard, with its copy agent or {@link Assignment#NO_OWNER}
 */
public record Settings(
    Duration maxVerdictAge,
    Map<String, Duration> maxLagByView,
    SortedMap<ViewShard, String> owners) {
  /** Returns a value that is equal on monitors whose {@code owners} are equal. */
  public String computeInventoryFingerprint() {
    return UUID.nameUUIDFromBytes(owners.toString().getBytes(StandardCharsets.UTF_8)).toString();
  }
}
