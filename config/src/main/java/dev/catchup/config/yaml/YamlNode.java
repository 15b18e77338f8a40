package dev.catchup.config.yaml;

import dev.catchup.config.ConfigException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/**
 * One value of the file. A conversion that fails throws a {@link ConfigException} with its
 * location.
 *
 * @param keyPath the keys that lead to the value, such as {@code agents[2].address}
 * @param lineNumber the line of the value's key, or of the value itself in a list
 */
public record YamlNode(Path file, String keyPath, int lineNumber, Node node, InventoryScope scope) {
  public YamlNode withScope(InventoryScope newScope) {
    return new YamlNode(file, keyPath, lineNumber, node, newScope);
  }

  public ConfigException createError(String cause) {
    return new ConfigException(file, lineNumber, formatCause(cause));
  }

  public String formatCause(String cause) {
    return keyPath.isEmpty() ? cause : keyPath + ": " + cause;
  }

  boolean isNull() {
    return node.getTag().equals(Tag.NULL);
  }

  public boolean isList() {
    return node instanceof SequenceNode;
  }

  public boolean isMapping() {
    return node instanceof MappingNode;
  }

  /** Returns a scalar as it is written, so {@code 1.10} and {@code no} keep their spelling. */
  public String asString() {
    if (node instanceof ScalarNode scalar && !isNull()) {
      return scope.resolveReferences(scalar.getValue(), this);
    }
    throw createTypeError("a single value");
  }

  /** Converts a scalar with a {@code parser} that throws {@link IllegalArgumentException}. */
  public <T> T parseScalar(Function<String, T> parser) {
    String text = asString();
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  public Path asPath() {
    return parseScalar(this::resolvePath);
  }

  /** Resolves {@code path} against the directory of the file. */
  public Path resolvePath(String path) {
    if (path.isBlank()) {
      throw new IllegalArgumentException("expected a path, but found an empty string");
    }
    return file.toAbsolutePath().resolveSibling(path).normalize();
  }

  /** Repeats each element that has {@code for_each}; see {@link InventoryScope}. */
  public List<YamlNode> asList() {
    if (!(node instanceof SequenceNode sequence)) {
      throw createTypeError("a list");
    }
    List<YamlNode> elements = new ArrayList<>();
    int index = 0;
    for (Node element : sequence.getValue()) {
      elements.addAll(createChild(keyPath + "[" + index++ + "]", element, element).repeatElement());
    }
    return elements;
  }

  /** Treats a value that is not a list as a list of one element. */
  public List<YamlNode> asListOrElement() {
    return node instanceof SequenceNode ? asList() : List.of(this);
  }

  /** Treats null as an empty mapping. */
  public YamlMapping asMapping() {
    Map<String, YamlNode> entries = new LinkedHashMap<>();
    if (node instanceof MappingNode mapping) {
      rejectSplitValues(mapping.getValue());
      mapping.getValue().forEach(tuple -> addEntry(entries, tuple));
    } else if (!isNull()) {
      throw createTypeError("a mapping of keys to values");
    }
    return new YamlMapping(this, entries);
  }

  /** Returns a mapping that has no keys other than {@code knownKeys}. */
  public YamlMapping asMapping(String... knownKeys) {
    YamlMapping mapping = asMapping();
    mapping.rejectUnknownKeys(List.of(knownKeys));
    return mapping;
  }

  private List<YamlNode> repeatElement() {
    if (!(node instanceof MappingNode mapping)
        || mapping.getValue().stream().noneMatch(YamlNode::isLoop)) {
      return List.of(this);
    }
    Node body =
        new MappingNode(
            mapping.getTag(),
            mapping.getValue().stream().filter(tuple -> !isLoop(tuple)).toList(),
            mapping.getFlowStyle());
    Map<String, YamlNode> loops = new HashMap<>();
    mapping.getValue().stream().filter(YamlNode::isLoop).forEach(tuple -> addEntry(loops, tuple));
    return scope
        .listIterations(new YamlMapping(this, loops).getValue(InventoryScope.LOOP_KEY))
        .stream()
        .map(
            each ->
                new YamlNode(
                    file, keyPath + "(" + each.label() + ")", lineNumber, body, each.scope()))
        .toList();
  }

  private static boolean isLoop(NodeTuple tuple) {
    return tuple.getKeyNode() instanceof ScalarNode key
        && key.getValue().equals(InventoryScope.LOOP_KEY);
  }

  /** In a flow mapping, the text after a comma becomes a key. It may be a part of a password. */
  private void rejectSplitValues(List<NodeTuple> tuples) {
    for (int index = 1; index < tuples.size(); index++) {
      NodeTuple tuple = tuples.get(index);
      Node previous = tuples.get(index - 1).getValueNode();
      boolean isAdjacent =
          previous
              .getEndMark()
              .map(mark -> mark.getIndex() + 1)
              .equals(tuple.getKeyNode().getStartMark().map(Mark::getIndex));
      if (isAdjacent
          && previous instanceof ScalarNode scalar
          && scalar.isPlain()
          && !previous.getTag().equals(Tag.NULL)
          && tuple.getValueNode().getTag().equals(Tag.NULL)) {
        throw createChild(keyPath, previous, previous)
            .createError("a comma ends an unquoted value; quote a value that contains one");
      }
    }
  }

  private void addEntry(Map<String, YamlNode> entries, NodeTuple tuple) {
    Node keyNode = tuple.getKeyNode();
    String key = createChild(keyPath, keyNode, keyNode).asString();
    YamlNode value =
        createChild(keyPath.isEmpty() ? key : keyPath + "." + key, keyNode, tuple.getValueNode());
    YamlNode previous = entries.putIfAbsent(key, value);
    if (previous != null) {
      throw value.createError("duplicate key; it is first set on line " + previous.lineNumber);
    }
  }

  private YamlNode createChild(String childKeyPath, Node locationNode, Node valueNode) {
    YamlNode child =
        new YamlNode(
            file,
            childKeyPath,
            YamlFile.getLineNumber(locationNode.getStartMark()),
            valueNode,
            scope);
    if (valueNode instanceof ScalarNode scalar && scalar.isPlain()) {
      Optional<String> lookalike = LookalikeCharacters.findInPlainScalar(scalar.getValue());
      if (lookalike.isPresent()) {
        throw child.createError(
            "found " + lookalike.get() + "; use the ASCII character, or quote the text to keep it");
      }
    }
    return child;
  }

  private ConfigException createTypeError(String expectedType) {
    String actualType =
        switch (node) {
          case MappingNode _ ->
              scope.itemsByGroup().isEmpty()
                  ? "a mapping"
                  : "a mapping; quote a value that starts with '{'";
          case SequenceNode _ -> "a list";
          default -> isNull() ? "no value" : "a single value";
        };
    return createError("expected " + expectedType + ", but found " + actualType);
  }
}
