package dev.catchup.config;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The entries of a mapping, in the order of the file. A key whose value is null is absent. */
record YamlMapping(YamlNode node, Map<String, YamlNode> entries) {
  Optional<YamlNode> findValue(String key) {
    return Optional.ofNullable(entries.get(key)).filter(value -> !value.isNull());
  }

  YamlNode getValue(String key) {
    return findValue(key)
        .orElseThrow(() -> createError(key, "a value for '" + key + "' is required"));
  }

  <T> Optional<T> findScalar(String key, Function<String, T> parser) {
    return findValue(key).map(value -> value.parseScalar(parser));
  }

  List<YamlNode> getListOrEmpty(String key) {
    return findValue(key).map(YamlNode::asList).orElse(List.of());
  }

  YamlMapping getMappingOrEmpty(String key) {
    return findValue(key).map(YamlNode::asMapping).orElse(new YamlMapping(node, Map.of()));
  }

  /** Locates the error at {@code key}, or at the mapping if it lacks that key. */
  ConfigException createError(String key, String cause) {
    return entries.getOrDefault(key, node).createError(cause);
  }

  void rejectUnknownKeys(Collection<String> knownKeys) {
    for (String key : entries.keySet()) {
      if (!knownKeys.contains(key)) {
        throw createError(key, Suggestions.describeUnknownName("key", key, knownKeys));
      }
    }
  }
}
