package dev.catchup.connector.kafka.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What the brokers may remove from the topic. */
public record CleanupPolicy(
    boolean isCompacted, boolean isTrimmed, Duration deleteRetention, Retention retention) {
  /** A broker's answer for one topic; {@code policy} is null after an {@code error}. */
  public record Result(@Nullable CleanupPolicy policy, Errors error) {}

  static final List<String> CONFIG_NAMES =
      List.of(
          TopicConfig.CLEANUP_POLICY_CONFIG,
          TopicConfig.DELETE_RETENTION_MS_CONFIG,
          TopicConfig.REMOTE_LOG_STORAGE_ENABLE_CONFIG,
          TopicConfig.RETENTION_BYTES_CONFIG,
          TopicConfig.RETENTION_MS_CONFIG);

  public static Map<String, KafkaFuture<CleanupPolicy>> describePolicies(
      Admin admin, Set<String> topics) {
    Map<String, KafkaFuture<CleanupPolicy>> policies = new HashMap<>();
    admin
        .describeConfigs(
            topics.stream()
                .map(topic -> new ConfigResource(ConfigResource.Type.TOPIC, topic))
                .toList())
        .values()
        .forEach(
            (resource, config) ->
                policies.put(resource.name(), config.thenApply(CleanupPolicy::parseConfig)));
    return policies;
  }

  static CleanupPolicy parseConfig(Config config) {
    String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    return new CleanupPolicy(
        policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT),
        policy.contains(TopicConfig.CLEANUP_POLICY_DELETE),
        parseDuration(config, TopicConfig.DELETE_RETENTION_MS_CONFIG),
        parseRetention(config, policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)));
  }

  private static Retention parseRetention(Config config, boolean isCompacted) {
    ConfigEntry remoteStorage = config.get(TopicConfig.REMOTE_LOG_STORAGE_ENABLE_CONFIG);
    boolean isTiered = remoteStorage != null && Boolean.parseBoolean(remoteStorage.value());
    long millis = parseLimit(config, TopicConfig.RETENTION_MS_CONFIG);
    long byteCount = parseLimit(config, TopicConfig.RETENTION_BYTES_CONFIG);
    if (isTiered) {
      millis = Math.min(millis, parseLimit(config, TopicConfig.LOCAL_LOG_RETENTION_MS_CONFIG));
      byteCount =
          Math.min(byteCount, parseLimit(config, TopicConfig.LOCAL_LOG_RETENTION_BYTES_CONFIG));
    }
    return new Retention(Duration.ofMillis(millis), byteCount, isTiered, isCompacted);
  }

  /** A negative value sets no limit of its own. One that the broker omits may be any. */
  private static long parseLimit(Config config, String name) {
    ConfigEntry entry = config.get(name);
    long limit = entry == null ? 0 : Long.parseLong(entry.value());
    return limit < 0 ? Long.MAX_VALUE : limit;
  }

  private static Duration parseDuration(Config config, String name) {
    return Duration.ofMillis(Long.parseLong(config.get(name).value()));
  }
}
