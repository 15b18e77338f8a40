package dev.catchup.core.join.cells;

/**
 * How the counts of one stored record compare with those of the source as of a watermark.
 *
 * @param expectedHash of the source's counts
 * @param offsetHash of the differences from them; 0 if there are none
 * @param correctEnd the first entry that a count lacks; see {@link CellOutcome#correctEnd}
 * @param hasPendingRows whether an entry above the watermark changes a count
 */
public record CountSample(
    long expectedHash, long offsetHash, long correctEnd, boolean hasPendingRows) {
  /** Returns whether the counts are the source's present ones. */
  public boolean isCurrent() {
    return correctEnd == VersionEnd.OPEN.position();
  }
}
