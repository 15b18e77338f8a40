package dev.catchup.connector.opensearch;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Decides from the mapping of an index which stored values are also indexed. */
final class Mapping {
  /** The types for which an exists query matches exactly the documents with an indexed value. */
  private static final Set<String> PROBED_TYPES =
      Set.of(
          "keyword", "text", "long", "integer", "short", "byte", "double", "float", "date",
          "boolean", "ip");

  /** Leaves room for the ranges of a query below the default limit of 1,024 clauses. */
  private static final int MAX_PROBE_COUNT = 500;

  private final Set<String> probedPaths = new HashSet<>();
  private final Map<String, JsonNode> fieldsByPath = new HashMap<>();
  private final Set<String> storedOnlyFields;

  /** Fails if {@code _source} omits a compared field, which would look like damage. */
  Mapping(JsonNode mappings, DocumentFormat format) throws IOException {
    storedOnlyFields = format.storedOnlyFields();
    addFields("", mappings, false);
    JsonNode source = mappings.path("_source");
    JsonNode includes = source.path("includes");
    Predicate<String> isOmitted =
        name ->
            matchesAny(source.path("excludes"), name)
                || (!includes.isEmpty() && !matchesAny(includes, name));
    if (!source.path("enabled").asBoolean(true)
        || format.comparedFields().stream().anyMatch(isOmitted)) {
      throw new IOException("the mapping omits compared fields from _source: " + source);
    }
  }

  /**
   * Returns a JSON array of named exists queries. They reveal a value that was written under an
   * earlier mapping, which did not index it.
   */
  String formatProbes() {
    return RestClient.JSON.writeValueAsString(
        probedPaths.stream()
            .map(path -> Map.of("exists", Map.of("field", path, "_name", path)))
            .toList());
  }

  /** Returns the paths that {@code hit} lists as ignored, or whose probe it does not match. */
  Set<String> findIgnoredPaths(JsonNode hit) {
    Set<String> paths = new HashSet<>(probedPaths);
    hit.path("matched_queries").forEach(path -> paths.remove(path.asString()));
    hit.path("_ignored").forEach(path -> paths.add(path.asString()));
    return paths;
  }

  /** Returns whether all of {@code value} is indexed. */
  boolean isSearchable(String path, JsonNode value, Set<String> ignoredPaths) {
    if (value.isNull() || storedOnlyFields.contains(path)) {
      return true;
    }
    if (value.isArray()) {
      return value.valueStream().allMatch(element -> isSearchable(path, element, ignoredPaths));
    }
    JsonNode field = fieldsByPath.get(path);
    if (value.isObject() && (field == null || isObjectField(field))) {
      return value
          .propertyStream()
          .allMatch(
              member ->
                  isSearchable(path + "." + member.getKey(), member.getValue(), ignoredPaths));
    }
    return field != null
        && !ignoredPaths.contains(path)
        && field.path("enabled").asBoolean(true)
        && field.path("index").asBoolean(true)
        // OpenSearch does not list a value above this limit in _ignored.
        && value.asString("").length() <= field.path("ignore_above").asInt(Integer.MAX_VALUE);
  }

  private void addFields(String prefix, JsonNode parent, boolean isNested) {
    for (Map.Entry<String, JsonNode> field : parent.path("properties").properties()) {
      String path = prefix + field.getKey();
      String type = field.getValue().path("type").asString("object");
      fieldsByPath.put(path, field.getValue());
      // The values of a nested object are indexed in hidden documents of their own.
      if (!isNested && PROBED_TYPES.contains(type) && probedPaths.size() < MAX_PROBE_COUNT) {
        probedPaths.add(path);
      }
      if (field.getValue().path("enabled").asBoolean(true)) {
        addFields(path + ".", field.getValue(), isNested || type.equals("nested"));
      }
    }
  }

  private static boolean isObjectField(JsonNode field) {
    String type = field.path("type").asString("object");
    return type.equals("object") || type.equals("nested");
  }

  private static boolean matchesAny(JsonNode globs, String name) {
    return globs
        .valueStream()
        .anyMatch(glob -> name.matches(Pattern.quote(glob.asString()).replace("*", "\\E.*\\Q")));
  }
}
