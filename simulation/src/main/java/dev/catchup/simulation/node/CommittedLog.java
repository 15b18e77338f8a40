package dev.catchup.simulation.node;

import dev.catchup.simulation.check.Invariant;
import java.util.ArrayList;
import java.util.List;

/** The entries that any monitor has ever applied. */
final class CommittedLog {
  private final List<RaftEntry> entries = new ArrayList<>();

  void recordEntry(RaftEntry entry) {
    if (entry.index == entries.size()) {
      entries.add(entry);
    }
    Invariant.P4_COMMITTED_ENTRY_IS_KEPT.check(
        entries.get(entry.index).equals(entry),
        () ->
            "index=%d is committed in term=%d and in term=%d"
                .formatted(entry.index, entries.get(entry.index).term, entry.term));
  }
}
