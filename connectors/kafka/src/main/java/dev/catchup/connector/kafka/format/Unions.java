package dev.catchup.connector.kafka.format;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BinaryNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the branch that a value has of a union, which Kafka Connect's notation lacks. A schema may
 * have {@code unions} beside its other keywords. Each lists branches, which have a {@code schema}
 * and may have the {@code avroName} or the {@code condition} that selects it.
 */
final class Unions {
  static final String UNIONS = "unions";

  /** A value of a named Avro type, of which a union may have several. */
  interface Named {
    String getTypeName();
  }

  /** A record. */
  @SuppressWarnings({"serial", "unchecked"}) // Both are inherited, and neither is used.
  static final class NamedObject extends ObjectNode implements Named {
    private final String typeName;

    NamedObject(String typeName) {
      super(JsonNodeFactory.instance);
      this.typeName = typeName;
    }

    @Override
    public String getTypeName() {
      return typeName;
    }
  }

  /** A value of a fixed size. */
  @SuppressWarnings("serial") // Never serialized.
  static final class NamedBinary extends BinaryNode implements Named {
    private final String typeName;

    NamedBinary(String typeName, byte[] bytes) {
      super(bytes);
      this.typeName = typeName;
    }

    @Override
    public String getTypeName() {
      return typeName;
    }
  }

  /** A recursive JSON Schema can be its own branch. */
  private static final int MAX_UNION_COUNT = 64;

  /** Of the structs whose fields two schemas both describe. A recursive one has no end. */
  private static final int MAX_MERGE_DEPTH = 2;

  private Unions() {}

  /** Returns {@code value} with the keywords of each branch that is known to fit. */
  static Message selectBranch(Message value) {
    if (!value.schema().has(UNIONS)) {
      return value;
    }
    Deque<JsonNode> unions = new ArrayDeque<>(value.schema().get(UNIONS).values());
    ObjectNode schema = JsonNodeFactory.instance.objectNode().setAll(value.schema().asObject());
    for (int count = 0; count < MAX_UNION_COUNT && !unions.isEmpty(); count++) {
      JsonNode branch = findBranch(unions.remove(), value.payload());
      if (branch != null) {
        schema.remove(UNIONS);
        branch.path(UNIONS).forEach(unions::add);
        schema = mergeSchemas(branch, schema, 0);
      }
    }
    schema.remove(UNIONS);
    return new Message(schema, value.payload());
  }

  /** Returns the fields of both lists. The keywords of {@code preferred} take precedence. */
  static Collection<JsonNode> mergeFields(JsonNode preferred, JsonNode other) {
    return mergeFields(preferred, other, 0);
  }

  /** Adds the unions of {@code other} to {@code schema}, and the keywords that it lacks. */
  static void includeKeywords(ObjectNode schema, JsonNode other) {
    if (schema.get(UNIONS) instanceof ArrayNode own
        && other.get(UNIONS) instanceof ArrayNode added) {
      schema.putArray(UNIONS).addAll(own).addAll(added);
    }
    other.forEachEntry(schema::putIfAbsent);
  }

  private static Collection<JsonNode> mergeFields(JsonNode preferred, JsonNode other, int depth) {
    Map<String, JsonNode> fieldsByName = new LinkedHashMap<>();
    for (JsonNode field : Iterables.concat(other, preferred)) {
      fieldsByName.merge(
          field.get("field").stringValue(),
          field,
          (earlier, later) -> mergeSchemas(later, earlier, depth + 1));
    }
    return fieldsByName.values();
  }

  private static ObjectNode mergeSchemas(JsonNode preferred, JsonNode other, int depth) {
    ObjectNode merged = JsonNodeFactory.instance.objectNode().setAll(preferred.asObject());
    if (depth <= MAX_MERGE_DEPTH && preferred.has("fields") && other.has("fields")) {
      merged
          .putArray("fields")
          .addAll(mergeFields(preferred.get("fields"), other.get("fields"), depth));
    }
    includeKeywords(merged, other);
    return merged;
  }

  private static @Nullable JsonNode findBranch(JsonNode union, JsonNode payload) {
    JsonNode selected = null;
    int maxScore = -1;
    for (JsonNode branch : union) {
      int score = scoreBranch(branch, payload);
      if (score > maxScore) {
        maxScore = score;
        selected = branch.get("schema");
      }
    }
    return selected;
  }

  /** Returns -1 if {@code payload} does not fit, and otherwise how many of its members do. */
  private static int scoreBranch(JsonNode branch, JsonNode payload) {
    if (branch.has("avroName")) {
      return branch.get("avroName").stringValue().equals(getAvroName(payload)) ? 0 : -1;
    }
    JsonNode schema = branch.get(branch.has("condition") ? "condition" : "schema");
    JsonNode types = schema.path("jsonTypes");
    if (!types.isEmpty() && types.valueStream().noneMatch(type -> hasJsonType(payload, type))) {
      return -1;
    }
    if (payload.isObject()
        && schema
            .path("required")
            .valueStream()
            .anyMatch(name -> !payload.has(name.asString("")))) {
      return -1;
    }
    int score = types.isEmpty() ? 0 : 1;
    for (JsonNode field : schema.path("fields")) {
      JsonNode member = payload.path(field.get("field").stringValue());
      if (!member.isMissingNode()
          && field.has("constants")
          && field.get("constants").valueStream().noneMatch(member::equals)) {
        return -1;
      }
      score += member.isMissingNode() ? 0 : 1;
    }
    return score;
  }

  private static boolean hasJsonType(JsonNode payload, JsonNode type) {
    return switch (type.asString("")) {
      case "integer" -> payload.isIntegralNumber();
      case "number" -> payload.isNumber();
      case "string" -> payload.isString();
      case "boolean" -> payload.isBoolean();
      case "array" -> payload.isArray();
      case "object" -> payload.isObject();
      default -> false;
    };
  }

  private static String getAvroName(JsonNode payload) {
    if (payload instanceof Named named) {
      return named.getTypeName();
    }
    return switch (payload.getNodeType()) {
      case NUMBER ->
          payload.isInt()
              ? "int"
              : payload.isLong() ? "long" : payload.isFloat() ? "float" : "double";
      case STRING -> "string";
      case BINARY -> "bytes";
      case ARRAY -> "array";
      case OBJECT -> "map";
      default -> "";
    };
  }
}
