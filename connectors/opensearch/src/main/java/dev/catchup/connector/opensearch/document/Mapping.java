package dev.catchup.connector.opensearch.document;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.connector.opensearch.metadata.IndexSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The fields of an index, and how each is indexed. */
final class Mapping {
  private static final Set<String> LIMITED_TYPES = Set.of("keyword", "wildcard", "flattened");
  private static final Set<String> VECTOR_TYPES =
      Set.of("dense_vector", "sparse_vector", "rank_vectors");

  /** The types for which an exists query matches exactly the documents with an indexed value. */
  private static final Set<String> PROBED_TYPES =
      MappedField.addTypes(
          MappedField.DOC_VALUE_TYPES,
          "text",
          "match_only_text",
          "search_as_you_type",
          "wildcard",
          "flat_object",
          "flattened",
          "token_count",
          "completion",
          "rank_feature",
          "geo_shape",
          "integer_range",
          "long_range",
          "float_range",
          "double_range",
          "date_range",
          "ip_range");

  /** The types that pass each scalar value unchanged to their multi-fields. */
  private static final Set<String> SCALAR_TYPES =
      MappedField.addTypes(
          MappedField.NUMBER_TYPES,
          "keyword",
          "date",
          "date_nanos",
          "boolean",
          "ip",
          "text",
          "match_only_text",
          "wildcard");

  /** Stays well below the default limit of 1,024 clauses. */
  private static final int MAX_BATCH_PROBE_COUNT = 500;

  private final Map<String, MappedField> fieldsByPath = new HashMap<>();
  private final Map<String, MappedField> runtimeFieldsByPath = new HashMap<>();
  private final Map<String, List<MappedField>> probedMultiFieldsByPath = new HashMap<>();
  private final Set<String> copyTargetPaths = new HashSet<>();

  /** By the path of a compared field, the probed targets of its {@code copy_to}. */
  private final Map<String, List<MappedField>> probedTargetsByPath = new HashMap<>();

  private final Map<String, String> pathsByProbeName = new HashMap<>();

  /** By path, the innermost nested object around each probed field; empty if there is none. */
  private final Map<String, String> nestedPathsByProbe = new HashMap<>();

  /** The probed fields of nested objects, in the order of their sort keys. */
  private final List<String> sortProbePaths;

  private final DocumentFormat format;
  private final boolean hasFieldNames;
  private final boolean hasFlatField;

  /** The objects, with "" for the root, that map each new member or refuse it. */
  private final Set<String> completePaths = new HashSet<>();

  static Mapping fetchMapping(RestClient client, IndexSettings settings, DocumentFormat format)
      throws IOException {
    JsonNode mappings =
        client
            .fetchJson(IndexSettings.formatPath(settings.name()) + "/_mapping")
            .required(settings.name())
            .required("mappings");
    Integer lengthLimit = settings.storage().defaultLengthLimit();
    if (lengthLimit != null) {
      addLengthLimit(mappings, lengthLimit);
    }
    return new Mapping(mappings, format);
  }

  private static void addLengthLimit(JsonNode definition, int limit) {
    if (LIMITED_TYPES.contains(definition.path("type").asString(""))
        && !definition.has("ignore_above")) {
      ((ObjectNode) definition).put("ignore_above", limit);
    }
    Stream.of("properties", "fields")
        .flatMap(member -> definition.path(member).valueStream())
        .forEach(child -> addLengthLimit(child, limit));
  }

  private Mapping(JsonNode mappings, DocumentFormat format) {
    this.format = format;
    hasFieldNames = mappings.at("/_field_names/enabled").asBoolean(true);
    Map<String, String> nestedPathsByField = new HashMap<>();
    addFields("", mappings, "", nestedPathsByField);
    fieldsByPath.values().forEach(field -> addCopyTargets(field, nestedPathsByField));
    hasFlatField = fieldsByPath.values().stream().anyMatch(MappedField::isFlat);
    listFields("", mappings.path("runtime")).stream()
        .filter(field -> !field.definition().has("script"))
        .forEach(field -> runtimeFieldsByPath.put(field.path(), field));
    addCompletePaths("", mappings, "true");
    nestedPathsByProbe.forEach(
        (path, nestedPath) -> {
          if (nestedPath.isEmpty()) {
            pathsByProbeName.put(DocumentParser.formatProbeName(pathsByProbeName.size()), path);
          }
        });
    sortProbePaths =
        nestedPathsByProbe.entrySet().stream()
            .filter(probe -> !probe.getValue().isEmpty())
            .map(Map.Entry::getKey)
            .toList();
  }

  /**
   * Returns JSON arrays of named exists queries, each for one search. They reveal a value that was
   * written under an earlier mapping, which did not index it.
   */
  List<String> formatProbeBatches() {
    return pathsByProbeName.entrySet().stream()
        .map(probe -> Map.of("exists", Map.of("field", probe.getValue(), "_name", probe.getKey())))
        .gather(Gatherers.windowFixed(MAX_BATCH_PROBE_COUNT))
        .map(RestClient.JSON::writeValueAsString)
        .toList();
  }

  /** Returns a JSON array of sort keys: {@code _doc}, then the probes of nested fields. */
  String formatSort() {
    return RestClient.JSON.writeValueAsString(
        Stream.concat(
                Stream.of("_doc"),
                sortProbePaths.stream()
                    .flatMap(
                        path ->
                            createSortProbe(path, Map.of("exists", Map.of("field", path)))
                                .stream()))
            .toList());
  }

  /** Returns the paths whose probe {@code hit} does not match. */
  Set<String> findUnmatchedPaths(JsonNode hit) {
    Set<String> paths = new HashSet<>(nestedPathsByProbe.keySet());
    hit.path("matched_queries")
        .forEach(name -> paths.remove(pathsByProbeName.get(name.asString())));
    for (int i = 0; i < sortProbePaths.size(); i++) {
      if (hit.required("sort").required(i + 1).asLong() >= 0) {
        paths.remove(sortProbePaths.get(i));
      }
    }
    return paths;
  }

  /** Returns the multi-fields and the targets of {@code copy_to} that get each value too. */
  List<MappedField> listDerivedFields(MappedField field) {
    return Stream.of(probedMultiFieldsByPath, probedTargetsByPath)
        .flatMap(fields -> fields.getOrDefault(field.path(), List.of()).stream())
        .toList();
  }

  /** Another field's value satisfies the exists probe of a target, so only its terms tell. */
  boolean hasProbedCopyTarget() {
    return !probedTargetsByPath.isEmpty();
  }

  /**
   * Returns whether the probe of {@code field} also misses indexed values. Without norms and doc
   * values it reads {@code _field_names}, which lacks what was written while the field had norms.
   */
  boolean hasIncompleteProbe(MappedField field) {
    return switch (field.getType()) {
      case "text", "search_as_you_type" -> !field.definition().path("norms").asBoolean(true);
      case "match_only_text", "completion" -> !hasFieldNames;
      default -> !hasFieldNames && !field.definition().path("doc_values").asBoolean(true);
    };
  }

  /**
   * Returns whether probes tell which values of {@code field} exceeded {@code ignore_above}. The
   * mapping cannot, because a change of that limit applies only to later writes.
   */
  boolean hasProbedLengthLimit(MappedField field) {
    return LIMITED_TYPES.contains(field.getType())
        && nestedPathsByProbe.containsKey(field.path())
        && !hasIncompleteProbe(field);
  }

  /** Returns whether a terms query on {@code path} finds exactly the given shard numbers. */
  boolean canSearchNumber(String path) {
    MappedField field = fieldsByPath.get(path);
    return field != null
        && field.isSearchable()
        && Set.of("long", "integer", "short", "keyword", "text").contains(field.getType());
  }

  List<String> listComparedVectorPaths() {
    return fieldsByPath.values().stream()
        .filter(field -> VECTOR_TYPES.contains(field.getType()))
        .map(MappedField::path)
        .filter(
            path ->
                format.comparedFields().isEmpty()
                    || format.comparedFields().stream()
                        .anyMatch(field -> (path + ".").startsWith(field.name() + ".")))
        .sorted()
        .toList();
  }

  Set<String> listPathsOfType(String type) {
    return fieldsByPath.values().stream()
        .filter(field -> field.getType().equals(type))
        .map(MappedField::path)
        .collect(Collectors.toSet());
  }

  boolean isCopyTarget(String path) {
    return copyTargetPaths.contains(path);
  }

  boolean hasNullValue(String path) {
    MappedField field = fieldsByPath.get(path);
    return field != null && field.definition().hasNonNull("null_value");
  }

  boolean hasField(String path) {
    return fieldsByPath.containsKey(path);
  }

  /** Returns whether {@code path} is mapped, or is one of the two members of a join field. */
  boolean declaresMember(String path) {
    return hasField(path)
        || runtimeFieldsByPath.containsKey(path)
        || findJoinField(path).isPresent();
  }

  /** Returns whether a document may have an undeclared member at {@code path}. */
  boolean mayOmitMember(String path) {
    return !completePaths.contains(findEnclosingField(path).map(MappedField::path).orElse(""));
  }

  /**
   * Returns whether {@code path} is the parent ID of a join field, and the parent of {@code source}
   * is a child too. Such a document is routed by its root ancestor, whose ID it does not state.
   */
  boolean isParentOfGrandchild(String path, JsonNode source) {
    MappedField join = findJoinField(path).orElse(null);
    return join != null
        && !path.endsWith(".name")
        && findParentRelation(
                join, MemberPaths.findMember(source, join.path() + ".name").asString(""))
            .flatMap(parent -> findParentRelation(join, parent))
            .isPresent();
  }

  private Optional<MappedField> findJoinField(String path) {
    return findEnclosingField(path)
        .filter(
            field ->
                field.getType().equals("join")
                    && (path.equals(field.path() + ".parent")
                        || path.equals(field.path() + ".name")));
  }

  private static Optional<String> findParentRelation(MappedField join, String child) {
    return join.definition()
        .path("relations")
        .propertyStream()
        .filter(
            relation ->
                (relation.getValue().isArray()
                        ? relation.getValue().valueStream()
                        : Stream.of(relation.getValue()))
                    .anyMatch(name -> name.asString().equals(child)))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private void addCompletePaths(String path, JsonNode object, String inheritedDynamic) {
    String dynamic = object.path("dynamic").asString(inheritedDynamic);
    if (!object.path("enabled").asBoolean(true)
        || object.path("type").asString("").matches("flat_object|flattened")) {
      return;
    }
    if (!dynamic.startsWith("false")) {
      completePaths.add(path);
    }
    listFields(path.isEmpty() ? "" : path + ".", object.path("properties"))
        .forEach(field -> addCompletePaths(field.path(), field.definition(), dynamic));
  }

  boolean hasAnalyzedField() {
    return fieldsByPath.values().stream().flatMap(this::streamAnalyzedFields).findAny().isPresent();
  }

  private Stream<MappedField> streamAnalyzedFields(MappedField parent) {
    List<MappedField> targets = probedTargetsByPath.getOrDefault(parent.path(), List.of());
    return Stream.concat(Stream.of(parent), listDerivedFields(parent).stream())
        .filter(field -> nestedPathsByProbe.containsKey(field.path()))
        .filter(
            field ->
                field.isAnalyzed()
                    || (field.getType().equals("keyword") && targets.contains(field)));
  }

  /** Returns {@code value} as each probed field at {@code path} analyzes it. */
  Stream<AnalyzedValue> streamAnalyzedValues(String comparedName, String path, JsonNode value) {
    return Optional.ofNullable(fieldsByPath.get(path)).stream()
        .flatMap(this::streamAnalyzedFields)
        // The index holds the original text of a fraction, which parsing has lost.
        .filter(_ -> !value.isNull() && !value.isFloatingPointNumber())
        .filter(field -> !field.exceedsLengthLimit(value))
        // No term query finds the empty string in this type, and a normalizer may trim spaces.
        .filter(field -> !field.getType().equals("wildcard") || !value.asString().isBlank())
        .map(
            field ->
                new AnalyzedValue(
                    comparedName, field.path(), value.asString(), field.hasAnalyzer()));
  }

  /** Returns the field that has the terms of the member at {@code path}. */
  String findTermPath(String path) {
    return hasFlatField
        ? findEnclosingField(path).filter(MappedField::isFlat).map(MappedField::path).orElse(path)
        : path;
  }

  /** Returns the runtime field without a script, which searches the member at {@code path}. */
  Optional<MappedField> findRuntimeField(String path) {
    return Optional.ofNullable(runtimeFieldsByPath.get(path));
  }

  /** Returns a hash of each field's definition, which decides how its values are judged. */
  Set<Long> hashDefinitions() {
    Set<Long> hashes = new HashSet<>();
    for (MappedField field :
        Stream.concat(fieldsByPath.values().stream(), runtimeFieldsByPath.values().stream())
            .toList()) {
      HashStream64 stream = Hashing.xxh3_64().hashStream().putString(field.path());
      field
          .definition()
          .propertyStream()
          .filter(member -> !member.getKey().equals("properties"))
          .forEach(member -> stream.putString(member.toString()));
      hashes.add(stream.getAsLong());
    }
    return hashes;
  }

  /** Returns the field at {@code path}, or else the nearest above it, such as a flat object. */
  Optional<MappedField> findEnclosingField(String path) {
    return MemberPaths.streamAncestors(path)
        .map(fieldsByPath::get)
        .filter(Objects::nonNull)
        .findFirst();
  }

  private void addFields(
      String prefix, JsonNode parent, String nestedPath, Map<String, String> nestedPathsByField) {
    for (MappedField field : listFields(prefix, parent.path("properties"))) {
      fieldsByPath.put(field.path(), field);
      nestedPathsByField.put(field.path(), nestedPath);
      field.definition().path("copy_to").forEach(path -> copyTargetPaths.add(path.asString()));
      if (canProbe(field)) {
        nestedPathsByProbe.put(field.path(), nestedPath);
      }
      if (SCALAR_TYPES.contains(field.getType())) {
        List<MappedField> multiFields =
            listFields(field.path() + ".", field.definition().path("fields")).stream()
                .filter(this::canProbe)
                .toList();
        probedMultiFieldsByPath.put(field.path(), multiFields);
        multiFields.forEach(multiField -> nestedPathsByProbe.put(multiField.path(), nestedPath));
      }
      if (field.definition().path("enabled").asBoolean(true)) {
        addFields(
            field.path() + ".",
            field.definition(),
            field.getType().equals("nested") ? field.path() : nestedPath,
            nestedPathsByField);
      }
    }
  }

  /** A target is in no {@code _source}, so no view declares it. */
  private void addCopyTargets(MappedField field, Map<String, String> nestedPathsByField) {
    if (!SCALAR_TYPES.contains(field.getType())
        || format.findSearchedField(field.path()).isEmpty()) {
      return;
    }
    for (JsonNode path : field.definition().path("copy_to")) {
      MappedField target = fieldsByPath.get(path.asString());
      if (target != null && hasProbe(target) && !format.isStoredOnly(target.path())) {
        probedTargetsByPath.computeIfAbsent(field.path(), _ -> new ArrayList<>()).add(target);
        nestedPathsByProbe.put(target.path(), nestedPathsByField.getOrDefault(target.path(), ""));
      }
    }
  }

  private static List<MappedField> listFields(String prefix, JsonNode definitions) {
    return definitions
        .propertyStream()
        .map(entry -> new MappedField(prefix + entry.getKey(), entry.getValue()))
        .toList();
  }

  /**
   * Nested objects are indexed in hidden documents that share their root's {@code _seq_no}. The
   * sort value is -1 if none matches {@code filter}. A nested query would require {@code
   * search.allow_expensive_queries}.
   *
   * @return empty if {@code path} is in no nested object
   */
  Optional<Map<String, ?>> createSortProbe(String path, Map<String, ?> filter) {
    String nestedPath = nestedPathsByProbe.getOrDefault(path, "");
    Map<String, ?> nested = Map.of("path", nestedPath, "filter", filter);
    return nestedPath.isEmpty()
        ? Optional.empty()
        : Optional.of(Map.of("_seq_no", Map.of("missing", -1, "nested", nested)));
  }

  private boolean canProbe(MappedField field) {
    return hasProbe(field) && format.findSearchedField(field.path()).isPresent();
  }

  private static boolean hasProbe(MappedField field) {
    return PROBED_TYPES.contains(field.getType())
        && field.isSearchable()
        // An exists query would take the name for a pattern, and has no escape character.
        && !field.path().contains("*");
  }
}
