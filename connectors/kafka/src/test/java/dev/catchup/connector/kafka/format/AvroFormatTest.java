package dev.catchup.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.kafka.TestRegistry;
import dev.catchup.spi.InvalidOptionException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AvroFormatTest {
  private static final byte[] KEY = "k".getBytes(UTF_8);
  private static final Schema STRING = Schema.create(Schema.Type.STRING);
  private static final Schema ROW =
      new Schema.Parser()
          .parse(
              """
              {"type": "record", "name": "Row", "fields": [
                {"name": "day", "type": {"type": "int", "logicalType": "date"}},
                {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 4, "scale": 2}},
                {"name": "tags", "type": {"type": "array", "items": ["null", "string"]}},
                {"name": "next", "type": ["null", "Row"], "default": null}]}""");
  private static final String DOCUMENT =
      "{\"day\":\"1970-01-02\",\"price\":19.99,\"tags\":[\"a\"],\"next\":null}";

  private TestRegistry registry;

  @BeforeEach
  void startRegistry() throws IOException {
    registry = new TestRegistry();
  }

  @AfterEach
  void stopRegistry() {
    registry.close();
  }

  @Test
  void decodesLogicalTypesOfAvroAndAsksOnceForEachSchema() throws IOException {
    RecordFormat format = parseFormat(Map.of());
    for (int index = 0; index < 3; index++) {
      Change change = format.decodeRecord(registry.encodeDatum(STRING, "123e4567"), encodeRow());
      assertThat(change.key).asString(UTF_8).isEqualTo("123e4567");
      assertThat(change.document).asString(UTF_8).isEqualTo(DOCUMENT);
    }
    assertThat(registry.getRequestCount()).isEqualTo(2);
  }

  @Test
  void resolvesReferences() throws IOException {
    registry.putEntry("/subjects/a%2Fb%20c/versions/3", Map.of("schema", ROW.toString()));
    registry.putEntry(
        "/schemas/ids/1",
        Map.of(
            "schema",
            "[\"null\", \"Row\"]",
            "references",
            List.of(Map.of("subject", "a/b c", "version", 3))));
    byte[] value =
        registry.encodeDatum(Schema.createUnion(Schema.create(Schema.Type.NULL), ROW), createRow());
    assertThat(parseFormat(Map.of()).decodeRecord(KEY, value).document)
        .asString(UTF_8)
        .isEqualTo(DOCUMENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "5", "{}"})
  void ignoresDefaultThatDoesNotFitItsType(String defaultValue) throws IOException {
    String schema =
        """
        {"type": "record", "name": "Row", "fields": [{"name": "a", "type": "string", "default": %s}]}"""
            .formatted(defaultValue);
    registry.putEntry("/schemas/ids/1", Map.of("schema", schema));
    byte[] value = HexFormat.of().parseHex("0000000001" + "0278");

    assertThat(parseFormat(Map.of()).decodeRecord(KEY, value).document)
        .asString(UTF_8)
        .isEqualTo("{\"a\":\"x\"}");
  }

  /** The column has each type, as the second branch of a union, in a union of two rows. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type': 'bytes', 'logicalType': 'decimal', 'precision': 4, 'scale': 2} | 0407cf | 19.99
          {'type': 'fixed', 'name': 'F', 'size': 2, 'logicalType': 'decimal', 'precision': 4, 'scale': 2} | 07cf | 19.99
          {'type': 'int', 'logicalType': 'date'} | 02 | "1970-01-02"
          {'type': 'int', 'logicalType': 'time-millis'} | 02 | "00:00:00.001"
          {'type': 'long', 'logicalType': 'time-micros'} | 02 | "00:00:00.000001"
          {'type': 'long', 'logicalType': 'timestamp-millis'} | 01 | "1969-12-31 23:59:59.999"
          {'type': 'long', 'logicalType': 'timestamp-nanos'} | 02 | "1970-01-01 00:00:00.000000001"
          'bytes' | 02ff | "\\\\xff"
          'float' | cdcccc3d | 0.1
          {'type': 'array', 'items': ['string', {'type': 'int', 'logicalType': 'date'}]} | 0400027802 0200 | ["x","1970-01-02"]
          {'type': 'map', 'values': {'type': 'int', 'logicalType': 'date'}} | 0202780200 | {"x":"1970-01-02"}
          {'type': 'record', 'name': 'R', 'fields': [{'name': 'b', 'type': {'type': 'int', 'logicalType': 'date'}}]} | 02 | {"b":"1970-01-02"}
          """)
  void decodesEachTypeInUnions(String type, String hex, String expectedValue) throws IOException {
    String schema =
        """
        [{'type': 'record', 'name': 'Other', 'fields': [{'name': 'a', 'type': 'int'}]},
         {'type': 'record', 'name': 'Row', 'fields': [{'name': 'a', 'type': ['string', %s]}]}]"""
            .formatted(type);
    registry.putEntry("/schemas/ids/1", Map.of("schema", schema.replace('\'', '"')));
    byte[] value = HexFormat.of().parseHex("0000000001" + "0202" + hex.replace(" ", ""));

    assertThat(parseFormat(Map.of()).decodeRecord(KEY, value).document)
        .asString(UTF_8)
        .isEqualTo("{\"a\":" + expectedValue + "}");
  }

  @Test
  void statesNoTypeForStringThatSinkMayRewrite() throws IOException {
    Schema schema = SchemaBuilder.record("Row").fields().requiredString("a").endRecord();
    byte[] value =
        registry.encodeDatum(schema, new GenericRecordBuilder(schema).set("a", "x").build());

    assertThat(parseFormat(Map.of()).decodeRecord(KEY, value).columns.getFirst().type()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "auto, 0000000000000007, 7",
    "long, 0000000001000000, 16777216",
    "long, ffffffffffffffff, -1",
    "integer, 00000100, 256"
  })
  void decodesBinaryIntegerKey(String keyFormat, String hex, String expectedKey)
      throws IOException {
    RecordFormat format = parseFormat(Map.of("key_format", keyFormat));

    assertThat(format.decodeRecord(HexFormat.of().parseHex(hex), encodeRow()).key)
        .asString(UTF_8)
        .isEqualTo(expectedKey);
  }

  /** The key's bytes are also the header of schema ID 1. */
  @Test
  @ExpectedToFail(value = "remainder-r8-14", withExceptions = AssertionError.class)
  void decodesLargeLongKeyWithoutOption() throws IOException {
    decodesBinaryIntegerKey("auto", "0000000001000000", "16777216");
  }

  @Test
  void resolvesSoftDeletedReference() throws IOException {
    registry.putEntry("/subjects/rows/versions/3?deleted=true", Map.of("schema", ROW.toString()));
    registry.putEntry(
        "/schemas/ids/1",
        Map.of(
            "schema", "\"Row\"", "references", List.of(Map.of("subject", "rows", "version", 3))));

    assertThat(parseFormat(Map.of()).decodeRecord(KEY, encodeRow()).document)
        .asString(UTF_8)
        .isEqualTo(DOCUMENT);
  }

  @Test
  void makesMalformedRecordUndecodable() throws IOException {
    RecordFormat format = parseFormat(Map.of());
    byte[] row = encodeRow();
    registry.putEntry("/schemas/ids/99", Map.of("schemaType", "THRIFT", "schema", ""));
    HexFormat hex = HexFormat.of();
    List<byte[]> values =
        List.of(
            Arrays.copyOf(row, row.length - 1),
            Arrays.copyOf(row, row.length + 1),
            // A Protobuf schema, 2 GB of bytes, 2 billion elements, and very deep nesting.
            hex.parseHex("000000006300"),
            hex.parseHex("000000000100" + "80d0acf30e"),
            hex.parseHex("00000000010000" + "80d0acf30e"),
            hex.parseHex("0000000001" + "00000002".repeat(200_000)));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedByteCount = threads.getCurrentThreadAllocatedBytes();
    for (byte[] value : values) {
      assertThat(format.decodeRecord(KEY, value).kind).isEqualTo(Change.Kind.UNDECODABLE);
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedByteCount).isLessThan(1 << 29);
  }

  @Test
  void allocatesNoFixedValueThatExceedsItsRecord() throws IOException {
    String schema =
        """
        {"type": "record", "name": "Row", "fields": [
          {"name": "a", "type": {"type": "fixed", "name": "A", "size": 200000000}}]}""";
    registry.putEntry("/schemas/ids/1", Map.of("schema", schema));
    RecordFormat format = parseFormat(Map.of());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedByteCount = threads.getCurrentThreadAllocatedBytes();

    Change change = format.decodeRecord(KEY, HexFormat.of().parseHex("000000000100"));

    assertThat(change.kind).isEqualTo(Change.Kind.UNDECODABLE);
    assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedByteCount).isLessThan(1 << 27);
  }

  @Test
  void decodesRecordOnceRegistryKnowsItsSchema() throws IOException {
    RecordFormat format = parseFormat(Map.of());
    byte[] key = HexFormat.of().parseHex("0000000063" + "0278");
    assertThatThrownBy(() -> format.decodeRecord(key, null)).isInstanceOf(IOException.class);

    registry.putEntry("/schemas/ids/99", Map.of("schema", STRING.toString()));

    Change change =
        await().ignoreExceptions().until(() -> format.decodeRecord(key, null), _ -> true);
    assertThat(change.key).asString(UTF_8).isEqualTo("x");
  }

  @Test
  void makesUnknownIdsUndecodableAfterOneGracePeriod() {
    AtomicLong nanos = new AtomicLong();
    SchemaRegistry client = new SchemaRegistry(registry.getUrl(), null, nanos::get);
    assertThatThrownBy(() -> client.findDecoder(98)).isInstanceOf(IOException.class);

    nanos.addAndGet(Duration.ofSeconds(30).toNanos());
    assertThatThrownBy(() -> client.findDecoder(98)).isInstanceOf(UndecodableException.class);
    assertThatThrownBy(() -> client.findDecoder(99)).isInstanceOf(UndecodableException.class);

    nanos.addAndGet(Duration.ofSeconds(30).toNanos());
    assertThatThrownBy(() -> client.findDecoder(98)).isInstanceOf(UndecodableException.class);
    assertThatThrownBy(() -> client.findDecoder(100)).isInstanceOf(IOException.class);
  }

  @Test
  void failsAndBacksOffWhileRegistryRefusesRequests() throws IOException {
    byte[] row = encodeRow();
    RecordFormat format =
        parseFormat(Map.of("schema_registry_username", "a", "schema_registry_password", "b"));
    for (int index = 0; index < 100; index++) {
      assertThatThrownBy(() -> format.decodeRecord(KEY, row))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("401");
    }
    assertThat(registry.getRequestCount()).isLessThan(50);
    registry.requireAuthorization("Basic YTpi");
    await().ignoreExceptions().until(() -> format.decodeRecord(KEY, row).kind == Change.Kind.WRITE);
  }

  @Test
  void refusesPasswordOverPlainHttpBeyondLoopback() {
    Map<String, Object> options =
        new HashMap<>(
            Map.of("format", "connect", "schema_registry_url", "http://registry.invalid:8081"));
    assertThat(RecordFormat.parseOptions(new MapOptions(options)).hasSchemas()).isTrue();
    options.putAll(Map.of("schema_registry_username", "a", "schema_registry_password", "b"));
    assertThatThrownBy(() -> RecordFormat.parseOptions(new MapOptions(options)))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining("allow_plaintext_credentials");
    options.put("allow_plaintext_credentials", true);
    assertThat(RecordFormat.parseOptions(new MapOptions(options)).hasSchemas()).isTrue();
  }

  @Test
  void namesWrongOrAbsentUrl() throws IOException {
    byte[] row = encodeRow();
    assertThatThrownBy(
            () ->
                parseFormat(Map.of("schema_registry_url", registry.getUrl() + "/wrong"))
                    .decodeRecord(KEY, row))
        .hasMessageContaining("404");
    assertThatThrownBy(
            () -> parseFormat(Map.of("schema_registry_url", "http://a:secret@127.0.0.1")))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageNotContaining("secret");
    assertThat(
            RecordFormat.parseOptions(new MapOptions(Map.of("format", "connect")))
                .decodeRecord(KEY, row)
                .reason)
        .contains("schema_registry_url");
  }

  private static Object createRow() {
    return new GenericRecordBuilder(ROW)
        .set("day", 1)
        .set("price", ByteBuffer.wrap(BigInteger.valueOf(1999).toByteArray()))
        .set("tags", List.of("a"))
        .build();
  }

  private byte[] encodeRow() throws IOException {
    return registry.encodeDatum(ROW, createRow());
  }

  private RecordFormat parseFormat(Map<String, Object> options) {
    Map<String, Object> allOptions = new HashMap<>(options);
    allOptions.put("format", "connect");
    allOptions.putIfAbsent("schema_registry_url", registry.getUrl());
    return RecordFormat.parseOptions(new MapOptions(allOptions));
  }
}
