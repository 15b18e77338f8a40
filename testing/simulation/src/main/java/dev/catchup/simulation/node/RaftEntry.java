package dev.catchup.simulation.node;

import dev.catchup.core.command.Batch;
import dev.catchup.core.recovery.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the replicated log, and through {@code previous} the whole log that ends with it. */
final class RaftEntry {
  static final RaftEntry EMPTY_LOG = new RaftEntry(0, null, null);

  final long term;
  final int index;

  /** Null in the first entry of a term. */
  final @Nullable Batch batch;

  private final @Nullable RaftEntry previous;

  RaftEntry(long term, @Nullable Batch batch, @Nullable RaftEntry previous) {
    this.term = term;
    this.batch = batch;
    this.previous = previous;
    index = previous == null ? -1 : previous.index + 1;
  }

  /** Returns the entries above {@code lastIndex} in ascending order. */
  List<RaftEntry> listEntriesAbove(int lastIndex) {
    List<RaftEntry> entries = new ArrayList<>();
    for (RaftEntry entry = this; entry != null && entry.index > lastIndex; entry = entry.previous) {
      entries.add(entry);
    }
    return entries.reversed();
  }

  LogPosition getPosition() {
    return new LogPosition(term, index);
  }

  boolean isAfter(RaftEntry other) {
    return other.getPosition().isBefore(getPosition());
  }
}
