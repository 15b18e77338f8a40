package dev.catchup.core.join;

import dev.catchup.spi.JoinTree;
import dev.catchup.spi.KeyId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows behind the records of a joined view in one shard, from {@link #getFloor} through {@link
 * #getPosition}. The key of a record is that of its row in the root. Not thread-safe.
 */
public interface JoinedRows {
  JoinTree getTree();

  /** Returns the position above which the entries of every table are known. */
  long getFloor();

  /** Returns the position through which every entry is visible. Some later ones may be, too. */
  long getPosition();

  /**
   * Lists the versions of a row, oldest first: the one as of {@code position}, or the oldest known
   * one, and every later one. The list is never empty.
   */
  List<BaseVersion> listVersions(int nodeIndex, KeyId row, long position);

  /** Returns the number of current rows of a node, other than the root, with {@code joinKey}. */
  long countRows(int nodeIndex, long joinKey);

  /** Returns the sum of the cell hashes of the rows that {@link #countRows} counts. */
  long sumCellHashes(int nodeIndex, long joinKey);

  /** Lists at most {@code maxCount} of the rows that {@link #countRows} counts. */
  List<KeyId> listRows(int nodeIndex, long joinKey, int maxCount);

  /**
   * Lists at most {@code maxCount} current rows of the node's parent that match {@code joinKey}.
   */
  List<KeyId> listParents(int nodeIndex, long joinKey, int maxCount);

  /**
   * Lists, each once and the latest first, at most {@code maxCount} rows that had {@code joinKey}
   * before or after an entry that changed them in this node, above {@code position} and the floor.
   * Every other row that has had the key since then is current, and has one version.
   */
  List<KeyId> listChangedRows(int nodeIndex, long joinKey, long position, int maxCount);

  /** Returns the first position above {@code position} that changes a counted row, or MAX. */
  long findCountChangeAbove(long position);

  /** Returns null for a row that was never written, or was deleted before the history begins. */
  byte @Nullable [] findKeyBytes(int nodeIndex, KeyId row);
}
