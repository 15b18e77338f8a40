package dev.catchup.simulation.check;

import dev.catchup.simulation.node.RoundOutcome;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.simulation.store.StoreRead;
import dev.catchup.spi.Positions;
import java.util.List;

/**
 * A read of the copy, and the outcome of its round.
 *
 * @param log the history that {@code outcome} names
 * @param millis when the copy agent received {@code outcome}
 * @param correctThrough the true verified position, not limited to the head
 * @param hasLastingGap whether a gap that the auditor must have seen was still one at that time
 */
record JudgedRead(
    RoundOutcome outcome, SourceLog log, long millis, long correctThrough, boolean hasLastingGap) {
  static JudgedRead create(
      RoundOutcome outcome, SourceLog log, long millis, boolean hasLastingGap) {
    StoreRead read = outcome.read();
    long correctThrough = Positions.MAX;
    for (int key = 0; key < read.rows().size(); key++) {
      correctThrough =
          Math.min(correctThrough, log.findValidUntil(key, read.rows().get(key), Positions.MAX));
    }
    return new JudgedRead(outcome, log, millis, correctThrough, hasLastingGap);
  }

  StoreRead getRead() {
    return outcome.read();
  }

  /** Returns up to where {@code key} was correct, by the entries through the round's head. */
  long findValidUntil(int key) {
    return log.findValidUntil(key, getRead().rows().get(key), outcome.head());
  }

  /** Like {@link #findValidUntil}, but a source agent may also have seen any later entry. */
  boolean isCorrectThrough(int key, long position) {
    return log.findValidUntil(key, getRead().rows().get(key), Positions.MAX) >= position;
  }

  boolean hasRecordOf(JudgedRead other, int key) {
    return getRead().rows().get(key).hasContentOf(other.getRead().rows().get(key));
  }

  /**
   * Returns whether a record that was incorrect at {@code origin}, in another history, is now the
   * latest version, or has changed to one that an entry of this history wrote, or was unexpected
   * and is gone.
   */
  boolean isRepairedInNewHistory(JudgedRead origin, int key) {
    boolean isRemovedAsDue =
        getRead().rows().get(key).isAbsent()
            && isCorrectThrough(key, Math.max(0, getJudgedThrough()));
    return findValidUntil(key) >= outcome.head()
        || isCorrectThrough(key, outcome.head())
        || (!hasRecordOf(origin, key)
            && (isRemovedAsDue
                || log.listEntries(key).stream()
                    .anyMatch(entry -> isCorrectThrough(key, entry.position()))));
  }

  long getJudgedThrough() {
    return Math.min(outcome.watermark(), outcome.head());
  }

  /** Returns how long before the read the oldest entry above {@code position} was committed. */
  long measureLagMillis(long position) {
    List<LogEntry> entries = log.listEntriesAbove(position);
    return entries.isEmpty() ? 0 : Math.max(0, getRead().millis() - entries.getFirst().millis());
  }
}
