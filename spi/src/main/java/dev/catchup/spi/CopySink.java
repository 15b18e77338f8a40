package dev.catchup.spi;

import java.io.IOException;
import java.util.Map;

/**
 * Receives what a {@link CopyReader} reads. A reader uses one of the four pairs of row methods.
 *
 * <p>{@code key} is the hash of the source record's key, {@code rowHash} is defined by {@link
 * RowHasher}, and {@code position} is the source position that the row claims, or {@link
 * Positions#NONE}. Deleting what does not exist has no effect. During a read, the calls may come
 * from several threads, but must not overlap.
 */
public interface CopySink {
  /** Forgets the rows and the watermark of a shard. All that it holds follows in the same read. */
  void resetShard(int shard);

  /**
   * Sets the highest position through which the copy claims to have applied every entry. A shard
   * that keeps its watermark in the store but has none yet claims {@link Positions#BEFORE_FIRST}.
   * If this is never called, the watermark is inferred from the rows.
   */
  void setWatermark(int shard, long position);

  /**
   * Returns the watermark that the sink holds, or {@link Positions#NONE}. It may come from a
   * checkpoint whose reader's part is outdated.
   */
  default long getWatermark(int shard) {
    return Positions.NONE;
  }

  /**
   * Follows {@link #setWatermark} with a higher claim whose last writes the store may still hide. A
   * late entry between the two can then be overdue, but not missing.
   *
   * @param isOrdered whether a row shows that no write of an earlier position is hidden
   */
  default void setTentativeWatermark(int shard, long position, boolean isOrdered) {}

  /**
   * Returns the position through which the last round verified the shard, or {@link
   * Positions#NONE}.
   */
  default long getVerifiedPosition(int shard) {
    return Positions.NONE;
  }

  /**
   * States that this reader has seen no watermark under the configured name. That is a wrong
   * configuration if the shard holds rows and claims nothing. It lapses with the next read.
   *
   * @param key the name under which the shard's watermark should be stored
   */
  default void markWatermarkAbsent(int shard, String key) {}

  /**
   * States that this read proves nothing about a shard. Its rows are kept, and the statement lapses
   * with the next read.
   *
   * @throws IOException if the sink cannot fail one shard alone, which fails the whole read
   */
  default void markUnavailable(int shard, String detail) throws IOException {
    throw new IOException("shard " + shard + ": " + detail);
  }

  /**
   * Like {@link #markUnavailable}, for a shard that cannot be audited with this configuration.
   *
   * @param detail the cause and the remedy
   */
  default void markMisconfigured(int shard, String detail) throws IOException {
    throw new ConfigurationMismatchException("shard " + shard + ": " + detail);
  }

  /**
   * States that a shard is empty because the options select none of the store's rows. That is a
   * wrong configuration unless the view has matched before. It lapses with the next read.
   *
   * @param detail the cause and the remedy
   */
  default void markRowsUnselected(int shard, String detail) {}

  /**
   * States that the scan since {@link #resetShard} omitted rows because their storage is damaged.
   * Otherwise a lost record could be taken for the replay of an earlier delete, and reported late.
   */
  default void markRowsUnreadable(int shard) {}

  /**
   * States that the store's own readers fail on a part of the shard, which may hold no live row.
   * Its rows are still audited, but it is UNKNOWN unless it has a finding. The statement lapses
   * with {@link #resetShard}, and a resumed reader repeats it.
   *
   * @param detail the damaged part and the remedy
   */
  default void markStorageDamaged(int shard, String detail) {}

  /**
   * States whether a replica that this reader has not read is down, and may return with its rows. A
   * finding may concern that replica alone, so a row that merely reads correct is no repair. The
   * statement lasts until the next call.
   */
  default void setUnreadReplica(int shard, boolean hasUnreadReplica) {}

  /** Replaces a record, in a store that cannot hold two rows for one key. */
  void putRecord(int shard, KeyId key, long position, long rowHash);

  void deleteRecord(int shard, KeyId key);

  /** Replaces the row whose storage key hashes to {@code rowId}. */
  void putRow(int shard, KeyId rowId, KeyId key, long position, long rowHash);

  void deleteRow(int shard, KeyId rowId);

  /**
   * Like {@link #putRow}, for a store whose storage key contains the record's key. A record with
   * one row then needs about half the memory.
   *
   * @param rowTag a hash of the storage key
   */
  default void putKeyedRow(int shard, KeyId key, long rowTag, long position, long rowHash) {
    putRow(shard, key.deriveRowId(rowTag), key, position, rowHash);
  }

  default void deleteKeyedRow(int shard, KeyId key, long rowTag) {
    deleteRow(shard, key.deriveRowId(rowTag));
  }

  /** Adds a row, for a reader that itself knows the hash of each row that disappears. */
  void addRow(int shard, KeyId key, long position, long rowHash);

  void removeRow(int shard, KeyId key, long rowHash);

  /**
   * States that the shards of a store with {@link ShardStorage#UNLABELED} hash a row in different
   * ways, called forms, which are numbered from 0. Follows {@link #resetShard} of every shard.
   */
  default void setShardForms(Map<Integer, Integer> formsByShard) {}

  /**
   * States the hash in each form of the row that the next {@link #putRecord} or {@link #putRow}
   * writes; see {@link #setShardForms}.
   */
  default void setNextRowHashes(long[] hashesByForm) {}
}
