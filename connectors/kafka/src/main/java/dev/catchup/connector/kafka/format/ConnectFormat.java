package dev.catchup.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.kafka.format.TopicColumns.RowColumn;
import dev.catchup.connector.kafka.format.ValueDecoder.Scope;
import dev.catchup.spi.Options;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;

/** Rows of Kafka Connect, and Debezium's change events, which may have been flattened to rows. */
final class ConnectFormat implements RecordFormat {
  private static final String SOFT_DELETES_OPTION = "soft_deletes";

  private final boolean hasEnvelopes;
  private final MessageParser parser;
  private final ValueDecoder values;
  private final KeyDecoder keys;
  private final Set<String> excludedColumns;
  private final ToastPlaceholder placeholder;
  private final boolean keepsDeletedRows;
  private final boolean mayMarkDeletes;
  private final Omission omission;

  ConnectFormat(Options options, boolean hasEnvelopes) {
    this.hasEnvelopes = hasEnvelopes;
    parser = new MessageParser(SchemaRegistry.parseOptions(options));
    values = new ValueDecoder(ValueDecoder.isEnabled(options) ? Scope.ALL : Scope.NONE);
    keys = new KeyDecoder(options, parser, values);
    excludedColumns = Set.copyOf(options.getStringList("excluded_columns"));
    placeholder = new ToastPlaceholder(options);
    Optional<Boolean> softDeletes = options.findBoolean(SOFT_DELETES_OPTION);
    keepsDeletedRows = softDeletes.orElse(false);
    mayMarkDeletes = softDeletes.isEmpty();
    // A sink that decodes no logical type knows no default either.
    omission = values.decodesAllTypes() ? Omission.DEFAULT : Omission.NULL;
  }

  private ConnectFormat(
      ConnectFormat format,
      Scope scope,
      boolean keepsDeletedRows,
      KeyDecoder keys,
      Omission omission) {
    this.omission = omission;
    this.keepsDeletedRows = keepsDeletedRows;
    hasEnvelopes = format.hasEnvelopes;
    mayMarkDeletes = format.mayMarkDeletes;
    parser = format.parser;
    values = new ValueDecoder(scope);
    this.keys = keys;
    excludedColumns = format.excludedColumns;
    placeholder = format.placeholder;
  }

  @Override
  public @Nullable RecordFormat findEncodedFormat(boolean decodesJsonColumns) {
    return values.decodesAllTypes()
        ? new ConnectFormat(
            this,
            decodesJsonColumns ? Scope.JSON_COLUMNS : Scope.NONE,
            keepsDeletedRows,
            keys,
            Omission.NULL)
        : null;
  }

  @Override
  public RecordFormat withSoftDeletes() {
    return new ConnectFormat(this, values.getScope(), true, keys, omission);
  }

  @Override
  public boolean mayMarkDeletes() {
    return mayMarkDeletes;
  }

  @Override
  public String findOperation(byte[] value) throws IOException {
    try {
      Message message = parser.parseMessage(value, omission);
      return message
          .payload()
          .path(hasEnvelopes && isEnvelope(message) ? "op" : "__op")
          .asString("");
    } catch (UndecodableException _) {
      return "";
    }
  }

  @Override
  public RecordFormat withOmission(Omission newOmission) {
    return new ConnectFormat(this, values.getScope(), keepsDeletedRows, keys, newOmission);
  }

  @Override
  public RecordFormat selectTable(String table) {
    return new ConnectFormat(
        this, values.getScope(), keepsDeletedRows, keys.selectTable(table), omission);
  }

  @Override
  public Change decodeRecord(byte @Nullable [] key, byte @Nullable [] value) throws IOException {
    Message message;
    try {
      message =
          value == null
              ? new Message(MissingNode.getInstance(), NullNode.getInstance())
              : parser.parseMessage(value, omission);
    } catch (UndecodableException e) {
      return decodeChange(key, id -> Change.createUndecodable(id, e.getReason()));
    }
    if (!hasEnvelopes || !isEnvelope(message)) {
      return decodeChange(key, id -> decodeFlatRow(id, message));
    }
    String operation = message.payload().path("op").asString("");
    Change change =
        operation.equals("t")
            ? Change.createTruncation()
            : decodeChange(key, id -> decodeEvent(id, operation, message));
    JsonNode source = message.payload().path("source");
    JsonNode lsn = source.path("lsn");
    return change.withOrigin(
        formatTable(source),
        lsn.isIntegralNumber() && lsn.canConvertToLong() ? lsn.longValue() : Change.NO_LSN);
  }

  @Override
  public boolean hasSchemas() {
    return true;
  }

  @Override
  public boolean hasTruncations() {
    return hasEnvelopes;
  }

  @Override
  public KeyDecoder getKeyDecoder() {
    return keys;
  }

  /** A flattened row may have a column {@code op} too. */
  private static boolean isEnvelope(Message message) {
    JsonNode payload = message.payload();
    return payload.path("op").isString()
        && (message.getTypeName().endsWith(".Envelope")
            || (!message.getTypeName().endsWith(".Value")
                && (payload.size() == 1
                    || payload.path("source").isObject()
                    || isImage(payload.path("after"))
                    || isImage(payload.path("before")))));
  }

  private static String formatTable(JsonNode source) {
    String table = source.path("table").asString("");
    return table.isEmpty()
        ? Change.UNKNOWN_TABLE
        : source.path("db").asString("") + "." + source.path("schema").asString("") + "." + table;
  }

  private static boolean isImage(JsonNode member) {
    return member.isObject() || member.isNull();
  }

  private Change decodeChange(byte @Nullable [] key, Function<byte[], Change> decoder)
      throws IOException {
    if (key == null) {
      return Change.WITHOUT_KEY;
    }
    try {
      return decoder.apply(keys.decodeKey(key));
    } catch (UndecodableException e) {
      return Change.createUndecodable(key, "cannot decode the key: " + e.getReason());
    }
  }

  /**
   * In its rewrite modes, {@code ExtractNewRecordState} sends a delete as the old row with {@code
   * __deleted}. With {@code add.fields}, it may also state the operation.
   */
  private Change decodeFlatRow(byte[] id, Message row) {
    JsonNode payload = row.payload();
    if (payload.isString()) {
      return decodeOutboxEvent(id, payload.stringValue());
    }
    String operation = payload.path("__op").asString("");
    boolean isDeleted =
        payload.path("__deleted").asString("").equals("true") || operation.equals("d");
    return payload.isNull() || (isDeleted && !keepsDeletedRows)
        ? Change.createChange(id, null)
        : decodeRow(id, row, operation.equals("c") || operation.equals("r"));
  }

  /** Debezium's outbox router sends JSON as a string. Its members are not a table's columns. */
  private Change decodeOutboxEvent(byte[] id, String text) {
    try {
      JsonNode event = MessageParser.readJson(text.getBytes(UTF_8), 0);
      return decodeRow(id, new Message(MissingNode.getInstance(), event), true)
          .withColumns(List.of());
    } catch (UndecodableException _) {
      return Change.createUndecodable(id, "the value holds no row");
    }
  }

  private Change decodeEvent(byte[] id, String operation, Message event) {
    return switch (operation) {
      case "d" -> Change.createChange(id, null);
      case "c", "r", "u" ->
          decodeRow(id, Unions.selectBranch(event.getField("after")), !operation.equals("u"));
      default -> Change.createUndecodable(id, "the event's op is none of c, r, u, d and t");
    };
  }

  /** Without a schema, only Debezium is known to write every column of each row. */
  private List<RowColumn> listColumns(Message row, Map<String, Message> columns) {
    List<RowColumn> rowColumns = new ArrayList<>(columns.size());
    if (hasEnvelopes || row.schema().isObject()) {
      ExpansionBudget budget = new ExpansionBudget();
      columns.forEach(
          (name, value) ->
              rowColumns.add(
                  new RowColumn(
                      name,
                      values.findSqlType(value, hasEnvelopes),
                      values.formatDefault(value, budget))));
    }
    return rowColumns;
  }

  private Change decodeRow(byte[] id, Message row, boolean isInsert) {
    if (!row.payload().isObject()) {
      return Change.createUndecodable(id, "the value holds no row");
    }
    ObjectNode document = MessageParser.JSON.createObjectNode();
    Set<String> omittedColumns = new HashSet<>();
    Map<String, Message> columns = row.listFields();
    columns.keySet().removeAll(excludedColumns);
    ExpansionBudget budget = new ExpansionBudget();
    try {
      for (var column : columns.entrySet()) {
        if (placeholder.matchesValue(column.getValue().payload())) {
          omittedColumns.add(column.getKey());
        } else {
          document.set(
              column.getKey(), values.decodeValue(column.getKey(), column.getValue(), budget));
        }
      }
      return Change.createWrite(
              id, MessageParser.JSON.writeValueAsBytes(document), omittedColumns, isInsert)
          .withColumns(listColumns(row, columns));
    } catch (UndecodableException e) {
      return Change.createUndecodable(id, e.getReason());
    } catch (JacksonException _) {
      return Change.createUndecodable(id, "the row cannot be written as JSON");
    }
  }
}
