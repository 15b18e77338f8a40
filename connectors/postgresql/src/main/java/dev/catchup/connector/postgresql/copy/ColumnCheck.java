package dev.catchup.connector.postgresql.copy;

import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.JsonEncoder;
import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.support.value.TypeFamily;
import dev.catchup.spi.Field;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.SourceSchema.Member;
import dev.catchup.spi.SourceSchema.Presence;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds a difference between the source's columns and the copy's under which intact rows could
 * differ, or damaged ones match.
 *
 * @param copy the compared columns
 * @param hasFields whether the view lists its fields, whose names need not be the source's
 * @param watermark empty if the copy has none
 * @param replaysDdl whether the copy is a physical standby
 */
record ColumnCheck(
    SourceSchema source,
    TableSchema copy,
    ColumnCatalog catalog,
    boolean hasFields,
    List<Field> optionalFields,
    OptionalLong watermark,
    boolean replaysDdl) {
  private static final Pattern FUNCTION_SCHEMA = Pattern.compile("\\b[a-z_]\\w*\\.(?=\\w+\\()");
  private static final Pattern TEXT_CAST =
      Pattern.compile(
          "(?<![\\w\"])\\((\\w+|\"[^\"]+\")\\)::text\\b(?!\\[)|(')::(?:text|character varying)\\b(?!\\[)");

  /** Returns the cause and the remedy. */
  Optional<String> findProblem(RowHasher.JsonRowHasher hasher) throws SQLException {
    for (Member member : source.members()) {
      Column column = findColumn(member).orElse(null);
      if (member.presence() == Presence.REMOVED
          && (!hasFields || (column != null && !mayHoldRenamedColumn(column, member)))) {
        return describeProblem(
            member,
            "cannot be compared in the column '"
                + member.name()
                + "', which the source's latest events lack",
            "");
      }
      if (column == null && !hasFields && isRequired(member)) {
        return describeProblem(
            member, "lacks the source's column '" + member.name() + "'", "add or rename it, or ");
      }
      if (column != null
          && member.presence() == Presence.ADDED
          && (hasOwnInitialValue(column, hasher) || catalog.hasComputedDefault(column.number()))) {
        return describeProblem(
            member,
            "gave its existing rows a value in the added column '"
                + member.name()
                + "' that the source does not state",
            "");
      }
      if (column != null
          && !hasFields
          && !column.type().equals(member.type())
          && !TypeFamily.classifyType(column.type())
              .canHoldValuesOf(TypeFamily.classifyType(member.type()))) {
        String encoding =
            source.isLog()
                ? "set decode_logical_types to false if it holds the converter's encoding, or "
                : "change it, or ";
        return describeProblem(
            member,
            "has the type %s in the column '%s', but the source has %s"
                .formatted(column.type(), column.name(), member.type()),
            encoding);
      }
    }
    return Optional.empty();
  }

  /**
   * The source's feed omits its generated columns unless they are published. Such a column is right
   * only if the copy generates it in the same way. {@code columnNames} are all that the copy has.
   */
  Optional<String> findUncomparedColumn(List<String> columnNames) {
    return streamOtherExpressionNames()
        .filter(name -> !hasFields && !replaysDdl && columnNames.contains(name))
        .findFirst()
        .map(
            name ->
                ("%s cannot be compared in the column '%s', which the source generates and its publication omits; give it the source's expression,"
                        + " give catchup a publication of its own with publish_generated_columns = stored (PostgreSQL 18), or list it in ignored_fields")
                    .formatted(copy.name(), name));
  }

  /** Returns whether the copy is behind DDL that gave the source a column or an expression. */
  boolean hasPendingDdl(List<Field> fields) {
    if (source.isLog() || watermark.orElse(Positions.MAX) >= source.position()) {
      return false;
    }
    return hasFields
        ? fields.stream().anyMatch(this::lacksField)
        : source.members().stream().anyMatch(member -> findColumn(member).isEmpty())
            || (replaysDdl && streamOtherExpressionNames().findAny().isPresent());
  }

  /** Lists the generated columns that documents lack, and the copy does not generate alike. */
  private Stream<String> streamOtherExpressionNames() {
    return source.omittedExpressions().entrySet().stream()
        .filter(
            entry ->
                !normalizeExpression(entry.getValue())
                    .equals(
                        normalizeExpression(copy.expressions().getOrDefault(entry.getKey(), ""))))
        .map(Map.Entry::getKey);
  }

  private Optional<Column> findColumn(Member member) {
    return copy.columns().stream()
        .filter(column -> column.memberName().equals(member.name()))
        .findFirst();
  }

  private boolean lacksField(Field field) {
    return copy.columns().stream().noneMatch(column -> CopySelector.holdsField(column, field));
  }

  /** The server casts each varchar to text, and names a function's schema by its search_path. */
  private static String normalizeExpression(String expression) {
    return TEXT_CAST.matcher(FUNCTION_SCHEMA.matcher(expression).replaceAll("")).replaceAll("$1$2");
  }

  /**
   * A key that the copy numbers itself names no record, although it may agree for some time. If the
   * source states no columns, the sign of one is another unique column that nothing compares.
   */
  Optional<String> findSurrogateKey(List<Field> fields) throws SQLException {
    for (Column column : replaysDdl ? List.<Column>of() : copy.listKeyColumns()) {
      if (source.members().stream().noneMatch(each -> each.name().equalsIgnoreCase(column.name()))
          && fields.stream().noneMatch(field -> CopySelector.holdsField(column, field))
          && !source.keyNames().contains(column.memberName())
          && catalog.hasComputedDefault(column.number())
          && (!source.members().isEmpty()
              || catalog.hasOtherUniqueColumn(
                  copy.columns().stream().map(Column::number).toList()))) {
        return Optional.of(
            "%s generates its key column '%s', which the source does not state; set key_columns to the columns that hold the source's key"
                .formatted(copy.name(), column.name()));
      }
    }
    return Optional.empty();
  }

  /** A field without a column would differ in every row that has a value. */
  Optional<String> findFieldProblem(List<Field> fields) throws SQLException {
    for (Field field : fields) {
      if (lacksField(field) && !mayAwaitColumn()) {
        return Optional.of(
            "%s has no column for the view's field '%s'; add it, or remove the field"
                .formatted(copy.name(), field.name()));
      }
    }
    return Optional.empty();
  }

  /**
   * The source agent checks that a field reads both names of a renamed column, but takes two
   * optional fields for a dropped column and an added one.
   */
  private boolean mayHoldRenamedColumn(Column column, Member member) {
    return !member.alternativeNames().isEmpty()
        && optionalFields.stream().noneMatch(field -> CopySelector.holdsField(column, field));
  }

  /** A sink may add a log's column with the first value; until then it hashes like NULL. */
  private boolean isRequired(Member member) throws SQLException {
    return source.isLog()
        ? member.hasInitialValue() || member.presence() == Presence.ALWAYS
        : !mayAwaitColumn();
  }

  /**
   * Returns whether the copy may be behind the source's ADD COLUMN. A subscriber that has dropped a
   * column stops at the next write, and so may stay behind any later one.
   */
  private boolean mayAwaitColumn() throws SQLException {
    return watermark.orElse(Positions.MAX) < source.position()
        && (replaysDdl || !catalog.hasDroppedColumn());
  }

  /** The hash omits a member that has the source's initial value. */
  private boolean hasOwnInitialValue(Column column, RowHasher.JsonRowHasher hasher) {
    if (column.initialValue() == null || hasFields) {
      return column.initialValue() != null;
    }
    Row initialRow = new Row(copy.withColumns(List.of(column), List.of(), source.initialValues()));
    byte[] document = new JsonEncoder().encodeRow(initialRow);
    return !hasher.hashFields(document, 0, document.length).hashesByName().isEmpty();
  }

  private Optional<String> describeProblem(Member member, String cause, String remedy) {
    return Optional.of(
        "%s %s; %s%s".formatted(copy.name(), cause, remedy, getExclusionRemedy(member)));
  }

  private String getExclusionRemedy(Member member) {
    if (!member.alternativeNames().isEmpty()) {
      // Excluding one name of a renamed column would remove the value from the events that have it.
      return ("after a rename, list the view's fields and read both names with the expression"
              + " \"%s\"; only after a drop, list the dropped column in the source's excluded_columns")
          .formatted(SourceSchema.formatRenameExpression(member.name(), member.alternativeNames()));
    }
    return source.isLog()
        ? "list it in the source's excluded_columns, or list the view's fields"
        : "list the view's fields";
  }
}
