package dev.catchup.connector.postgresql.copy;

import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.postgresql.table.ValueConversion;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Field;
import dev.catchup.spi.Positions;
import dev.catchup.spi.SourceSchema;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the columns of a copy that hold the source's data, and gives them the source's form.
 * Until the source's schema is known, or if it has none, every published column counts.
 */
final class CopySelector implements TableSchema.Selector {
  private final List<Field> fields;
  private final String positionColumn;
  private @Nullable SourceSchema source;

  /** As of the last selection. */
  private List<Column> allColumns = List.of();

  CopySelector(List<Field> fields, String positionColumn) {
    this.fields = fields;
    this.positionColumn = positionColumn;
  }

  void setSourceSchema(SourceSchema schema) {
    source = schema;
  }

  List<String> getColumnNames() {
    return allColumns.stream().map(Column::name).toList();
  }

  /** Returns whether {@code storeId} identifies the source's own table. */
  boolean isSource(String storeId) {
    return source != null && source.storeId().equals(storeId);
  }

  /**
   * Returns a source column that the copy should have by now, and lacks because it has not been
   * migrated. Its rows would match one that the source added with a default, since a missing column
   * hashes like its initial value, and would all differ in one that the source renamed.
   *
   * @param watermark empty if the copy has none
   */
  Optional<String> findMissingColumn(OptionalLong watermark) {
    if (source == null
        || !fields.isEmpty()
        || watermark.orElse(Positions.MAX) < source.position()) {
      return Optional.empty();
    }
    SourceSchema known = source;
    Set<String> ownTypes =
        allColumns.stream()
            .filter(column -> !column.isGenerated() && known.findMember(column.name()).isEmpty())
            .map(Column::type)
            .collect(Collectors.toSet());
    return source.members().stream()
        .filter(member -> !getColumnNames().contains(member.name()))
        .filter(member -> member.hasInitialValue() || ownTypes.contains(member.type()))
        .map(SourceSchema.Member::name)
        .findFirst();
  }

  @Override
  public TableSchema selectColumns(TableSchema schema) throws IOException {
    allColumns = schema.columns();
    if (!positionColumn.isEmpty() && !getColumnNames().contains(positionColumn)) {
      throw new ConfigurationMismatchException(
          "position_column is '%s', but %s has no such column"
              .formatted(positionColumn, schema.name()));
    }
    List<String> keyNames = chooseKey(schema);
    List<Column> columns =
        schema.columns().stream()
            .filter(column -> keyNames.contains(column.name()) || isCompared(column))
            .map(column -> convertColumn(column, keyNames))
            .toList();
    return schema.withColumns(
        columns, keyNames, source == null || !fields.isEmpty() ? "" : source.initialValues());
  }

  /** Returns the copy's key columns, in the order of the source's. */
  private List<String> chooseKey(TableSchema schema) throws IOException {
    List<String> keyNames = schema.listKeyNames();
    if (source == null) {
      return keyNames;
    }
    if (Set.copyOf(keyNames).equals(Set.copyOf(source.keyNames()))) {
      return source.keyNames();
    }
    // Otherwise the key's columns have been renamed, which keeps their order.
    if (keyNames.size() != source.keyNames().size()
        || (fields.isEmpty() && getColumnNames().containsAll(source.keyNames()))) {
      throw new ConfigurationMismatchException(
          ("the key of %s is %s, but the source's key is %s; make a unique index on the columns"
                  + " that hold the source's key its REPLICA IDENTITY")
              .formatted(schema.name(), keyNames, source.keyNames()));
    }
    return keyNames;
  }

  private boolean isCompared(Column column) {
    String name = column.name();
    if (name.equals(positionColumn)) {
      return true;
    }
    if (!fields.isEmpty()) {
      return fields.stream()
          .anyMatch(field -> field.name().equals(name) || field.name().startsWith(name + "."));
    }
    return source == null ? !column.isGenerated() : source.findMember(name).isPresent();
  }

  /** A declared field other than a key may come from a source column with another name. */
  private Column convertColumn(Column column, List<String> keyNames) {
    int keyIndex = keyNames.indexOf(column.name());
    if (source == null || (keyIndex < 0 && !fields.isEmpty())) {
      return column;
    }
    return source
        .findMember(keyIndex < 0 ? column.name() : source.keyNames().get(keyIndex))
        .map(member -> ValueConversion.chooseConversion(column.type(), member.type()))
        .map(column::withConversion)
        .orElse(column);
  }
}
