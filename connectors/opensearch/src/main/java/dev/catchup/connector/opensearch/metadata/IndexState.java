package dev.catchup.connector.opensearch.metadata;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.opensearch.http.RestClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The settings and statistics of an index at the start of one read. */
public final class IndexState {
  private final RestClient client;
  private final long startNanos;
  private final IndexSettings settings;
  private final Map<Integer, List<ReplicaStats>> stats;
  private final JsonNode leaseStats;
  private final SegmentListing segments;
  private @Nullable Map<Integer, List<ReplicaStats>> laterStats;

  /** Fetches the statistics; see {@link ReplicaStats#parseShards} for {@code replicaNumber}. */
  public IndexState(RestClient client, IndexSettings settings, @Nullable Long replicaNumber)
      throws IOException {
    this.client = client;
    this.settings = settings;
    startNanos = System.nanoTime();
    JsonNode shards = ReplicaStats.fetchShards(client, settings);
    stats = ReplicaStats.parseShards(shards, settings, replicaNumber);
    leaseStats = replicaNumber == null ? shards : MissingNode.getInstance();
    segments = new SegmentListing(client, settings.name());
  }

  public long getStartNanos() {
    return startNanos;
  }

  public IndexSettings getSettings() {
    return settings;
  }

  /** Returns the audited replicas of a searched shard. */
  public List<ReplicaStats> getStats(int shard) {
    return requireNonNull(stats.get(shard));
  }

  /**
   * Returns how many copies of a shard have a retention lease, which outlasts the loss of a node; 0
   * if only one replica is audited. A replica that never had a node has none.
   */
  public int countLeasedReplicas(int shard) {
    return (int)
        leaseStats
            .path(Integer.toString(shard))
            .valueStream()
            .filter(replica -> replica.at("/routing/primary").asBoolean(false))
            .flatMap(primary -> primary.at("/retention_leases/leases").valueStream())
            .map(lease -> lease.path("id").asString(""))
            .filter(id -> id.startsWith("peer_recovery/"))
            .distinct()
            .count();
  }

  public SegmentListing getSegments() {
    return segments;
  }

  /**
   * Returns what changes when a shard is replaced or restored from a snapshot, or its filters do.
   */
  public String formatHistoryId(int shard) {
    return String.join(
        "/",
        settings.uuid(),
        Integer.toString(shard),
        getStats(shard).getFirst().replica().historyUuid(),
        settings.filters().toString());
  }

  /** Returns the highest sequence number of a shard as of the first call of this method. */
  public long fetchMaxSeqNo(int shard) throws IOException {
    if (laterStats == null) {
      laterStats =
          ReplicaStats.parseShards(ReplicaStats.fetchShards(client, settings), settings, null);
    }
    return requireNonNull(laterStats.get(shard)).stream()
        .mapToLong(ReplicaStats::maxSeqNo)
        .max()
        .orElseThrow();
  }
}
