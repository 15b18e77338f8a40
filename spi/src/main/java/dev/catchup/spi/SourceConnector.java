package dev.catchup.spi;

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

  /** Configures a source that can compare {@code source.shards} with the shards of its store. */
  default Source configure(Options options, int shardCount) {
    return configure(options);
  }
}
