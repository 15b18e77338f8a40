package dev.catchup.testbed.copyhost.store;

import dev.catchup.testbed.common.copyhost.StoredRow;
import dev.catchup.testbed.common.events.StoreWrite;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The storage engine of one view on one host. Every change is recorded in the store journal.
 * Thread-safe, provided that one key is not written by two threads at once.
 */
public interface ViewStore extends Closeable {
  /** Writes each record atomically. Other processes see it after the next commit, at the latest. */
  void writeRecords(List<RecordWrite> writes) throws IOException;

  /** Journals operations that change no row, no later than the next commit. */
  void journalOperations(Consumer<StoreWrite> operations);

  /** Makes all earlier writes visible, together with {@code cursors}. Writes nothing if idle. */
  void commitCursors(Map<Integer, Cursor> cursors) throws IOException;

  Map<Integer, Cursor> readCursors() throws IOException;

  /** Returns the rows of those {@code keys} that have any, including uncommitted writes. */
  Map<String, List<StoredRow>> readRecords(int shard, Collection<String> keys) throws IOException;

  void scanShard(int shard, Consumer<StoredRow> sink) throws IOException;

  /**
   * Flips one bit of a committed record in its data file, and keeps the engine from rewriting that
   * file until the bit is restored. The caller excludes concurrent writes.
   *
   * @return the flipped bit, or empty if the record has no suitable byte in any file
   */
  Optional<BitFlip> flipBit(int shard, String key, int faultId) throws IOException;

  /** Restores a bit that {@link #flipBit} changed, and lets the engine rewrite the file. */
  void restoreBit(BitFlip flip) throws IOException;
}
