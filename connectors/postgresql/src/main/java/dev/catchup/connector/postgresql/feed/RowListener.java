package dev.catchup.connector.postgresql.feed;

import org.jspecify.annotations.Nullable;

/** Receives the rows of a table. A {@code document} is a UTF-8 JSON object. */
public interface RowListener {
  /** Discards every row. The scanned rows follow, and then the changes that overlapped the scan. */
  void beginSnapshot(TableSnapshot snapshot);

  /**
   * Follows each {@link #putRow} of the scan, with the ID of the transaction that wrote the row.
   */
  default void dateRow(byte[] key, int xmin) {}

  /** States that the rows equal the table at {@code position}, which no earlier state need do. */
  void finishSnapshot(long position);

  /** Replaces a row, or deletes it if {@code document} is null. */
  void putRow(Change.Commit commit, byte[] key, byte @Nullable [] document);

  /**
   * States that {@code commit} wrote a version that can no longer be read.
   *
   * @param laterDocument what a later transaction left in the table; null if it deleted the row
   */
  void putUnreadableRow(Change.Commit commit, byte[] key, byte @Nullable [] laterDocument);

  void deleteAllRows(Change.Commit commit);
}
