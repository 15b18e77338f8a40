package dev.catchup.connector.opensearch.search;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.opensearch.document.DocumentParser;
import dev.catchup.connector.opensearch.http.RestClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;

/** Tests whether term queries find the documents of one page by some of their values. */
final class TermProbes {
  /** A term query can count twice toward the default limit of 1,024 clauses. */
  private static final int MAX_TERM_COUNT = 250;

  private record Term(String path, String value) {}

  private final Map<Term, Set<String>> unmatchedIdsByTerm = new LinkedHashMap<>();
  private final Map<String, Set<String>> missedPathsById = new HashMap<>();

  void addTerms(String id, Map<String, String> valuesByPath) {
    valuesByPath.forEach(
        (path, value) ->
            unmatchedIdsByTerm
                .computeIfAbsent(new Term(path, value), _ -> new HashSet<>())
                .add(id));
  }

  void runProbes(PointInTime pointInTime, DocumentParser parser) throws IOException {
    for (List<Term> terms :
        unmatchedIdsByTerm.keySet().stream()
            .gather(Gatherers.windowFixed(MAX_TERM_COUNT))
            .toList()) {
      searchTerms(pointInTime, parser, terms);
    }
    unmatchedIdsByTerm.forEach(
        (term, ids) ->
            ids.forEach(
                id -> missedPathsById.computeIfAbsent(id, _ -> new HashSet<>()).add(term.path())));
  }

  Set<String> getMissedPaths(String id) {
    return missedPathsById.getOrDefault(id, Set.of());
  }

  private void searchTerms(PointInTime pointInTime, DocumentParser parser, List<Term> terms)
      throws IOException {
    Set<String> ids = new HashSet<>();
    List<Object> clauses = new ArrayList<>();
    List<Object> sortKeys = new ArrayList<>(List.of("_doc"));
    Map<String, Term> termsByName = new HashMap<>();
    List<Term> sortTerms = new ArrayList<>();
    for (Term term : terms) {
      ids.addAll(requireNonNull(unmatchedIdsByTerm.get(term)));
      var sortKey =
          parser.createSortProbe(term.path(), Map.of("term", Map.of(term.path(), term.value())));
      if (sortKey.isPresent()) {
        sortKeys.add(sortKey.get());
        sortTerms.add(term);
      } else {
        String name = DocumentParser.formatProbeName(clauses.size());
        clauses.add(
            Map.of("term", Map.of(term.path(), Map.of("value", term.value(), "_name", name))));
        termsByName.put(name, term);
      }
    }
    String query =
        "{\"bool\": {\"filter\": %s, \"should\": %s}}"
            .formatted(
                ReplicaSnapshot.formatIdQuery(ids), RestClient.JSON.writeValueAsString(clauses));
    String request =
        "\"size\": %d, \"sort\": %s, \"_source\": false"
            .formatted(ids.size(), RestClient.JSON.writeValueAsString(sortKeys));
    for (JsonNode hit : pointInTime.sendSearch(query, request).requiredAt("/hits/hits")) {
      for (JsonNode name : hit.path("matched_queries")) {
        Term term = termsByName.get(name.asString());
        if (term != null) {
          recordMatch(term, hit);
        }
      }
      for (int i = 0; i < sortTerms.size(); i++) {
        if (hit.required("sort").required(i + 1).asLong() >= 0) {
          recordMatch(sortTerms.get(i), hit);
        }
      }
    }
  }

  private void recordMatch(Term term, JsonNode hit) {
    requireNonNull(unmatchedIdsByTerm.get(term)).remove(hit.required("_id").asString());
  }
}
