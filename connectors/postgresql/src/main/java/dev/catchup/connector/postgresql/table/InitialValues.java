package dev.catchup.connector.postgresql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Each {@link Column#initialValue} of a schema. The fingerprints of a history depend on them, so
 * they must outlive a rewrite of the table, which removes them from the catalog.
 */
public record InitialValues(Map<String, String> valuesByColumnId) {
  public static final InitialValues NONE = new InitialValues(Map.of());

  public static InitialValues collectValues(TableSchema schema) {
    Map<String, String> values = new HashMap<>();
    for (Column column : schema.columns()) {
      if (column.initialValue() != null) {
        values.put(formatColumnId(schema, column), column.initialValue());
      }
    }
    return new InitialValues(values);
  }

  public static InitialValues readValues(DataInput input) throws IOException {
    Map<String, String> values = new HashMap<>();
    for (int count = input.readInt(); count > 0; count--) {
      String columnId = input.readUTF();
      byte[] value = new byte[input.readInt()];
      input.readFully(value);
      values.put(columnId, new String(value, UTF_8));
    }
    return new InitialValues(values);
  }

  public void writeValues(DataOutput output) throws IOException {
    output.writeInt(valuesByColumnId.size());
    for (Map.Entry<String, String> entry : valuesByColumnId.entrySet()) {
      byte[] value = entry.getValue().getBytes(UTF_8);
      output.writeUTF(entry.getKey());
      output.writeInt(value.length);
      output.write(value);
    }
  }

  /** Returns the published columns, with these values where the catalog has none. */
  public TableSchema selectColumns(TableSchema schema) {
    List<Column> columns =
        schema.columns().stream().map(column -> completeColumn(schema, column)).toList();
    return schema.withColumns(columns, schema.listKeyNames(), "").selectPublishedColumns();
  }

  private Column completeColumn(TableSchema schema, Column column) {
    String value = valuesByColumnId.get(formatColumnId(schema, column));
    return value == null || column.initialValue() != null ? column : column.withInitialValue(value);
  }

  private static String formatColumnId(TableSchema schema, Column column) {
    return schema.getOid()
        + "/"
        + column.number()
        + "/"
        + column.getTextForm()
        + "/"
        + column.elementOutputFunction();
  }
}
