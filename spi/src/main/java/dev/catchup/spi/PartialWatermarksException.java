package dev.catchup.spi;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;

/** States that only some shards' watermarks could be read, so that the others are still audited. */
public final class PartialWatermarksException extends IOException {
  /** A call of {@link WatermarkSource.Reader#readWatermarks}, or of a part of it. */
  public interface Read {
    Map<Integer, Long> readWatermarks() throws IOException;
  }

  private final transient Map<Integer, Long> watermarks;
  private final transient Map<Integer, IOException> failures;

  private PartialWatermarksException(
      Map<Integer, Long> watermarks, Map<Integer, IOException> failures, IOException first) {
    super(first.getMessage());
    this.watermarks = Map.copyOf(watermarks);
    this.failures = Map.copyOf(failures);
  }

  /**
   * Returns {@code watermarks} if {@code failures} is empty. Both are by shard.
   *
   * @throws IOException the lowest shard's failure if no shard has a watermark; otherwise an
   *     instance of this class
   */
  public static Map<Integer, Long> requireComplete(
      Map<Integer, Long> watermarks, Map<Integer, IOException> failures) throws IOException {
    if (failures.isEmpty()) {
      return watermarks;
    }
    IOException first = Collections.min(failures.entrySet(), Map.Entry.comparingByKey()).getValue();
    throw watermarks.isEmpty()
        ? first
        : new PartialWatermarksException(watermarks, failures, first);
  }

  /**
   * Adds what {@code read} returns for {@code shards}, and the failures of those it cannot read.
   */
  public static void collectWatermarks(
      Read read,
      Iterable<Integer> shards,
      Map<Integer, Long> watermarks,
      Map<Integer, IOException> failures) {
    try {
      watermarks.putAll(read.readWatermarks());
    } catch (PartialWatermarksException e) {
      watermarks.putAll(e.watermarks);
      failures.putAll(e.failures);
    } catch (IOException e) {
      shards.forEach(shard -> failures.put(shard, e));
    }
  }
}
