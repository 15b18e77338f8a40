package dev.catchup.connector.opensearch.document;

import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.connector.opensearch.metadata.IndexSettings;
import dev.catchup.connector.support.key.RecordLayout;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns search hits into documents, and judges whether a search finds each by its values. */
public final class DocumentParser {
  private static final int MAX_NAMED_FIELD_COUNT = 10;

  private final DocumentFormat format;
  private final Mapping mapping;
  private final List<String> probeBatches;
  private final String sort;
  private final SemanticText semanticText;

  private DocumentParser(DocumentFormat format, Mapping mapping) {
    this.format = format;
    this.mapping = mapping;
    probeBatches = mapping.formatProbeBatches();
    sort = mapping.formatSort();
    semanticText = new SemanticText(mapping.listPathsOfType("semantic_text"));
  }

  public static DocumentParser fetchMapping(
      RestClient client, IndexSettings settings, DocumentFormat format) throws IOException {
    return new DocumentParser(format, Mapping.fetchMapping(client, settings, format));
  }

  /** The prefix tells a probe from a named query in the filter of an alias. */
  public static String formatProbeName(int index) {
    return "~p" + index;
  }

  /** Returns JSON arrays of the optional clauses whose matches {@link #parseHit} requires. */
  public List<String> getProbeBatches() {
    return probeBatches;
  }

  /** Returns the JSON array of the sort keys whose values {@link #parseHit} requires. */
  public String getSort() {
    return sort;
  }

  /**
   * If {@code path} is nested, returns a sort key that is negative unless {@code filter} matches.
   */
  public Optional<Map<String, ?>> createSortProbe(String path, Map<String, ?> filter) {
    return mapping.createSortProbe(path, filter);
  }

  /**
   * Returns, by path, the longest value of each field whose exists probe another term could
   * satisfy: a shorter value, its {@code null_value}, or a term from {@code copy_to}. If {@code
   * ignore_above} has dropped any value, it has dropped the longest.
   */
  public Map<String, String> listProbedTerms(JsonNode hit) {
    Map<String, String> longestValues = new HashMap<>();
    Set<String> ambiguousPaths = new HashSet<>();
    BiConsumer<String, JsonNode> collector =
        (memberPath, value) -> {
          String path = mapping.findTermPath(memberPath);
          if (value.isNull() ? mapping.hasNullValue(path) : mapping.isCopyTarget(path)) {
            ambiguousPaths.add(path);
          }
          if (value.isNull()) {
            return;
          }
          // The index holds the original text of a fraction, which parsing has lost.
          String text = value.isFloatingPointNumber() ? "" : value.asString("");
          String longest = longestValues.putIfAbsent(path, text);
          if (longest != null && longest.length() != text.length()) {
            ambiguousPaths.add(path);
            longestValues.put(path, text.length() > longest.length() ? text : longest);
          }
        };
    hit.path("_source")
        .forEachEntry((name, value) -> MemberPaths.forEachScalar(name, value, collector));
    ambiguousPaths.removeIf(
        path ->
            !mapping.hasField(path)
                || !mapping.hasProbedLengthLimit(mapping.findEnclosingField(path).orElseThrow()));
    longestValues.keySet().retainAll(ambiguousPaths);
    longestValues.values().removeIf(String::isEmpty);
    return longestValues;
  }

  /** A document need not be read again while the mapping still has each of these hashes. */
  public Set<Long> hashDefinitions() {
    return mapping.hashDefinitions();
  }

  public boolean hasAnalyzedField() {
    return mapping.hasAnalyzedField();
  }

  /** Returns whether a change of the mapping can leave a document without one of its terms. */
  public boolean hasProbedCopyTarget() {
    return mapping.hasProbedCopyTarget();
  }

  /** Returns nothing for a document that is already known to be defective. */
  public List<AnalyzedValue> listAnalyzedValues(Document document) {
    if (document.defectiveField() != null || document.mismatch() != null) {
      return List.of();
    }
    Set<AnalyzedValue> values = new LinkedHashSet<>();
    RestClient.JSON
        .readTree(document.json())
        .forEachEntry(
            (name, member) ->
                MemberPaths.forEachScalar(
                    name,
                    member,
                    (path, value) ->
                        findComparedName(name, path)
                            .ifPresent(
                                comparedName ->
                                    mapping
                                        .streamAnalyzedValues(comparedName, path, value)
                                        .forEach(values::add))));
    return List.copyOf(values);
  }

  /** Takes as {@code missedPaths} those of {@link #listProbedTerms} whose term misses the hit. */
  public Document parseHit(JsonNode hit, Set<String> missedPaths)
      throws ConfigurationMismatchException {
    ObjectNode source =
        hit.get("_source") instanceof ObjectNode stored
            ? stored
            : RestClient.JSON.createObjectNode();
    semanticText.restoreValues(source);
    String id = hit.required(DocumentFormat.ID_FIELD).asString();
    RecordLayout.Identity identity = identifyDocument(id, source);
    boolean isMisrouted = isMisrouted(hit, id, source);
    String shardField = format.layout().findShardMember().orElse(null);
    if (shardField != null && !format.isDeclared(shardField)) {
      MemberPaths.removeMember(source, shardField);
    }
    JsonNode position =
        format.positionField().equals(DocumentFormat.VERSION_FIELD)
            ? hit.required(DocumentFormat.VERSION_FIELD)
            : MemberPaths.removeMember(source, format.positionField());
    ValueCheck check = new ValueCheck(hit, missedPaths);
    source.forEachEntry(
        (name, member) ->
            MemberPaths.forEachScalar(
                name, member, (path, value) -> check.checkValue(name, path, value)));
    if (!position.isMissingNode()) {
      // The row hasher looks for the position at the top level.
      source.set(format.positionField(), position);
    }
    // No reader owns such a document. It is no finding, since source.shards may be outdated.
    boolean hasUnknownShard =
        format.shardFunction() == null && identity.shard() >= format.sourceShardCount();
    return new Document(
        hit.required("_seq_no").asLong(),
        id,
        identity.key(),
        hasUnknownShard ? format.lowestShard() : identity.shard(),
        RestClient.JSON.writeValueAsBytes(source),
        isMisrouted ? DocumentFormat.ROUTING_FIELD : check.defectiveField,
        hasUnknownShard
            ? "a document names no shard below source.shards (%d); correct the document, or raise source.shards"
                .formatted(format.sourceShardCount())
            : check.formatMismatch());
  }

  /** Returns a query that omits the documents of {@code shards}, if a search can tell them. */
  public Optional<String> formatShardExclusion(List<Integer> shards) {
    return format
        .layout()
        .findShardMember()
        .filter(
            path ->
                format.shardFunction() == null
                    && !format.layout().hasShardInTemplate()
                    && mapping.canSearchNumber(path))
        .map(path -> Map.of("bool", Map.of("must_not", Map.of("terms", Map.of(path, shards)))))
        .map(RestClient.JSON::writeValueAsString);
  }

  private Optional<String> findComparedName(String topLevelName, String path) {
    return format
        .findSearchedField(path)
        .map(name -> format.comparedFields().isEmpty() ? topLevelName : name);
  }

  private RecordLayout.Identity identifyDocument(String id, JsonNode source)
      throws ConfigurationMismatchException {
    RecordLayout layout = format.layout();
    RecordLayout.Identity identity =
        layout.identifyRow(
            id, layout.readsMembers() ? RestClient.JSON.writeValueAsBytes(source) : new byte[0]);
    if (identity == null) {
      return new RecordLayout.Identity(id, Document.EXCLUDED);
    }
    for (String path : layout.getKeyMembers()) {
      findOptionValue(source, "key_fields", path);
    }
    ToIntFunction<String> shardFunction = format.shardFunction();
    if (shardFunction != null) {
      return new RecordLayout.Identity(identity.key(), shardFunction.applyAsInt(identity.key()));
    }
    if (identity.shard() != RecordLayout.NO_SHARD) {
      return identity;
    }
    if (layout.findShardMember().isPresent()) {
      findOptionValue(source, "shard_field", layout.findShardMember().orElseThrow());
    }
    return new RecordLayout.Identity(identity.key(), format.defaultShard());
  }

  /** A search that is routed by the field's value reads another index shard, or may. */
  private boolean isMisrouted(JsonNode hit, String id, JsonNode source)
      throws ConfigurationMismatchException {
    String field = format.routingField();
    if (field == null || field.equals(DocumentFormat.ROUTING_FIELD)) {
      return false;
    }
    String routing = formatRouting(hit.path(DocumentFormat.ROUTING_FIELD), id);
    if (field.equals(DocumentFormat.ID_FIELD)) {
      return !routing.equals(id);
    }
    // A document without the field has the default routing, as a parent has.
    JsonNode value =
        routing.equals(id) && mapping.mayOmitMember(field)
            ? MemberPaths.findMember(source, field)
            : findOptionValue(source, "routing_field", field);
    return !routing.equals(formatRouting(value, id))
        && !mapping.isParentOfGrandchild(field, source);
  }

  private static String formatRouting(JsonNode value, String id) {
    String routing = value.isNull() ? "" : value.asString("");
    return routing.isEmpty() ? id : routing;
  }

  private JsonNode findOptionValue(JsonNode source, String option, String path)
      throws ConfigurationMismatchException {
    JsonNode value = MemberPaths.findMember(source, path);
    if (value.isMissingNode() && !mapping.declaresMember(path)) {
      throw new ConfigurationMismatchException(
          "%s is %s, but a document lacks that field, and the mapping does not declare it; correct the option, or map the field"
              .formatted(option, path));
    }
    return value;
  }

  /** Collects the values of one document that no search finds. */
  private final class ValueCheck {
    private final Set<String> unmatchedPaths;
    private final Set<String> ignoredPaths = new HashSet<>();
    private final Set<String> unindexedPaths = new TreeSet<>();
    private final Set<String> unprovenPaths = new TreeSet<>();
    private @Nullable String defectiveField;

    ValueCheck(JsonNode hit, Set<String> missedPaths) {
      unmatchedPaths = mapping.findUnmatchedPaths(hit);
      unmatchedPaths.addAll(missedPaths);
      hit.path("_ignored").forEach(path -> ignoredPaths.add(path.asString()));
    }

    void checkValue(String topLevelName, String path, JsonNode value) {
      if (value.isNull()) {
        return;
      }
      findComparedName(topLevelName, path).ifPresent(name -> checkScalar(name, path, value));
    }

    /** A mapping that indexes no value of a field is a setting of the index, not damage. */
    @Nullable String formatMismatch() {
      if (!unindexedPaths.isEmpty()) {
        return "the mapping makes the compared fields %s unsearchable; index them, or list them in the option stored_only_fields"
            .formatted(unindexedPaths.stream().limit(MAX_NAMED_FIELD_COUNT).toList())
            .intern();
      }
      return unprovenPaths.isEmpty()
          ? null
          : "an exists query misses values of the compared fields %s, as after norms or _field_names were disabled; reindex with them enabled, or list the fields in the option stored_only_fields"
              .formatted(unprovenPaths.stream().limit(MAX_NAMED_FIELD_COUNT).toList())
              .intern();
    }

    private void checkScalar(String comparedName, String path, JsonNode value) {
      MappedField field = mapping.findEnclosingField(path).orElse(null);
      MappedField runtimeField = mapping.findRuntimeField(path).orElse(null);
      if (runtimeField != null) {
        defectiveField = runtimeField.readsValue(value) ? defectiveField : comparedName;
      } else if (field == null || !field.isSearchable()) {
        // The names below the mapped ones may be data, which must not leave the agent.
        unindexedPaths.add(
            field != null && field.path().length() > comparedName.length()
                ? field.path()
                : comparedName);
      } else if ((field.exceedsLengthLimit(value) && !mapping.hasProbedLengthLimit(field))
          || field.isUnlistedMalformedNumber(value)
          || field.losesFraction(value)) {
        defectiveField = comparedName;
      } else {
        if (!field.isNull(value)
            && (unmatchedPaths.contains(field.path()) || ignoredPaths.contains(field.path()))) {
          recordMiss(comparedName, field);
        }
        // A multi-field may be meant for some values only, as the default keyword one is.
        for (MappedField multiField : mapping.listDerivedFields(field)) {
          if (unmatchedPaths.contains(multiField.path())
              && !ignoredPaths.contains(multiField.path())
              && !multiField.mayOmitValue(value)
              && !field.isNull(value)) {
            recordMiss(comparedName, multiField);
          }
        }
      }
    }

    private void recordMiss(String comparedName, MappedField field) {
      if (mapping.hasIncompleteProbe(field)) {
        unprovenPaths.add(field.path());
      } else {
        defectiveField = comparedName;
      }
    }
  }
}
