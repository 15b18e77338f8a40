package dev.catchup.connector.opensearch.metadata;

import dev.catchup.connector.opensearch.http.RestClient;

/**
 * One copy of an index shard, which may be the primary. A sequence number denotes one operation
 * only while every component stays the same.
 */
public record Replica(
    String index,
    String indexUuid,
    int shard,
    String node,
    String primaryNode,
    String historyUuid) {
  public boolean isPrimary() {
    return node.equals(primaryNode);
  }

  public String formatShardName() {
    return index + "/" + shard;
  }

  /** Returns the query parameter that confines a request to this replica. */
  public String formatPreference() {
    return "preference=" + RestClient.encodeComponent("_shards:" + shard + "|_only_nodes:" + node);
  }
}
