package dev.catchup.connector.opensearch;

import dev.catchup.connector.opensearch.SeqNoRange.Summary;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Searches a point in time of one replica, so that a concurrent update never looks like a delete.
 */
final class ShardSnapshot implements Closeable {
  /** Receives a document, and returns whether the scan continues. */
  interface DocumentVisitor {
    boolean visitDocument(Document document);
  }

  private static final int PAGE_SIZE = 1000;

  private final RestClient client;
  private final ShardStats.Replica replica;
  private final DocumentFormat format;
  private final String pitId;
  private @Nullable Mapping mapping;

  ShardSnapshot(RestClient client, ShardStats.Replica replica, DocumentFormat format)
      throws IOException {
    this.client = client;
    this.replica = replica;
    this.format = format;
    String path =
        "%s/_search/point_in_time?keep_alive=1m&allow_partial_pit_creation=false&%s"
            .formatted(replica.getIndexPath(), replica.formatPreference());
    pitId = client.sendRequest("POST", path, "").required("pit_id").asString();
  }

  /** Visits the documents in {@code ranges} by ascending sequence number. */
  void scanDocuments(List<SeqNoRange> ranges, DocumentVisitor visitor) throws IOException {
    SeqNoRange window = SeqNoRange.ALL;
    while (true) {
      List<Document> page = fetchPage(ranges, window);
      for (Document document : page) {
        if (!visitor.visitDocument(document)) {
          return;
        }
      }
      if (page.size() == PAGE_SIZE) {
        // Without an upper bound, the server would sort all remaining documents for every page.
        long start = page.getLast().seqNo() + 1;
        window = new SeqNoRange(start, start + 2 * (start - page.getFirst().seqNo()));
      } else if (window.end() < Long.MAX_VALUE) {
        window = new SeqNoRange(window.end(), Long.MAX_VALUE);
      } else {
        return;
      }
    }
  }

  /** Returns the nonempty buckets of {@code ranges} by their start, a multiple of {@code width}. */
  Map<Long, Summary> summarizeBuckets(List<SeqNoRange> ranges, long width) throws IOException {
    String request =
        """
        "query": %s, "size": 0, "track_total_hits": false, "aggs": {"ranges": {
          "histogram": {"field": "_seq_no", "interval": %s, "min_doc_count": 1},
          "aggs": {"sum": {"sum": {"field": "_seq_no"}}}}}
        """
            .formatted(SeqNoRange.formatQuery(ranges), width);
    Map<Long, Summary> summaries = new HashMap<>();
    for (JsonNode bucket : sendSearch(request).requiredAt("/aggregations/ranges/buckets")) {
      // A sum above 2^53 is rounded, which only makes the caller compare narrower buckets.
      summaries.put(
          (long) bucket.required("key").asDouble(),
          new Summary(
              bucket.required("doc_count").asLong(),
              (long) bucket.requiredAt("/sum/value").asDouble()));
    }
    return summaries;
  }

  @Override
  public void close() throws IOException {
    client.sendRequest("DELETE", "/_search/point_in_time", "{\"pit_id\": [\"" + pitId + "\"]}");
  }

  private List<Document> fetchPage(List<SeqNoRange> ranges, SeqNoRange window) throws IOException {
    Mapping currentMapping = getMapping();
    String request =
        """
        "query": {"bool": {"filter": [%s, %s], "should": %s}}, "size": %s,
        "sort": {"_seq_no": {"unmapped_type": "long"}},
        "seq_no_primary_term": true, "version": true, "track_total_hits": false
        """
            .formatted(
                SeqNoRange.formatQuery(ranges),
                SeqNoRange.formatQuery(List.of(window)),
                currentMapping.formatProbes(),
                PAGE_SIZE);
    return sendSearch(request)
        .requiredAt("/hits/hits")
        .valueStream()
        .map(hit -> format.parseHit(hit, currentMapping))
        .toList();
  }

  /** Read after the point in time, so that it has every dynamically mapped field of the hits. */
  private Mapping getMapping() throws IOException {
    if (mapping == null) {
      JsonNode response = client.fetchJson(replica.getIndexPath() + "/_mapping");
      mapping = new Mapping(response.required(replica.index()).required("mappings"), format);
    }
    return mapping;
  }

  private JsonNode sendSearch(String members) throws IOException {
    return client.sendRequest(
        "POST",
        "/_search?allow_partial_search_results=false",
        "{\"pit\": {\"id\": \"%s\", \"keep_alive\": \"1m\"}, %s}".formatted(pitId, members));
  }
}
