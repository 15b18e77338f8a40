package dev.catchup.connector.mysql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.catchup.connector.mysql.table.Column;
import dev.catchup.connector.mysql.table.JsonText;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.connector.support.key.CompositeKeys;
import dev.catchup.connector.support.value.NumberForm;
import dev.catchup.connector.support.value.ValueConversion;
import dev.catchup.spi.Field;
import dev.catchup.spi.FieldType;
import dev.catchup.spi.OversizedValue;
import dev.catchup.spi.SourceSchema;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a copy's rows the names and the value forms of the source's columns.
 *
 * @param membersByColumn only the columns that differ from the source's in name or in form
 * @param keyColumns empty unless the key needs a conversion
 */
record SourceForm(Map<String, Member> membersByColumn, List<KeyColumn> keyColumns) {
  /** A column in a document. */
  record Member(String name, ValueConversion conversion) {
    /** Text that is no JSON stays a string, and so differs from the source's value. */
    String convertJson(String json) {
      if (conversion.equals(ValueConversion.IDENTITY)
          || json.equals("null")
          || json.equals(OversizedValue.MARKER)) {
        return json;
      }
      String text = JsonText.readScalar(json);
      return conversion instanceof ValueConversion.Parsing
          ? JsonText.parseValue(text).orElse(json)
          : JsonText.quoteString(convertText(conversion, text));
    }
  }

  /** {@code number} is the source's form if both columns are numeric, and print differently. */
  record KeyColumn(ValueConversion conversion, @Nullable NumberForm number) {
    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?");
    private static final KeyColumn UNCHANGED = new KeyColumn(ValueConversion.IDENTITY, null);

    String convertValue(String text) {
      return number == null || !NUMBER.matcher(text).matches()
          ? convertText(conversion, text)
          : number.formatNumber(new BigDecimal(text));
    }
  }

  /** {@code comparedNames} are the members that the view reads; {@code fields} may be empty. */
  static SourceForm chooseForm(
      TableSchema table,
      @Nullable SourceSchema source,
      Set<String> comparedNames,
      List<Field> fields) {
    Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    comparedNames.forEach(name -> spellings.put(name, name));
    Map<String, Member> members = new HashMap<>();
    for (Column column : table.listStoredColumns()) {
      String name = spellings.getOrDefault(column.name(), column.name());
      Member member =
          new Member(
              name,
              source == null
                  ? ValueConversion.IDENTITY
                  : fields.isEmpty()
                      ? MysqlConversion.chooseConversion(column, findType(source, name))
                      : chooseFieldConversion(column, source, name, fields));
      if (!member.equals(new Member(column.name(), ValueConversion.IDENTITY))) {
        members.put(column.name(), member);
      }
    }
    return new SourceForm(members, source == null ? List.of() : chooseKeyColumns(table, source));
  }

  byte[] convertKey(byte[] storedKey) {
    if (keyColumns.isEmpty()) {
      return storedKey;
    }
    List<String> values = CompositeKeys.splitKey(new String(storedKey, UTF_8), keyColumns.size());
    return CompositeKeys.joinValues(
        IntStream.range(0, values.size())
            .mapToObj(index -> keyColumns.get(index).convertValue(values.get(index)))
            .toList());
  }

  /** Returns keys of which one equals, in the table's types, that of the row for {@code key}. */
  List<String> listStoredKeys(String key) {
    List<String> values = CompositeKeys.splitKey(key, keyColumns.size());
    if (keyColumns.isEmpty() || values.size() != keyColumns.size()) {
      return List.of(key);
    }
    List<List<String>> storedForms =
        IntStream.range(0, values.size())
            .mapToObj(
                index -> keyColumns.get(index).conversion().listStoredForms(values.get(index)))
            .toList();
    return Lists.cartesianProduct(storedForms).stream()
        .map(each -> new String(CompositeKeys.joinValues(each), UTF_8))
        .toList();
  }

  byte[] convertDocument(byte[] document) {
    if (membersByColumn.isEmpty()) {
      return document;
    }
    StringJoiner members = new StringJoiner(",", "{", "}");
    JsonText.splitMembers(document)
        .forEach(
            (name, json) -> {
              Member member =
                  membersByColumn.getOrDefault(name, new Member(name, ValueConversion.IDENTITY));
              members.add(JsonText.quoteString(member.name()) + ":" + member.convertJson(json));
            });
    return members.toString().getBytes(UTF_8);
  }

  /** A declared type reads numbers, booleans and times in any form, but no other value. */
  private static ValueConversion chooseFieldConversion(
      Column column, SourceSchema source, String name, List<Field> fields) {
    for (Field field : fields) {
      ValueConversion conversion =
          field.name().equals(name)
              ? MysqlConversion.chooseConversion(column, findType(source, field.sourcePath()))
              : ValueConversion.IDENTITY;
      boolean isString = field.type() == FieldType.STRING;
      if (conversion instanceof MysqlConversion own
          ? own.form() != MysqlConversion.Form.BOOLEAN
          : conversion instanceof ValueConversion.Parsing
              ? field.type() == FieldType.JSON
              : isString && !conversion.equals(ValueConversion.IDENTITY)) {
        return conversion;
      }
    }
    return ValueConversion.IDENTITY;
  }

  private static List<KeyColumn> chooseKeyColumns(TableSchema table, SourceSchema source) {
    List<Column> columns = table.selectKeyColumns().columns();
    List<KeyColumn> keyColumns = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      String type =
          findType(
              source,
              source.keyNames().size() == columns.size()
                  ? source.keyNames().get(index)
                  : column.name());
      ValueConversion conversion = MysqlConversion.chooseConversion(column, type);
      keyColumns.add(
          new KeyColumn(
              keepsKeysDistinct(conversion, column) ? conversion : ValueConversion.IDENTITY,
              NumberForm.findForm(type)
                  .filter(number -> needsForm(column, type, number))
                  .orElse(null)));
    }
    return keyColumns.stream().allMatch(KeyColumn.UNCHANGED::equals) ? List.of() : keyColumns;
  }

  /** The keys of an unscaled numeric keep their spelling, which only the stored one can equal. */
  private static boolean needsForm(Column column, String sourceType, NumberForm sourceForm) {
    return column.kind() == Column.Kind.TEXT
        ? sourceType.equals(NumberForm.SHORTEST_TYPE)
        : !sourceType.equals(NumberForm.UNSCALED_TYPE)
            && NumberForm.findForm(column.describeStandardType())
                .filter(own -> !own.equals(sourceForm))
                .isPresent();
  }

  /** One of two rows with the same key would hide the other. */
  private static boolean keepsKeysDistinct(ValueConversion conversion, Column column) {
    return switch (conversion) {
      case ValueConversion.Padding _ ->
          column.type().startsWith("char") || !column.collation().matches(".*(0900|nopad).*|");
      case ValueConversion.LowerCase _ -> column.collation().endsWith("_ci");
      case ValueConversion.UtcOffset _, MysqlConversion _ -> true;
      default -> false;
    };
  }

  private static String convertText(ValueConversion conversion, String text) {
    return new String(conversion.convertValue(text.getBytes(UTF_8)), UTF_8);
  }

  private static String findType(SourceSchema source, String name) {
    return source.findMember(name).map(SourceSchema.Member::type).orElse("");
  }
}
