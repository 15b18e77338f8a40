package dev.catchup.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Debezium change events as Kafka Connect's JSON converter writes them, with or without schemas.
 */
final class DebeziumFormat implements RecordFormat {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();
  private static final Pattern KEY_COLUMN = Pattern.compile("\\{([^{}]+)}");

  private final @Nullable String keyTemplate;
  private final List<String> excludedColumns;

  /** The JSON texts of the unchanged-TOAST placeholder, which depend on the column's type. */
  private final List<String> placeholderTexts;

  DebeziumFormat(Options options) {
    keyTemplate = options.findString("key_template").orElse(null);
    if (keyTemplate != null && !KEY_COLUMN.matcher(keyTemplate).find()) {
      throw new InvalidOptionException(
          "key_template",
          "key_template must name a key column, as in '{id}', but is '" + keyTemplate + "'");
    }
    excludedColumns = options.getStringList("excluded_columns");
    placeholderTexts =
        encodePlaceholder(
            options
                .findString("unavailable_value_placeholder")
                .orElse("__debezium_unavailable_value"));
  }

  @Override
  public Change decodeRecord(byte @Nullable [] key, byte @Nullable [] value) {
    JsonNode event = parsePayload(value);
    String operation = event == null ? "" : event.path("op").asString("");
    if (operation.equals("t")) {
      return Change.TRUNCATION;
    }
    if (key == null) {
      return Change.WITHOUT_KEY;
    }
    byte[] textKey = decodeKey(key);
    if (textKey == null || event == null) {
      return Change.createUndecodable(textKey == null ? key : textKey);
    }
    if (event.isNull() || operation.equals("d")) {
      return new Change(textKey, null);
    }
    return List.of("c", "r", "u").contains(operation)
            && event.get("after") instanceof ObjectNode row
        ? decodeRow(textKey, row)
        : Change.createUndecodable(textKey);
  }

  @Override
  public boolean hasTruncations() {
    return true;
  }

  private Change decodeRow(byte[] key, ObjectNode row) {
    String document = JSON.writeValueAsString(row.remove(excludedColumns));
    // The event lacks that column's value, so it can neither confirm nor refute a copy.
    return placeholderTexts.stream().anyMatch(document::contains)
        ? Change.createUndecodable(key)
        : new Change(key, document.getBytes(UTF_8));
  }

  /** Returns null if the key lacks a column of {@code key_template}. */
  private byte @Nullable [] decodeKey(byte[] key) {
    JsonNode columns = parsePayload(key);
    if (columns == null) {
      return key; // Written by the string converter.
    }
    if (keyTemplate == null || !columns.isObject()) {
      return formatValue(columns.size() == 1 ? columns.iterator().next() : columns).getBytes(UTF_8);
    }
    Matcher matcher = KEY_COLUMN.matcher(keyTemplate);
    if (!matcher.results().allMatch(column -> columns.has(column.group(1)))) {
      return null;
    }
    return matcher
        .replaceAll(column -> Matcher.quoteReplacement(formatValue(columns.get(column.group(1)))))
        .getBytes(UTF_8);
  }

  private static String formatValue(JsonNode value) {
    return value.isString() ? value.stringValue() : value.toString();
  }

  /** Removes the schema, if there is one. Returns null if {@code json} is malformed. */
  private static @Nullable JsonNode parsePayload(byte @Nullable [] json) {
    try {
      JsonNode root = json == null ? NullNode.getInstance() : JSON.readTree(json);
      JsonNode schema = root.path("schema");
      boolean hasSchema = root.size() == 2 && (schema.isObject() || schema.isNull());
      return hasSchema && root.has("payload") ? root.get("payload") : root;
    } catch (JacksonException _) {
      return null;
    }
  }

  /** Returns the forms for text, binary, integer array and UUID array columns. */
  private static List<String> encodePlaceholder(String placeholder) {
    byte[] bytes = placeholder.getBytes(UTF_8);
    ArrayNode integers = JSON.createArrayNode();
    for (byte value : bytes) {
      integers.add(value);
    }
    String quotedText = JSON.writeValueAsString(placeholder);
    return List.of(
        quotedText,
        // An hstore column is JSON inside a string, so its quotes are escaped.
        quotedText.replace("\"", "\\\""),
        '"' + Base64.getEncoder().encodeToString(bytes) + '"',
        integers.toString(),
        UUID.nameUUIDFromBytes(bytes).toString());
  }
}
