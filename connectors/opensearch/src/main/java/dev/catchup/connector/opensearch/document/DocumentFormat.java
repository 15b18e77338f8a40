package dev.catchup.connector.opensearch.document;

import dev.catchup.connector.support.key.RecordLayout;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Field;
import dev.catchup.spi.Options;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.ViewDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The options that map a document to a row of the view. Each field is a dotted path.
 *
 * @param comparedFields empty if the view holds whole documents
 * @param storedOnlyFields the paths that need not be searchable
 * @param shardFunction derives the source shard from a document's key
 * @param defaultShard the source shard of a document that states none
 * @param lowestShard the lowest source shard of the reader
 */
public record DocumentFormat(
    List<Field> comparedFields,
    Set<String> storedOnlyFields,
    String positionField,
    @Nullable String routingField,
    RecordLayout layout,
    @Nullable ToIntFunction<String> shardFunction,
    int defaultShard,
    int sourceShardCount,
    int lowestShard) {
  static final String ID_FIELD = "_id";
  static final String ROUTING_FIELD = "_routing";
  static final String VERSION_FIELD = "_version";

  /** Stands for an unset position_field: OpenSearch refuses this member in a document. */
  private static final String NO_POSITION_FIELD = "_seq_no";

  private static final Set<String> METADATA_FIELDS =
      Set.of(ID_FIELD, ROUTING_FIELD, VERSION_FIELD, NO_POSITION_FIELD);

  public static DocumentFormat parseOptions(
      Options options, ViewDefinition view, @Nullable ToIntFunction<String> shardFunction) {
    return new DocumentFormat(
        List.copyOf(view.fields()),
        Stream.concat(
                options.getStringList("stored_only_fields").stream(), view.ignoredFields().stream())
            .collect(Collectors.toUnmodifiableSet()),
        options.findString("position_field").orElse(NO_POSITION_FIELD),
        options.findString("routing_field").orElse(null),
        parseLayout(options),
        shardFunction,
        0,
        view.sourceShardCount(),
        0);
  }

  public static RecordLayout parseLayout(Options options) {
    return new RecordLayout(options, "field");
  }

  public boolean hasSourceShards() {
    return layout.hasShards() || shardFunction != null;
  }

  /** Returns the format for a reader of {@code sourceShards}. */
  public DocumentFormat bindToSource(Set<Integer> sourceShards, @Nullable SourceSchema schema)
      throws ConfigurationMismatchException {
    return new DocumentFormat(
        comparedFields,
        storedOnlyFields,
        positionField,
        routingField,
        layout.alignKey(schema),
        shardFunction,
        hasSourceShards() ? 0 : Collections.min(sourceShards),
        sourceShardCount,
        Collections.min(sourceShards));
  }

  /** Returns the members of {@code _source} that the options name. */
  List<String> listOptionFields() {
    return Stream.concat(
            Stream.ofNullable(routingField),
            Stream.concat(Stream.of(positionField), layout.listMemberNames().stream()))
        .filter(name -> !METADATA_FIELDS.contains(name))
        .toList();
  }

  /**
   * Returns why no document may match, if the source's documents can have a member that is removed.
   */
  public Optional<String> describeRemovedMember() {
    return layout
        .findShardMember()
        .filter(name -> comparedFields.isEmpty() && !storedOnlyFields.contains(name))
        .map(
            name ->
                "no document has ever matched, and the index's are compared without their shard_field '%s'; if the source's documents have that member too, list it in the view's ignored_fields, and otherwise run check-config --sample"
                    .formatted(name));
  }

  boolean isDeclared(String path) {
    return comparedFields.stream().anyMatch(field -> field.name().equals(path));
  }

  boolean isStoredOnly(String path) {
    return storedOnlyFields.stream().anyMatch(name -> MemberPaths.isWithin(path, name));
  }

  /** Returns the declared field that holds {@code path}, if a search must find its values. */
  Optional<String> findSearchedField(String path) {
    if (isStoredOnly(path)) {
      return Optional.empty();
    }
    return comparedFields.isEmpty()
        ? Optional.of(path)
        : comparedFields.stream()
            .map(Field::name)
            .filter(name -> MemberPaths.isWithin(path, name))
            .findFirst();
  }
}
