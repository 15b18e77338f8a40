package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyReport.GapMove;
import dev.catchup.core.round.KeyState;

/** Gives a gap, with its age and its group, to the key under which its row is wrong now. */
final class GapMover {
  private GapMover() {}

  /** Follows the states of the round that reports {@code move}, and precedes {@link GapRule}. */
  static void moveGap(GapMove move, TrackedKeyStore rows) {
    TrackedKey from = rows.findRow(move.from());
    TrackedKey to = rows.findRow(move.to());
    Gap gap = from == null ? null : from.gap();
    if (from == null
        || gap == null
        || !(move.keepsAge() || gap.hasGroup())
        || from.state().type() != KeyState.Type.CORRECT
        || to == null
        || !(to.state().kind() == gap.kind() || isCorruptRowOf(gap, to.state()))
        || (to.gap() != null && (!gap.hasGroup() || to.getGroupId() != GapGroup.NO_ID))
        || !to.isStateCurrent()) {
      return;
    }
    // The copy has passed a write of the row, which lets the gap age despite a pending update.
    KeyFacts facts = from.facts().withWrite(true, from.facts().wasRemoved());
    long position = Math.max(gap.position(), to.state().position());
    rows.putRow(
        new TrackedKey(
            to.state(), true, gap.withPosition(position, to.state().validUntil()), facts));
    rows.putRow(from.withGap(null));
  }

  private static boolean isCorruptRowOf(Gap gap, KeyState state) {
    return gap.kind() == GapKind.ABSENT && state.kind() == GapKind.CORRUPT;
  }
}
