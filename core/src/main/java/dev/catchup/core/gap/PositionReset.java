package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyState;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Changes the rows of a gap table whose positions a rewind or a new history has invalidated. */
final class PositionReset {
  private PositionReset() {}

  /** After a rewind no key counts as verified. In a new history, only findings keep their gaps. */
  static void forgetPositions(TrackedKeyStore rows, boolean isNewHistory) {
    rows.updateRows(
        row -> {
          Gap gap = isNewHistory && row.getGroupId() == GapGroup.NO_ID ? null : row.gap();
          KeyFacts facts =
              row.facts()
                  .withVerifiedPosition(Positions.NONE, true)
                  .withWrite(row.facts().wasWritten(), row.facts().wasRemoved() && !isNewHistory);
          return new TrackedKey(row.state(), row.isStateCurrent(), gap, facts);
        });
  }

  /** Returns whether neither the copy nor the source has the key. */
  static boolean isUnknownKey(KeyState state) {
    return state.isAbsent() && state.hasTrait(KeyState.Trait.UNWRITTEN);
  }

  /**
   * Ends the groups whose keys have all vanished from both sides in a new history or a snapshot.
   * They may only have been renamed, as by a new primary key, so that is no repair.
   */
  static void abandonUnknownKeys(
      TrackedKeyStore rows,
      GroupRegistry groups,
      Coverage previous,
      boolean isNewHistory,
      Predicate<KeyId> mayHaveMoved) {
    Map<Long, Boolean> isUnknownByGroupId = new HashMap<>();
    rows.forEachRow(
        row -> {
          Gap gap = row.gap();
          if (gap != null && gap.hasGroup()) {
            boolean isUnknown =
                row.isStateCurrent()
                    && isUnknownKey(row.state())
                    && (isNewHistory || !mayHaveMoved.test(row.state().getKey()))
                    && (isNewHistory || mayBeRenamed(gap, row.state().position(), previous));
            isUnknownByGroupId.merge(gap.groupId(), isUnknown, Boolean::logicalAnd);
          }
        });
    isUnknownByGroupId.values().removeIf(isUnknown -> !isUnknown);
    if (!isUnknownByGroupId.isEmpty()) {
      isUnknownByGroupId.keySet().forEach(groups::abandonGroup);
      rows.updateRows(
          row -> isUnknownByGroupId.containsKey(row.getGroupId()) ? row.withGap(null) : row);
    }
  }

  /** A snapshot has not renamed a record that the copy still held when it was past it. */
  private static boolean mayBeRenamed(Gap gap, long snapshotPosition, Coverage previous) {
    return snapshotPosition > gap.position()
        && (gap.kind() != GapKind.UNEXPECTED || snapshotPosition > previous.passedFloor());
  }

  /** Gives each gap the position of its key in a new history. */
  static void moveGaps(TrackedKeyStore rows, long head) {
    rows.updateRows(
        row -> {
          Gap gap = row.gap();
          KeyState state = row.state();
          long position = row.isStateCurrent() && state.position() >= 0 ? state.position() : head;
          return gap == null ? row : row.withGap(gap.withPosition(position, Positions.NONE));
        });
  }
}
