package dev.catchup.connector.kafka.format;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.POJONode;

/**
 * A key or a value of Kafka Connect, in the notation of its JSON converter.
 *
 * @param schema a missing node if the record has no schema
 */
record Message(JsonNode schema, JsonNode payload) {
  /** Pairs of a {@link Pattern} and the schema of the undeclared members that it finds. */
  static final String PATTERNS = "patterns";

  /** Returns the payload of a boolean or a number, or else the text of {@code scalar}. */
  static JsonNode convertScalar(Object scalar) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    return switch (scalar) {
      case Boolean value -> nodes.booleanNode(value);
      case Integer value -> nodes.numberNode(value);
      case Long value -> nodes.numberNode(value);
      case Float value when Float.isFinite(value) -> nodes.numberNode(value);
      case Double value when Double.isFinite(value) -> nodes.numberNode(value);
      default -> nodes.stringNode(scalar.toString());
    };
  }

  /** Returns a member of a struct; both of its parts may be missing nodes. */
  Message getField(String name) {
    for (JsonNode field : schema.path("fields")) {
      if (name.equals(field.path("field").asString(""))) {
        return new Message(field, payload.path(name));
      }
    }
    return new Message(MissingNode.getInstance(), payload.path(name));
  }

  /** Returns the members of a struct, in the order of the payload. */
  Map<String, Message> listFields() {
    Map<String, JsonNode> schemas = new HashMap<>();
    schema.path("fields").forEach(field -> schemas.put(field.path("field").asString(""), field));
    Map<String, Message> fields = new LinkedHashMap<>();
    payload.forEachEntry(
        (name, value) ->
            fields.put(
                name,
                new Message(
                    schemas.containsKey(name) ? schemas.get(name) : findUndeclaredSchema(name),
                    value)));
    return fields;
  }

  /** Returns the name of the logical type or of the struct, or an empty string. */
  String getTypeName() {
    return schema.path("name").asString("");
  }

  JsonNode getParameter(String name) {
    return schema.path("parameters").path(name);
  }

  private JsonNode findUndeclaredSchema(String name) {
    for (JsonNode pair : schema.path(PATTERNS)) {
      if (pair.get(0) instanceof POJONode node
          && node.getPojo() instanceof Pattern pattern
          && pattern.matcher(name).find()) {
        return pair.get(1);
      }
    }
    return schema.path("values");
  }
}
