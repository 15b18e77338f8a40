package dev.catchup.connector.opensearch.search;

import dev.catchup.connector.opensearch.document.Document;
import dev.catchup.connector.opensearch.document.DocumentFormat;
import dev.catchup.connector.opensearch.document.DocumentParser;
import dev.catchup.connector.opensearch.http.MalformedResponseException;
import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.connector.opensearch.http.StatusException;
import dev.catchup.connector.opensearch.metadata.IndexSettings;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The searches of one replica at one point in time. Each response is bounded in bytes. */
public final class ReplicaSnapshot implements AutoCloseable {
  private static final String STORED_SOURCE = "true";
  private static final String NO_SOURCE = "false";

  /** Any filter makes the node parse a _source and serialize it again. */
  private static final String REWRITTEN_SOURCE = "[\"*\"]";

  /** The documents that one task lists and fetches. */
  private static final int CHUNK_DOCUMENT_COUNT = 3000;

  private static final int MAX_SPLIT_BUCKET_COUNT = 4096;

  private final PointInTime pointInTime;
  private final IndexSettings settings;
  private final int maxHitCount;
  private final int maxSearchCount;
  private final DocumentFormat format;
  private final DocumentLister lister;
  private final Runnable closeAction;
  private @Nullable DocumentParser parser;

  ReplicaSnapshot(
      PointInTime pointInTime,
      SearchScope scope,
      int maxSearchCount,
      DocumentLister lister,
      Runnable closeAction) {
    this.pointInTime = pointInTime;
    settings = scope.settings();
    maxHitCount = scope.settings().maxHitCount();
    format = scope.format();
    this.lister = lister;
    this.maxSearchCount = maxSearchCount;
    this.closeAction = closeAction;
  }

  /**
   * Like {@link #scanDocuments}, with concurrent searches.
   *
   * @param expectedEnd about the highest sequence number; the scan has no end
   * @param converter runs on any thread, so that no task keeps the contents of its documents
   */
  public <T> void scanDocumentsFrom(
      long start, long expectedEnd, Function<Document, T> converter, Consumer<T> consumer)
      throws IOException {
    List<SeqNoRange> chunks = new ArrayList<>();
    long chunkStart = start;
    for (long boundary : findChunkBoundaries(new SeqNoRange(start, expectedEnd))) {
      chunks.add(new SeqNoRange(chunkStart, boundary));
      chunkStart = boundary;
    }
    chunks.add(new SeqNoRange(chunkStart, Long.MAX_VALUE));
    ConcurrentTasks.runTasks(
        chunks,
        maxSearchCount,
        chunk -> {
          List<T> results = new ArrayList<>();
          scanDocuments(List.of(chunk), document -> results.add(converter.apply(document)));
          return results;
        },
        results -> results.forEach(consumer));
  }

  public long countDocuments() throws IOException {
    return pointInTime.countDocuments();
  }

  /** Passes the documents in {@code ranges} to {@code consumer} by ascending sequence number. */
  public void scanDocuments(List<SeqNoRange> ranges, Consumer<Document> consumer)
      throws IOException {
    SeqNoRange window = SeqNoRange.ALL;
    while (true) {
      DocumentLister.Listing listing =
          lister.listDocuments(
              pointInTime,
              "{\"bool\": {\"filter\": [%s, %s]}}"
                  .formatted(
                      SeqNoRange.formatQuery(ranges), SeqNoRange.formatQuery(List.of(window))),
              maxHitCount);
      List<DocumentSize> documents = listing.documents();
      for (LongList page : splitIntoPages(documents)) {
        fetchPage(page, consumer);
      }
      if (listing.isTruncated()) {
        // Without an upper bound, the server would sort all remaining documents for every listing.
        long start = documents.getLast().seqNo() + 1;
        window = new SeqNoRange(start, start + 8 * (start - documents.getFirst().seqNo()));
      } else if (window.end() < Long.MAX_VALUE) {
        window = new SeqNoRange(window.end(), Long.MAX_VALUE);
      } else {
        return;
      }
    }
  }

  /** Passes those of {@code documents} that are still live to {@code consumer}, in their order. */
  public void fetchDocuments(List<DocumentSize> documents, Consumer<Document> consumer)
      throws IOException {
    ConcurrentTasks.runTasks(
        splitIntoPages(documents),
        maxSearchCount,
        page -> {
          List<Document> results = new ArrayList<>();
          fetchPage(page, results::add);
          return results;
        },
        results -> results.forEach(consumer));
  }

  /** Passes the ID of each of {@code documents} that lacks a term to {@code consumer}. */
  public void checkTerms(List<DocumentSize> documents, Consumer<String> consumer)
      throws IOException {
    if (documents.isEmpty() || !getParser().hasAnalyzedField()) {
      return;
    }
    ConcurrentTasks.runTasks(
        splitIntoPages(documents),
        maxSearchCount,
        page -> {
          List<Document> results = new ArrayList<>();
          fetchPage(page, results::add);
          return new TermCheck(pointInTime, settings.name(), getParser())
              .findDefectiveFields(results)
              .keySet();
        },
        ids -> ids.forEach(consumer));
  }

  /** Returns {@code document}, marked as defective if it lacks a term. */
  public Document checkTerms(Document document) throws IOException {
    String field =
        new TermCheck(pointInTime, settings.name(), getParser())
            .findDefectiveFields(List.of(document))
            .get(document.id());
    return field == null ? document : document.markDefective(field);
  }

  /** Unlike a real-time get, this causes no refresh, and needs no routing value. */
  public List<Document> fetchDocumentsWithId(String id) throws IOException {
    return fetchOneHit(formatIdQuery(List.of(id)));
  }

  /** Passes the keys of those of {@code documents} that are still live to {@code consumer}. */
  public void fetchKeys(List<DocumentSize> documents, Consumer<String> consumer)
      throws IOException {
    if (!format.layout().isKeyStoredId()) {
      fetchDocuments(documents, document -> consumer.accept(document.key()));
      return;
    }
    for (LongList page : splitIntoPages(documents)) {
      fetchIds(page).forEach(consumer);
    }
  }

  /** Returns the nonempty buckets of {@code ranges} by their start, a multiple of {@code width}. */
  public Map<Long, SeqNoRange.Summary> summarizeBuckets(List<SeqNoRange> ranges, long width)
      throws IOException {
    String request =
        """
        "size": 0, "aggs": {"ranges": {
          "histogram": {"field": "_seq_no", "interval": %s, "min_doc_count": 1},
          "aggs": {"sum": {"sum": {"field": "_seq_no"}}}}}
        """
            .formatted(width);
    Map<Long, SeqNoRange.Summary> summaries = new HashMap<>();
    for (JsonNode bucket :
        pointInTime
            .sendSearch(SeqNoRange.formatQuery(ranges), request)
            .requiredAt("/aggregations/ranges/buckets")) {
      // A sum above 2^53 is rounded, which only makes the caller compare narrower buckets.
      summaries.put(
          (long) bucket.required("key").asDouble(),
          new SeqNoRange.Summary(
              bucket.required("doc_count").asLong(),
              (long) bucket.requiredAt("/sum/value").asDouble()));
    }
    return summaries;
  }

  @Override
  public void close() {
    closeAction.run();
  }

  /** Returns ascending sequence numbers inside {@code range}. Updates leave old ranges sparse. */
  private List<Long> findChunkBoundaries(SeqNoRange range) throws IOException {
    List<Long> boundaries = new ArrayList<>();
    long span = range.end() - range.start();
    if (span <= CHUNK_DOCUMENT_COUNT) {
      return boundaries;
    }
    long width = Math.max(CHUNK_DOCUMENT_COUNT / 4, Math.ceilDiv(span, MAX_SPLIT_BUCKET_COUNT));
    long documentCount = 0;
    for (var bucket : new TreeMap<>(summarizeBuckets(List.of(range), width)).entrySet()) {
      long start = Math.max(bucket.getKey(), range.start());
      long bucketCount = bucket.getValue().documentCount();
      if (documentCount > 0 && documentCount + bucketCount > CHUNK_DOCUMENT_COUNT) {
        boundaries.add(start);
        documentCount = 0;
      }
      documentCount += bucketCount;
      if (bucketCount > CHUNK_DOCUMENT_COUNT) {
        boundaries.addAll(
            findChunkBoundaries(
                new SeqNoRange(start, Math.min(bucket.getKey() + width, range.end()))));
      }
    }
    return boundaries;
  }

  /** Describes the mapping by which documents have been judged; empty if none was read. */
  public synchronized Set<Long> hashUsedDefinitions() {
    return parser == null ? Set.of() : parser.hashDefinitions();
  }

  /** See {@link DocumentParser#hasProbedCopyTarget}; false if no document was read. */
  public synchronized boolean hasUsedCopyTarget() {
    return parser != null && parser.hasProbedCopyTarget();
  }

  /** Reads the mapping after the point in time, so that it has every dynamically mapped field. */
  private synchronized DocumentParser getParser() throws IOException {
    if (parser == null) {
      parser = DocumentParser.fetchMapping(pointInTime.client(), settings, format);
    }
    return parser;
  }

  private List<LongList> splitIntoPages(List<DocumentSize> documents) {
    return DocumentSize.splitIntoPages(
        documents, Math.min(maxHitCount, DocumentSize.MAX_PAGE_DOCUMENT_COUNT));
  }

  /** A response holds each _source as it was sent, so one with a comment makes it malformed. */
  private void fetchPage(LongList page, Consumer<Document> consumer) throws IOException {
    if (page.size() == 1) {
      fetchOneHit(formatQuery(page)).forEach(consumer);
      return;
    }
    try {
      fetchHits(formatQuery(page), page.size(), STORED_SOURCE).forEach(consumer);
    } catch (MalformedResponseException _) {
      int middle = page.indexOf(page.getLong(page.size() / 2));
      int splitIndex = middle > 0 ? middle : page.lastIndexOf(page.getLong(0)) + 1;
      if (splitIndex < page.size()) {
        fetchPage(page.subList(0, splitIndex), consumer);
        fetchPage(page.subList(splitIndex, page.size()), consumer);
      } else {
        for (String id : fetchIds(page)) {
          fetchDocumentsWithId(id).forEach(consumer);
        }
      }
    }
  }

  private List<Document> fetchOneHit(String query) throws IOException {
    try {
      return fetchHits(query, 1, STORED_SOURCE);
    } catch (MalformedResponseException _) {
      return fetchMalformedHit(query).stream().map(Document::markSourceMalformed).toList();
    }
  }

  /** Omits a _source that the node cannot parse either, or cannot rewrite as JSON. */
  private List<Document> fetchMalformedHit(String query) throws IOException {
    try {
      return fetchHits(query, 1, REWRITTEN_SOURCE);
    } catch (MalformedResponseException _) {
      return fetchHits(query, 1, NO_SOURCE);
    } catch (StatusException e) {
      if (!String.valueOf(e.getMessage()).contains("Failed to parse content")) {
        throw e;
      }
      return fetchHits(query, 1, NO_SOURCE);
    }
  }

  private List<String> fetchIds(LongList page) throws IOException {
    String request = "\"size\": %d, \"_source\": false".formatted(page.size());
    return pointInTime
        .sendSearch(formatQuery(page), request)
        .requiredAt("/hits/hits")
        .valueStream()
        .map(hit -> hit.required("_id").asString())
        .toList();
  }

  private List<Document> fetchHits(String query, int maxCount, String sourceFilter)
      throws IOException {
    DocumentParser hitParser = getParser();
    List<String> batches = hitParser.getProbeBatches();
    String request =
        """
        "size": %d, "sort": %s, "seq_no_primary_term": true, "version": true, "_source": %s
        """
            .formatted(maxCount, hitParser.getSort(), sourceFilter);
    List<Document> documents = new ArrayList<>();
    JsonNode hits = searchWithProbes(query, batches.isEmpty() ? "[]" : batches.getFirst(), request);
    for (int batch = 1; batch < batches.size(); batch++) {
      addProbeMatches(hits, batches.get(batch));
    }
    TermProbes probes = new TermProbes();
    hits.forEach(
        hit -> probes.addTerms(hit.required("_id").asString(), hitParser.listProbedTerms(hit)));
    probes.runProbes(pointInTime, hitParser);
    for (JsonNode hit : hits) {
      documents.add(hitParser.parseHit(hit, probes.getMissedPaths(hit.required("_id").asString())));
    }
    documents.sort(Comparator.comparingLong(Document::seqNo));
    return documents;
  }

  private JsonNode searchWithProbes(String query, String probes, String request)
      throws IOException {
    return pointInTime
        .sendSearch(
            "{\"bool\": {\"filter\": %s, \"should\": %s}}".formatted(query, probes), request)
        .requiredAt("/hits/hits");
  }

  /** Extends the matched_queries of {@code hits} by those of {@code probes}. */
  private void addProbeMatches(JsonNode hits, String probes) throws IOException {
    Map<String, JsonNode> hitsById = new HashMap<>();
    hits.forEach(hit -> hitsById.put(hit.required("_id").asString(), hit));
    String request = "\"size\": %d, \"sort\": \"_doc\", \"_source\": false".formatted(hits.size());
    for (JsonNode match : searchWithProbes(formatIdQuery(hitsById.keySet()), probes, request)) {
      JsonNode hit = Objects.requireNonNull(hitsById.get(match.required("_id").asString()));
      match.path("matched_queries").forEach(hit.withArrayProperty("matched_queries")::add);
    }
  }

  private static String formatQuery(LongList seqNos) {
    return "{\"terms\": {\"_seq_no\": " + Arrays.toString(seqNos.toLongArray()) + "}}";
  }

  static String formatIdQuery(Collection<String> ids) {
    return RestClient.JSON.writeValueAsString(Map.of("ids", Map.of("values", ids)));
  }
}
