package dev.catchup.config.section;

import dev.catchup.config.Scalars;
import dev.catchup.config.ShardSet;
import dev.catchup.config.yaml.YamlMapping;
import dev.catchup.config.yaml.YamlNode;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the {@code shards} key of a view or a copy. */
final class ShardSetParser {
  private static final Pattern RANGE =
      Pattern.compile("\\s*(\\d{1,9})\\s*(?:-\\s*(\\d{1,9})\\s*)?");

  private ShardSetParser() {}

  /**
   * Returns the listed shards, or all of {@code parentShards} if the key is omitted.
   *
   * @param parentName names what holds {@code parentShards}, such as "the source"
   */
  static ShardSet parseShards(YamlMapping mapping, ShardSet parentShards, String parentName) {
    // A null value is an error here, because it could mean either none or all.
    YamlNode node = mapping.entries().get("shards");
    if (node == null) {
      return parentShards;
    }
    BitSet shards = new BitSet();
    for (YamlNode element : node.asListOrElement()) {
      shards.or(element.parseScalar(text -> parseRanges(text, parentShards, parentName)));
    }
    if (shards.isEmpty()) {
      throw node.createError("expected at least one shard");
    }
    return ShardSet.copyOf(shards);
  }

  private static BitSet parseRanges(String text, ShardSet parentShards, String parentName) {
    BitSet shards = new BitSet();
    for (String range : text.split(",", -1)) {
      Matcher matcher = RANGE.matcher(range);
      if (!matcher.matches()) {
        throw Scalars.createMismatch("shard numbers and ranges, such as 0-499,700", text);
      }
      int first = Integer.parseInt(matcher.group(1));
      int last = matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
      if (last < first) {
        throw Scalars.createMismatch("an ascending range", range.strip());
      }
      int firstAbsentShard = parentShards.findAbsentShard(first);
      if (firstAbsentShard <= last) {
        throw new IllegalArgumentException(
            "shard %s is out of range; %s has shards %s"
                .formatted(firstAbsentShard, parentName, parentShards));
      }
      shards.set(first, last + 1);
    }
    return shards;
  }
}
