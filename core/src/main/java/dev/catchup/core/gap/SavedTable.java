package dev.catchup.core.gap;

import static java.util.Objects.requireNonNull;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.report.GapGroup;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * The rows of a gap table and what it knows of the other keys, as a file or a backup holds them.
 *
 * @param isWhole false if {@code rows} has only the oldest gaps that are in no group
 */
record SavedTable(
    long roundNumber,
    boolean isWhole,
    Coverage coverage,
    StallTimer.Saved stall,
    RoundClock.Saved clock,
    OverflowSample sample,
    TrackedKeyStore rows) {
  private static final int IS_WHOLE = 1;

  /** The tables of releases through 04327ffc have no clock. */
  private static final int HAS_CLOCK = 2;

  /** Returns the table with at most {@code maxKeyCount} rows. Findings have the keys of groups. */
  SavedTable limitRows(int maxKeyCount) {
    if (rows.getSize() <= maxKeyCount) {
      return this;
    }
    Queue<TrackedKey> oldest =
        new PriorityQueue<>(Comparator.comparingLong(row -> requireNonNull(row.gap()).ageNanos()));
    // The omitted keys must stay verified, or without a watermark their loss would look like lag.
    LongAccumulator verifiedPosition = new LongAccumulator(Math::min, coverage.verifiedPosition());
    rows.forEachActiveRow(
        row -> {
          if (row.getGroupId() == GapGroup.NO_ID) {
            verifiedPosition.accumulate(row.facts().verifiedPosition());
          }
          if (row.gap() != null
              && !row.gap().hasGroup()
              && oldest.add(row)
              && oldest.size() > maxKeyCount) {
            oldest.remove();
          }
        });
    TrackedKeyStore selected = new TrackedKeyStore();
    oldest.forEach(selected::putRow);
    Coverage limited =
        new Coverage(
            coverage.historyId(),
            coverage.watermark(),
            verifiedPosition.get(),
            Positions.NONE,
            Positions.MAX,
            coverage.passedFloor(),
            coverage.hasMatched(),
            coverage.anchor());
    return new SavedTable(roundNumber, false, limited, stall, clock, sample, selected);
  }

  /** Puts each key of a group into {@code target}, unless that has it in the same group. */
  void addGroupedRowsTo(TrackedKeyStore target) {
    rows.forEachRow(
        row -> {
          TrackedKey own = target.findRow(row.state().getKey());
          if (row.getGroupId() != GapGroup.NO_ID
              && (own == null || own.getGroupId() != row.getGroupId())) {
            target.putRow(row.markRestored());
          }
        });
  }

  void writeTable(CheckpointOutput output) throws IOException {
    output.writeLong(roundNumber);
    output.writeByte(HAS_CLOCK | (isWhole ? IS_WHOLE : 0));
    output.writeBoolean(coverage.anchor() != null);
    coverage.writeCoverage(output);
    output.writeLong(stall.verifiedPosition());
    output.writeLong(stall.idleNanos());
    clock.writeClock(output);
    sample.writeSample(output);
    rows.writeRows(output);
  }

  static SavedTable readTable(CheckpointInput input) throws IOException {
    long roundNumber = input.readLong();
    int flags = input.readUnsignedByte();
    Coverage coverage = Coverage.readCoverage(input, input.readBoolean());
    StallTimer.Saved stall = new StallTimer.Saved(input.readPosition(), input.readLong());
    RoundClock.Saved clock =
        (flags & HAS_CLOCK) == 0 ? RoundClock.Saved.NONE : RoundClock.Saved.readClock(input);
    OverflowSample sample = new OverflowSample();
    sample.readSample(input);
    return new SavedTable(
        roundNumber,
        (flags & IS_WHOLE) != 0,
        coverage,
        stall,
        clock,
        sample,
        TrackedKeyStore.readRows(input));
  }
}
