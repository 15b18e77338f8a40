package dev.catchup.simulation.check;

import dev.catchup.core.report.AuditResult;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.simulation.store.StoreRead;
import dev.catchup.spi.Positions;
import java.util.List;

/**
 * A read of the copy, and the result of its round.
 *
 * @param log the history that {@code result} names
 * @param millis when the copy agent received {@code result}
 * @param correctThrough the true verified position, not limited to the head
 * @param hasLastingGap whether a lasting gap was still one when the round ended
 */
record JudgedRead(
    StoreRead read,
    AuditResult result,
    SourceLog log,
    long millis,
    long correctThrough,
    boolean hasLastingGap) {
  static JudgedRead create(StoreRead read, AuditResult result, SourceLog log, long millis) {
    long correctThrough = Positions.MAX;
    for (int key = 0; key < read.rows().size(); key++) {
      correctThrough =
          Math.min(correctThrough, log.findValidUntil(key, read.rows().get(key), Positions.MAX));
    }
    boolean hasLastingGap =
        log.equals(read.log())
            && read.lastingGaps().entrySet().stream()
                .anyMatch(
                    gap ->
                        log.findValidUntil(
                                gap.getKey(), read.rows().get(gap.getKey()), Positions.MAX)
                            == gap.getValue());
    return new JudgedRead(read, result, log, millis, correctThrough, hasLastingGap);
  }

  /** Returns up to where {@code key} was correct, by the entries through {@code head}. */
  long findValidUntil(int key, long head) {
    return log.findValidUntil(key, read.rows().get(key), head);
  }

  long getJudgedThrough() {
    return Math.min(read.watermark(), result.head());
  }

  /** Returns how long before the read the oldest entry above {@code position} was committed. */
  long measureLagMillis(long position) {
    List<LogEntry> entries = log.listEntriesAbove(position);
    return entries.isEmpty() ? 0 : Math.max(0, read.millis() - entries.getFirst().millis());
  }
}
