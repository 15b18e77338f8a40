package dev.catchup.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.kafka.TestRegistry;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A date of day 1, in each structure of a schema. DAY stands for the keywords of its type. */
class SchemaStructureTest {
  private static final byte[] HEADER = {0, 0, 0, 0, 1};
  private static final String JSON_DAY = "'type': 'integer', 'title': 'io.debezium.time.Date'";
  private static final String AVRO_DAY = "'type': 'int', 'logicalType': 'date'";

  @AutoClose private final TestRegistry registry = new TestRegistry();

  SchemaStructureTest() throws IOException {}

  /** The schema refers to a file {@code types/other.json}, which has another {@code $id}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          '$defs': {'d': {'$anchor': 'day', DAY}}, 'properties': {'a': {'$ref': '#day'}} | {'a':1}
          'definitions': {'d': {'$id': '#day', DAY}}, 'properties': {'a': {'$ref': '#day'}} | {'a':1}
          'definitions': {'d': {'id': '#day', DAY}}, 'properties': {'a': {'$ref': '#day'}} | {'a':1}
          '$defs': {'d': {'$dynamicAnchor': 'day', DAY}}, 'properties': {'a': {'$dynamicRef': '#day'}} | {'a':1}
          '$defs': {'d': {'$id': 'urn:example:day', DAY}}, 'properties': {'a': {'$ref': 'urn:example:day'}} | {'a':1}
          '$id': 'urn:example:row', '$defs': {'d': {DAY}}, 'properties': {'a': {'$ref': '#/$defs/d'}} | {'a':1}
          '$id': 'https://example.com/x/row', '$defs': {'d': {'$id': 'day', DAY}}, 'properties': {'a': {'$ref': '/x/day'}} | {'a':1}
          '$id': 'https://example.com/row', '$defs': {'d': {DAY}}, 'properties': {'a': {'$ref': 'row#/$defs/d'}} | {'a':1}
          'properties': {'a': {'$id': 'inner', '$defs': {'d': {DAY}}, '$ref': '#/$defs/d'}} | {'a':1}
          'properties': {'a': {'$ref': 'types/other.json#/$defs/d'}} | {'a':1}
          'properties': {'a': {'$ref': './types/other.json#day'}} | {'a':1}
          'properties': {'a': {'$ref': 'https://example.com/types#day'}} | {'a':1}
          '$ref': 'types/other.json' | {'b':1}
          'properties': {'a': {'items': {DAY}}} | {'a':[1]}
          'properties': {'a': {'items': {DAY}}, 'b': {DAY}} | {'a':7,'b':1}
          'properties': {'a': {'type': 'array', 'prefixItems': [{}, {DAY}]}} | {'a':[7,1,7]}
          'properties': {'a': {'type': 'array', 'prefixItems': [{}], 'items': {DAY}}} | {'a':[7,1]}
          'properties': {'a': {'type': 'array', 'items': [{DAY}, {}], 'additionalItems': {DAY}}} | {'a':[1,7,1]}
          'properties': {'a': {}}, 'additionalProperties': {DAY} | {'a':7,'b':1}
          'type': 'object', 'additionalProperties': {DAY} | {'b':1}
          'patternProperties': {'_on$': {DAY}, '(': {}} | {'a':7,'born_on':1}
          'patternProperties': {'^a': {}}, 'additionalProperties': {DAY} | {'a':7,'b':1}
          'properties': {'k': {}}, 'oneOf': [{'properties': {'k': {'const': 6}, 'a': {}}}, {'properties': {'k': {'const': 7}, 'a': {DAY}}}] | {'k':7,'a':1}
          'properties': {'a': {DAY}}, 'anyOf': [{'required': ['a']}, {'required': ['b']}] | {'a':1}
          'allOf': [{'properties': {'a': {DAY}}}, {'oneOf': [{'properties': {'b': {DAY}}}, {'properties': {'c': {}}}]}] | {'a':1,'b':1}
          'allOf': [{'properties': {'a': {DAY}}}], 'properties': {'a': {'minimum': 0}} | {'a':1}
          'allOf': [{'properties': {'a': {'minimum': 0}}}, {'properties': {'a': {DAY}}}] | {'a':1}
          'allOf': [{'properties': {'a': {'properties': {'b': {DAY}}}}}], 'properties': {'a': {'properties': {'c': {DAY}}}} | {'a':{'b':1,'c':1}}
          'properties': {'a': {'title': 'io.debezium.time.Date', 'oneOf': [{'type': 'integer'}, {'type': 'string'}]}} | {'a':1}
          'properties': {'a': {DAY}, 'next': {'anyOf': [{'$ref': '#'}, {'type': 'string'}]}} | {'a':1,'next':{'a':1,'next':'x'}}
          'properties': {'k': {}}, 'if': {'properties': {'k': {'const': 7}}}, 'then': {'properties': {'a': {DAY}}} | {'k':7,'a':1}
          'properties': {'k': {}}, 'if': {'properties': {'k': {'const': 6}}}, 'then': {'properties': {'a': {DAY}}}, 'else': {'properties': {'b': {DAY}}} | {'k':7,'a':7,'b':1}
          """)
  void decodesJsonSchema(String keywords, String record) throws IOException {
    registerSchemas(
        "JSON",
        ("{" + keywords + "}").replace("DAY", JSON_DAY),
        "types/other.json",
        "{'$id': 'https://example.com/types', '$defs': {'d': {'$anchor': 'day', %s}}, 'properties': {'b': {'$ref': '#day'}}}"
            .formatted(JSON_DAY));

    assertDocument(record.replace('\'', '"').getBytes(UTF_8), record);
  }

  /** The schema refers to a record {@code x.Other}, whose field {@code b} is a date. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ROW({DAY}) | 02 | {'a':1}
          ROW({DAY, 'connect.name': 'com.example.Birthday'}) | 02 | {'a':1}
          ROW([{DAY}, 'null']) | 0002 | {'a':1}
          ROW(['null', 'string', {DAY}]) | 0402 | {'a':1}
          ROW({'type': 'array', 'items': ['string', {DAY}]}) | 02020200 | {'a':[1]}
          ROW(['string', {'type': 'map', 'values': {DAY}}]) | 020202620200 | {'a':{'b':1}}
          ROW('x.Other') | 02 | {'a':{'b':1}}
          ROW(['null', 'Row', 'x.Other']) | 020402 | {'a':{'a':{'b':1}}}
          ['x.Other'] | 0002 | {'b':1}
          [ROW('int'), 'x.Other'] | 0202 | {'b':1}
          'x.Other' | 02 | {'b':1}
          """)
  void decodesAvro(String schema, String hex, String record) throws IOException {
    registerSchemas(
        "AVRO",
        schema
            .replaceAll(
                "ROW\\((.*)\\)",
                "{'type': 'record', 'name': 'Row', 'fields': [{'name': 'a', 'type': $1}]}")
            .replace("DAY", AVRO_DAY),
        "x.Other",
        "{'type': 'record', 'name': 'x.Other', 'fields': [{'name': 'b', 'type': {%s}}]}"
            .formatted(AVRO_DAY));

    assertDocument(HexFormat.of().parseHex(hex), record);
  }

  /** Avro ignores a logical type that does not fit its base type. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'type': 'bytes', 'logicalType': 'big-decimal'              | 080400e104   | {'a':2.25}
          'type': 'string', 'logicalType': 'date'                    | 0278         | {'a':'x'}
          'type': 'string', 'logicalType': 'decimal', 'precision': 4 | 0832333435   | {'a':'2345'}
          """)
  void decodesAvroByLogicalAndBaseType(String type, String hex, String record) throws IOException {
    registerSchemas(
        "AVRO",
        "{'type': 'record', 'name': 'Row', 'fields': [{'name': 'a', 'type': {%s}}]}"
            .formatted(type),
        "x.Other",
        "{'type': 'record', 'name': 'x.Other', 'fields': []}");

    assertDocument(HexFormat.of().parseHex(hex), record);
  }

  /** The schema imports a message {@code x.Other}, whose field {@code b} is a date. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          message Row { repeated DAY a = 1; } | 00 0aDAY | {'a':[1]}
          message Row { oneof kind { DAY a = 1; string c = 2; } } | 00 0aDAY | {'a':1,'c':null}
          message Row { map<int32, DAY> a = 1; } | 00 0a0b080712DAY | {'a':{'7':1}}
          message Row { optional x.Other a = 1; } | 00 0a090aDAY | {'a':{'b':1}}
          message Row { message Inner { .DAY a = 1; } } | 040000 0aDAY | {'a':1}
          message First {} message Row { DAY a = 1; } | 0202 0aDAY | {'a':1}
          """)
  void decodesProtobuf(String messages, String hex, String record) throws IOException {
    String header = "syntax = 'proto3'; import 'google/type/date.proto'; ";
    registerSchemas(
        "PROTOBUF",
        header + "import 'other.proto'; " + messages.replace("DAY", "google.type.Date"),
        "other.proto",
        header + "package x; message Other { google.type.Date b = 1; }");

    assertDocument(
        HexFormat.of().parseHex(hex.replace(" ", "").replace("DAY", "0708b20f10011802")), record);
  }

  private void registerSchemas(String type, String schema, String otherName, String otherSchema) {
    registry.putEntry(
        "/schemas/ids/1",
        Map.of(
            "schemaType", type,
            "schema", schema.replace('\'', '"'),
            "references", List.of(Map.of("name", otherName, "subject", "other", "version", 1))));
    registry.putEntry(
        "/subjects/other/versions/1",
        Map.of("schemaType", type, "schema", otherSchema.replace('\'', '"')));
  }

  /** Each 1 in {@code record} is a date. */
  private void assertDocument(byte[] payload, String record) throws IOException {
    Change change =
        RecordFormat.parseOptions(
                new MapOptions(
                    Map.of("format", "connect", "schema_registry_url", registry.getUrl())))
            .decodeRecord("key".getBytes(UTF_8), Bytes.concat(HEADER, payload));

    assertThat(change.reason).isEmpty();
    assertThat(change.document)
        .asString(UTF_8)
        .isEqualTo(record.replace("1", "'1970-01-02'").replace('\'', '"'));
  }
}
