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
public record CleanupPolicy(boolean isCompacted, boolean isTrimmed, Duration deleteRetention) {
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
        parseDuration(config, TopicConfig.DELETE_RETENTION_MS_CONFIG));
  }

  private static Duration parseDuration(Config config, String name) {
    return Duration.ofMillis(Long.parseLong(config.get(name).value()));
  }
}
