package dev.catchup.spi;

import java.util.regex.Pattern;

/**
 * A name that differs by shard. {@code {shard}} stands for the shard's number, and {@code {index}}
 * for its index in the shards that the template covers. {@code {shard:4}} pads with zeros to four
 * digits.
 */
public record ShardTemplate(String text) {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(shard|index)(?::0?([1-9]))?}");

  public boolean hasPlaceholder() {
    return PLACEHOLDER.matcher(text).find();
  }

  public String formatName(int shard, int index) {
    return PLACEHOLDER
        .matcher(text)
        .replaceAll(
            match -> {
              String digits = Integer.toString(match.group(1).equals("shard") ? shard : index);
              int width = match.group(2) == null ? 0 : Integer.parseInt(match.group(2));
              return "0".repeat(Math.max(0, width - digits.length())) + digits;
            });
  }
}
