package dev.catchup.spi;

import java.util.List;
import java.util.Optional;

/** Supports one kind of copy store; discovered with {@link java.util.ServiceLoader}. */
public interface CopyConnector {
  /** Returns the value of {@code connector} that selects this connector. */
  String getName();

  /**
   * Reads every option that the connector supports, without contacting the store.
   *
   * @param fields the view's declared fields; empty if it holds whole documents
   * @throws InvalidOptionException if an option is missing or invalid
   */
  Copy configure(Options options, List<Field> fields);

  /** Configures a copy that must know more of its view than the fields. */
  default Copy configure(Options options, ViewDefinition view) {
    return configure(options, view.fields());
  }

  /**
   * Returns the values of a copy's {@code watermark_source} that this connector implements itself.
   * {@link #configure} receives the chosen one as its option {@code watermark_source}.
   */
  default List<String> listWatermarkSources() {
    return List.of();
  }

  /**
   * Returns whether the store keeps only the distinct strings of a field, and no nulls, as an
   * inverted index does. A view with such a copy then ignores nulls and repeated strings on both
   * sides.
   */
  default boolean storesValueSets() {
    return false;
  }

  /** Returns whether the connector writes {@link JsonNull#MARKER}. */
  default boolean distinguishesJsonNull() {
    return false;
  }

  /** Returns the rule by which the copy derives shards. It must read no secret option. */
  default Optional<ShardRule> findShardRule(Options options) {
    return Optional.empty();
  }

  default ShardStorage getShardStorage() {
    return ShardStorage.SEPARATE;
  }

  /** For a connector whose options decide how shards are stored. It must read no secret option. */
  default ShardStorage getShardStorage(Options options, ViewDefinition view) {
    return getShardStorage();
  }
}
