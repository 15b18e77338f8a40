package dev.catchup.connector.opensearch.metadata;

import dev.catchup.connector.opensearch.http.RestClient;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The segments of an index, fetched on first use. Create it after the statistics were fetched. */
public final class SegmentListing {
  /** The Lucene documents in the segments that searches see and no commit has. */
  public record UncommittedDocuments(long totalCount, long deletedCount) {}

  private final RestClient client;
  private final String index;
  private @Nullable JsonNode shards;

  public SegmentListing(RestClient client, String index) {
    this.client = client;
    this.index = index;
  }

  /**
   * Returns empty if searches lack something that had left the indexing buffer at {@code stats}: a
   * new document is in a segment that is not searched or not listed, or a deleted one is still
   * counted.
   */
  public synchronized Optional<UncommittedDocuments> findSearchedDocuments(ReplicaStats stats)
      throws IOException {
    if (shards == null) {
      shards =
          client
              .fetchJson(IndexSettings.formatPath(index) + "/_segments")
              .path("indices")
              .path(index)
              .path("shards");
    }
    return shards
        .path(Integer.toString(stats.replica().shard()))
        .valueStream()
        .filter(node -> ReplicaStats.getNodeId(node).equals(stats.replica().node()))
        .map(node -> node.path("segments"))
        .filter(segments -> showsAllDocuments(segments, stats))
        .map(SegmentListing::countUncommittedDocuments)
        .findFirst();
  }

  /** Each operation, also a delete, adds a Lucene document that no merge drops before a flush. */
  static boolean showsAllDocuments(JsonNode segments, ReplicaStats stats) {
    long searchedCount = 0;
    long searchedGeneration = -1;
    long hiddenGeneration = -1;
    for (JsonNode segment : segments) {
      long liveCount = segment.required("num_docs").asLong();
      long generation = segment.required("generation").asLong();
      if (segment.required("search").asBoolean()) {
        searchedCount += liveCount;
        searchedGeneration = Math.max(searchedGeneration, generation);
      } else if (liveCount > 0) {
        hiddenGeneration = Math.max(hiddenGeneration, generation);
      }
    }
    // A segment that has been merged or emptied is older than a searched one.
    return searchedCount == stats.documentCount()
        && countUncommittedDocuments(segments).totalCount() >= stats.uncommittedCount()
        && hiddenGeneration <= searchedGeneration;
  }

  private static UncommittedDocuments countUncommittedDocuments(JsonNode segments) {
    long liveCount = 0;
    long deletedCount = 0;
    for (JsonNode segment : segments) {
      if (segment.required("search").asBoolean() && !segment.required("committed").asBoolean()) {
        liveCount += segment.required("num_docs").asLong();
        deletedCount += segment.required("deleted_docs").asLong();
      }
    }
    return new UncommittedDocuments(liveCount + deletedCount, deletedCount);
  }
}
