package dev.catchup.spi;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Receives what a {@link SourceReader} reads. */
public interface SourceSink {
  /** Stands for whole records in {@link #setUnloggedChanges}. */
  String ALL_MEMBERS = "";

  /**
   * Asks for another agent's state of a shard that has no resume point, or whose point no longer
   * fits the store. A reader calls this before it begins a history, and repeats the call while the
   * result is pending. It does not block.
   *
   * @param historyId the store's present history. The result may also have this ID followed by a
   *     dot and more, which another reader derived from an event that the store does not record
   * @param minPosition the reader can continue after any point at or above it, and keeps that true
   *     while the result is pending, as far as the store allows
   */
  default TransferResult requestTransfer(int shard, String historyId, long minPosition) {
    return new TransferResult.Unavailable();
  }

  /**
   * Discards all that is known of a shard. Its entries follow from the start of the log.
   *
   * @param firstPosition 0 if the entries that follow yield every live record; otherwise the
   *     position below which the log was trimmed
   */
  void beginHistory(int shard, String historyId, long firstPosition);

  /**
   * Begins a history with a snapshot: an entry at {@code position} for each live record, and then
   * {@link #markCompacted}. If writes overlap the snapshot, their entries precede that call, and
   * only the state at its position must be exact.
   *
   * @param memberNames the only top-level members that a document has, until the next snapshot
   */
  default void beginSnapshot(int shard, String historyId, long position, Set<String> memberNames) {
    beginHistory(shard, historyId, 0);
  }

  /**
   * States the schema of a shard whose history continues: after a schema change that rewrote no
   * data, and after each resumption. Precedes the first {@link #markSynchronized} whose head is at
   * or above the change.
   *
   * @param memberNames the only top-level members that a document has from now on
   * @param changedMemberNames the members whose values the change altered in existing records
   *     without an entry, as by a drop or a rename (both names). The sink reads the projections of
   *     these members again, with another reader
   */
  default void updateSchema(int shard, Set<String> memberNames, Set<String> changedMemberNames) {}

  /**
   * Like {@link #updateSchema}, for columns that were added with the initial values which {@link
   * SourceSchema#INITIAL_VALUES_MEMBER} states.
   */
  default void addMembers(int shard, Set<String> memberNames, Set<String> addedMemberNames) {
    updateSchema(shard, memberNames, addedMemberNames);
  }

  /**
   * Describes a source that is a table to the readers of its copies. Follows {@link #beginSnapshot}
   * and {@link #updateSchema}. The shards of one view must have the same columns.
   */
  default void setSchema(int shard, SourceSchema schema) {}

  /**
   * Returns whether {@code document} is the latest delivered version of {@code key}, as far as the
   * views tell. A reader that has resumed asks this to find changes that its log did not carry.
   */
  default boolean containsRecord(int shard, byte[] key, byte[] document) {
    return true;
  }

  /**
   * States that the record which a snapshot has just delivered was last written at or below the
   * shard's previous resume point, so that the sink may keep the position that it knows.
   */
  default void markUnchanged(int shard, byte[] key) {}

  /**
   * Adds a committed entry. Positions never decrease within a history, and no entry is repeated.
   * The sink keeps both arrays, so the reader must not reuse them.
   *
   * @param document a UTF-8 JSON object, or null for a delete
   * @param commitTimeMillis the commit time by the source's wall clock
   */
  void appendEntry(
      int shard, long position, byte[] key, byte @Nullable [] document, long commitTimeMillis);

  /**
   * Adds a committed entry whose document cannot be read, in the order of {@link #appendEntry}.
   * Only this version of this key becomes undecidable.
   *
   * @param reason for the operator; it must not quote the document
   */
  default void appendUndecodableEntry(
      int shard, long position, byte[] key, String reason, long commitTimeMillis) {
    appendEntry(shard, position, key, new byte[0], commitTimeMillis);
  }

  /**
   * Deletes every record of a shard at {@code position}. If the deletion is logged in another
   * shard, it takes the position of this shard's next entry, which may thus follow a head at its
   * position.
   */
  void deleteAllRecords(int shard, long position, long commitTimeMillis);

  /**
   * States that the history may have a deletion which is logged in another shard, so that a replica
   * of this shard's log cannot reflect it. Repeated before each {@link #markSynchronized}.
   */
  default void markForeignDeletion(int shard) {}

  /**
   * States that overwritten entries at or below {@code position} may not have been delivered, as
   * after a snapshot or a compacted part of the log. Follows the last entry that is affected, and
   * precedes the next {@link #markSynchronized}.
   */
  void markCompacted(int shard, long position);

  /**
   * States that every entry at or below {@code head} has been delivered.
   *
   * @param head the last committed position, as read from the store itself; {@link
   *     Positions#BEFORE_FIRST} for an empty log. Entries above it may have been delivered too
   * @param headRequestedNanos {@link System#nanoTime} from before {@code head} was requested
   * @param resumeToken what the reader needs, beside {@code head}, to continue after a restart
   */
  void markSynchronized(int shard, long head, long headRequestedNanos, String resumeToken);

  /**
   * Adds an entry above the head, which an open transaction keeps from being delivered. An applier
   * that reads uncommitted entries may hold it. It is forgotten when a head reaches {@code
   * position}.
   *
   * @param document as for {@link #appendEntry}; empty if it is not known
   */
  default void appendPendingEntry(
      int shard, long position, byte[] key, byte @Nullable [] document) {}

  /** Forgets the pending entries of a shard. Those that the log still has follow again. */
  default void clearPendingEntries(int shard) {}

  /** Describes what lies above the head of the next {@link #markSynchronized}, and of no other. */
  default void markOpenTransaction(int shard, OpenTransaction transaction) {}

  /**
   * Asks for an early checkpoint, and so for an early {@link SourceReader#acknowledge}, because the
   * store retains much of its log for this reader, or because the saved resume token is about to
   * become unusable. Repeated calls cost one checkpoint at a time.
   */
  default void requestCheckpoint(int shard) {}

  /** States, for a metric, how much of a shard's log the store keeps for its slowest agent. */
  default void setRetainedByteCount(int shard, long byteCount) {}

  /** States that a shard cannot be read, until its next {@link #markSynchronized}. */
  void markUnavailable(int shard, String detail);

  /**
   * Like {@link #markUnavailable}, for a shard that cannot be audited with this configuration.
   *
   * @param detail the cause and the remedy
   */
  default void markMisconfigured(int shard, String detail) {
    markUnavailable(shard, detail);
  }

  /**
   * States that a shard waits for a bulk read, until its next {@link #markSynchronized}.
   *
   * @param detail the progress, as from {@link ReadBudget#describeProgress}
   */
  default void markRebuilding(int shard, String detail) {}

  /** States that the store may drop an overwritten entry once it is {@code minAge} old. */
  void setCompactionAge(Duration minAge);

  /**
   * States whether the re-read of a shard is late or failing, so that no copy of it is verified.
   *
   * @param detail the cause and the remedy; null once a pass has ended in time
   */
  default void setScrubProblem(int shard, @Nullable String detail) {}

  /**
   * States the changes of existing records for which the log has no entries, as by DDL. A copy that
   * is behind one and differs is not judged.
   *
   * @param positionsByMember for each changed member, a position at or after its last such change
   */
  default void setUnloggedChanges(int shard, Map<String, Long> positionsByMember) {}
}
