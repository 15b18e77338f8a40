package dev.catchup.spi.copy;

import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardStorage;
import java.util.Map;

/**
 * A change of a shard other than of a row. It is ordered with the rows, and lasts until the next
 * {@link Reset}. Without a {@link Watermark}, the agent infers one from the rows.
 */
public sealed interface CopyEvent
    permits Watermark,
        CopyEvent.TentativeWatermark,
        CopyEvent.ExactPosition,
        CopyEvent.Reset,
        CopyEvent.RowsUnreadable,
        CopyEvent.HashForms {
  /**
   * The applier of a table without a key has applied every entry through {@code position} or the
   * {@link Watermark}, whichever is higher, and no later one. Only that tells a wrong number of
   * equal rows from the right number at another position.
   *
   * @param position {@link Positions#NONE} withdraws the statement
   */
  record ExactPosition(long position) implements CopyEvent {}

  /**
   * The applier has applied the entry at {@code position}, but claims only the {@link Watermark}
   * before this event. A late entry between the two is overdue, and never missing. It lasts until
   * the next watermark.
   */
  record TentativeWatermark(long position) implements CopyEvent {}

  /** Forgets the rows and the watermark. All that the shard holds follows. */
  record Reset() implements CopyEvent {}

  /**
   * The scan since the reset omitted rows because their storage is damaged. Otherwise a lost record
   * could be taken for the replay of an earlier delete, and reported late.
   */
  record RowsUnreadable() implements CopyEvent {}

  /**
   * The shards of a store with {@link ShardStorage#UNLABELED} hash a row in different ways, called
   * forms, which are numbered from 0. It goes to the lowest shard, after every shard's reset. Each
   * row that is put then has {@link RowAnnotation.FormHashes}.
   */
  record HashForms(Map<ShardId, Integer> formsByShard) implements CopyEvent {}
}
