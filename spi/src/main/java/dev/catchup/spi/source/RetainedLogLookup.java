package dev.catchup.spi.source;

import dev.catchup.spi.ShardId;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * A capability of a {@link Source} whose log can be read again at any position. The agent looks
 * there for content that its own history no longer explains, to tell a replay from damage.
 */
public interface RetainedLogLookup {
  /**
   * The entries from a requested position through {@code lastPosition}.
   *
   * @param isComplete false if retention has removed one of them, or one cannot be decoded
   */
  record Page(List<SourceEntry> entries, long lastPosition, boolean isComplete) {}

  /** Reads without changing the store. Confined to one thread, and closed after a failure. */
  interface Reader extends Closeable {
    /**
     * Waits for the source's read budget, and reads a few hundred KiB of entries, as a {@link
     * SourceReader} would deliver them. The page ends from {@code fromPosition} to {@code
     * toPosition}, which has been delivered.
     */
    Page readPage(ShardId shard, long fromPosition, long toPosition) throws IOException;
  }

  /** Does not connect yet. */
  Reader openLogReader();
}
