package dev.catchup.spi;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The {@code options} mapping of one connector in the configuration file.
 *
 * <p>Every getter throws {@link InvalidOptionException} for a value of the wrong type. An option
 * that the connector never reads is rejected as unknown.
 */
public interface Options {
  Optional<String> findString(String name);

  Optional<Long> findLong(String name);

  Optional<Boolean> findBoolean(String name);

  Optional<Duration> findDuration(String name);

  /** Resolves a relative path against the directory of the configuration file. */
  Optional<Path> findPath(String name);

  /** Returns an empty list if the option is absent. */
  List<String> getStringList(String name);

  /** Returns an empty map if the option is absent. */
  Map<String, String> getStringMap(String name);

  default String getString(String name) {
    return findString(name).orElseThrow(() -> createMissingOptionException(name));
  }

  default Path getPath(String name) {
    return findPath(name).orElseThrow(() -> createMissingOptionException(name));
  }

  private static InvalidOptionException createMissingOptionException(String name) {
    return new InvalidOptionException(name, "option '" + name + "' is required");
  }
}
