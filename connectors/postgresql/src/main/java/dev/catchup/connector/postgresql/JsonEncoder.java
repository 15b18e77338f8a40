package dev.catchup.connector.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Encodes rows as JSON objects with one member per column. Confined to one thread. */
final class JsonEncoder {
  /** The JSON parser of projections rejects a longer number. */
  private static final int MAX_NUMBER_LENGTH = 1000;

  private enum Format {
    BOOLEAN,
    NUMBER,
    JSON,
    STRING
  }

  private final List<Column> columns;
  private final List<Format> formats;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final JsonGenerator generator =
      JsonFactory.builder()
          .rootValueSeparator("")
          .build()
          .createGenerator(ObjectWriteContext.empty(), output);

  JsonEncoder(List<Column> columns) {
    this.columns = columns;
    formats = columns.stream().map(JsonEncoder::chooseFormat).toList();
  }

  byte[] encodeRow(Row row) {
    output.reset();
    generator.writeStartObject();
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      byte[] value = row.getValue(index);
      generator.writeName(column.name());
      if (value == null) {
        generator.writeNull();
      } else if (column.elementOutputFunction().isEmpty()) {
        writeScalar(formats.get(index), value);
      } else if (value[0] == '{') {
        writeArray(formats.get(index), ByteBuffer.wrap(value));
      } else {
        writeScalar(Format.STRING, value); // JSON cannot express a lower bound other than 1.
      }
    }
    generator.writeEndObject();
    generator.flush();
    return output.toByteArray();
  }

  private static Format chooseFormat(Column column) {
    String elementFunction = column.elementOutputFunction();
    return switch (elementFunction.isEmpty() ? column.outputFunction() : elementFunction) {
      case "boolout" -> Format.BOOLEAN;
      case "int2out", "int4out", "int8out", "oidout", "numeric_out", "float4out", "float8out" ->
          Format.NUMBER;
      case "json_out", "jsonb_out" -> Format.JSON;
      default -> Format.STRING;
    };
  }

  private void writeScalar(Format format, byte[] text) {
    if (format == Format.BOOLEAN) {
      generator.writeBoolean(text[0] == 't');
    } else if (format == Format.JSON || (format == Format.NUMBER && isJsonNumber(text))) {
      generator.writeRawValue(new String(text, UTF_8));
    } else {
      generator.writeUTF8String(text, 0, text.length);
    }
  }

  /** Excludes NaN and the infinities, which end in a letter. */
  private static boolean isJsonNumber(byte[] text) {
    return text.length <= MAX_NUMBER_LENGTH && Character.isDigit(text[text.length - 1]);
  }

  /** Converts the server's array literal, such as <code>{{1,NULL},{"a b",c}}</code>. */
  private void writeArray(Format elementFormat, ByteBuffer literal) {
    while (literal.hasRemaining()) {
      switch (literal.get()) {
        case '{' -> generator.writeStartArray();
        case '}' -> generator.writeEndArray();
        case ',' -> {}
        case '"' -> writeScalar(elementFormat, readQuotedElement(literal));
        default -> writeUnquotedElement(elementFormat, literal);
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

  private void writeUnquotedElement(Format format, ByteBuffer literal) {
    int start = literal.position() - 1;
    while (literal.get(literal.position()) != ',' && literal.get(literal.position()) != '}') {
      literal.get();
    }
    byte[] element = new byte[literal.position() - start];
    literal.get(start, element);
    if (new String(element, UTF_8).equals("NULL")) {
      generator.writeNull();
    } else {
      writeScalar(format, element);
    }
  }
}
