package dev.catchup.connector.opensearch.search;

import dev.catchup.connector.opensearch.http.StatusException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Lists documents with their sizes before any is fetched. OpenSearch stores no sizes, so a script
 * measures each document, of which the node then holds one at a time. Thread-safe.
 */
final class DocumentLister {
  /** The documents by ascending sequence number, and whether the query may match later ones. */
  record Listing(List<DocumentSize> documents, boolean isTruncated) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(DocumentLister.class);

  /**
   * Approximates {@link DocumentSize#estimateByteCount}. Only Base64 gives a script the UTF-8 size.
   */
  private static final String SIZE_SCRIPT =
      ", \"script_fields\": {\"size\": {\"script\": \"String s = params._source.toString();"
          + " return s.length() + 5L * (s.encodeBase64().length() / 4 * 3 - s.length())\"}}";

  /** Stands for the size on a cluster that refuses scripts, and gives pages of 16 documents. */
  private static final int ASSUMED_BYTE_COUNT = 256 << 10;

  /** Bounds the time of a listing, in which the node parses every listed document. */
  private static final long TARGET_BYTE_COUNT = 64 << 20;

  private static final int LIMIT_FACTOR = 4;

  private static final int MAX_LIMIT = 4000;

  private volatile int limit = 64;
  private volatile boolean areScriptsAllowed = true;

  /** A listing has all documents of each sequence number in it. */
  Listing listDocuments(PointInTime pointInTime, String query, int maxHitCount) throws IOException {
    int requestedCount = Math.min(Math.max(2, limit), maxHitCount);
    while (true) {
      Listing listing = fetchListing(pointInTime, query, requestedCount);
      if (!listing.isTruncated()) {
        return listing;
      }
      long lastSeqNo = listing.documents().getLast().seqNo();
      List<DocumentSize> documents =
          listing.documents().stream().filter(document -> document.seqNo() < lastSeqNo).toList();
      if (!documents.isEmpty()) {
        return new Listing(documents, true);
      }
      if (requestedCount == maxHitCount) {
        return listing;
      }
      requestedCount = Math.min(LIMIT_FACTOR * requestedCount, maxHitCount);
    }
  }

  private Listing fetchListing(PointInTime pointInTime, String query, int requestedCount)
      throws IOException {
    JsonNode hits;
    try {
      hits = fetchHits(pointInTime, query, requestedCount).requiredAt("/hits/hits");
    } catch (IOException e) {
      // The same listing might time out again.
      limit = Math.ceilDiv(requestedCount, LIMIT_FACTOR);
      throw e;
    }
    List<DocumentSize> documents =
        hits.valueStream()
            .map(
                hit ->
                    new DocumentSize(
                        hit.requiredAt("/sort/0").asLong(),
                        hit.at("/fields/size/0").asInt(ASSUMED_BYTE_COUNT)))
            .toList();
    boolean isTruncated = documents.size() == requestedCount;
    if (isTruncated) {
      long byteCount = documents.stream().mapToLong(DocumentSize::byteCount).sum();
      limit =
          Math.clamp(
              TARGET_BYTE_COUNT * requestedCount / (byteCount + 1),
              1,
              Math.min(MAX_LIMIT, LIMIT_FACTOR * requestedCount));
    }
    return new Listing(documents, isTruncated);
  }

  private JsonNode fetchHits(PointInTime pointInTime, String query, int maxCount)
      throws IOException {
    String request =
"""
"size": %d, "sort": {"_seq_no": {"unmapped_type": "long"}}, "_source": false
"""
            .formatted(maxCount);
    if (!areScriptsAllowed) {
      return pointInTime.sendSearch(query, request);
    }
    try {
      return pointInTime.sendSearch(query, request + SIZE_SCRIPT);
    } catch (StatusException e) {
      if (e.getStatusCode() != HttpURLConnection.HTTP_BAD_REQUEST) {
        throw e;
      }
      JsonNode response = pointInTime.sendSearch(query, request);
      // A script that fails on one document is tried again on the next listing.
      areScriptsAllowed = !String.valueOf(e.getMessage()).contains("script");
      LOGGER.warn("Cannot measure documents, and so reads them in small pages: {}", e.getMessage());
      return response;
    }
  }
}
