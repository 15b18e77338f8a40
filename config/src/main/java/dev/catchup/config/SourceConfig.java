package dev.catchup.config;

import dev.catchup.spi.Source;
import java.util.List;

/**
 * The store whose log every view follows.
 *
 * @param agentsPerShard at most the number of source agents
 * @param signature equal in two configurations if and only if the connector, its options and the
 *     shard count are; reveals no option value
 * @param contentSignature like {@code signature}, without the shard count and the options that only
 *     give access
 * @param servers empty unless the file lists them; each then has its own signatures
 */
public record SourceConfig(
    String connector,
    int shardCount,
    int agentsPerShard,
    Source source,
    String signature,
    String contentSignature,
    boolean hasCrossShardEntries,
    Scope scope,
    List<SourceServer> servers) {
  /** Which records the audit covers if the log was trimmed before an agent read it. */
  public enum Scope {
    /** All of them, so the status is then UNKNOWN. */
    COMPLETE,
    /** Those that the retained log names. */
    RETAINED
  }

  public SourceConfig {
    servers = List.copyOf(servers);
  }

  /** See {@link Source#withColumns}. */
  SourceConfig withColumns() {
    Source stating = source.withColumns();
    return stating.equals(source)
        ? this
        : new SourceConfig(
            connector,
            shardCount,
            agentsPerShard,
            stating,
            signature + "+columns",
            contentSignature,
            hasCrossShardEntries,
            scope,
            servers);
  }

  /** Describes a source whose shards are independent. */
  public SourceConfig(
      String connector, int shardCount, int agentsPerShard, Source source, String signature) {
    this(
        connector,
        shardCount,
        agentsPerShard,
        source,
        signature,
        signature,
        false,
        Scope.COMPLETE,
        List.of());
  }

  /** Returns the parts of the source that need a reader each. */
  public List<SourceServer> listParts() {
    return servers.isEmpty()
        ? List.of(new SourceServer("", ShardSet.ofCount(shardCount), source, "", ""))
        : servers;
  }
}
