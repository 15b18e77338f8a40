package dev.catchup.connector.postgresql.hash;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.support.value.NumberForm;
import dev.catchup.spi.verify.RowHashReader;
import dev.catchup.spi.verify.TableLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Selects the key and a hash of each row in the binary format of COPY. The server hashes what it
 * can hash exactly, and sends the other values. See journal/verify.md.
 */
final class RowHashQuery {
  private static final String INTEGER = "integer";
  private static final String TEXT = "text";
  private static final String NUMERIC = "numeric_out";
  private static final String KEY_SUFFIX = " key";
  private static final String PADDED = "padded";
  private static final String PADDED_ARRAY = "padded[]";
  private static final String UUID_FORM = "uuid_out";

  /** The server's hash functions give different values of these types the same hash. */
  private static final Set<String> SENT_FORMS =
      Set.of(
          "boolout",
          "date_out",
          "time_out",
          "timestamp_out",
          "timestamptz_out",
          "interval_out",
          "float4out",
          "float8out",
          NUMERIC);

  private final TableLayout layout;

  private final String copyPrefix;

  RowHashQuery(TableLayout layout, long seed) {
    this.layout = layout;
    List<String> fields = new ArrayList<>();
    layout.keyNames().forEach(name -> fields.add(formatKeyField(name)));
    StringJoiner hashes = new StringJoiner(" # ", "(", ")");
    SplittableRandom seeds = new SplittableRandom(seed);
    hashes.setEmptyValue("0::int8");
    for (String name : layout.formsByColumn().keySet()) {
      if (layout.keyNames().contains(name)) {
        continue;
      }
      if (!layout.keyNames().isEmpty() && SENT_FORMS.contains(getForm(name))) {
        fields.add(formatValue(name));
      } else {
        hashes.add(formatHash(name, seeds));
      }
    }
    fields.add(hashes.toString());
    StringJoiner arrays = new StringJoiner(", ");
    StringJoiner columns = new StringJoiner(", ");
    for (int index = 0; index < fields.size(); index++) {
      arrays.add("array_agg(f" + index + ")");
      columns.add(fields.get(index) + " AS f" + index);
    }
    copyPrefix = "COPY (SELECT " + arrays + " FROM (SELECT " + columns + " FROM ";
  }

  /**
   * The server hashes text in its own {@code encoding}. A key's text depends on its scale or width.
   */
  static String describeForm(Column column, boolean isKey, String encoding) {
    String function = column.outputFunction();
    boolean isPadded = column.type().startsWith("character(");
    if (isKey && (function.equals(NUMERIC) || isPadded)) {
      return column.type() + KEY_SUFFIX + (isPadded ? " " + encoding : "");
    }
    if (isPadded) {
      return (column.type().endsWith("[]") ? PADDED_ARRAY : PADDED) + " " + encoding;
    }
    return switch (function) {
      case "int2out", "int4out", "int8out" -> INTEGER;
      case "textout", "varcharout" -> TEXT + " " + encoding;
      default ->
          function.equals(UUID_FORM) || SENT_FORMS.contains(function)
              ? function
              : String.join(" ", function, column.elementOutputFunction(), encoding);
    };
  }

  static boolean isUnscaledKey(TableLayout layout, int keyIndex) {
    return (NumberForm.UNSCALED_TYPE + KEY_SUFFIX)
        .equals(layout.formsByColumn().get(layout.keyNames().get(keyIndex)));
  }

  /** Selects the rows with the keys of {@code keyHandles}. */
  String formatKeyCondition(List<byte[]> keyHandles) throws IOException {
    StringJoiner keys = new StringJoiner(", ", formatKeyColumns() + " IN (", ")");
    for (byte[] handle : keyHandles) {
      keys.add(formatKeyLiterals(handle));
    }
    return keys.toString();
  }

  /** Selects the rows of {@code range} that a lookup of their key does not find. */
  String formatUnindexedClause(BlockRange range) {
    // The aggregate keeps the planner from finding the row by its ctid.
    return "%s AND t.ctid <> ALL (coalesce((SELECT array_agg(i.ctid) FROM ONLY %s i WHERE (%s) = %s), '{}')) LIMIT 1"
        .formatted(
            range.formatFromClause(),
            range.relation(),
            layout.keyNames().stream()
                .map(name -> "i" + quoteColumn(name).substring(1))
                .collect(Collectors.joining(", ")),
            formatKeyColumns());
  }

  /** Selects the rows that follow {@code lastHandle} in the order of the key. */
  String formatPageClause(byte @Nullable [] lastHandle, long rowCount) throws IOException {
    return (lastHandle == null
            ? ""
            : " WHERE " + formatKeyColumns() + " > " + formatKeyLiterals(lastHandle))
        + " ORDER BY "
        + joinKeyColumns()
        + " LIMIT "
        + rowCount;
  }

  /**
   * {@code fromClause} gives the table the alias {@code t}. The result is one array for each field,
   * since the driver takes longer for a row than all that follows.
   */
  void readRows(Connection connection, String fromClause, RowHashReader.RowConsumer consumer)
      throws SQLException, IOException {
    Database.checkInterrupt();
    CopyOut output =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut(copyPrefix + fromClause + ") fields) TO STDOUT (FORMAT binary)");
    byte[] message = requireNonNull(output.readFromCopy());
    while (output.isActive()) {
      output.readFromCopy();
    }
    // Without a key, the hash is the only field.
    new FieldArrays(message, Math.max(1, layout.keyNames().size())).deliverRows(consumer);
  }

  /** Returns the text of each key column. */
  static List<String> decodeKey(TableLayout layout, byte[] keyHandle) throws IOException {
    ByteBuffer fields = ByteBuffer.wrap(keyHandle);
    List<String> values = new ArrayList<>();
    for (String name : layout.keyNames()) {
      int length = fields.getInt();
      if (length < 0) {
        throw new IOException("a row has NULL in its key column " + name);
      }
      ByteBuffer value = fields.slice(fields.position(), length);
      fields.position(fields.position() + length);
      values.add(
          switch (requireNonNull(layout.formsByColumn().get(name))) {
            case INTEGER -> Long.toString(value.getLong());
            case UUID_FORM -> new UUID(value.getLong(), value.getLong()).toString();
            default -> UTF_8.newDecoder().decode(value).toString();
          });
    }
    return values;
  }

  private String formatKeyField(String name) {
    String column = quoteColumn(name);
    if (getForm(name).equals(INTEGER)) {
      return column + "::int8";
    }
    // concat calls the output function, as the feed does. A cast to text may not.
    return getForm(name).equals(UUID_FORM) || isText(name) ? column : "concat(" + column + ")";
  }

  /** Each column has its own seeds, so equal values in two columns do not cancel. */
  private String formatHash(String name, SplittableRandom seeds) {
    String column = formatValue(name);
    String valueSeed = "'" + seeds.nextLong() + "'::int8";
    String hash =
        switch (getForm(name)) {
          // hashint8extended folds its argument to 32 bits, but uses all 64 of its seed.
          case INTEGER -> "hashint4extended(0, " + column + " # " + valueSeed + ")";
          case UUID_FORM -> "uuid_hash_extended(" + column + ", " + valueSeed + ")";
          default ->
              isText(name)
                  ? "hashtextextended(%s COLLATE \"C\", %s)".formatted(column, valueSeed)
                  : "CASE num_nulls(%1$s) WHEN 0 THEN hashtextextended(concat(%1$s) COLLATE \"C\", %2$s) END"
                      .formatted(column, valueSeed);
        };
    return "coalesce(" + hash + ", '" + seeds.nextLong() + "'::int8)";
  }

  /** Equal values may have different scales, or different padding. */
  private String formatValue(String name) {
    String column = quoteColumn(name);
    String form = getForm(name);
    if (form.startsWith(PADDED)) {
      return column + (form.startsWith(PADDED_ARRAY) ? "::text[]" : "::text");
    }
    if (form.startsWith("array_out " + NUMERIC)) {
      return "regexp_replace(%s::text, '[.]0+(?=[,}])|([.][0-9]*[1-9])0+(?=[,}])', E'\\\\1', 'g')"
          .formatted(column);
    }
    return form.equals(NUMERIC) ? "trim_scale(" + column + ")" : column;
  }

  private String formatKeyColumns() {
    return "(" + joinKeyColumns() + ")";
  }

  private String joinKeyColumns() {
    return layout.keyNames().stream()
        .map(RowHashQuery::quoteColumn)
        .collect(Collectors.joining(", "));
  }

  /** A number is not quoted, since it may exceed the other table's type. */
  private String formatKeyLiterals(byte[] keyHandle) throws IOException {
    List<String> values = decodeKey(layout, keyHandle);
    StringJoiner literals = new StringJoiner(", ", "(", ")");
    for (int index = 0; index < values.size(); index++) {
      String value = values.get(index);
      literals.add(
          getForm(layout.keyNames().get(index)).equals(INTEGER)
              ? value
              : "E'" + value.replace("\\", "\\\\").replace("'", "''") + "'");
    }
    return literals.toString();
  }

  private boolean isText(String name) {
    return getForm(name).startsWith(TEXT + " ");
  }

  private String getForm(String name) {
    return requireNonNull(layout.formsByColumn().get(name));
  }

  private static String quoteColumn(String name) {
    return "t.\"" + name.replace("\"", "\"\"") + '"';
  }
}
