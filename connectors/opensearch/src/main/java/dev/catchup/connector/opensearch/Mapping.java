package dev.catchup.connector.opensearch;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Decides from the mapping of an index which stored values are also indexed. */
final class Mapping {
  private final Map<String, JsonNode> fieldsByPath = new HashMap<>();
  private final Set<String> storedOnlyFields;

  /** Fails if {@code _source} omits a compared field, which would look like damage. */
  Mapping(JsonNode mappings, DocumentFormat format) throws IOException {
    storedOnlyFields = format.storedOnlyFields();
    addFields("", mappings);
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
   * Returns whether all of {@code value} is indexed; {@code ignoredPaths} is its hit's _ignored.
   */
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

  private void addFields(String prefix, JsonNode parent) {
    for (Map.Entry<String, JsonNode> field : parent.path("properties").properties()) {
      fieldsByPath.put(prefix + field.getKey(), field.getValue());
      if (field.getValue().path("enabled").asBoolean(true)) {
        addFields(prefix + field.getKey() + ".", field.getValue());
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
