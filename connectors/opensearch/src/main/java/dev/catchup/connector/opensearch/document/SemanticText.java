package dev.catchup.connector.opensearch.document;

import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * An index that Elasticsearch created before 8.18 stores a {@code semantic_text} value as an
 * object: {@code text} has what was written, and {@code inference} its embeddings.
 *
 * @param paths of the mapping's fields of that type
 */
record SemanticText(Set<String> paths) {
  /** Changes {@code source} to the document that was written. */
  void restoreValues(JsonNode source) {
    if (!paths.isEmpty()) {
      restoreValues("", source);
    }
  }

  private void restoreValues(String prefix, JsonNode node) {
    if (!(node instanceof ObjectNode object)) {
      node.forEach(element -> restoreValues(prefix, element));
      return;
    }
    for (String name : List.copyOf(object.propertyNames())) {
      JsonNode member = object.get(name);
      if (!paths.contains(prefix + name) || !member.has("inference")) {
        restoreValues(prefix + name + ".", member);
      } else if (member.has("text")) {
        object.set(name, member.get("text"));
      } else {
        object.remove(name); // Only copy_to has filled the field.
      }
    }
  }
}
