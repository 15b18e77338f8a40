package dev.catchup.connector.opensearch;

import dev.catchup.spi.Field;
import dev.catchup.spi.Options;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Maps a search hit to a row of the view.
 *
 * @param comparedFields empty if the view holds whole documents
 * @param storedOnlyFields the paths that need not be searchable
 */
record DocumentFormat(
    Set<String> comparedFields,
    Set<String> storedOnlyFields,
    String positionField,
    @Nullable String shardField,
    @Nullable KafkaPartitioner partitioner) {
  /** Stands for an unset position_field: OpenSearch refuses this member in a document. */
  private static final String NO_POSITION_FIELD = "_seq_no";

  private static final String VERSION_FIELD = "_version";

  static DocumentFormat parseOptions(Options options, List<Field> fields) {
    return new DocumentFormat(
        fields.stream().map(Field::name).collect(Collectors.toUnmodifiableSet()),
        Set.copyOf(options.getStringList("stored_only_fields")),
        options.findString("position_field").orElse(NO_POSITION_FIELD),
        options.findString("shard_field").orElse(null),
        KafkaPartitioner.parseOptions(options));
  }

  Document parseHit(JsonNode hit, Mapping mapping) {
    ObjectNode source = (ObjectNode) hit.required("_source");
    String id = hit.required("_id").asString();
    int sourceShard = findSourceShard(id, source);
    if (shardField != null && !comparedFields.contains(shardField)) {
      source.remove(shardField);
    }
    Set<String> ignoredPaths = mapping.findIgnoredPaths(hit);
    String unsearchableField =
        source.propertyNames().stream()
            .filter(this::isCompared)
            .filter(name -> !mapping.isSearchable(name, source.path(name), ignoredPaths))
            .findFirst()
            .orElse(null);
    if (positionField.equals(VERSION_FIELD)) {
      source.set(VERSION_FIELD, hit.required(VERSION_FIELD));
    }
    return new Document(
        hit.required("_seq_no").asLong(),
        id,
        sourceShard,
        RestClient.JSON.writeValueAsBytes(source),
        unsearchableField);
  }

  private int findSourceShard(String id, JsonNode source) {
    if (partitioner != null) {
      return partitioner.computePartition(id);
    }
    // A document without a valid shard is reported in shard 0.
    return shardField == null ? 0 : Math.max(0, source.path(shardField).asInt(0));
  }

  private boolean isCompared(String name) {
    return !name.equals(positionField)
        && (comparedFields.isEmpty() || comparedFields.contains(name));
  }
}
