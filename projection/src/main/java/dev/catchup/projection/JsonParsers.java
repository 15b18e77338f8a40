package dev.catchup.projection;

import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.Numbers;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.async.ByteArrayFeeder;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * Supplies a Jackson parser for each document. Objects share a non-blocking parser, the only kind
 * that accepts further input; see journal/hot-paths.md. Confined to one thread.
 */
final class JsonParsers {
  /** Bounds what the shared parser retains: each member name that it saw, and its last input. */
  private static final int MAX_FED_BYTE_COUNT = 256 << 10;

  /** Threads that share a factory contend for its buffer pool and its table of names. */
  private final JsonFactory factory =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNumberLength(Numbers.MAX_LENGTH).build())
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .build();

  /** Null unless it has consumed all of its input, and is between two values. */
  private @Nullable JsonParser idleParser;

  private long fedByteCount;

  /** Jackson's own messages quote the input. */
  static InvalidValueException createSyntaxException() {
    return new InvalidValueException("document is not valid JSON");
  }

  /**
   * Returns the result of {@code reader}, which must consume exactly one value.
   *
   * @throws InvalidValueException unless the input is one JSON value
   */
  <T> T readDocument(byte[] json, int offset, int length, Function<JsonParser, T> reader) {
    try {
      // A byte order mark needs the start of a parser's input, and a scalar needs its end.
      return length > 0 && json[offset] == '{' && json[offset + length - 1] == '}'
          ? readWithSharedParser(json, offset, length, reader)
          : readWithNewParser(json, offset, length, reader);
    } catch (StreamConstraintsException e) {
      throw new InvalidValueException("document exceeds a limit of JSON nesting or value length");
    } catch (JacksonException e) {
      throw createSyntaxException();
    }
  }

  private <T> T readWithNewParser(
      byte[] json, int offset, int length, Function<JsonParser, T> reader) {
    try (JsonParser parser =
        factory.createParser(ObjectReadContext.empty(), json, offset, length)) {
      T value = reader.apply(parser);
      requireEndOfInput(parser.nextToken() == null);
      return value;
    }
  }

  private <T> T readWithSharedParser(
      byte[] json, int offset, int length, Function<JsonParser, T> reader) {
    JsonParser parser = idleParser;
    idleParser = null;
    if (parser == null) {
      parser = factory.createNonBlockingByteArrayParser(ObjectReadContext.empty());
      fedByteCount = 0;
    }
    try {
      ByteArrayFeeder feeder = (ByteArrayFeeder) parser.nonBlockingInputFeeder();
      feeder.feedInput(json, offset, offset + length);
      fedByteCount += length;
      T value = reader.apply(parser);
      requireEndOfInput(feeder.needMoreInput());
      idleParser = fedByteCount < MAX_FED_BYTE_COUNT ? parser : null;
      return value;
    } finally {
      if (idleParser == null) {
        parser.close();
      }
    }
  }

  private static void requireEndOfInput(boolean isAtEnd) {
    if (!isAtEnd) {
      throw new InvalidValueException("document has content after its first JSON value");
    }
  }
}
