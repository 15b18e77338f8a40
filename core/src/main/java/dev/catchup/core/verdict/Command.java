package dev.catchup.core.verdict;

/** One change to the replicated state. */
public sealed interface Command {
  /** Adds a view-shard to the inventory, or changes its owner. */
  record AssignOwner(ViewShard viewShard, String owner) implements Command {}

  /** Removes a view-shard from the inventory, and archives its findings as unresolved. */
  record RemoveViewShard(ViewShard viewShard) implements Command {}

  /** Opens a finding, or replaces the open one with the same ID. */
  record PutFinding(Finding finding) implements Command {}

  /** Closes a finding on the evidence of {@code round}. */
  record CloseFinding(ViewShard viewShard, long findingId, Resolution resolution, Round round)
      implements Command {}
}
