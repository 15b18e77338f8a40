package dev.catchup.config.yaml;

import dev.catchup.config.Scalars;
import dev.catchup.config.ShardSet;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Parses shard numbers and ranges. */
public final class ShardSetParser {
  public static final int MAX_SHARD_COUNT = 1_000_000;

  private static final ShardSet ALL_SHARDS = ShardSet.ofCount(MAX_SHARD_COUNT);
  private static final Pattern RANGE =
      Pattern.compile("\\s*(\\d{1,9})\\s*(?:-\\s*(\\d{1,9})\\s*)?");

  private ShardSetParser() {}

  /**
   * Returns the listed shards, or all of {@code parentShards} if the key is omitted.
   *
   * @param parentName names what holds {@code parentShards}, such as "the source"
   */
  public static ShardSet parseShards(
      YamlMapping mapping, ShardSet parentShards, String parentName) {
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

  /** Parses {@code text} that belongs to {@code node}, such as its key. */
  public static ShardSet parseText(String text, YamlNode node) {
    try {
      return ShardSet.copyOf(parseRanges(text, ALL_SHARDS, "a source"));
    } catch (IllegalArgumentException e) {
      throw node.createError(String.valueOf(e.getMessage()));
    }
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
      int firstAbsentShard =
          IntStream.rangeClosed(first, last)
              .filter(shard -> !parentShards.containsShard(shard))
              .findFirst()
              .orElse(-1);
      if (firstAbsentShard >= 0) {
        throw new IllegalArgumentException(
            "shard %s is out of range; %s has shards %s"
                .formatted(firstAbsentShard, parentName, parentShards));
      }
      shards.set(first, last + 1);
    }
    return shards;
  }
}
