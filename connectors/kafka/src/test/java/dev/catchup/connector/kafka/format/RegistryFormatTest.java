package dev.catchup.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.catchup.connector.contract.Fuzzer;
import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.kafka.TestRegistry;
import dev.catchup.connector.kafka.proto.EventOrderProto;
import dev.catchup.connector.kafka.proto.ResumeTokenProto;
import dev.catchup.connector.kafka.proto.RowsProto;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Protobuf and JSON Schema with a registry, and the outbox router. */
class RegistryFormatTest {
  private static final byte[] KEY = "k".getBytes(UTF_8);
  private static final byte[] HEADER = {0, 0, 0, 0, 1};

  private static final String ROW_SCHEMA =
      """
      syntax = "proto3";
      package shop;
      import "confluent/meta.proto";
      import "confluent/type/decimal.proto";
      import "google/protobuf/timestamp.proto";
      import "google/protobuf/wrappers.proto";
      import "google/type/date.proto";
      import "google/type/dayofweek.proto";
      import "google/type/money.proto";
      import "google/type/timeofday.proto";
      message Row {
        %s
        enum State { NEW = 0; PAID = 1; }
      }""";

  private TestRegistry registry;
  private RecordFormat format;

  @BeforeEach
  void startRegistry() throws IOException {
    registry = new TestRegistry();
    format =
        RecordFormat.parseOptions(
            new MapOptions(Map.of("format", "debezium", "schema_registry_url", registry.getUrl())));
  }

  @AfterEach
  void stopRegistry() {
    registry.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          int32 a = 1;                          |                        | 0
          string a = 1;                         |                        | ""
          bool a = 1;                           |                        | false
          State a = 1;                          |                        | "NEW"
          repeated int32 a = 1;                 |                        | []
          map<string, int32> a = 1;             |                        | {}
          optional int32 a = 1;                 |                        | null
          optional int32 a = 1;                 | 0800                   | 0
          oneof choice { int32 a = 1; }         |                        | null
          Row a = 1;                            | 0a00                   | {"a":null}
          google.protobuf.Int32Value a = 1;     |                        | null
          google.protobuf.Int32Value a = 1;     | 0a00                   | 0
          State a = 1;                          | 0807                   | 7
          sint64 a = 1;                         | 0803                   | -2
          uint32 a = 1;                         | 08ffffffff0f           | 4294967295
          uint64 a = 1;                         | 08ffffffffffffffffff01 | 18446744073709551615
          float a = 1;                          | 0dcdcccc3d             | 0.1
          bytes a = 1;                          | 0a02beef               | "\\\\xbeef"
          repeated int32 a = 1;                 | 0a020102               | [1,2]
          map<int32, bytes> a = 1;              | 0a0508021201ff         | {"2":"\\\\xff"}
          google.protobuf.Timestamp a = 1;      | 0a05080110e807         | "1970-01-01 00:00:01.000001"
          google.protobuf.Timestamp a = 1;      | 0a05080110e907         | "1970-01-01 00:00:01.000001001"
          google.protobuf.Timestamp a = 1;      | 0a0d08ffffffffffffffffff011001 | "1969-12-31 23:59:59.000000001"
          google.protobuf.Timestamp a = 1;      | 0a0d08ff82d1ffaf0710ff93ebdc03 | "9999-12-31 23:59:59.999999999"
          google.type.TimeOfDay a = 1;          | 0a0408092001           | "09:00:00.000000001"
          google.type.TimeOfDay a = 1;          | 0a020818               | "24:00:00"
          google.type.Date a = 1;               | 0a041002181d           | {"year":0,"month":2,"day":29}
          google.type.Money a = 1;              | 0a050a01451002         | {"currency_code":"E","units":2,"nanos":0}
          google.type.DayOfWeek a = 1;          | 0801                   | "MONDAY"
          google.type.Date a = 1;               | 0a0708eb0f10011807     | "2027-01-07"
          google.type.TimeOfDay a = 1;          | 0a020809               | "09:00:00"
          confluent.type.Decimal a = 1 [(confluent.field_meta) = {params: [{key: "scale", value: "2"}]}]; | 0a060a0207cf1802 | 19.99
          """)
  void decodesProtobufField(String field, String hex, String expectedValue) throws IOException {
    registerSchema("PROTOBUF", ROW_SCHEMA.formatted(field));
    assertThat(decodeValue("00" + (hex == null ? "" : hex)).document)
        .asString(UTF_8)
        .isEqualTo("{\"a\":" + expectedValue + "}");
  }

  @Test
  void decodesWhatGeneratedCodeHasWritten() throws IOException {
    registerSchema(
        "PROTOBUF",
        Files.readString(Path.of("src/main/protobuf/catchup/kafka/resume_token.proto")));
    RowsProto rows =
        RowsProto.newBuilder().setLastEvent(EventOrderProto.newBuilder().setSourceLsn(-1)).build();
    byte[] token = ResumeTokenProto.newBuilder().putRowsByTable("t", rows).build().toByteArray();
    byte[] value = Bytes.concat(HEADER, new byte[] {0}, token);
    String expectedRows =
        "{\"first_offset\":0,\"last_event\":{\"source_lsn\":-1,\"time_millis\":0}}";

    assertThat(format.decodeRecord(KEY, value).document)
        .asString(UTF_8)
        .contains("\"next_offset\":0", "\"rows_by_table\":{\"t\":" + expectedRows + "}");
    assertThat(decodeValue("0202" + HexFormat.of().formatHex(rows.toByteArray())).document)
        .asString(UTF_8)
        .isEqualTo(expectedRows);
    Fuzzer.fuzzDecoder(value, 2000, input -> format.decodeRecord(KEY, keepHeader(input)));
  }

  @Test
  void decodesProtobufEnvelopeAndKeyWithReference() throws IOException {
    registry.putEntry(
        "/subjects/rows/versions/2",
        Map.of("schema", "package shop; message Value { optional int32 id = 1 [default = 5]; }"));
    registry.putEntry(
        "/schemas/ids/1",
        Map.of(
            "schemaType",
            "PROTOBUF",
            "schema",
            """
            syntax = "proto3"; package shop; import "rows.proto";
            message Envelope {
              map<string, string> headers = 9;
              Value before = 1; Value after = 2; string op = 3;
              message Key { int64 id = 1; }
            }""",
            "references",
            List.of(Map.of("name", "rows.proto", "subject", "rows", "version", 2))));
    byte[] key = createRecord("040000");

    Change insert = format.decodeRecord(key, createRecord("00" + "1200" + "1a0163"));
    Change delete = format.decodeRecord(key, createRecord("00" + "0a00" + "1a0164"));

    assertThat(insert.key).asString(UTF_8).isEqualTo("0");
    assertThat(insert.document).asString(UTF_8).isEqualTo("{\"id\":5}");
    assertThat(delete.kind).isEqualTo(Change.Kind.DELETE);
  }

  /** No path, a path to no message, a truncated field, an impossible date and a stray end tag. */
  @ParameterizedTest
  @ValueSource(strings = {"", "0212", "000a05", "000a02100d", "000c"})
  void makesMalformedProtobufUndecodable(String hex) throws IOException {
    registerSchema("PROTOBUF", ROW_SCHEMA.formatted("google.type.Date a = 1;"));
    assertThat(decodeValue(hex).reason).contains("does not fit the Protobuf schema with ID 1");
  }

  @Test
  void boundsFieldsThatEmptyMessagesYield() throws IOException {
    StringBuilder fields = new StringBuilder("repeated Row rows = 1;");
    for (int number = 2; number < 1000; number++) {
      fields.append("int32 f%d = %1$d;".formatted(number));
    }
    registerSchema("PROTOBUF", ROW_SCHEMA.formatted(fields));
    assertThat(decodeValue("00" + "0a00".repeat(2000)).reason).contains("over 1048576 fields");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PROTOBUF | message Row { optional Unknown a = 1; } | Unknown
          PROTOBUF | message {                               | not a supported Protobuf schema
          JSON     | {                                       | not a valid JSON Schema
          JSON     | {"$ref": "#"}                           | not a valid JSON Schema
          """)
  void namesInvalidSchema(String type, String schema, String expectedReason) throws IOException {
    registerSchema(type, schema);
    assertThat(decodeValue("00").reason).contains("schema ID 1", expectedReason);
  }

  @Test
  void takesTypesOfKafkaConnectFromJsonSchema() throws IOException {
    registerSchema(
        "JSON",
        """
        {"title": "shop.public.orders.Envelope", "type": "object",
         "properties": {"op": {"type": "string"}, "after": {"oneOf": [{"type": "null"}, {"$ref": "#/$defs/row"}]}},
         "$defs": {"row": {"type": "object", "properties": {
           "day": {"oneOf": [{"type": "null"}, {"type": "integer", "title": "io.debezium.time.Date", "connect.type": "int32"}]},
           "price": {"type": "number", "title": "org.apache.kafka.connect.data.Decimal", "connect.type": "bytes",
                     "connect.parameters": {"scale": "2"}},
           "blobs": {"type": ["array", "null"], "items": {"type": "string", "connect.type": "bytes"}},
           "next": {"$ref": "#/$defs/row"}}}}}""");
    String row = "{'day':1,'price':19.99,'blobs':['vu8='],'next':{'day':2},'extra':true}";
    byte[] value = createJsonRecord("{'op':'c','after':" + row + "}");

    assertThat(format.decodeRecord(KEY, value).document)
        .asString(UTF_8)
        .isEqualTo(
            "{'day':'1970-01-02','price':19.99,'blobs':['\\\\xbeef'],'next':{'day':'1970-01-03'},'extra':true}"
                .replace('\'', '"'));
    Fuzzer.fuzzDecoder(value, 2000, input -> format.decodeRecord(KEY, keepHeader(input)));
  }

  @Test
  void completesOmittedColumnsOfJsonSchema() throws IOException {
    registerSchema(
        "JSON",
        """
        {"type": "object", "properties": {"id": {"type": "integer"}, "note": {"type": "string"},
         "state": {"type": "string", "default": "new"}}}""");

    assertThat(format.decodeRecord(KEY, createJsonRecord("{'id':1}")).document)
        .asString(UTF_8)
        .isEqualTo("{\"id\":1,\"note\":null,\"state\":\"new\"}");
  }

  /** DAY stands for the keywords of a date, and the definition {@code day} has them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'properties': {'a': {'$ref': '#/$defs/day', 'default': 2}} | {} | {'a':'1970-01-03'}
          'properties': {'a': {'anyOf': [{DAY}, {'type': 'null'}], 'default': 2}} | {} | {'a':'1970-01-03'}
          'properties': {'a': {'allOf': [{'$ref': '#/$defs/day'}], 'default': 2}} | {} | {'a':'1970-01-03'}
          'properties': {'a': {'$ref': '#/%24defs/day'}} | {'a':1} | {'a':'1970-01-02'}
          'properties': {'a': {'oneOf': [{'type': 'string'}, {DAY}]}} | {'a':1} | {'a':'1970-01-02'}
          'properties': {'a': {'oneOf': [{DAY}, {'type': 'string'}]}} | {'a':'x'} | {'a':'x'}
          'properties': {'a': {'type': 'object', 'additionalProperties': {DAY}}} | {'a':{'b':1}} | {'a':{'b':'1970-01-02'}}
          'properties': {'a': {'properties': {'b': {DAY}}}} | {'a':5} | {'a':5}
          'allOf': [{'properties': {'a': {DAY}}}, {'properties': {'b': {DAY}}}] | {'a':1,'b':2} | {'a':'1970-01-02','b':'1970-01-03'}
          'oneOf': [{'properties': {'k': {'const': 1}, 'a': {}}}, {'properties': {'k': {'const': 2}, 'a': {DAY}}}] | {'k':2,'a':1} | {'k':2,'a':'1970-01-02'}
          'additionalProperties': {'type': ['array', 'string'], 'items': {DAY}} | {'a':[1],'b':'x'} | {'a':['1970-01-02'],'b':'x'}
          """)
  void findsTypeAndDefaultInEachStructureOfJsonSchema(
      String keywords, String record, String expectedDocument) throws IOException {
    registerSchema(
        "JSON",
        ("{'$defs': {'day': {DAY}}, " + keywords + "}")
            .replace("DAY", "'type': 'integer', 'title': 'io.debezium.time.Date'")
            .replace('\'', '"'));

    assertThat(format.decodeRecord(KEY, createJsonRecord(record)).document)
        .asString(UTF_8)
        .isEqualTo(expectedDocument.replace('\'', '"'));
  }

  @Test
  void suppliesNoDefaultForSinkThatStoresRecordsAsWritten() throws IOException {
    registerSchema("JSON", "{\"type\": \"object\", \"properties\": {\"a\": {\"default\": 1}}}");
    Map<String, Object> options =
        Map.of(
            "format",
            "connect",
            "schema_registry_url",
            registry.getUrl(),
            "decode_logical_types",
            false);

    Change change =
        RecordFormat.parseOptions(new MapOptions(options))
            .decodeRecord(KEY, createJsonRecord("{}"));

    assertThat(change.document).asString(UTF_8).isEqualTo("{\"a\":null}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"%s", "{'schema':{'type':'string','name':'io.debezium.data.Json'},'payload':%s}"})
  void readsOutboxPayloadFromString(String envelope) throws IOException {
    String event = "{\"op\":\"d\",\"total\":39.98,\"items\":[{\"id\":1}]}";
    String text = MessageParser.JSON.writeValueAsString(event);
    String template = envelope.replace('\'', '"');

    Change change = format.decodeRecord(KEY, template.formatted(text).getBytes(UTF_8));

    assertThat(change.document).asString(UTF_8).isEqualTo(event);
    assertThat(change.columns).isEmpty();
    assertThat(format.decodeRecord(KEY, template.formatted("\"text\"").getBytes(UTF_8)).reason)
        .isEqualTo("the value holds no row");
  }

  private void registerSchema(String type, String schema) {
    registry.putEntry("/schemas/ids/1", Map.of("schemaType", type, "schema", schema));
  }

  private Change decodeValue(String hex) throws IOException {
    return format.decodeRecord(KEY, createRecord(hex));
  }

  private static byte[] createRecord(String hex) {
    return Bytes.concat(HEADER, HexFormat.of().parseHex(hex));
  }

  private static byte[] createJsonRecord(String json) {
    return Bytes.concat(HEADER, json.replace('\'', '"').getBytes(UTF_8));
  }

  private static byte[] keepHeader(byte[] input) {
    System.arraycopy(HEADER, 0, input, 0, Math.min(HEADER.length, input.length));
    return input;
  }
}
