package dev.catchup.spi;

import java.util.Optional;
import java.util.Set;

/** Supports one kind of source store; discovered with {@link java.util.ServiceLoader}. */
public interface SourceConnector {
  /** Returns the value of {@code connector} that selects this connector. */
  String getName();

  /**
   * Reads every option that the connector supports, without contacting the store.
   *
   * @throws InvalidOptionException if an option is missing or invalid
   */
  Source configure(Options options);

  /**
   * Configures a source that can compare {@code source.shards} with the shards of its store. Agents
   * keep a shard's state when the count changes, unless its history ID changes too.
   */
  default Source configure(Options options, int shardCount) {
    return configure(options);
  }

  /**
   * Configures one entry of {@code source.servers}, which has {@code shards}. Each server gets its
   * own readers, with their own names and threads.
   *
   * @return empty if the connector finds the servers of its store itself
   */
  default Optional<Source> configureServer(Options options, Set<Integer> shards) {
    return Optional.empty();
  }

  /** Returns whether the positions of all shards of one server are those of one log. */
  default boolean hasOneLogPerServer() {
    return false;
  }

  /**
   * Names the options that cannot change what a reader delivers within one history, such as a
   * password. Agents keep their state when only these change.
   */
  default Set<String> listAccessOptionNames() {
    return Set.of();
  }

  /**
   * Returns whether an entry can affect other shards, so that an agent must follow all or none. It
   * must read no secret option, because copy agents need the answer too.
   */
  default boolean hasCrossShardEntries(Options options) {
    return false;
  }

  /**
   * Returns whether the connector writes {@link JsonNull#MARKER}. It must read no secret option.
   */
  default boolean distinguishesJsonNull(Options options) {
    return false;
  }
}
