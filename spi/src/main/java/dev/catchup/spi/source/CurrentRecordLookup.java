package dev.catchup.spi.source;

import dev.catchup.spi.ShardId;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * A capability of a {@link Source} whose readers have {@link ShardVerification}. The agent compares
 * its own state of a key with the store before it blames a copy.
 */
public interface CurrentRecordLookup {
  /**
   * Reads by key, without changing the store. Confined to one thread, and closed after a failure.
   */
  interface Reader extends Closeable {
    /**
     * Returns an entry for each of {@code keys} that an index can find. Its document is the present
     * one, as a {@link SourceReader} would deliver it, or null if it has none. If a write can be
     * visible before a head has it, its position is at or above every visible write; otherwise it
     * is {@code Positions.NONE}. With no key, it may still check that the source is this server.
     */
    List<SourceEntry> readRecords(ShardId shard, List<byte[]> keys) throws IOException;
  }

  /** Does not connect yet. */
  Reader openRecordReader();
}
