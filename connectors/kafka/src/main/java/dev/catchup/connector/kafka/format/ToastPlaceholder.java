package dev.catchup.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** What Debezium sends for a large value that an update left unchanged, in each column type. */
final class ToastPlaceholder {
  private static final String HEX_PREFIX = "hex:";

  private final byte[] bytes;
  private final String text;

  /** The forms of text, JSON, hstore, UUID and binary columns, in every handling mode. */
  private final Set<String> stringForms;

  ToastPlaceholder(Options options) {
    String option =
        options.findString("unavailable_value_placeholder").orElse("__debezium_unavailable_value");
    if (option.isEmpty()
        || (option.startsWith(HEX_PREFIX) && !option.matches("hex:(\\p{XDigit}{2})+"))) {
      throw new InvalidOptionException(
          "unavailable_value_placeholder",
          "unavailable_value_placeholder must be text, or 'hex:' and pairs of hexadecimal digits");
    }
    bytes =
        option.startsWith(HEX_PREFIX)
            ? HexFormat.of().parseHex(option.substring(HEX_PREFIX.length()))
            : option.getBytes(UTF_8);
    text = new String(bytes, UTF_8);
    stringForms =
        Set.copyOf(
            List.of(
                text,
                MessageParser.JSON.writeValueAsString(Map.of(text, text)),
                UUID.nameUUIDFromBytes(bytes).toString(),
                HexFormat.of().formatHex(bytes),
                Base64.getEncoder().encodeToString(bytes),
                Base64.getUrlEncoder().encodeToString(bytes)));
  }

  boolean matchesValue(JsonNode value) {
    return switch (value.getNodeType()) {
      case STRING -> stringForms.contains(value.stringValue());
      case BINARY -> Arrays.equals(value.binaryValue(), bytes);
      case OBJECT -> value.size() == 1 && value.path(text).equals(StringNode.valueOf(text));
      case ARRAY -> (value.size() == 1 && matchesValue(value.get(0))) || matchesIntegers(value);
      default -> false;
    };
  }

  private boolean matchesIntegers(JsonNode array) {
    return array.size() == bytes.length
        && IntStream.range(0, bytes.length)
            .allMatch(
                index ->
                    array.get(index).isIntegralNumber()
                        && array.get(index).longValue(Long.MIN_VALUE) == bytes[index]);
  }
}
