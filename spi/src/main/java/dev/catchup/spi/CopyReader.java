package dev.catchup.spi;

import java.io.Closeable;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Follows the storage of one copy. Confined to one thread, except for {@link #scrubStorage}. */
public interface CopyReader extends Closeable {
  /**
   * The result of one step of the scrub.
   *
   * @param readByteCount the bytes that this step read
   * @param passByteCount the estimated size of a whole pass
   * @param isPassComplete whether every byte that was stored when this pass began has now been
   *     verified or replaced; the next step begins a new pass
   */
  record ScrubStep(long readByteCount, long passByteCount, boolean isPassComplete) {}

  /**
   * Passes to {@code sink} every row and watermark that changed since the previous call.
   *
   * <p>Each shard's changes end at a storage state that is at least as new as its watermark, and as
   * the start of the call. If nothing changed, the call reads no rows.
   *
   * @throws IOException if the store cannot be read; a failed read is never an empty result. The
   *     caller closes the reader and opens another
   */
  void readChanges(CopySink sink) throws IOException;

  /**
   * States the columns of a source that is a table. The rows that the next {@link #readChanges}
   * leaves must be hashed accordingly; no verdict comes from rows that were read under another
   * schema. The first call may follow the first read.
   */
  default void setSourceSchema(SourceSchema schema) {}

  /**
   * Like {@link #setSourceSchema}, for shards whose schemas may differ, as during a migration.
   *
   * @param schemasByShard not empty; it lacks the shards for which no schema is known yet
   */
  default void setSourceSchemas(Map<Integer, SourceSchema> schemasByShard) {
    setSourceSchema(SourceSchema.mergeSchemas(schemasByShard.values()));
  }

  /**
   * Returns whether the last {@link #readChanges} reflected every write that the store acknowledged
   * before {@code nanos}. A store that delays the visibility of writes overrides this, so that an
   * external watermark is withheld until its writes are visible.
   *
   * @param nanos a {@link System#nanoTime} from before that call began
   */
  default boolean hasReadWritesBefore(long nanos) {
    return true;
  }

  /**
   * Returns whether the store seems to show each write at once, but {@link #hasReadWritesBefore}
   * can prove that only by a later write. See {@link CopySink#setTentativeWatermark}.
   */
  default boolean mayHideLastWrites() {
    return false;
  }

  /**
   * Returns whether the last {@link #readChanges} began to follow other storage, such as another
   * index or a new replica. It may hide writes for which {@link #hasReadWritesBefore} was true,
   * also in an earlier reader.
   */
  default boolean hasSwitchedStorage() {
    return false;
  }

  /** Returns whether the writes that the store hides follow all those that it shows. */
  default boolean showsWritesInOrder() {
    return true;
  }

  /**
   * Returns for how long, as of the last {@link #readChanges}, a write may stay invisible after a
   * later one has become visible. A watermark that is inferred from the rows passes such a write.
   */
  default Duration getReorderingWindow() {
    return Duration.ZERO;
  }

  /**
   * Verifies about {@code maxByteCount} more bytes of storage against their checksums. The first
   * {@link #readChanges} that starts after this call returns reflects the damage that it found.
   * Runs on a thread of its own, concurrently with the other methods except {@code close}.
   */
  ScrubStep scrubStorage(long maxByteCount) throws IOException;

  /**
   * Returns about how long the read takes that reflects new damage in a shard of {@code
   * recordCount} records. The scrub runs more often to make up for a long one.
   */
  default Duration estimateRescanDuration(long recordCount) {
    return Duration.ZERO;
  }

  /** Passes the record key of each stored row of {@code shard} to {@code consumer}. */
  void listKeys(int shard, Consumer<byte[]> consumer) throws IOException;

  /**
   * Reads the rows that {@code shard} stores for one record, within a few seconds, at a state that
   * is at least as new as the last {@link #readChanges}. A failure leaves the reader usable.
   *
   * @param key the bytes from which {@link RowHasher#hashKey} derives the record's ID
   * @return an empty list if the shard has no such record
   */
  default List<RowFields> readRecord(int shard, byte[] key) throws IOException {
    throw new IOException("the copy's connector cannot read single records");
  }

  /**
   * Writes what {@link Copy#resumeReader} needs to continue after the last {@link #readChanges}.
   */
  default void writeCheckpoint(DataOutput output) throws IOException {}

  /**
   * Is called instead of a read while the audit is throttled. The reader delivers nothing. It keeps
   * its place in the log, and releases what would harm the store, such as a connection that delays
   * its shutdown.
   */
  default void checkIdleResources() {}
}
