package dev.catchup.connector.postgresql.table;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.connector.support.value.ValueConversion;
import dev.catchup.spi.OversizedValue;
import dev.catchup.spi.SourceSchema.Equality;
import org.jspecify.annotations.Nullable;

/**
 * One column of a table.
 *
 * @param number its {@code attnum}, which a rename keeps
 * @param memberName its name in a document; for a copy, that of the source's column
 * @param type as in SQL, with its modifier; for a domain, its base type
 * @param outputFunction the type's text output function
 * @param elementOutputFunction that of the elements; empty unless this is a comma-delimited array
 * @param initialValue what ADD COLUMN gave the existing rows without writing them; null for NULL
 * @param conversion turns a copy's value into the text form of the source's type
 * @param keyForm see {@link KeyForm}
 * @param equalityOperator the SQL between the column and a value, valid under any search_path
 * @param collation empty unless different strings can be equal in this column
 */
public record Column(
    int number,
    String name,
    String quotedName,
    String memberName,
    String type,
    String outputFunction,
    String elementOutputFunction,
    @Nullable String initialValue,
    boolean isGenerated,
    boolean isPublished,
    ValueConversion conversion,
    KeyForm keyForm,
    String equalityOperator,
    TypeDefinition typeDefinition,
    String collation) {
  static final String OVERSIZED_TEXT = "catchup-oversized-6f1d03b2c9a84e57";

  /** Returns this column as the copy of a column of {@code sourceType}. */
  public Column withSourceForm(String newMemberName, String sourceType) {
    return withForm(
        newMemberName,
        ValueConversion.chooseConversion(type, sourceType),
        KeyForm.chooseForm(type, sourceType));
  }

  Column withMemberName(String newMemberName) {
    return withForm(newMemberName, conversion, keyForm);
  }

  private Column withForm(String newMemberName, ValueConversion newConversion, KeyForm newKeyForm) {
    return new Column(
        number,
        name,
        quotedName,
        newMemberName,
        type,
        outputFunction,
        elementOutputFunction,
        initialValue,
        isGenerated,
        isPublished,
        newConversion,
        newKeyForm,
        equalityOperator,
        typeDefinition,
        collation);
  }

  Column withInitialValue(String value) {
    return new Column(
        number,
        name,
        quotedName,
        memberName,
        type,
        outputFunction,
        elementOutputFunction,
        value,
        isGenerated,
        isPublished,
        conversion,
        keyForm,
        equalityOperator,
        typeDefinition,
        collation);
  }

  public Equality describeEquality() {
    String family =
        switch (outputFunction) {
          case "int2out", "int4out", "int8out", "numeric_out" -> "number";
          case "textout", "varcharout", "nameout" -> "text";
          // Without a length, values keep trailing spaces, which comparisons ignore.
          case "bpcharout" -> type.contains("(") ? type : "";
          case "enum_out" -> type;
          case "uuid_out",
              "byteaout",
              "boolout",
              "oidout",
              "date_out",
              "time_out",
              "timestamp_out",
              "timestamptz_out" ->
              outputFunction;
          default -> "";
        };
    return new Equality(family, collation);
  }

  byte[] convertKeyValue(byte[] value) {
    return keyForm.convertKeyValue(this, value);
  }

  /** Returns a name that two types share if their values have the same text form. */
  String getTextForm() {
    return outputFunction.equals("varcharout") ? "textout" : outputFunction;
  }

  /** Returns a value that differs after any change which alters the member in existing rows. */
  long computeSignature() {
    return Hashing.xxh3_64()
        .hashStream()
        .putInt(number)
        .putString(getTextForm())
        .putString(elementOutputFunction)
        .putNullable(initialValue, (value, sink) -> sink.putString(value))
        .putString(conversion.toString())
        .putString(memberName)
        .getAsLong();
  }

  /** The driver would decode a {@code bytea}; it leaves every other type in its text form. */
  public String formatSelectExpression() {
    return outputFunction.equals("byteaout") ? quotedName + "::text" : quotedName;
  }

  /**
   * Like {@link #formatSelectExpression}, but selects {@link #OVERSIZED_TEXT} in place of a value
   * above the limit of a row. The server knows the length of a string without reading it.
   */
  String formatBoundedExpression() {
    String condition =
        switch (outputFunction) {
          case "textout", "varcharout" -> "octet_length(%1$s::text) > %2$d";
          case "byteaout" -> type.equals("bytea") ? "octet_length(%1$s) > %2$d / 2" : "";
          // No compression reaches this ratio.
          case "json_out", "jsonb_out" ->
              "pg_column_size(%1$s) > %2$d / 1024 AND octet_length(%1$s::text) > %2$d";
          default -> "";
        };
    return condition.isEmpty()
        ? formatSelectExpression()
        : "CASE WHEN %s THEN '%s' ELSE %s::text END"
            .formatted(
                condition.formatted(quotedName, OversizedValue.MAX_ROW_BYTE_COUNT),
                OVERSIZED_TEXT,
                quotedName);
  }

  /** Compares the column with one parameter. */
  String formatCondition() {
    // The operator would make the parameter an anonymous record, or an OID.
    boolean needsCast = outputFunction.equals("record_out") || outputFunction.startsWith("reg");
    return quotedName + " " + equalityOperator + (needsCast ? " CAST(? AS " + type + ")" : " ?");
  }

  /** Like {@link #formatCondition}, for a parameter that has the bytes of the text form. */
  String formatBytesCondition() {
    return "%s %s CAST(convert_from(?, 'SQL_ASCII') AS %s)"
        .formatted(quotedName, equalityOperator, equalityOperator.startsWith("::") ? "text" : type);
  }
}
