package dev.catchup.connector.opensearch.metadata;

import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The state of one replica.
 *
 * @param localCheckpoint every operation through this sequence number is complete
 * @param externalRefreshCount the completed refreshes that made writes searchable
 * @param documentCount the live Lucene documents as of the last refresh of any kind, such as that
 *     of a flush, which empties the indexing buffer but shows nothing to searches
 * @param commitId the ID in the header of its last Lucene commit, in Base64
 * @param uncommittedCount the number of operations that have followed the last flush
 */
public record ReplicaStats(
    Replica replica,
    long localCheckpoint,
    long maxSeqNo,
    long externalRefreshCount,
    long documentCount,
    boolean isBufferEmpty,
    long uncommittedCount,
    String commitId) {

  /** Returns the statistics of each replica that responds, by shard number. */
  static JsonNode fetchShards(RestClient client, IndexSettings settings) throws IOException {
    return client
        .fetchJson(
            IndexSettings.formatPath(settings.name())
                + "/_stats/docs,refresh,segments?level=shards")
        .path("indices")
        .path(settings.name())
        .path("shards");
  }

  /**
   * Returns the audited replicas of each shard: the primary first, then by node ID.
   *
   * @param replicaNumber an index into that order, or null for all that serve searches
   */
  public static Map<Integer, List<ReplicaStats>> parseShards(
      JsonNode shards, IndexSettings settings, @Nullable Long replicaNumber) throws IOException {
    long requiredNumber = Objects.requireNonNullElse(replicaNumber, 0L);
    if (requiredNumber > 0 && settings.hasSegmentReplication()) {
      throw new ConfigurationMismatchException(
          "index %s uses segment replication, so a replica can only be audited with its primary; remove the option replica"
              .formatted(settings.name()));
    }
    Map<Integer, List<ReplicaStats>> stats = new TreeMap<>();
    for (int shard : settings.searchedShards()) {
      List<ReplicaStats> replicas =
          parseShard(settings, shard, shards.path(Integer.toString(shard)));
      if (requiredNumber >= replicas.size()) {
        throw new IOException(
            "replica %d of shard %d of index %s is not started"
                .formatted(requiredNumber, shard, settings.name()));
      }
      stats.put(
          shard, replicaNumber == null ? replicas : List.of(replicas.get((int) requiredNumber)));
    }
    return stats;
  }

  /** Returns whether this can be a later state of the same open replica as {@code previous}. */
  public boolean isSuccessorOf(ReplicaStats previous) {
    return replica.equals(previous.replica)
        && maxSeqNo >= previous.maxSeqNo
        && externalRefreshCount >= previous.externalRefreshCount;
  }

  /** Returns whether no operation is in progress or in the indexing buffer. */
  public boolean isDrained() {
    return isBufferEmpty && localCheckpoint == maxSeqNo;
  }

  public ReplicaStats withoutRefreshes() {
    return new ReplicaStats(
        replica,
        localCheckpoint,
        maxSeqNo,
        0,
        documentCount,
        isBufferEmpty,
        uncommittedCount,
        commitId);
  }

  static String getNodeId(JsonNode replica) {
    return replica.requiredAt("/routing/node").asString();
  }

  /** Returns no replica if the primary is not started. */
  private static List<ReplicaStats> parseShard(IndexSettings settings, int shard, JsonNode nodes) {
    List<JsonNode> started =
        nodes
            .valueStream()
            .filter(node -> node.at("/routing/state").asString("").matches("STARTED|RELOCATING"))
            .sorted(
                Comparator.comparing((JsonNode node) -> !isPrimary(node))
                    .thenComparing(ReplicaStats::getNodeId))
            .toList();
    if (started.isEmpty() || !isPrimary(started.getFirst())) {
      return List.of();
    }
    String primaryNode = getNodeId(started.getFirst());
    String historyUuid = started.getFirst().at("/commit/user_data/history_uuid").asString("");
    return started.stream()
        .map(
            node ->
                parseStats(
                    new Replica(
                        settings.name(),
                        settings.uuid(),
                        shard,
                        getNodeId(node),
                        primaryNode,
                        historyUuid),
                    node))
        .toList();
  }

  private static ReplicaStats parseStats(Replica replica, JsonNode node) {
    return new ReplicaStats(
        replica,
        node.requiredAt("/seq_no/local_checkpoint").asLong(),
        node.requiredAt("/seq_no/max_seq_no").asLong(),
        node.requiredAt("/refresh/external_total").asLong(),
        node.requiredAt("/docs/count").asLong(),
        node.requiredAt("/segments/index_writer_memory_in_bytes").asLong() == 0,
        node.requiredAt("/seq_no/max_seq_no").asLong()
            - node.at("/commit/user_data/max_seq_no").asLong(-1),
        node.at("/commit/id").asString(""));
  }

  private static boolean isPrimary(JsonNode replica) {
    return replica.requiredAt("/routing/primary").asBoolean();
  }
}
