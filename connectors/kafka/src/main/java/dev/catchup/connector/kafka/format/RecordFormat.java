package dev.catchup.connector.kafka.format;

import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The meaning of the keys and values of a topic. Thread-safe. */
public interface RecordFormat {
  /** The values of the option {@code format}. */
  enum Name {
    JSON,
    BINARY,
    CONNECT,
    DEBEZIUM;

    /** Reads no other option, and so no secret. */
    public static Name parseOptions(Options options) {
      String name = options.findString("format").orElse("json");
      return Arrays.stream(values())
          .filter(value -> value.name().equalsIgnoreCase(name.strip()))
          .findFirst()
          .orElseThrow(
              () ->
                  new InvalidOptionException(
                      "format",
                      "format must be 'json', 'binary', 'connect' or 'debezium', but is '"
                          + name
                          + "'"));
    }
  }

  /**
   * Decodes one record by itself. A malformed one yields an undecodable change.
   *
   * @throws IOException if the schema registry does not answer
   */
  Change decodeRecord(byte @Nullable [] key, byte @Nullable [] value) throws IOException;

  /** Returns whether a record can state its columns. */
  default boolean hasSchemas() {
    return false;
  }

  /** Returns whether a record in one partition can delete the records of all partitions. */
  default boolean hasTruncations() {
    return false;
  }

  /** Returns this format with values in the converter's encoding; null if they already are. */
  default @Nullable RecordFormat findEncodedFormat(boolean decodesJsonColumns) {
    return null;
  }

  /** Returns this format for a sink that keeps the rows which a record only marks as deleted. */
  default RecordFormat withSoftDeletes() {
    return this;
  }

  /** Returns whether a record may only mark its row as deleted, and no option says how. */
  default boolean mayMarkDeletes() {
    return false;
  }

  /** Returns Debezium's {@code op} of a record, or an empty string. */
  default String findOperation(byte[] value) throws IOException {
    return "";
  }

  default RecordFormat withOmission(Omission omission) {
    return this;
  }

  /** Returns this format for one of several topics, whose {@code key_template} may differ. */
  RecordFormat selectTable(String table);

  /** Returns null if keys keep their bytes. */
  default @Nullable KeyDecoder getKeyDecoder() {
    return null;
  }

  static RecordFormat parseOptions(Options options) {
    return switch (Name.parseOptions(options)) {
      case JSON -> new PlainFormat(options, UnaryOperator.identity());
      case BINARY -> new PlainFormat(options, PlainFormat::wrapBinaryValue);
      case CONNECT -> new ConnectFormat(options, false);
      case DEBEZIUM -> new ConnectFormat(options, true);
    };
  }

  /** Returns whether JSON columns are decoded, so that their null differs from SQL NULL. */
  static boolean decodesJsonColumns(Options options) {
    Name name = Name.parseOptions(options);
    return (name == Name.CONNECT || name == Name.DEBEZIUM) && ValueDecoder.isEnabled(options);
  }
}
