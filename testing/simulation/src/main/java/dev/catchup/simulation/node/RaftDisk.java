package dev.catchup.simulation.node;

import dev.catchup.core.command.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * What a monitor has persisted.
 *
 * @param hasVoted in {@code term}
 * @param snapshot of the state after {@code snapshotEntry}
 */
record RaftDisk(
    long term,
    boolean hasVoted,
    RaftEntry lastEntry,
    RaftEntry snapshotEntry,
    @Nullable Snapshot snapshot) {
  static final RaftDisk EMPTY =
      new RaftDisk(0, false, RaftEntry.EMPTY_LOG, RaftEntry.EMPTY_LOG, null);

  RaftDisk withTerm(long newTerm, boolean newHasVoted) {
    return new RaftDisk(newTerm, newHasVoted, lastEntry, snapshotEntry, snapshot);
  }

  RaftDisk withLastEntry(RaftEntry entry) {
    return new RaftDisk(term, hasVoted, entry, snapshotEntry, snapshot);
  }

  RaftDisk withSnapshot(RaftEntry entry, Snapshot newSnapshot) {
    return new RaftDisk(term, hasVoted, lastEntry, entry, newSnapshot);
  }
}
