package dev.catchup.core.copy;

import dev.catchup.spi.Positions;
import dev.catchup.spi.copy.CopyEvent;

/** What a copy states about the progress of its applier. */
final class StoredWatermark {
  private long statedPosition = Positions.NONE;
  private long tentativePosition = Positions.NONE;
  private long exactPosition = Positions.NONE;
  private boolean isAmbiguous;

  /** Only a table without a key states an exact position, or that it is unknown. */
  private boolean isKeyless;

  void setPosition(long position, boolean isMeaningDeclared) {
    isAmbiguous = !isMeaningDeclared;
    statedPosition = Math.clamp(position, Positions.BEFORE_FIRST, Positions.MAX);
    tentativePosition = Positions.NONE;
  }

  /** Takes the result of {@link #getStatedPosition} from a checkpoint. */
  void restorePosition(long position) {
    statedPosition = position;
  }

  void setTentativePosition(long position) {
    tentativePosition = Math.min(position, Positions.MAX);
  }

  /** See {@link CopyEvent.ExactPosition}; returns whether it has changed. */
  boolean setExactPosition(long position) {
    boolean isChanged = position != exactPosition;
    exactPosition = position;
    isKeyless = true;
    return isChanged;
  }

  void clear() {
    statedPosition = Positions.NONE;
    tentativePosition = Positions.NONE;
    exactPosition = Positions.NONE;
    isKeyless = false;
  }

  boolean isOfKeylessTable() {
    return isKeyless && statedPosition != Positions.NONE;
  }

  /** Returns whether the copy has applied no entry above {@link #getPosition}. */
  boolean isExact() {
    return exactPosition != Positions.NONE && statedPosition != Positions.NONE && !isAmbiguous;
  }

  long getStatedPosition() {
    return statedPosition;
  }

  /** Returns NONE if the copy stores no watermark. */
  long getPosition() {
    return isExact() ? Math.max(statedPosition, exactPosition) : statedPosition;
  }

  /** Like {@link #getPosition}, but includes a claim whose writes the store may hide. */
  long getClaimedPosition() {
    return statedPosition == Positions.NONE || isExact()
        ? getPosition()
        : Math.max(statedPosition, tentativePosition);
  }

  /** Returns the position if it may be the applier's next entry to read, and otherwise NONE. */
  long findAmbiguousPosition() {
    return isAmbiguous && statedPosition >= 0 ? statedPosition : Positions.NONE;
  }

  /** Returns the position above which the claim is not certain; MAX if all of it is. */
  long findVisiblePosition() {
    if (findAmbiguousPosition() != Positions.NONE) {
      return statedPosition - 1;
    }
    return getClaimedPosition() == getPosition() ? Positions.MAX : statedPosition;
  }
}
