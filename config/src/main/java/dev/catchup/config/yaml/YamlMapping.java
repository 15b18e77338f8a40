package dev.catchup.config.yaml;

import dev.catchup.config.ConfigException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The entries of a mapping, in the order of the file. A key whose value is null is absent. */
public record YamlMapping(YamlNode node, Map<String, YamlNode> entries) {
  public Optional<YamlNode> findValue(String key) {
    return Optional.ofNullable(entries.get(key)).filter(value -> !value.isNull());
  }

  public YamlNode getValue(String key) {
    return findValue(key)
        .orElseThrow(() -> createError(key, "a value for '" + key + "' is required"));
  }

  public <T> Optional<T> findScalar(String key, Function<String, T> parser) {
    return findValue(key).map(value -> value.parseScalar(parser));
  }

  public List<YamlNode> getListOrEmpty(String key) {
    return findValue(key).map(YamlNode::asList).orElse(List.of());
  }

  public YamlMapping getMappingOrEmpty(String key) {
    return findValue(key).map(YamlNode::asMapping).orElse(new YamlMapping(node, Map.of()));
  }

  /** Locates the error at {@code key}, or at the mapping if it lacks that key. */
  public ConfigException createError(String key, String cause) {
    return entries.getOrDefault(key, node).createError(cause);
  }

  public void rejectUnknownKeys(Collection<String> knownKeys) {
    for (String key : entries.keySet()) {
      if (!knownKeys.contains(key)) {
        throw createError(key, Suggestions.describeUnknownName("key", key, knownKeys));
      }
    }
  }
}
