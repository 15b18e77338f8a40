package dev.catchup.connector.kafka.format;

import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The meaning of the keys and values of a topic. Thread-safe. */
public interface RecordFormat {
  /** Never throws: a malformed record yields an undecodable change. */
  Change decodeRecord(byte @Nullable [] key, byte @Nullable [] value);

  /** Returns whether a record in one partition can delete the records of all partitions. */
  default boolean hasTruncations() {
    return false;
  }

  static RecordFormat parseOptions(Options options) {
    String name = options.findString("format").orElse("json");
    return switch (name.strip().toLowerCase(Locale.ROOT)) {
      case "json" -> (key, value) -> key == null ? Change.WITHOUT_KEY : new Change(key, value);
      case "debezium" -> new DebeziumFormat(options);
      default ->
          throw new InvalidOptionException(
              "format", "format must be 'json' or 'debezium', but is '" + name + "'");
    };
  }
}
