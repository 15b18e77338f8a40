package dev.catchup.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/** What the brokers may remove from the topic. */
public record CleanupPolicy(
    boolean isCompacted, boolean isTrimmed, Duration minCompactionLag, Duration deleteRetention) {
  public static KafkaFuture<CleanupPolicy> describePolicy(Admin admin, String topic) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return requireNonNull(admin.describeConfigs(List.of(resource)).values().get(resource))
        .thenApply(CleanupPolicy::parseConfig);
  }

  private static CleanupPolicy parseConfig(Config config) {
    String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    return new CleanupPolicy(
        policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT),
        policy.contains(TopicConfig.CLEANUP_POLICY_DELETE),
        parseDuration(config, TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG),
        parseDuration(config, TopicConfig.DELETE_RETENTION_MS_CONFIG));
  }

  /** Returns 0 unless live records may be lost; compaction alone also raises the start offset. */
  public long getFirstPosition(long logStartOffset) {
    return isCompacted && !isTrimmed ? 0 : logStartOffset;
  }

  private static Duration parseDuration(Config config, String name) {
    return Duration.ofMillis(Long.parseLong(config.get(name).value()));
  }
}
