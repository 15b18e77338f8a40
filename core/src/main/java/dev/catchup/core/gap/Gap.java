package dev.catchup.core.gap;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.report.Cause;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyState;
import dev.catchup.spi.Positions;
import org.jspecify.annotations.Nullable;

/**
 * A key that was read incorrect.
 *
 * @param validUntil as of the last incorrect read
 * @param peakValidUntil the highest {@code validUntil} since the gap opened
 * @param fingerprint of the record that this read found
 * @param heldPosition which that record claims; negative without one
 * @param isOlderVersion that record was once seen to be an older version, which the history may
 *     have dropped since
 * @param isUnmatched no record of the view had matched at that read
 * @param groupId {@link GapGroup#NO_ID} until the gap is confirmed
 * @param progressAgeNanos the age at which the key may last have moved forward unobserved, or 0.
 *     The timeout counts from there
 */
record Gap(
    Stage stage,
    Target target,
    long validUntil,
    long peakValidUntil,
    long fingerprint,
    long heldPosition,
    boolean isOlderVersion,
    boolean isUnmatched,
    long ageNanos,
    long groupId,
    long progressAgeNanos) {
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

  /**
   * The entry that the copy must reflect, and how the record differs.
   *
   * @param fixedNanos for how much longer {@code position} does not follow the source; not saved
   * @param joined null unless the view joins tables
   */
  record Target(GapKind kind, long position, long fixedNanos, @Nullable JoinedGap joined) {
    Target(GapKind kind, long position, long fixedNanos) {
      this(kind, position, fixedNanos, null);
    }

    Target(GapKind kind, long position) {
      this(kind, position, 0);
    }
  }

  /** Of an adopted key that this table has not read yet. No stored record has it. */
  static final long UNKNOWN_FINGERPRINT = Fingerprints.UNDECODABLE;

  /** Creates a gap whose timeout counts from its start. */
  Gap(
      Stage stage,
      Target target,
      long validUntil,
      long peakValidUntil,
      long fingerprint,
      long heldPosition,
      boolean isOlderVersion,
      boolean isUnmatched,
      long ageNanos,
      long groupId) {
    this(
        stage,
        target,
        validUntil,
        peakValidUntil,
        fingerprint,
        heldPosition,
        isOlderVersion,
        isUnmatched,
        ageNanos,
        groupId,
        0);
  }

  GapKind kind() {
    return target.kind();
  }

  long position() {
    return target.position();
  }

  @Nullable JoinedGap joined() {
    return target.joined();
  }

  @Nullable Cause findCause() {
    JoinedGap joined = target.joined();
    return joined == null ? null : joined.cause();
  }

  boolean hasRecordOf(KeyState state) {
    return fingerprint == state.held().fingerprint();
  }

  /**
   * Takes an unknown fingerprint from {@code state}, unless the record's removal or its position
   * proves that the copy has written it since.
   */
  Gap resolveFingerprint(KeyState state) {
    if (fingerprint != UNKNOWN_FINGERPRINT
        || state.isAbsent()
        || (heldPosition >= 0 && state.held().position() > heldPosition)) {
      return this;
    }
    return new Gap(
        stage,
        target,
        validUntil,
        peakValidUntil,
        state.held().fingerprint(),
        heldPosition,
        isOlderVersion,
        isUnmatched,
        ageNanos,
        groupId,
        progressAgeNanos);
  }

  /**
   * Returns whether no version explains the record of either gap, although the history has every
   * version from that of {@code earlier} on, which is in no finding yet.
   */
  boolean continuesCorruption(Gap earlier, long historyFloor) {
    return hasUnexplainedContent()
        && earlier.hasUnexplainedContent()
        && !earlier.hasGroup()
        && earlier.position() > historyFloor;
  }

  private boolean hasUnexplainedContent() {
    return fingerprint != Fingerprints.ABSENT && validUntil == Positions.NONE && !isOlderVersion;
  }

  boolean hasGroup() {
    return groupId != GapGroup.NO_ID;
  }

  Gap withStage(Stage newStage) {
    return new Gap(
        newStage,
        target,
        validUntil,
        peakValidUntil,
        fingerprint,
        heldPosition,
        isOlderVersion,
        isUnmatched,
        ageNanos,
        groupId,
        progressAgeNanos);
  }

  Gap withAge(long newAgeNanos) {
    return withAges(newAgeNanos, Math.clamp(newAgeNanos, 0, progressAgeNanos));
  }

  Gap withAges(long newAgeNanos, long newProgressAgeNanos) {
    return new Gap(
        stage,
        target,
        validUntil,
        peakValidUntil,
        fingerprint,
        heldPosition,
        isOlderVersion,
        isUnmatched,
        newAgeNanos,
        groupId,
        newProgressAgeNanos);
  }

  Gap withGroupId(long newGroupId) {
    return new Gap(
        stage,
        target,
        validUntil,
        peakValidUntil,
        fingerprint,
        heldPosition,
        isOlderVersion,
        isUnmatched,
        ageNanos,
        newGroupId,
        progressAgeNanos);
  }

  Gap withPosition(long newPosition, long newValidUntil) {
    return withTarget(new Target(kind(), newPosition), newValidUntil);
  }

  /** The cause names a row, so it outlasts the positions of its history. */
  Gap moveToHistory(long newPosition) {
    JoinedGap joined = target.joined();
    return withTarget(
        new Target(kind(), newPosition, 0, joined == null ? null : joined.dropPositions()),
        Positions.NONE);
  }

  private Gap withTarget(Target newTarget, long newValidUntil) {
    return new Gap(
        stage,
        newTarget,
        newValidUntil,
        newValidUntil,
        fingerprint,
        heldPosition,
        isOlderVersion,
        isUnmatched,
        ageNanos,
        groupId,
        progressAgeNanos);
  }
}
