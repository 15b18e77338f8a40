package dev.catchup.connector.opensearch.metadata;

import dev.catchup.connector.opensearch.http.RestClient;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The settings and statistics of an index at the start of one read. */
public final class IndexState {
  private final RestClient client;
  private final long startNanos;
  private final IndexSettings settings;
  private final List<List<ReplicaStats>> stats;
  private final SegmentListing segments;
  private @Nullable List<List<ReplicaStats>> laterStats;

  /** Fetches the statistics; see {@link ReplicaStats#fetchAll} for {@code replicaNumber}. */
  public IndexState(RestClient client, IndexSettings settings, @Nullable Long replicaNumber)
      throws IOException {
    this.client = client;
    this.settings = settings;
    startNanos = System.nanoTime();
    stats = ReplicaStats.fetchAll(client, settings, replicaNumber);
    segments = new SegmentListing(client, settings.name());
  }

  public long getStartNanos() {
    return startNanos;
  }

  public IndexSettings getSettings() {
    return settings;
  }

  /** Returns the audited replicas of each shard. */
  public List<List<ReplicaStats>> getStats() {
    return stats;
  }

  public SegmentListing getSegments() {
    return segments;
  }

  /** Returns what changes when the index is replaced, or restored from a snapshot. */
  public List<String> listHistoryIds() {
    return stats.stream()
        .map(replicas -> settings.uuid() + "/" + replicas.getFirst().replica().historyUuid())
        .toList();
  }

  /** Returns the highest sequence number of a shard as of the first call of this method. */
  public long fetchMaxSeqNo(int shard) throws IOException {
    if (laterStats == null) {
      laterStats = ReplicaStats.fetchAll(client, settings, null);
    }
    return laterStats.get(shard).stream().mapToLong(ReplicaStats::maxSeqNo).max().orElseThrow();
  }
}
