package dev.catchup.core.gap;

import dev.catchup.core.round.KeyState;

/**
 * What the copy agent has itself observed of one key.
 *
 * @param verifiedPosition the key was correct through this position before it entered the table
 * @param wasWritten the copy may have written the key since its gap last advanced
 * @param wasRemoved a copy without a watermark held a correct record, and then removed it
 * @param wasUnreadable the key entered the table after a scan that omitted damaged rows
 * @param isInitial the key entered the table before a round had covered every key
 */
record KeyFacts(
    long verifiedPosition,
    boolean wasWritten,
    boolean wasRemoved,
    boolean wasUnreadable,
    boolean isInitial) {
  KeyFacts withWrite(boolean newWasWritten, boolean newWasRemoved) {
    return new KeyFacts(verifiedPosition, newWasWritten, newWasRemoved, wasUnreadable, isInitial);
  }

  /** Adds a removal that only the source agent could recognize. */
  KeyFacts addRemoval(KeyState state) {
    return state.hasTrait(KeyState.Trait.REMOVED) ? withWrite(wasWritten, true) : this;
  }

  KeyFacts withVerifiedPosition(long newVerifiedPosition, boolean newIsInitial) {
    return new KeyFacts(newVerifiedPosition, wasWritten, wasRemoved, wasUnreadable, newIsInitial);
  }
}
