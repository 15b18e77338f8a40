package dev.catchup.simulation.node;

import dev.catchup.core.verdict.Verdict;
import java.util.List;
import java.util.Set;

/** Receives what the nodes of a cluster do and answer. */
public interface ClusterObserver {
  void observeRound(RoundOutcome outcome);

  /** Receives the gap table after each event of a copy agent. */
  void observeTable(TableContent table);

  void observeSourceAgentStart();

  /** Receives the position of a snapshot that no peer and no slot could have saved. */
  void observeSnapshot(long position);

  /**
   * Receives the open findings after each committed batch, once.
   *
   * @param mergedIds the findings that the batch closed as merged
   */
  void observeCommit(List<CommittedFinding> findings, Set<Long> mergedIds);

  /** Receives what a monitor would answer if it skipped the read barrier. */
  void observeLocalVerdict(Verdict verdict, boolean isLeader);

  /** Receives the answer to a client's request that was sent at {@code requestMillis}. */
  void observeReply(Verdict verdict, long requestMillis);
}
