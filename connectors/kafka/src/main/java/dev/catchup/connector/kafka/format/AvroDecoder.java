package dev.catchup.connector.kafka.format;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Reads the records of one Avro schema. */
final class AvroDecoder implements SchemaDecoder {
  private static final GenericData DEFAULTS_MODEL = createDataModel(1 << 16);
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** The equivalent of each logical type of Avro, for a schema that Kafka Connect did not write. */
  private static final Map<String, String> NAMES_BY_LOGICAL_TYPE =
      Map.ofEntries(
          Map.entry("decimal", "org.apache.kafka.connect.data.Decimal"),
          Map.entry("big-decimal", ValueDecoder.BIG_DECIMAL_TYPE_NAME),
          Map.entry("date", "io.debezium.time.Date"),
          Map.entry("time-millis", "io.debezium.time.Time"),
          Map.entry("time-micros", "io.debezium.time.MicroTime"),
          Map.entry("timestamp-millis", "io.debezium.time.Timestamp"),
          Map.entry("timestamp-micros", "io.debezium.time.MicroTimestamp"),
          Map.entry("timestamp-nanos", "io.debezium.time.NanoTimestamp"),
          Map.entry("local-timestamp-millis", "io.debezium.time.Timestamp"),
          Map.entry("local-timestamp-micros", "io.debezium.time.MicroTimestamp"),
          Map.entry("local-timestamp-nanos", "io.debezium.time.NanoTimestamp"));

  private final Schema schema;
  private final JsonNode connectSchema;

  /** Each of {@code files} follows those that it refers to. */
  AvroDecoder(List<SchemaFile> files) throws UndecodableException {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    try {
      files.subList(0, files.size() - 1).forEach(file -> parser.parse(file.text()));
      schema = parser.parse(files.getLast().text());
    } catch (RuntimeException _) {
      throw new UndecodableException("it is not a valid Avro schema");
    }
    connectSchema = convertSchema(schema, new IdentityHashMap<>());
  }

  @Override
  public Message decodeMessage(byte[] bytes) throws UndecodableException {
    var decoder =
        DecoderFactory.get()
            .binaryDecoder(bytes, HEADER_BYTE_COUNT, bytes.length - HEADER_BYTE_COUNT, null);
    try {
      JsonNode payload =
          convertDatum(
              new GenericDatumReader<>(schema, schema, createDataModel(bytes.length))
                  .read(null, decoder));
      if (decoder.isEnd()) {
        return Unions.selectBranch(new Message(connectSchema, payload));
      }
    } catch (IOException | RuntimeException | StackOverflowError _) {
      // Avro reports malformed data with exceptions of many types, and does not limit nesting.
    }
    throw new UndecodableException(
        "the record does not fit the Avro schema with ID " + SchemaDecoder.readSchemaId(bytes));
  }

  private static GenericData createDataModel(int maxFixedSize) {
    GenericData model =
        new GenericData() {
          // Avro allocates the declared size before it reads.
          @Override
          public Object createFixed(Object old, Schema schema) {
            if (schema.getFixedSize() > maxFixedSize) {
              throw new AvroRuntimeException("the fixed size exceeds " + maxFixedSize + " bytes");
            }
            return super.createFixed(old, schema);
          }
        };
    // The fast reader would load the classes that a schema's properties name.
    return model.setFastReaderEnabled(false);
  }

  private static JsonNode convertDatum(@Nullable Object datum) {
    return switch (datum) {
      case null -> NODES.nullNode();
      case GenericRecord record -> {
        ObjectNode object = new Unions.NamedObject(record.getSchema().getFullName());
        record
            .getSchema()
            .getFields()
            .forEach(field -> object.set(field.name(), convertDatum(record.get(field.pos()))));
        yield object;
      }
      case Map<?, ?> map -> {
        ObjectNode object = NODES.objectNode();
        map.forEach((key, value) -> object.set(key.toString(), convertDatum(value)));
        yield object;
      }
      case List<?> list ->
          NODES.arrayNode().addAll(list.stream().map(AvroDecoder::convertDatum).toList());
      case ByteBuffer buffer -> NODES.binaryNode(Utils.toArray(buffer));
      case GenericFixed fixed ->
          new Unions.NamedBinary(fixed.getSchema().getFullName(), fixed.bytes());
      default -> Message.convertScalar(datum);
    };
  }

  /** The schema of a recursive record has a cycle, so it must not be printed or compared. */
  private static ObjectNode convertSchema(
      Schema schema, IdentityHashMap<Schema, ArrayNode> fieldsByRecord) {
    if (schema.isUnion()) {
      List<Schema> branches =
          schema.getTypes().stream()
              .filter(branch -> branch.getType() != Schema.Type.NULL)
              .toList();
      if (branches.size() == 1) {
        return convertSchema(branches.getFirst(), fieldsByRecord);
      }
      ObjectNode union = NODES.objectNode();
      ArrayNode convertedBranches = union.putArray(Unions.UNIONS).addArray();
      for (Schema branch : branches) {
        convertedBranches
            .addObject()
            .put("avroName", branch.getFullName())
            .set("schema", convertSchema(branch, fieldsByRecord));
      }
      return union;
    }
    ObjectNode converted = NODES.objectNode();
    String name = Objects.requireNonNullElse(schema.getProp("connect.name"), schema.getFullName());
    converted.put(
        "name",
        ValueDecoder.isBuiltInType(name)
            ? name
            : NAMES_BY_LOGICAL_TYPE.getOrDefault(findLogicalType(schema), name));
    ObjectNode parameters =
        converted
            .putObject("parameters")
            .put("scale", Objects.toString(schema.getObjectProp("scale"), "0"));
    if (schema.getObjectProp("connect.parameters") instanceof Map<?, ?> map) {
      map.forEach((key, value) -> parameters.put(key.toString(), String.valueOf(value)));
    }
    switch (schema.getType()) {
      case RECORD ->
          converted.put("type", "struct").set("fields", convertFields(schema, fieldsByRecord));
      case ARRAY ->
          converted
              .put("type", "array")
              .set("items", convertSchema(schema.getElementType(), fieldsByRecord));
      case MAP ->
          converted
              .put("type", "map")
              .set("values", convertSchema(schema.getValueType(), fieldsByRecord));
      case FIXED -> converted.put("type", "bytes");
      default -> converted.put("type", schema.getType().getName());
    }
    return converted;
  }

  /** Returns an empty string if it does not fit the base type; Avro then ignores it. */
  private static String findLogicalType(Schema schema) {
    String name = Objects.requireNonNullElse(schema.getProp("logicalType"), "");
    boolean fitsBaseType =
        switch (schema.getType()) {
          case BYTES, FIXED -> name.endsWith("decimal");
          case INT, LONG -> !name.endsWith("decimal");
          default -> false;
        };
    return fitsBaseType ? name : "";
  }

  private static ArrayNode convertFields(
      Schema record, IdentityHashMap<Schema, ArrayNode> fieldsByRecord) {
    ArrayNode fields = fieldsByRecord.get(record);
    if (fields == null) {
      fields = NODES.arrayNode();
      fieldsByRecord.put(record, fields);
      for (Schema.Field field : record.getFields()) {
        ObjectNode converted = convertSchema(field.schema(), fieldsByRecord);
        fields.add(converted.put("field", field.name()));
        if (field.hasDefaultValue()) {
          convertDefault(field).ifPresent(value -> converted.set("default", value));
        }
      }
    }
    return fields;
  }

  /** A registry accepts a default that does not fit its type, and no record depends on it. */
  private static Optional<JsonNode> convertDefault(Schema.Field field) {
    try {
      return Optional.of(convertDatum(DEFAULTS_MODEL.getDefaultValue(field)));
    } catch (RuntimeException _) {
      return Optional.empty(); // The type of the exception depends on that of the field.
    }
  }
}
