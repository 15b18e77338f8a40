package dev.catchup.spi.source;

import dev.catchup.spi.ShardId;
import java.io.IOException;

/**
 * A capability of a {@link SourceReader} whose store drops overwritten entries. The agent makes one
 * call at a time, on another thread than the polls. It interrupts that call, and waits for its end,
 * before it closes the reader.
 */
public interface CompactionProbe {
  /** The agent asks for that many only if they lie close together. */
  int MAX_POSITION_COUNT = 4_096;

  /**
   * Returns those of {@code ascendingPositions} whose entry some replica of the log lacks now, so
   * that an applier may never have received it. Every replica that an applier may read is asked.
   *
   * @param ascendingPositions at most {@link #MAX_POSITION_COUNT} delivered positions
   * @throws IOException if a replica does not answer in time; nothing is known then
   */
  long[] findRemovedPositions(ShardId shard, long[] ascendingPositions) throws IOException;
}
