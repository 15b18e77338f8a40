package dev.catchup.connector.kafka.format;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads JSON after a registry's header. Its JSON Schema supplies only the types of Kafka Connect; a
 * record is not validated.
 */
final class JsonSchemaDecoder implements SchemaDecoder {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private final JsonNode connectSchema;

  /** The last of {@code files} is the schema itself. */
  JsonSchemaDecoder(List<SchemaFile> files) throws UndecodableException {
    try {
      connectSchema = new Converter().convertFiles(files);
    } catch (JacksonException | IllegalArgumentException | StackOverflowError _) {
      throw new UndecodableException("it is not a valid JSON Schema");
    }
  }

  @Override
  public Message decodeMessage(byte[] bytes) throws UndecodableException {
    return Unions.selectBranch(
        new Message(connectSchema, MessageParser.readJson(bytes, HEADER_BYTE_COUNT)));
  }

  @Override
  public Message completeMessage(Message message, Omission omission) {
    if (omission != Omission.ABSENT && message.payload() instanceof ObjectNode row) {
      // A row has each of its schema's columns, as in the other formats.
      for (JsonNode field : message.schema().path("fields")) {
        boolean hasDefault = omission == Omission.DEFAULT && field.has("default");
        row.putIfAbsent(
            field.get("field").asString(), hasDefault ? field.get("default") : NODES.nullNode());
      }
    }
    return message;
  }

  /** The result for a recursive schema has a cycle, so it must not be printed or compared. */
  private static final class Converter {
    private final JsonSchemaReferences references = new JsonSchemaReferences();
    private final IdentityHashMap<JsonNode, ObjectNode> results = new IdentityHashMap<>();

    /** Each copies a type into a field, once all types are complete. */
    private final List<Runnable> fieldCopies = new ArrayList<>();

    /** Each joins the fields of two types, once those are complete. */
    private final List<Runnable> fieldMerges = new ArrayList<>();

    JsonNode convertFiles(List<SchemaFile> files) {
      List<JsonNode> roots = files.stream().map(references::addFile).toList();
      JsonNode converted = convertSchema(roots.getLast());
      fieldCopies.forEach(Runnable::run);
      fieldMerges.forEach(Runnable::run);
      return converted;
    }

    /**
     * The keywords of {@code schema} take precedence over those of the schemas that it includes.
     */
    private ObjectNode convertSchema(JsonNode schema) {
      ObjectNode known = results.get(schema);
      if (known != null) {
        return known;
      }
      String reference = schema.path(schema.has("$ref") ? "$ref" : "$dynamicRef").asString("");
      if (schema.size() == 1 && !reference.isEmpty()) {
        return convertSchema(references.findTarget(schema, reference));
      }
      ObjectNode converted = NODES.objectNode();
      results.put(schema, converted);
      convertType(schema, converted);
      List<ObjectNode> parts = new ArrayList<>();
      if (!reference.isEmpty()) {
        // A value that an unregistered file describes keeps its JSON type.
        parts.add(convertSchema(references.findTarget(schema, reference)));
      }
      schema.path("allOf").forEach(part -> parts.add(convertSchema(part)));
      for (String keyword : List.of("oneOf", "anyOf")) {
        List<ObjectNode> branches =
            schema
                .path(keyword)
                .valueStream()
                .filter(branch -> !branch.path("type").asString("").equals("null"))
                .map(this::convertSchema)
                .toList();
        if (branches.size() == 1) {
          parts.addAll(branches);
        } else if (!branches.isEmpty()) {
          ArrayNode union = converted.withArrayProperty(Unions.UNIONS).addArray();
          branches.forEach(branch -> union.addObject().set("schema", branch));
        }
      }
      if (schema.has("if")) {
        ArrayNode union = converted.withArrayProperty(Unions.UNIONS).addArray();
        union
            .addObject()
            .set("condition", convertSchema(schema.get("if")))
            .set("schema", convertSchema(schema.path("then")));
        union
            .addObject()
            .set("condition", NODES.objectNode())
            .set("schema", convertSchema(schema.path("else")));
      }
      parts.forEach(part -> includeType(converted, part));
      return converted;
    }

    /** The fields of a recursive {@code part} are not complete yet, so they are shared or wait. */
    private void includeType(ObjectNode converted, ObjectNode part) {
      if (converted.get("fields") instanceof ArrayNode fields && part.has("fields")) {
        ArrayNode merged = converted.putArray("fields");
        fieldMerges.add(() -> merged.addAll(Unions.mergeFields(fields, part.get("fields"))));
      }
      Unions.includeKeywords(converted, part);
    }

    private void convertType(JsonNode schema, ObjectNode converted) {
      // Kafka Connect writes a qualified name as the title.
      String title = schema.path("title").asString("");
      if (title.matches("[^\\s.]++(\\.[^\\s.]++)++")) {
        converted.put("name", title);
      }
      Map.of(
              "connect.parameters",
              "parameters",
              "default",
              "default",
              "enum",
              "constants",
              "required",
              "required")
          .forEach(
              (keyword, name) -> {
                if (schema.has(keyword)) {
                  converted.set(name, schema.get(keyword));
                }
              });
      if (schema.has("const")) {
        converted.putArray("constants").add(schema.get("const"));
      }
      JsonNode type = schema.path("type");
      if (!type.isMissingNode()) {
        converted.set("jsonTypes", type.isArray() ? type : NODES.arrayNode().add(type));
      }
      JsonNode items = schema.path("items");
      String connectType = schema.path("connect.type").asString("");
      switch (connectType.isEmpty() ? findType(schema) : connectType) {
        case "bytes" -> converted.put("type", "bytes");
        case "float32" -> converted.put("type", "float");
        case "float64" -> converted.put("type", "double");
        case "array" -> {
          // Before 2020, "items" lists the types of a tuple.
          converted
              .put("type", "array")
              .set(
                  "items", convertSchema(items.isArray() ? schema.path("additionalItems") : items));
          for (JsonNode item : items.isArray() ? items : schema.path("prefixItems")) {
            converted.withArrayProperty("prefixItems").add(convertSchema(item));
          }
        }
        case "map" -> {
          JsonNode values =
              items.isObject()
                  ? items.at("/properties/value")
                  : schema.path("additionalProperties");
          converted.put("type", "map").set("values", convertSchema(values));
          converted.set("keys", convertSchema(items.at("/properties/key")));
        }
        case "object" -> {
          ArrayNode fields = converted.put("type", "struct").putArray("fields");
          convertOtherMembers(schema, converted);
          for (var property : schema.path("properties").properties()) {
            ObjectNode member = convertSchema(property.getValue());
            fieldCopies.add(
                () -> fields.addObject().setAll(member).put("field", property.getKey()));
          }
        }
        default -> {}
      }
      if (findOnlyType(type).isEmpty() && converted.has("type")) {
        converted.put("isUntyped", true); // Its value need not have the implied type.
      }
    }

    private void convertOtherMembers(JsonNode schema, ObjectNode converted) {
      if (schema.path("additionalProperties").isObject()) {
        converted.set("values", convertSchema(schema.get("additionalProperties")));
      }
      for (var property : schema.path("patternProperties").properties()) {
        try {
          Pattern pattern = Pattern.compile(property.getKey());
          converted
              .withArrayProperty(Message.PATTERNS)
              .addArray()
              .addPOJO(pattern)
              .add(convertSchema(property.getValue()));
        } catch (PatternSyntaxException _) {
          // Its members keep their JSON types.
        }
      }
    }

    /** A schema need not state the type that its keywords imply, and may allow others too. */
    private static String findType(JsonNode schema) {
      boolean hasMembers = schema.has("properties") || schema.has("patternProperties");
      String type = findOnlyType(schema.path("type"));
      if (type.isEmpty()) {
        return hasMembers || schema.path("additionalProperties").isObject()
            ? "object"
            : schema.has("items") || schema.has("prefixItems") ? "array" : "";
      }
      boolean isMap = !hasMembers && schema.path("additionalProperties").isObject();
      return type.equals("object") && isMap ? "map" : type;
    }

    /** Returns the only one of {@code type} besides null, or an empty string. */
    private static String findOnlyType(JsonNode type) {
      List<String> names =
          type.isArray()
              ? type.valueStream()
                  .map(name -> name.asString(""))
                  .filter(name -> !name.equals("null"))
                  .toList()
              : List.of(type.asString(""));
      return names.size() == 1 ? names.getFirst() : "";
    }
  }
}
