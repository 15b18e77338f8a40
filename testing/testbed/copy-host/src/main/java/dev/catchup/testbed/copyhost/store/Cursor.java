package dev.catchup.testbed.copyhost.store;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/**
 * The stored progress of a view-shard.
 *
 * @param watermark the position that the view-shard claims to have applied
 * @param resumePosition the position after which a restarted applier reads
 */
public record Cursor(long watermark, long resumePosition) {
  public static final Cursor EMPTY = new Cursor(-1, -1);

  static Map<Integer, Cursor> decodeCursors(
      Map<String, String> values, String watermarkPrefix, String resumePrefix) {
    Map<Integer, Cursor> cursors = new HashMap<>();
    values.forEach(
        (name, value) -> {
          if (name.startsWith(watermarkPrefix)) {
            String shard = name.substring(watermarkPrefix.length());
            long resumePosition = Long.parseLong(requireNonNull(values.get(resumePrefix + shard)));
            cursors.put(Integer.parseInt(shard), new Cursor(Long.parseLong(value), resumePosition));
          }
        });
    return cursors;
  }

  static Map<String, String> encodeCursors(
      Map<Integer, Cursor> cursors, String watermarkPrefix, String resumePrefix) {
    Map<String, String> values = new HashMap<>();
    cursors.forEach(
        (shard, cursor) -> {
          values.put(watermarkPrefix + shard, Long.toString(cursor.watermark()));
          values.put(resumePrefix + shard, Long.toString(cursor.resumePosition()));
        });
    return values;
  }
}
