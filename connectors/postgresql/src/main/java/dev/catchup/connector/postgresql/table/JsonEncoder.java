package dev.catchup.connector.postgresql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.support.value.MalformedText;
import dev.catchup.connector.support.value.OversizedRows;
import dev.catchup.connector.support.value.TypeFamily;
import dev.catchup.connector.support.value.ValueConversion;
import dev.catchup.spi.JsonNull;
import dev.catchup.spi.OversizedValue;
import dev.catchup.spi.SourceSchema;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/**
 * Encodes rows as JSON objects with one member per column. docs/connectors/postgresql.md specifies
 * the form of each type, to which other connectors decode. Confined to one thread.
 */
public final class JsonEncoder {
  /** The JSON parser of projections rejects a longer number. */
  private static final int MAX_NUMBER_LENGTH = 1000;

  private static final int MAX_REUSED_BYTE_COUNT = 64 << 10;
  private static final int MAX_NESTING_DEPTH = 400;

  /** Accepts less than the parser of projections. A value that it rejects compares as text. */
  private static final JsonFactory VALIDATING_FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
          .build();

  /** The server prints valid jsonb without exponents. One of this size exceeds no limit. */
  private static final int MAX_UNPARSED_JSONB_BYTE_COUNT = 2 * MAX_NESTING_DEPTH;

  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]?\\d{1,6})?");

  private enum Format {
    BOOLEAN,
    NUMBER,
    MONEY,
    JSON,
    JSONB,
    HSTORE,
    STRING
  }

  /** What a column's values need, computed once; {@code prefix} is its name and the colon. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Member(Column column, byte[] prefix, Format format) {
    Member(Column column) {
      this(column, formatPrefix(column.memberName()), chooseFormat(column));
    }
  }

  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  private final FastByteArrayOutputStream output = new FastByteArrayOutputStream();

  /** The schema of the last row, to which the next two fields belong. */
  private @Nullable TableSchema schema;

  private Member[] members = {};
  private byte[] suffix = {};

  @SuppressWarnings("ReferenceEquality") // The comparison only saves the work.
  public byte[] encodeRow(Row row) {
    if (row.getSchema() != schema) {
      adoptSchema(row.getSchema());
    }
    output.reset();
    output.write('{');
    BitSet oversizedIndexes = row.findOversizedIndexes();
    for (int index = 0; index < members.length; index++) {
      writeName(members[index]);
      if (oversizedIndexes.get(index)) {
        writeBytes(OversizedValue.MARKER.getBytes(UTF_8));
      } else {
        writeValue(members[index], row.getValue(index));
      }
    }
    writeBytes(suffix);
    if (!oversizedIndexes.isEmpty()) {
      output.write(OversizedRows.DOCUMENT_END);
    }
    byte[] json = Arrays.copyOf(output.array, output.length);
    if (json.length > MAX_REUSED_BYTE_COUNT) {
      output.array = new byte[0]; // Each table has an encoder.
      output.reset();
    }
    return json;
  }

  /** Returns the JSON of a value in its text form. */
  public static String encodeValue(Column column, byte @Nullable [] value) {
    JsonEncoder encoder = new JsonEncoder();
    encoder.writeValue(new Member(column), value == null ? null : MalformedText.escapeBytes(value));
    return encoder.getText();
  }

  /** See {@link SourceSchema#initialValues}. */
  static String encodeInitialValues(List<Column> columns) {
    if (columns.stream().allMatch(column -> column.initialValue() == null)) {
      return "";
    }
    JsonEncoder encoder = new JsonEncoder();
    encoder.output.write('{');
    for (Column column : columns) {
      if (column.initialValue() != null) {
        Member member = new Member(column);
        encoder.writeName(member);
        encoder.writeValue(member, column.initialValue().getBytes(UTF_8));
      }
    }
    return encoder.getText() + "}";
  }

  private void adoptSchema(TableSchema newSchema) {
    schema = newSchema;
    members = newSchema.columns().stream().map(Member::new).toArray(Member[]::new);
    String initialValues = newSchema.initialValues();
    String prefix = new String(formatPrefix(SourceSchema.INITIAL_VALUES_MEMBER), UTF_8);
    suffix = (initialValues.isEmpty() ? "}" : "," + prefix + initialValues + "}").getBytes(UTF_8);
  }

  private static byte[] formatPrefix(String name) {
    String escapedName = new String(Utf8Text.escapeForJson(name.getBytes(UTF_8)), UTF_8);
    return ('"' + escapedName + "\":").getBytes(UTF_8);
  }

  private String getText() {
    return new String(output.array, 0, output.length, UTF_8);
  }

  private void writeBytes(byte[] bytes) {
    output.write(bytes, 0, bytes.length);
  }

  /** The output starts with the brace of the member's object. */
  private void writeName(Member member) {
    if (output.length > 1) {
      output.write(',');
    }
    writeBytes(member.prefix());
  }

  private void writeValue(Member member, byte @Nullable [] value) {
    Column column = member.column();
    if (value == null) {
      writeBytes(NULL);
    } else if (column.conversion() instanceof ValueConversion.Parsing(TypeFamily family)) {
      writeParsedText(family, value);
    } else if (column.conversion() instanceof ValueConversion.MoneyText
        && column.elementOutputFunction().isEmpty()) {
      createElementWriter(member).accept(value);
    } else if (column.elementOutputFunction().isEmpty()) {
      writeScalar(member.format(), column.conversion().convertValue(value));
    } else if (value[0] == '{') {
      writeArray(createElementWriter(member), ByteBuffer.wrap(value));
    } else {
      writeScalar(Format.STRING, value); // JSON cannot express a lower bound other than 1.
    }
  }

  private Consumer<byte[]> createElementWriter(Member member) {
    if (member.column().conversion() instanceof ValueConversion.ElementParsing(TypeFamily family)) {
      return element -> writeParsedText(family, element);
    }
    if (member.column().conversion() instanceof ValueConversion.MoneyText money) {
      return element -> writeParsedText(TypeFamily.NUMBER, money.convertValue(element));
    }
    return element -> writeScalar(member.format(), element);
  }

  private static Format chooseFormat(Column column) {
    if (column.conversion() instanceof ValueConversion.BitsAsNumber) {
      return Format.NUMBER;
    }
    String elementFunction = column.elementOutputFunction();
    return switch (elementFunction.isEmpty() ? column.outputFunction() : elementFunction) {
      case "boolout" -> Format.BOOLEAN;
      case "int2out", "int4out", "int8out", "oidout", "numeric_out", "float4out", "float8out" ->
          Format.NUMBER;
      case "json_out" -> Format.JSON;
      case "jsonb_out" -> Format.JSONB;
      case "cash_out" -> Format.MONEY;
      case "hstore_out" -> Format.HSTORE;
      default -> Format.STRING;
    };
  }

  /** Text that is no value of {@code family} stays a string, and so differs from the source. */
  private void writeParsedText(TypeFamily family, byte[] value) {
    String text = new String(value, UTF_8);
    switch (family) {
      case JSON -> writeJson(value);
      case NUMBER ->
          writeRawValueOrString(value, isJsonNumber(value) && NUMBER.matcher(text).matches());
      default ->
          writeScalar(text.matches("t|true|f|false") ? Format.BOOLEAN : Format.STRING, value);
    }
  }

  private void writeScalar(Format format, byte[] text) {
    switch (format) {
      case BOOLEAN -> writeBytes(text[0] == 't' ? TRUE : FALSE);
      case NUMBER -> writeRawValueOrString(text, isJsonNumber(text));
      case MONEY -> writeBytes(new String(text, UTF_8).replaceAll("[$,]", "").getBytes(UTF_8));
      case JSON -> writeJson(text);
      case JSONB -> writeJsonb(text);
      case HSTORE -> writeHstore(ByteBuffer.wrap(text));
      case STRING -> writeRawValueOrString(text, false);
    }
  }

  private void writeRawValueOrString(byte[] text, boolean isRaw) {
    if (isRaw) {
      writeBytes(text);
    } else {
      output.write('"');
      writeBytes(Utf8Text.escapeForJson(text));
      output.write('"');
    }
  }

  private void writeJsonb(byte[] text) {
    if (text.length <= MAX_UNPARSED_JSONB_BYTE_COUNT && !Arrays.equals(text, NULL)) {
      writeBytes(text);
    } else {
      writeJson(text);
    }
  }

  private void writeJson(byte[] text) {
    try (JsonParser parser = VALIDATING_FACTORY.createParser(ObjectReadContext.empty(), text)) {
      boolean isNull = parser.nextToken() == JsonToken.VALUE_NULL;
      int rootValueCount = 0;
      for (JsonToken token = parser.currentToken(); token != null; token = parser.nextToken()) {
        rootValueCount += parser.streamReadContext().inRoot() ? 1 : 0;
        if (token == JsonToken.VALUE_NUMBER_FLOAT) {
          BigDecimal _ = parser.getDecimalValue(); // The type json accepts any exponent.
        }
      }
      if (isNull && rootValueCount == 1) {
        writeBytes(JsonNull.MARKER.getBytes(UTF_8));
      } else {
        writeRawValueOrString(text, rootValueCount == 1);
      }
    } catch (JacksonException | NumberFormatException _) {
      writeRawValueOrString(text, false);
    }
  }

  /** Converts the server's hstore literal, such as {@code "a"=>"1", "b"=>NULL}. */
  private void writeHstore(ByteBuffer literal) {
    output.write('{');
    while (literal.hasRemaining()) {
      switch (literal.get()) {
        case '"' -> writeScalar(Format.STRING, readQuotedElement(literal));
        case 'N' -> writeBytes(NULL);
        case '>' -> output.write(':');
        case ',' -> output.write(',');
        default -> {}
      }
    }
    output.write('}');
  }

  /** Excludes NaN and the infinities, which end in a letter. */
  private static boolean isJsonNumber(byte[] text) {
    return text.length > 0
        && text.length <= MAX_NUMBER_LENGTH
        && Character.isDigit(text[text.length - 1]);
  }

  /** Converts the server's array literal, such as <code>{{1,NULL},{"a b",c}}</code>. */
  private void writeArray(Consumer<byte[]> elementWriter, ByteBuffer literal) {
    while (literal.hasRemaining()) {
      switch (literal.get()) {
        case '{' -> output.write('[');
        case '}' -> output.write(']');
        case ',' -> output.write(',');
        case '"' -> elementWriter.accept(readQuotedElement(literal));
        default -> writeUnquotedElement(elementWriter, literal);
      }
    }
  }

  private static byte[] readQuotedElement(ByteBuffer literal) {
    ByteArrayOutputStream element = new ByteArrayOutputStream();
    for (byte next = literal.get(); next != '"'; next = literal.get()) {
      element.write(next == '\\' ? literal.get() : next);
    }
    return element.toByteArray();
  }

  private void writeUnquotedElement(Consumer<byte[]> elementWriter, ByteBuffer literal) {
    int start = literal.position() - 1;
    while (literal.get(literal.position()) != ',' && literal.get(literal.position()) != '}') {
      literal.get();
    }
    byte[] element = new byte[literal.position() - start];
    literal.get(start, element);
    if (new String(element, UTF_8).equals("NULL")) {
      writeBytes(NULL);
    } else {
      elementWriter.accept(element);
    }
  }
}
