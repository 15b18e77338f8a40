package dev.catchup.core.source;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.spi.Positions;

/**
 * One version of a key, in one projection.
 *
 * @param position of the entry that wrote it; {@link Positions#BEFORE_FIRST} for {@link #UNWRITTEN}
 * @param entryIndex that entry's index in the {@link ChangeHistory}, which may have dropped it
 */
public record SourceVersion(long position, long fingerprint, long entryIndex) {
  /** The key was never written, or was deleted before the history begins. */
  public static final SourceVersion UNWRITTEN =
      new SourceVersion(Positions.BEFORE_FIRST, Fingerprints.ABSENT, ChangeHistory.NO_ENTRY);

  /** Returns whether its content is unknown; {@link SourceShard#describeUndecodable} says why. */
  public boolean isUndecodable() {
    return fingerprint == Fingerprints.UNDECODABLE;
  }

  public boolean isWritten() {
    return position != Positions.BEFORE_FIRST;
  }
}
