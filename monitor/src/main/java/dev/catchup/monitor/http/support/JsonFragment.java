package dev.catchup.monitor.http.support;

import dev.catchup.spi.Positions;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/**
 * Further properties of an object, in the conventions of {@link Json}. It is for the rows of the
 * longest listings, on which a {@link JsonGenerator} spends four times as long, mostly on its
 * state.
 */
public final class JsonFragment {
  /** A property's name with its separators, encoded once. */
  public static final class Name {
    private final byte[] bytes;

    public Name(String name) {
      bytes = (",\"" + name + "\":").getBytes(StandardCharsets.UTF_8);
    }
  }

  private static final byte[] NULL = {'n', 'u', 'l', 'l'};

  /** Of a long with its sign. */
  private static final int MAX_NUMBER_LENGTH = 20;

  private byte[] bytes = new byte[640];
  private int length;

  /** The brace takes the place of the comma before the next name. */
  private boolean isObjectPending;

  public JsonFragment addName(Name name) {
    int start = length;
    addBytes(name.bytes);
    if (isObjectPending) {
      bytes[start] = '{';
      isObjectPending = false;
    }
    return this;
  }

  /** A property must follow. */
  public JsonFragment beginObject() {
    isObjectPending = true;
    return this;
  }

  /** Adds an array with one object for each element, which must get at least one property. */
  public <T> JsonFragment addObjects(List<T> elements, BiConsumer<JsonFragment, T> addProperties) {
    addByte('[');
    for (int index = 0; index < elements.size(); index++) {
      addProperties.accept((index == 0 ? this : addByte(',')).beginObject(), elements.get(index));
      endObject();
    }
    return addByte(']');
  }

  public JsonFragment addNull() {
    return addBytes(NULL);
  }

  /** {@code literal} is ASCII, and is not quoted. */
  public JsonFragment addLiteral(String literal) {
    return addBytes(literal.getBytes(StandardCharsets.ISO_8859_1));
  }

  public JsonFragment addString(@Nullable String text) {
    if (text == null) {
      return addNull();
    }
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    for (byte symbol : encoded) {
      if ((symbol >= 0 && symbol < ' ') || symbol == '"' || symbol == '\\') {
        encoded =
            JsonStringEncoder.getInstance()
                .quoteAsUTF8(new String(encoded, StandardCharsets.UTF_8));
        break;
      }
    }
    return addByte('"').addBytes(encoded).addByte('"');
  }

  /** Adds null for a negative count. */
  public JsonFragment addCount(long count) {
    return count < 0 ? addNull() : addNumber(count);
  }

  public JsonFragment addPosition(long position) {
    return position == Positions.NONE ? addNull() : addNumber(position);
  }

  /** Adds null for a negative duration. */
  public JsonFragment addSeconds(long millis) {
    return millis < 0 ? addNull() : addNumber(millis / 1_000).addFraction((int) (millis % 1_000));
  }

  /** Adds null for a negative time. */
  public JsonFragment addTime(long epochMillis) {
    if (epochMillis < 0) {
      return addNull();
    }
    addByte('"').addLiteral(Json.formatSecond(epochMillis / 1_000));
    int millis = (int) (epochMillis % 1_000);
    return (millis == 0 ? this : addFraction(millis)).addByte('Z').addByte('"');
  }

  public JsonFragment endObject() {
    return addByte('}');
  }

  /** {@code json} must be from {@link Json}, and have written a property of the present object. */
  public void writeTo(JsonGenerator json) {
    json.flush();
    ((ByteArrayOutputStream) json.streamWriteOutputTarget()).write(bytes, 0, length);
  }

  private JsonFragment addNumber(long number) {
    reserveBytes(MAX_NUMBER_LENGTH);
    length = NumberOutput.outputLong(number, bytes, length);
    return this;
  }

  private JsonFragment addFraction(int millis) {
    reserveBytes(4);
    bytes[length++] = '.';
    bytes[length++] = (byte) ('0' + millis / 100);
    bytes[length++] = (byte) ('0' + millis / 10 % 10);
    bytes[length++] = (byte) ('0' + millis % 10);
    return this;
  }

  private JsonFragment addByte(char symbol) {
    reserveBytes(1);
    bytes[length++] = (byte) symbol;
    return this;
  }

  private JsonFragment addBytes(byte[] added) {
    reserveBytes(added.length);
    System.arraycopy(added, 0, bytes, length, added.length);
    length += added.length;
    return this;
  }

  private void reserveBytes(int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + count));
    }
  }
}
