package dev.catchup.connector.kafka.format;

import com.google.protobuf.CodedInputStream;
import dev.catchup.connector.support.value.CanonicalFloat;
import dev.catchup.spi.JsonNull;
import dev.catchup.spi.Options;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Converts a value of Kafka Connect, by its schema, to the JSON that the PostgreSQL connector gives
 * the same value. A value without a schema, or of an unknown logical type, keeps its base type.
 */
final class ValueDecoder {
  /** Stands for Avro's {@code big-decimal}, which Kafka Connect lacks. */
  static final String BIG_DECIMAL_TYPE_NAME = "org.apache.avro.BigDecimal";

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final String DEBEZIUM_DATA = "io.debezium.data.";
  private static final String JSON_TYPE_NAME = DEBEZIUM_DATA + "Json";

  private static final JsonMapper VALIDATOR =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(400).build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  /** The types that a sink's column may hold in another form than that of its own type. */
  private static final Map<String, String> SQL_TYPES_BY_NAME =
      Map.ofEntries(
          Map.entry(JSON_TYPE_NAME, "jsonb"),
          Map.entry(DEBEZIUM_DATA + "Uuid", "uuid"),
          Map.entry(DEBEZIUM_DATA + "geometry.Point", "point"),
          Map.entry(DEBEZIUM_DATA + "geometry.Geometry", "geometry"),
          Map.entry("io.debezium.time.Date", "date"),
          Map.entry("io.debezium.time.ZonedTimestamp", "timestamp with time zone"),
          Map.entry("io.debezium.time.Timestamp", "timestamp without time zone"),
          Map.entry("io.debezium.time.MicroTimestamp", "timestamp without time zone"),
          Map.entry("io.debezium.time.NanoTimestamp", "timestamp without time zone"),
          Map.entry("io.debezium.time.IsoTimestamp", "timestamp without time zone"),
          Map.entry("org.apache.kafka.connect.data.Date", "date"),
          Map.entry("org.apache.kafka.connect.data.Timestamp", "timestamp without time zone"));

  /** No column rewrites such a value, unlike a string or a number of a type that is not known. */
  private static final Set<String> CANONICAL_TYPES = Set.of("struct", "bytes", "map", "array");

  private static final String OTHER_SQL_TYPE = "unknown";

  /** Which values are decoded; all others keep the converter's encoding. */
  enum Scope {
    ALL,
    JSON_COLUMNS,
    NONE
  }

  private final Scope scope;

  ValueDecoder(Scope scope) {
    this.scope = scope;
  }

  Scope getScope() {
    return scope;
  }

  boolean decodesAllTypes() {
    return scope == Scope.ALL;
  }

  /**
   * See {@link dev.catchup.spi.SourceSchema.Member#type}. A value of a logical type, or one that a
   * database has printed, is in its canonical form, and so is not untyped.
   */
  String findSqlType(Message value, boolean isFromDatabase) {
    String name = value.getTypeName();
    boolean isCanonical =
        isBuiltInType(name)
            || (!name.isEmpty()
                && CANONICAL_TYPES.contains(value.schema().path("type").asString("")))
            || (isFromDatabase && value.schema().isObject());
    if (!decodesAllTypes() || !isCanonical) {
      return "";
    }
    return switch (name) {
      case "org.apache.kafka.connect.data.Decimal" ->
          "numeric(1000," + value.getParameter("scale").asInt(0) + ")";
      case DEBEZIUM_DATA + "Bits" -> {
        int length = value.getParameter("length").asInt(0);
        yield length > 0 && length < Integer.MAX_VALUE ? "bit(" + length + ")" : OTHER_SQL_TYPE;
      }
      default -> SQL_TYPES_BY_NAME.getOrDefault(name, OTHER_SQL_TYPE);
    };
  }

  /** Returns the JSON of the default in the schema of {@code value}; empty if it has none. */
  String formatDefault(Message value, ExpansionBudget budget) {
    JsonNode payload = value.schema().path("default");
    if (payload.isMissingNode() || payload.isNull()) {
      return "";
    }
    try {
      return MessageParser.JSON.writeValueAsString(
          decodeValue("default", new Message(value.schema(), payload), budget));
    } catch (UndecodableException _) {
      return "";
    }
  }

  static boolean isBuiltInType(String name) {
    return name.startsWith("io.debezium.") || name.startsWith("org.apache.kafka.connect.");
  }

  static boolean isEnabled(Options options) {
    return options.findBoolean("decode_logical_types").orElse(true);
  }

  static String formatBytes(byte[] bytes) {
    return "\\x" + HexFormat.of().formatHex(bytes);
  }

  JsonNode decodeValue(String columnName, Message value, ExpansionBudget budget)
      throws UndecodableException {
    try {
      boolean isDecoded =
          decodesAllTypes()
              || (scope == Scope.JSON_COLUMNS && value.getTypeName().equals(JSON_TYPE_NAME));
      return isDecoded ? decodeValue(value, budget) : value.payload();
    } catch (ExpansionBudget.ExceededException _) {
      throw new UndecodableException(
          "at '%s', the schema pads the record's values with more than %d digits"
              .formatted(columnName, ExpansionBudget.MAX_DIGIT_COUNT));
    } catch (JacksonException
        | ArithmeticException
        | DateTimeException
        | IllegalArgumentException
        | IndexOutOfBoundsException _) {
      throw new UndecodableException("the value of '" + columnName + "' does not fit its schema");
    }
  }

  private static JsonNode decodeValue(Message unionValue, ExpansionBudget budget) {
    Message value = Unions.selectBranch(unionValue);
    JsonNode payload = value.payload();
    if (payload.isNull() || !value.schema().isObject()) {
      return payload;
    }
    String typeName = value.getTypeName();
    String text = TemporalText.formatValue(typeName, payload);
    if (text == null) {
      text = GeometryText.formatValue(typeName, payload);
    }
    if (text != null) {
      return NODES.stringNode(text);
    }
    return switch (typeName) {
      case "org.apache.kafka.connect.data.Decimal" ->
          // With decimal.format=NUMERIC, the converter writes a number.
          payload.isNumber()
              ? payload
              : decodeDecimal(payload, value.getParameter("scale").asInt(), budget);
      case DEBEZIUM_DATA + "VariableScaleDecimal" ->
          decodeDecimal(payload.required("value"), payload.required("scale").intValue(), budget);
      case BIG_DECIMAL_TYPE_NAME -> decodeBigDecimal(payload.binaryValue(), budget);
      case JSON_TYPE_NAME -> decodeJson(payload);
      case DEBEZIUM_DATA + "Bits" ->
          NODES.stringNode(
              formatBits(payload.binaryValue(), value.getParameter("length").asInt(0), budget));
      case DEBEZIUM_DATA + "DoubleVector", DEBEZIUM_DATA + "FloatVector" ->
          NODES.stringNode(formatVector(payload));
      case DEBEZIUM_DATA + "SparseDoubleVector" ->
          NODES.stringNode(formatSparseVector(payload, budget));
      default -> decodeBaseType(value, budget);
    };
  }

  private static JsonNode decodeDecimal(JsonNode unscaledBytes, int scale, ExpansionBudget budget) {
    JsonNode decimal = NumberText.decodeDecimal(unscaledBytes, scale);
    budget.addDigits(Math.abs(scale));
    return decimal;
  }

  /**
   * {@code bytes} has the unscaled bytes and then the scale, with the varints of both Avro and
   * Protobuf.
   */
  private static JsonNode decodeBigDecimal(byte[] bytes, ExpansionBudget budget) {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      byte[] unscaledBytes = input.readRawBytes(input.readSInt32());
      return decodeDecimal(NODES.binaryNode(unscaledBytes), input.readSInt32(), budget);
    } catch (IOException e) {
      throw new IllegalArgumentException("the big-decimal is truncated", e);
    }
  }

  private static JsonNode decodeBaseType(Message value, ExpansionBudget budget) {
    JsonNode schema = value.schema();
    JsonNode payload = value.payload();
    return switch (schema.path("type").asString("")) {
      case "bytes" -> NODES.stringNode(formatBytes(payload.binaryValue()));
      case "boolean" -> {
        boolean isBit =
            value.getParameter("__debezium.source.column.type").asString("").equals("BIT");
        yield isBit ? NODES.stringNode(payload.booleanValue() ? "1" : "0") : payload;
      }
      case "float", "double" ->
          NumberText.decodeFloat(payload, schema.get("type").asString().equals("float"));
      case "array" -> {
        if (!payload.isArray() && schema.has("isUntyped")) {
          yield payload;
        }
        ArrayNode array = NODES.arrayNode();
        for (JsonNode element : payload.asArray()) {
          JsonNode type = schema.path("prefixItems").path(array.size());
          array.add(
              decodeValue(
                  new Message(type.isObject() ? type : schema.path("items"), element), budget));
        }
        yield array;
      }
      case "map" -> {
        ObjectNode map = NODES.objectNode();
        listMapEntries(payload, schema.path("keys"), budget)
            .forEach(
                (key, element) ->
                    map.set(key, decodeValue(new Message(schema.path("values"), element), budget)));
        yield map;
      }
      case "struct" -> {
        if (!payload.isObject() && schema.has("isUntyped")) {
          yield payload;
        }
        ObjectNode struct = NODES.objectNode();
        new Message(schema, payload.asObject())
            .listFields()
            .forEach((name, field) -> struct.set(name, decodeValue(field, budget)));
        yield struct;
      }
      default -> payload;
    };
  }

  /** A map whose keys are not strings is an array of pairs in JSON, and of records in Avro. */
  private static Map<String, JsonNode> listMapEntries(
      JsonNode map, JsonNode keySchema, ExpansionBudget budget) {
    Map<String, JsonNode> entries = new LinkedHashMap<>();
    if (map.isObject()) {
      map.forEachEntry(entries::put);
      return entries;
    }
    for (JsonNode pair : map.asArray()) {
      JsonNode key =
          decodeValue(
              new Message(keySchema, pair.isArray() ? pair.required(0) : pair.required("key")),
              budget);
      entries.put(
          key.isString() ? key.stringValue() : key.toString(),
          pair.isArray() ? pair.required(1) : pair.required("value"));
    }
    return entries;
  }

  /**
   * Keeps the text, since a {@code json} may repeat a member. As in the PostgreSQL connector, text
   * that exceeds the limits of the projections' parser is a string.
   */
  private static JsonNode decodeJson(JsonNode payload) {
    String text = payload.stringValue();
    try {
      JsonNode value = VALIDATOR.readTree(text);
      return value.isMissingNode()
          ? payload
          : NODES.rawValueNode(new RawValue(value.isNull() ? JsonNull.MARKER : text));
    } catch (JacksonException | NumberFormatException _) {
      return payload;
    }
  }

  /** The bytes are little-endian. Without a declared length, Debezium drops leading zeros. */
  private static String formatBits(byte[] bytes, int length, ExpansionBudget budget) {
    BitSet bits = BitSet.valueOf(bytes);
    boolean isDeclared = length > 0 && length < Integer.MAX_VALUE;
    if (isDeclared && length > NumberText.MAX_SCALE * 1024) {
      throw new IllegalArgumentException("length exceeds the limit of PostgreSQL: " + length);
    }
    int bitCount = Math.max(bits.length(), isDeclared ? length : 0);
    budget.addDigits(bitCount - (long) bytes.length * Byte.SIZE);
    StringBuilder text = new StringBuilder(bitCount);
    for (int index = bitCount - 1; index >= 0; index--) {
      text.append(bits.get(index) ? '1' : '0');
    }
    return text.toString();
  }

  private static String formatVector(JsonNode elements) {
    return elements
        .asArray()
        .valueStream()
        .map(element -> CanonicalFloat.formatFloat(element.doubleValue(), true))
        .collect(Collectors.joining(",", "[", "]"));
  }

  private static String formatSparseVector(JsonNode vector, ExpansionBudget budget) {
    return listMapEntries(vector.required("vector"), MissingNode.getInstance(), budget)
        .entrySet()
        .stream()
        .sorted(Comparator.comparingInt(entry -> Integer.parseInt(entry.getKey())))
        .map(
            entry ->
                entry.getKey()
                    + ":"
                    + CanonicalFloat.formatFloat(entry.getValue().doubleValue(), true))
        .collect(Collectors.joining(",", "{", "}/" + vector.required("dimensions").intValue()));
  }
}
