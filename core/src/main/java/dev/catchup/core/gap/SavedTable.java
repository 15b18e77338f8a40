package dev.catchup.core.gap;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * A gap table as a file or a backup holds it.
 *
 * @param isWhole false if {@code rows} omits keys; it then omits no key of the groups that it has
 */
record SavedTable(
    long roundNumber,
    boolean isWhole,
    Coverage coverage,
    GroupRegistry groups,
    OverflowSample sample,
    TrackedKeyStore rows) {
  // The formats of the rows. Format 1 is WHOLE without one flag, which reads as false.
  private static final int NO_ROWS = 0;
  private static final int WHOLE = 2;
  private static final int PARTIAL = 3;

  /** Added to the format if the coverage has an anchor. */
  private static final int ANCHOR_FLAG = 4;

  void writeTable(CheckpointOutput output) throws IOException {
    Set<Long> groupIds = new HashSet<>();
    if (!isWhole) {
      rows.forEachRow(row -> groupIds.add(row.getGroupId()));
    }
    output.writeLong(roundNumber);
    output.writeByte((isWhole ? WHOLE : PARTIAL) | (coverage.anchor() == null ? 0 : ANCHOR_FLAG));
    coverage.writeCoverage(output);
    groups.writeGroups(output, id -> isWhole || groupIds.contains(id));
    sample.writeSample(output);
    rows.writeRows(output);
  }

  static SavedTable readTable(CheckpointInput input) throws IOException {
    long roundNumber = input.readLong();
    int flaggedFormat = input.readUnsignedByte();
    int format = flaggedFormat & ~ANCHOR_FLAG;
    CheckpointInput.checkValue(format <= PARTIAL, "row format", format);
    Coverage coverage = Coverage.readCoverage(input, format != flaggedFormat);
    GroupRegistry groups = GroupRegistry.readGroups(input);
    OverflowSample sample = new OverflowSample();
    sample.readSample(input);
    TrackedKeyStore rows =
        format == NO_ROWS ? new TrackedKeyStore() : TrackedKeyStore.readRows(input);
    return new SavedTable(
        roundNumber, format != NO_ROWS && format != PARTIAL, coverage, groups, sample, rows);
  }
}
