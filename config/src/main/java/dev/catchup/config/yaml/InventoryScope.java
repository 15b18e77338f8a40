package dev.catchup.config.yaml;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The inventory as one value of the file sees it. A list element with {@code for_each: GROUP} is
 * repeated for each item of that group, and <code>{GROUP.NAME}</code> within it stands for an
 * attribute of the item.
 *
 * @param itemsByGroup the current item of each enclosing {@code for_each}
 * @param shardsByReference the current shard of each enclosing {@code for_each: GROUP.NAME}
 */
public record InventoryScope(
    Map<String, List<YamlMapping>> groups,
    Map<String, YamlMapping> itemsByGroup,
    Map<String, Integer> shardsByReference) {
  /** One repetition of a list element; {@code label} names it in errors. */
  record Iteration(InventoryScope scope, String label) {}

  static final InventoryScope EMPTY = new InventoryScope(Map.of(), Map.of(), Map.of());
  static final String LOOP_KEY = "for_each";

  private static final Pattern REFERENCE = Pattern.compile("\\{(([\\w-]+)\\.([\\w-]+))}");

  /** {@code inventory} maps the name of each group to a list of mappings. */
  public static InventoryScope parseInventory(YamlNode inventory) {
    Map<String, List<YamlMapping>> groups = new LinkedHashMap<>();
    inventory
        .asMapping()
        .entries()
        .forEach(
            (name, items) ->
                groups.put(name, items.asList().stream().map(YamlNode::asMapping).toList()));
    return new InventoryScope(groups, Map.of(), Map.of());
  }

  /** Replaces the references in {@code text}, which is that of {@code node}. */
  String resolveReferences(String text, YamlNode node) {
    if (groups.isEmpty() || text.indexOf('{') < 0) {
      return text;
    }
    return REFERENCE
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(resolveReference(match, node)));
  }

  /**
   * {@code loop} is the value of {@value #LOOP_KEY}: a group, or an attribute that lists shards.
   */
  List<Iteration> listIterations(YamlNode loop) {
    String reference = loop.asString();
    int dotIndex = reference.indexOf('.');
    if (dotIndex >= 0) {
      YamlNode attribute =
          getAttribute(reference.substring(0, dotIndex), reference.substring(dotIndex + 1), loop);
      return ShardSetParser.parseText(joinValues(attribute), attribute).stream()
          .map(
              shard ->
                  new Iteration(
                      new InventoryScope(
                          groups, itemsByGroup, addEntry(shardsByReference, reference, shard)),
                      "shard " + shard))
          .toList();
    }
    List<YamlMapping> items = groups.get(reference);
    if (items == null) {
      throw loop.createError(
          groups.isEmpty()
              ? "the file has no 'inventory'"
              : Suggestions.describeUnknownName("group", reference, groups.keySet()));
    }
    return items.stream()
        .map(
            item ->
                new Iteration(
                    new InventoryScope(
                        groups, addEntry(itemsByGroup, reference, item), shardsByReference),
                    item.node().file().getFileName() + ":" + item.node().lineNumber()))
        .toList();
  }

  private String resolveReference(MatchResult match, YamlNode node) {
    Integer shard = shardsByReference.get(match.group(1));
    if (shard != null) {
      return shard.toString();
    }
    if (groups.containsKey(match.group(2))) {
      return joinValues(getAttribute(match.group(2), match.group(3), node));
    }
    // Within a loop it is most likely misspelled; elsewhere it may be a connector's placeholder.
    if (!itemsByGroup.isEmpty()) {
      throw node.createError(
          Suggestions.describeUnknownName("group", match.group(2), itemsByGroup.keySet()));
    }
    return match.group();
  }

  private YamlNode getAttribute(String group, String name, YamlNode node) {
    YamlMapping item = itemsByGroup.get(group);
    if (item == null) {
      throw node.createError(
          "'%s.%s' needs an enclosing '%s: %1$s'".formatted(group, name, LOOP_KEY));
    }
    return item.findValue(name)
        .orElseThrow(
            () ->
                node.createError(
                    Suggestions.describeUnknownName("attribute", name, item.entries().keySet())));
  }

  private static String joinValues(YamlNode attribute) {
    return attribute.asListOrElement().stream()
        .map(YamlNode::asString)
        .collect(Collectors.joining(","));
  }

  private static <V> Map<String, V> addEntry(Map<String, V> map, String key, V value) {
    Map<String, V> result = new HashMap<>(map);
    result.put(key, value);
    return result;
  }
}
