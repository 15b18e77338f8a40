package dev.catchup.connector.opensearch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * The state of the audited replica of one index shard.
 *
 * @param localCheckpoint every operation through this sequence number is complete
 * @param externalRefreshCount the completed refreshes that made writes searchable
 * @param internalRefreshCount the other refreshes, such as that of a flush, which also empty the
 *     indexing buffer
 */
record ShardStats(
    Replica replica,
    long localCheckpoint,
    long maxSeqNo,
    long externalRefreshCount,
    long internalRefreshCount,
    boolean isBufferEmpty) {
  /** A sequence number denotes one operation only while every component stays the same. */
  record Replica(
      String index,
      String indexUuid,
      int shard,
      String node,
      String primaryNode,
      String historyUuid) {
    String getIndexPath() {
      return "/" + RestClient.encodeComponent(index);
    }

    /** Returns the query parameter that confines a request to this replica. */
    String formatPreference() {
      return "preference="
          + RestClient.encodeComponent("_shards:" + shard + "|_only_nodes:" + node);
    }
  }

  /** Returns replica {@code replicaNumber} of each shard: 0 is the primary, then by node ID. */
  static List<ShardStats> fetchAll(RestClient client, IndexSettings settings, long replicaNumber)
      throws IOException {
    if (replicaNumber > 0 && settings.hasSegmentReplication()) {
      // The checkpoint of such a replica runs ahead of the segments that it searches.
      throw new IOException(
          "replica must be 0, because index " + settings.name() + " uses segment replication");
    }
    JsonNode shards =
        client
            .fetchJson(
                "/%s/_stats/refresh,segments?level=shards"
                    .formatted(RestClient.encodeComponent(settings.name())))
            .path("indices")
            .path(settings.name())
            .path("shards");
    List<ShardStats> stats = new ArrayList<>();
    for (int shard = 0; shard < settings.shardCount(); shard++) {
      List<JsonNode> replicas = sortStartedReplicas(shards.path(Integer.toString(shard)));
      if (replicaNumber >= replicas.size() || !isPrimary(replicas.getFirst())) {
        throw new IOException(
            "replica %d of shard %d of index %s is not started"
                .formatted(replicaNumber, shard, settings.name()));
      }
      JsonNode node = replicas.get((int) replicaNumber);
      String historyUuid = node.at("/commit/user_data/history_uuid").asString("");
      String primaryNode = getNodeId(replicas.getFirst());
      stats.add(
          parseStats(
              new Replica(
                  settings.name(),
                  settings.uuid(),
                  shard,
                  getNodeId(node),
                  primaryNode,
                  historyUuid),
              node));
    }
    return stats;
  }

  /** Returns whether this can be a later state of the same open shard as {@code previous}. */
  boolean isSuccessorOf(ShardStats previous) {
    return replica.equals(previous.replica)
        && maxSeqNo >= previous.maxSeqNo
        && externalRefreshCount >= previous.externalRefreshCount;
  }

  private static ShardStats parseStats(Replica replica, JsonNode node) {
    long externalRefreshCount = node.requiredAt("/refresh/external_total").asLong();
    return new ShardStats(
        replica,
        node.requiredAt("/seq_no/local_checkpoint").asLong(),
        node.requiredAt("/seq_no/max_seq_no").asLong(),
        externalRefreshCount,
        node.requiredAt("/refresh/total").asLong() - externalRefreshCount,
        node.requiredAt("/segments/index_writer_memory_in_bytes").asLong() == 0);
  }

  private static List<JsonNode> sortStartedReplicas(JsonNode replicas) {
    return replicas
        .valueStream()
        .filter(node -> node.at("/routing/state").asString("").matches("STARTED|RELOCATING"))
        .sorted(
            Comparator.comparing((JsonNode node) -> !isPrimary(node))
                .thenComparing(ShardStats::getNodeId))
        .toList();
  }

  private static boolean isPrimary(JsonNode replica) {
    return replica.requiredAt("/routing/primary").asBoolean();
  }

  private static String getNodeId(JsonNode replica) {
    return replica.requiredAt("/routing/node").asString();
  }
}
