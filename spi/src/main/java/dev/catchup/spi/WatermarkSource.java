package dev.catchup.spi;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** A configured store of the watermarks of one copy. Thread-safe. */
public interface WatermarkSource extends Checkable {
  /** Confined to one thread. */
  interface Reader extends Closeable {
    /**
     * Returns the last applied position by shard. A shard without a watermark has no entry.
     *
     * @throws PartialWatermarksException if only some shards' cannot be read
     * @throws IOException if the store cannot be read; the reader stays usable
     */
    Map<Integer, Long> readWatermarks() throws IOException;
  }

  /** See {@link Copy#hasSharedWatermark}. */
  default boolean hasSharedWatermark() {
    return false;
  }

  Reader openReader(Set<Integer> shards) throws IOException;
}
