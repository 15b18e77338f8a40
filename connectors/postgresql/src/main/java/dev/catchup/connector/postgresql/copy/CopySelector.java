package dev.catchup.connector.postgresql.copy;

import com.google.common.collect.Maps;
import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.support.key.RecordLayout;
import dev.catchup.connector.support.value.ValueConversion;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Field;
import dev.catchup.spi.FieldType;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.FieldStorage;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
  private static final SourceSchema UNKNOWN_SCHEMA =
      new SourceSchema("", Positions.NONE, List.of(), List.of(), "");

  private final List<Field> fields;
  private final List<Field> optionalFields;
  private final String positionColumn;
  private final Set<String> ignoredFields;
  private final RecordLayout declaredLayout;
  private Map<Integer, SourceSchema> schemasByShard = Map.of();

  /** Has the members of all shards. */
  private @Nullable SourceSchema source;

  /** As of the last selection. */
  private List<Column> allColumns = List.of();

  /** The columns that are read only to identify a row. */
  private Set<String> uncomparedNames = Set.of();

  private Set<String> readMemberNames = Set.of();

  CopySelector(PostgresCopy copy) {
    fields = copy.view().fields();
    List<String> optionalNames = copy.view().optionalFieldNames();
    optionalFields = fields.stream().filter(field -> optionalNames.contains(field.name())).toList();
    positionColumn = copy.positionColumn();
    ignoredFields = Set.copyOf(copy.view().ignoredFields());
    declaredLayout = copy.layout();
  }

  RecordLayout alignLayout() throws ConfigurationMismatchException {
    return declaredLayout.alignKey(source);
  }

  /** A shard is not compared in a column that only other shards have so far. */
  ShardHasher.Form chooseForm(int shard) {
    SourceSchema schema = schemasByShard.get(shard);
    if (schema == null || source == null || !fields.isEmpty()) {
      return new ShardHasher.Form(uncomparedNames, "");
    }
    Set<String> names = listMemberNames(source);
    names.retainAll(readMemberNames);
    names.removeAll(listMemberNames(schema));
    names.addAll(uncomparedNames);
    return new ShardHasher.Form(
        names, source.initialValues().isEmpty() ? schema.initialValues() : "");
  }

  /** Returns the compared members of {@code shard}; none before its schema is known. */
  SourceSchema getSchema(int shard) {
    return omitIgnoredMembers(schemasByShard.getOrDefault(shard, UNKNOWN_SCHEMA));
  }

  void setSourceSchemas(Map<Integer, SourceSchema> newSchemas) {
    schemasByShard = newSchemas;
    source = SourceSchema.mergeSchemas(newSchemas.values());
  }

  /** Returns no field unless the source is a log, whose records need not fit the columns. */
  List<FieldStorage> describeFields(Connection connection, TableSchema schema) throws SQLException {
    return source == null || !source.isLog()
        ? List.of()
        : FieldDescriber.describeFields(
            connection, schema, omitIgnoredMembers(source), !fields.isEmpty());
  }

  List<String> getColumnNames() {
    return allColumns.stream().map(Column::name).toList();
  }

  /** Throws if {@code storeId} identifies the source's own table. */
  void checkIdentity(String storeId, TableSchema table) throws ConfigurationMismatchException {
    if (schemasByShard.values().stream()
        .flatMap(schema -> schema.storeId().lines())
        .anyMatch(storeId::equals)) {
      throw new ConfigurationMismatchException(
          "%s is the source's own table; set the copy's 'url' and 'table' to those of the copy"
              .formatted(table.name()));
    }
  }

  /**
   * How the copy's columns differ from the source's.
   *
   * @param problem see {@link ColumnCheck#findProblem}
   * @param hasPendingDdl see {@link ColumnCheck#hasPendingDdl}
   */
  record ColumnStatus(Optional<String> problem, boolean hasPendingDdl) {
    void addTo(CopyBatch.Shard shard) {
      problem.map(ShardProblem::misconfigured).ifPresent(shard::setProblem);
      if (hasPendingDdl) {
        shard.addCondition(new CopyCondition.PendingDdl());
      }
    }
  }

  ColumnStatus checkColumns(
      int shard,
      TableSchema schema,
      ColumnCatalog catalog,
      OptionalLong watermark,
      boolean replaysDdl,
      RowMapper mapper)
      throws SQLException {
    SourceSchema shardSchema = getSchema(shard);
    ColumnCheck check =
        new ColumnCheck(
            shardSchema, schema, catalog, !fields.isEmpty(), optionalFields, watermark, replaysDdl);
    Optional<String> problem =
        check
            .findProblem(mapper.getRowHasher(shard))
            .or(() -> check.findUncomparedColumn(getColumnNames()));
    if (problem.isEmpty()
        && declaredLayout.isKeyStoredId()
        && !(shardSchema.members().isEmpty() && fields.isEmpty())) {
      problem = check.findSurrogateKey(fields);
    }
    problem = problem.isPresent() ? problem : check.findFieldProblem(fields);
    return new ColumnStatus(problem.or(mapper::findMismatch), check.hasPendingDdl(fields));
  }

  static boolean holdsField(Column column, Field field) {
    return field.name().equals(column.name()) || field.name().startsWith(column.name() + ".");
  }

  @Override
  public TableSchema selectColumns(TableSchema schema) throws IOException {
    allColumns = schema.columns();
    if (source != null && source.isMultiset()) {
      return selectTableColumns(convertToMultiset(schema, source));
    }
    if (schema.isMultiset() && source != null && declaredLayout.isKeyStoredId()) {
      throw new ConfigurationMismatchException(
          schema.name()
              + " needs a primary key or REPLICA IDENTITY USING INDEX, since the source has a key");
    }
    return selectTableColumns(schema);
  }

  /** Gives the table the columns from which the source computes the hash of a row. */
  private TableSchema convertToMultiset(TableSchema schema, SourceSchema multiset)
      throws ConfigurationMismatchException {
    List<String> memberNames = multiset.keyNames().subList(0, multiset.keyNames().size() - 1);
    List<String> keyNames = new ArrayList<>();
    for (String member : memberNames) {
      schema.columns().stream()
          .filter(Column::isPublished)
          .map(Column::name)
          .filter(
              name ->
                  findMember(multiset, name)
                      .filter(found -> found.name().equals(member))
                      .isPresent())
          .findFirst()
          .ifPresent(keyNames::add);
    }
    if (keyNames.size() < memberNames.size()
        || !schema.relations().hasFullIdentity()
        || !declaredLayout.isKeyStoredId()
        || memberNames.stream().anyMatch(ignoredFields::contains)) {
      throw new ConfigurationMismatchException(
          "the source's table has no key, so whole rows are compared: %s needs the columns %s and REPLICA IDENTITY FULL, and neither key_columns nor ignored_fields may name one"
              .formatted(schema.name(), memberNames));
    }
    return schema.withColumns(schema.columns(), keyNames, schema.initialValues()).toMultiset();
  }

  private TableSchema selectTableColumns(TableSchema schema) throws IOException {
    if (!positionColumn.isEmpty() && !getColumnNames().contains(positionColumn)) {
      throw new ConfigurationMismatchException(
          "position_column is '%s', but %s has no such column"
              .formatted(positionColumn, schema.name()));
    }
    Set<String> layoutNames = declaredLayout.listMemberNames();
    for (String name : layoutNames) {
      if (!getColumnNames().contains(name)) {
        throw new ConfigurationMismatchException(
            "key_columns, shard_column or filter reads '%s', but %s has no such column"
                .formatted(name, schema.name()));
      }
    }
    List<String> keyNames =
        declaredLayout.isKeyStoredId() ? chooseKey(schema) : schema.listKeyNames();
    List<String> sourceKeyNames =
        declaredLayout.isKeyStoredId()
            ? keyNames
            : declaredLayout.hasTemplate() ? List.of() : alignLayout().getKeyNames();
    List<Column> readColumns =
        schema.columns().stream()
            .filter(
                column ->
                    keyNames.contains(column.name())
                        || layoutNames.contains(column.name())
                        || isCompared(column))
            .toList();
    // The key of a log's record need not be a member of its value.
    boolean isKeyCompared = declaredLayout.isKeyStoredId() && (source == null || !source.isLog());
    uncomparedNames =
        readColumns.stream()
            .filter(
                column ->
                    !isCompared(column) && !(isKeyCompared && keyNames.contains(column.name())))
            .map(Column::name)
            .collect(Collectors.toUnmodifiableSet());
    List<Column> columns =
        readColumns.stream().map(column -> convertColumn(column, sourceKeyNames)).toList();
    readMemberNames = columns.stream().map(Column::memberName).collect(Collectors.toSet());
    return schema.withColumns(
        columns, keyNames, source == null || !fields.isEmpty() ? "" : source.initialValues());
  }

  private static Set<String> listMemberNames(SourceSchema schema) {
    return schema.members().stream()
        .map(SourceSchema.Member::name)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private SourceSchema omitIgnoredMembers(SourceSchema schema) {
    return new SourceSchema(
        schema.storeId(),
        schema.position(),
        schema.members().stream().filter(member -> !ignoredFields.contains(member.name())).toList(),
        schema.keyNames(),
        schema.initialValues(),
        Maps.filterKeys(schema.omittedExpressions(), name -> !ignoredFields.contains(name)));
  }

  /** Returns the copy's key columns, in the order of the source's. */
  private List<String> chooseKey(TableSchema schema) throws IOException {
    List<String> keyNames = schema.listKeyNames();
    if (source == null || source.isLog() || source.isMultiset()) {
      return keyNames;
    }
    Map<String, String> columnsByMember = new HashMap<>();
    for (String name : keyNames) {
      columnsByMember.put(
          findMember(source, name).map(SourceSchema.Member::name).orElse(name), name);
    }
    if (columnsByMember.keySet().equals(Set.copyOf(source.keyNames()))) {
      return source.keyNames().stream().map(columnsByMember::get).toList();
    }
    List<String> sourceKeyNames = source.keyNames();
    // Otherwise the key's columns have been renamed, which keeps their order.
    if (keyNames.size() != source.keyNames().size()
        || (getColumnNames().containsAll(source.keyNames())
            && fields.stream()
                .noneMatch(
                    field ->
                        keyNames.contains(field.name())
                            || (sourceKeyNames.contains(field.name())
                                && !field.sourcePath().equals(field.name()))))) {
      throw new ConfigurationMismatchException(
          "the key of %s is %s, but the source's key is %s; set key_columns to the columns that hold the source's key"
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
      return fields.stream().anyMatch(field -> holdsField(column, field));
    }
    if (source == null) {
      return !column.isGenerated() && !declaredLayout.findShardMember().equals(Optional.of(name));
    }
    return findMember(source, name).isPresent();
  }

  /** A declared field other than a key may come from a source column with another name. */
  private Column convertColumn(Column column, List<String> keyNames) {
    int keyIndex = keyNames.indexOf(column.name());
    if (source == null) {
      return column;
    } else if (keyIndex < 0 && !fields.isEmpty()) {
      return convertField(column, source);
    }
    boolean isNamedKey = keyIndex >= 0 && !source.isLog();
    return findMember(source, isNamedKey ? source.keyNames().get(keyIndex) : column.name())
        .map(
            member ->
                column.withSourceForm(
                    fields.isEmpty()
                            && member.name().equalsIgnoreCase(column.name())
                            && !declaredLayout.listMemberNames().contains(column.name())
                        ? member.name()
                        : column.name(),
                    member.type()))
        .orElse(column);
  }

  /** A declared type compares all other values whatever their form, but not padded strings. */
  private Column convertField(Column column, SourceSchema schema) {
    return fields.stream()
        .filter(field -> field.name().equals(column.name()) && field.type() == FieldType.STRING)
        .flatMap(field -> schema.findMember(field.sourcePath()).stream())
        .map(member -> column.withSourceForm(column.name(), member.type()))
        .filter(converted -> converted.conversion() instanceof ValueConversion.Padding)
        .findFirst()
        .orElse(column);
  }

  /** A sink that does not quote identifiers writes a member to the column in lower case. */
  private Optional<SourceSchema.Member> findMember(SourceSchema schema, String columnName) {
    return schema
        .findMember(columnName)
        .or(
            () ->
                schema.members().stream()
                    .filter(member -> member.name().toLowerCase(Locale.ROOT).equals(columnName))
                    .filter(member -> !getColumnNames().contains(member.name()))
                    .findFirst());
  }
}
