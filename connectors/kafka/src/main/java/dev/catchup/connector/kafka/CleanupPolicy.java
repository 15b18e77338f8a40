package dev.catchup.connector.kafka;

import java.time.Duration;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.config.TopicConfig;

/** What the brokers may remove from the topic. */
record CleanupPolicy(
    boolean isCompacted, boolean isTrimmed, Duration minCompactionLag, Duration deleteRetention) {
  static CleanupPolicy parseConfig(Config config) {
    String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    return new CleanupPolicy(
        policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT),
        policy.contains(TopicConfig.CLEANUP_POLICY_DELETE),
        parseDuration(config, TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG),
        parseDuration(config, TopicConfig.DELETE_RETENTION_MS_CONFIG));
  }

  /** Returns 0 unless live records may be lost; compaction alone also raises the start offset. */
  long getFirstPosition(long logStartOffset) {
    return isCompacted && !isTrimmed ? 0 : logStartOffset;
  }

  private static Duration parseDuration(Config config, String name) {
    return Duration.ofMillis(Long.parseLong(config.get(name).value()));
  }
}
