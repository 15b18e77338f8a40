package dev.catchup.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.primitives.Bytes;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.SourceSchema.Presence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/**
 * The columns that the rows of a partition have had. Immutable.
 *
 * <p>ADD COLUMN causes no event for existing rows, so they are taken to have the default that the
 * column's first event states.
 */
public final class TopicColumns {
  /** Writes a column as an array, since every resume token has the columns. */
  private static final JsonMapper COMPACT_JSON =
      JsonMapper.builder()
          .withConfigOverride(
              Column.class,
              type -> type.setFormat(JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY)))
          .build();

  /** The most that a PostgreSQL table can have. */
  private static final int MAX_COLUMN_COUNT = 1600;

  public static final TopicColumns NONE = new TopicColumns(List.of());

  /** One column of a row; {@code defaultValue} is JSON, or empty. */
  record RowColumn(String name, String type, String defaultValue) {}

  /** {@code initialValue} is JSON, or empty. */
  record Column(String name, String type, String initialValue, boolean isAdded, boolean isRemoved) {
    Presence choosePresence() {
      if (isRemoved) {
        return Presence.REMOVED;
      }
      return isAdded ? Presence.ADDED : Presence.ALWAYS;
    }
  }

  private final List<Column> columns;
  private final Set<String> names;
  private final String initialValues;

  private TopicColumns(List<Column> columns) {
    this.columns = columns;
    names = columns.stream().map(Column::name).collect(Collectors.toSet());
    String members =
        columns.stream()
            .filter(column -> !column.initialValue().isEmpty())
            .map(column -> formatMember(column.name(), column.initialValue()))
            .collect(Collectors.joining(","));
    initialValues = members.isEmpty() ? "" : "{" + members + "}";
  }

  /** Reverses {@link #formatColumns}. */
  public static Optional<TopicColumns> parseColumns(String text) {
    try {
      return Optional.of(new TopicColumns(List.of(COMPACT_JSON.readValue(text, Column[].class))));
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  public String formatColumns() {
    return COMPACT_JSON.writeValueAsString(columns);
  }

  /** Returns the columns after {@code change}; this object if they are the same. */
  public TopicColumns addChange(Change change) {
    if (change.columns.isEmpty()) {
      return addMembers(change.document);
    }
    Map<String, RowColumn> present = new LinkedHashMap<>();
    change.columns.forEach(column -> present.put(column.name(), column));
    List<Column> merged = new ArrayList<>();
    for (Column known : columns) {
      RowColumn column = present.remove(known.name());
      String type = column == null ? known.type() : column.type();
      merged.add(
          new Column(known.name(), type, known.initialValue(), known.isAdded(), column == null));
    }
    boolean isAdded = !columns.isEmpty();
    for (RowColumn column : present.values()) {
      String initialValue = isAdded ? column.defaultValue() : "";
      merged.add(new Column(column.name(), column.type(), initialValue, isAdded, false));
    }
    return merged.equals(columns) ? this : new TopicColumns(List.copyOf(merged));
  }

  /** A document without a schema may omit any member, so no column ever counts as removed. */
  private TopicColumns addMembers(byte[] document) {
    Set<String> newNames = new LinkedHashSet<>();
    try (JsonParser parser = MessageParser.JSON.createParser(document)) {
      parser.nextToken();
      for (String name; (name = parser.nextName()) != null; parser.skipChildren()) {
        if (!names.contains(name) && names.size() + newNames.size() < MAX_COLUMN_COUNT) {
          newNames.add(name);
        }
        parser.nextToken();
      }
    } catch (JacksonException _) {
      return this; // The projection names such a record.
    }
    if (newNames.isEmpty()) {
      return this;
    }
    List<Column> merged = new ArrayList<>(columns);
    newNames.forEach(name -> merged.add(new Column(name, "", "", !columns.isEmpty(), false)));
    return new TopicColumns(List.copyOf(merged));
  }

  /** Returns null before the first row. */
  public @Nullable SourceSchema createSchema() {
    List<SourceSchema.Member> members =
        columns.stream()
            .map(
                column ->
                    new SourceSchema.Member(
                        column.name(),
                        column.type(),
                        !column.initialValue().isEmpty(),
                        column.choosePresence()))
            .toList();
    return members.isEmpty() ? null : new SourceSchema("", 0, members, List.of(), initialValues);
  }

  /** Returns the document of {@code write}, with {@link SourceSchema#INITIAL_VALUES_MEMBER}. */
  public byte[] createDocument(Change write) {
    return initialValues.isEmpty()
        ? write.document
        : prependMember(write.document, SourceSchema.INITIAL_VALUES_MEMBER, initialValues);
  }

  /** Lists the columns for which {@code write} is taken to have a default. */
  public List<String> listAssumedNames(Change write) {
    List<String> writtenNames = write.columns.stream().map(RowColumn::name).toList();
    return columns.stream()
        .filter(column -> !column.initialValue().isEmpty() && !writtenNames.contains(column.name()))
        .map(Column::name)
        .toList();
  }

  /** Returns {@code object} with a further member, whose value is the JSON {@code value}. */
  public static byte[] prependMember(byte[] object, String name, String value) {
    String prefix = "{" + formatMember(name, value) + (object[1] == '}' ? "" : ",");
    return Bytes.concat(prefix.getBytes(UTF_8), Arrays.copyOfRange(object, 1, object.length));
  }

  private static String formatMember(String name, String value) {
    return MessageParser.JSON.writeValueAsString(name) + ":" + value;
  }
}
