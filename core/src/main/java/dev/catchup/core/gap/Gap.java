package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;

/**
 * A key that was read incorrect. Its kind and position no longer change once it has a group.
 *
 * @param validUntil as of the last incorrect read
 * @param fingerprint of the record that this read found
 * @param heldPosition which that record claims; negative without one
 * @param isOlderVersion that record was once seen to be an older version, which the history may
 *     have dropped since
 * @param groupId {@link GapGroup#NO_ID} until the gap is confirmed
 */
record Gap(
    Stage stage,
    GapKind kind,
    long position,
    long validUntil,
    long fingerprint,
    long heldPosition,
    boolean isOlderVersion,
    long ageNanos,
    long groupId) {
  /** How far a gap is from being a finding. The order is part of the stored format. */
  enum Stage {
    /** Compaction may still turn out to excuse it. */
    PROVISIONAL,
    /** It comes from a file or a backup, and has not been read since. */
    RESTORED,
    /** The next incorrect read may confirm it. */
    OPEN,
    CONFIRMED
  }

  boolean hasGroup() {
    return groupId != GapGroup.NO_ID;
  }

  Gap withStage(Stage newStage) {
    return new Gap(
        newStage,
        kind,
        position,
        validUntil,
        fingerprint,
        heldPosition,
        isOlderVersion,
        ageNanos,
        groupId);
  }

  Gap withGroupId(long newGroupId) {
    return new Gap(
        stage,
        kind,
        position,
        validUntil,
        fingerprint,
        heldPosition,
        isOlderVersion,
        ageNanos,
        newGroupId);
  }

  Gap withPosition(long newPosition, long newValidUntil) {
    return new Gap(
        stage,
        kind,
        newPosition,
        newValidUntil,
        fingerprint,
        heldPosition,
        isOlderVersion,
        ageNanos,
        groupId);
  }
}
