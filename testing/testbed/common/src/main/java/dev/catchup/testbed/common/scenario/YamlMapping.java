package dev.catchup.testbed.common.scenario;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.Tag;

/** The fields of a YAML mapping. A field without a value counts as absent. */
final class YamlMapping {
  private final YamlValue owner;
  private final Map<String, YamlValue> keys = new LinkedHashMap<>();
  private final Map<String, YamlValue> values = new LinkedHashMap<>();

  YamlMapping(YamlValue owner) {
    this.owner = owner;
    if (!(owner.node() instanceof MappingNode mapping)) {
      throw owner.createError("expected a mapping of fields");
    }
    for (NodeTuple tuple : mapping.getValue()) {
      YamlValue key = new YamlValue(owner.fileName(), owner.fieldName(), tuple.getKeyNode());
      String name = key.asText();
      if (keys.put(name, key) != null) {
        throw key.createError("duplicate field '" + name + "'");
      }
      if (!tuple.getValueNode().getTag().equals(Tag.NULL)) {
        values.put(name, new YamlValue(owner.fileName(), name, tuple.getValueNode()));
      }
    }
  }

  void rejectFieldsOtherThan(List<String> allowedFields) {
    keys.forEach(
        (name, key) -> {
          if (!allowedFields.contains(name)) {
            throw key.createError(
                "unknown field '"
                    + name
                    + "'; expected one of: "
                    + String.join(", ", allowedFields));
          }
        });
  }

  Optional<YamlValue> findField(String name) {
    return Optional.ofNullable(values.get(name));
  }

  YamlValue getField(String name) {
    return findField(name).orElseThrow(() -> owner.createError("missing field '" + name + "'"));
  }

  int getInt(String name, int min, int max, int defaultValue) {
    return findField(name).map(value -> value.asInt(min, max)).orElse(defaultValue);
  }

  double getDouble(String name, int min, int max, double defaultValue) {
    return findField(name).map(value -> value.asDouble(min, max)).orElse(defaultValue);
  }
}
