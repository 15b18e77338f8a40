package dev.catchup.simulation.node;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.simulation.store.CopyStore;
import dev.catchup.simulation.store.StoreRead;

/** Receives what the nodes of a cluster do and answer. */
public interface ClusterObserver {
  void observeStore(CopyStore store);

  /**
   * Receives the result of a round, with the true state that it judged.
   *
   * @param label unique; a verdict that rests on this result has it as the name of its source agent
   */
  void observeResult(String label, StoreRead read, AuditResult result);

  /** Receives what a monitor would answer if it skipped the read barrier. */
  void observeLocalVerdict(Verdict verdict);

  /** Receives the answer to a client's request that was sent at {@code requestMillis}. */
  void observeReply(Verdict verdict, long requestMillis);
}
