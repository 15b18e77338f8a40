package dev.catchup.config;

import java.time.Duration;

/**
 * The cluster-wide timing and limits of the audit.
 *
 * @param roundInterval the time between two audit rounds of one view-shard
 * @param maxVerdictAge the age of evidence at which a verdict becomes UNKNOWN
 * @param historyRetention the minimum age through which a source agent keeps its change history
 * @param historyMaxByteCount the maximum size of the change history of one source agent
 */
public record AuditConfig(
    Duration roundInterval,
    Duration maxVerdictAge,
    Duration historyRetention,
    long historyMaxByteCount) {
  public static final AuditConfig DEFAULT =
      new AuditConfig(
          Duration.ofSeconds(1), Duration.ofSeconds(10), Duration.ofMinutes(5), 8L << 30);
}
