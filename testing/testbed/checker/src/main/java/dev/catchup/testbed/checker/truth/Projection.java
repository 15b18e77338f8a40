package dev.catchup.testbed.checker.truth;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** The checker's own definition of each view. A row's content is a canonical text. */
public enum Projection {
  WHOLE_DOCUMENT(),
  LISTING("folder", "title", "updated_at"),
  PERMISSIONS("principal", "role"),
  SEARCH("title", "body", "owner");

  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED).build();

  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an unmodifiable list.
  private final List<String> fieldNames;

  Projection(String... fieldNames) {
    this.fieldNames = List.of(fieldNames);
  }

  /** Returns nothing for a view that no copy host stores, that is, a replica of the source. */
  public static Optional<Projection> findForView(String view) {
    return switch (view) {
      case "replica-a", "replica-b" -> Optional.of(WHOLE_DOCUMENT);
      case "listing" -> Optional.of(LISTING);
      case "permissions" -> Optional.of(PERMISSIONS);
      case "search" -> Optional.of(SEARCH);
      default -> Optional.empty();
    };
  }

  static JsonNode parseDocument(byte[] json) {
    return MAPPER.readTree(json);
  }

  /** Returns the rows that the view must hold for a source document. */
  Stream<String> projectDocument(JsonNode document) {
    Stream<JsonNode> rows =
        switch (this) {
          case WHOLE_DOCUMENT, SEARCH -> Stream.of(document);
          case LISTING ->
              Stream.of(document).filter(row -> !row.path("state").asString("").equals("archived"));
          case PERMISSIONS -> document.path("acl").valueStream();
        };
    return rows.map(this::formatRow);
  }

  /** Returns the content of a stored row, which should be a JSON object. */
  String formatStoredRow(String json) {
    try {
      return formatRow(MAPPER.readTree(json));
    } catch (JacksonException e) {
      return "undecodable: " + json;
    }
  }

  private String formatRow(JsonNode row) {
    if (fieldNames.isEmpty()) {
      return MAPPER.writeValueAsString(row);
    }
    StringBuilder text = new StringBuilder();
    for (String fieldName : fieldNames) {
      JsonNode field = row.path(fieldName);
      String value = field.isString() ? field.stringValue() : field.toString();
      text.append(value.length()).append(':').append(value);
    }
    return text.toString();
  }
}
