package dev.catchup.spi;

import java.util.List;

/**
 * What a copy connector must know of a view to refuse options that cannot work with it.
 *
 * @param fields the declared fields; empty if the view holds whole documents
 * @param hasSeveralRowsPerRecord whether the projection declares {@code rows}
 * @param sourceShardCount the value of {@code source.shards}
 * @param copyShardCount the number of shards that this copy holds
 * @param ignoredFields the paths that a view of whole documents does not compare
 */
public record ViewDefinition(
    List<Field> fields,
    boolean hasSeveralRowsPerRecord,
    int sourceShardCount,
    int copyShardCount,
    List<String> ignoredFields) {
  public ViewDefinition(
      List<Field> fields,
      boolean hasSeveralRowsPerRecord,
      int sourceShardCount,
      int copyShardCount) {
    this(fields, hasSeveralRowsPerRecord, sourceShardCount, copyShardCount, List.of());
  }

  /** Describes a copy that holds every shard. */
  public ViewDefinition(List<Field> fields, boolean hasSeveralRowsPerRecord, int sourceShardCount) {
    this(fields, hasSeveralRowsPerRecord, sourceShardCount, sourceShardCount);
  }
}
