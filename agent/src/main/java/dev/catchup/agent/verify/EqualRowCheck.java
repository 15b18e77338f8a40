package dev.catchup.agent.verify;

import dev.catchup.spi.Positions;
import dev.catchup.spi.verify.RowHashReader;
import java.time.Duration;
import java.util.Optional;

/**
 * Checks, in steps, that the equal rows of a table without a key are at rest. While they are
 * written, a wrong number of them equals the right number at another time, so only the log can tell
 * whether the copy is correct.
 */
final class EqualRowCheck {
  enum Outcome {
    AT_REST,
    WRITTEN,
    BEHIND
  }

  /** A number that rises and falls may be the same in two reads, but hardly in so many. */
  private static final int SMALL_TABLE_PASS_COUNT = 8;

  private final Side source;
  private final Side copy;
  private final RowHashReader.Request request;
  private final RepeatedRows rows;
  private final Duration timeout;
  private long head = Positions.NONE;
  private long sourceSum;
  private long startNanos;

  EqualRowCheck(
      Side source, Side copy, RowHashReader.Request request, RepeatedRows rows, Duration timeout) {
    this.source = source;
    this.copy = copy;
    this.request = request;
    this.rows = rows;
    this.timeout = timeout;
  }

  /** Returns empty if it needs another step. The copy must have a watermark. */
  Optional<Outcome> runStep() throws SideException {
    if (head == Positions.NONE) {
      sourceSum = sumHashes(source);
      head = source.readPosition(request.shard()).orElseThrow();
      startNanos = System.nanoTime();
    }
    if (copy.readPosition(request.shard()).orElseThrow() < head) {
      return System.nanoTime() - startNanos > timeout.toNanos()
          ? Optional.of(Outcome.BEHIND)
          : Optional.empty();
    }
    boolean isSmall = request.layout().byteCount() <= request.stepByteCount();
    for (int pass = 0; pass < (isSmall ? SMALL_TABLE_PASS_COUNT : 1); pass++) {
      if (sumHashes(copy) != sourceSum || sumHashes(source) != sourceSum) {
        return Optional.of(Outcome.WRITTEN);
      }
    }
    return Optional.of(Outcome.AT_REST);
  }

  private long sumHashes(Side side) throws SideException {
    long[] sum = {0};
    return side.runRead(
        reader -> {
          side.readRows(
              reader.beginScan(request),
              (_, _, keyHash, rowHash) -> sum[0] += rows.containsRow(keyHash) ? rowHash | 1 : 0);
          return sum[0];
        });
  }
}
