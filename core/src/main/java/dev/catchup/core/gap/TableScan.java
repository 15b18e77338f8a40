package dev.catchup.core.gap;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.GapSummary;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.Round;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Derives the result of one round from the rows of a gap table. */
final class TableScan {
  private static final Problem NO_MATCH =
      new Problem(
          Reason.CONFIGURATION_MISMATCH,
          "the source and the copy both hold records, but none has ever matched; compare their"
              + " keys and fields with check-config --sample");

  private static final String DECLARE_MEANING =
      "set watermark_value to last_applied or next_to_read, whichever the applier stores";

  private final GapRule rule;
  private final StoreRead read;
  private final long initialWatermark;
  private final long currentWatermark;
  private final GroupListing listing = new GroupListing();
  private final Map<Long, Boolean> isUnmatchedByGroupId = new HashMap<>();
  private final Map<Long, Long> digestsByGroupId = new HashMap<>();
  private final Set<Long> groupIdsWithWrongRecord = new HashSet<>();
  private long accountedPosition;
  private boolean hasUndecidedInitialGap;
  private boolean hasDamage;
  private boolean hasMovingKey;
  private boolean hasGapAtAmbiguousWatermark;
  private boolean hasKeyWithoutGap;
  private boolean hasKeyWithoutGroup;

  /** A key of a finding has another record than the incorrect one, so it may only be late. */
  private boolean hasChangedRecord;

  private long removedEntryPosition = Positions.MAX;
  private long trailingPosition = Positions.MAX;
  private boolean needsSecondRead;

  /** Creates a scan; {@code coverage} includes the round. */
  TableScan(GapRule rule, StoreRead read, Coverage coverage) {
    this.rule = rule;
    this.read = read;
    initialWatermark = coverage.initialWatermark();
    currentWatermark = coverage.watermark();
    accountedPosition = coverage.accountedPosition();
  }

  void addRow(TrackedKey row) {
    GapGroup key = describeKey(row);
    if (key != null) {
      listing.addKey(key);
      if (row.isEntryRemoved()) {
        removedEntryPosition = Math.min(removedEntryPosition, key.fromPosition());
      }
    }
    Gap gap = row.gap();
    hasKeyWithoutGap |= gap == null;
    if (gap != null && !gap.hasGroup() && rule.mayTrailBehindHistory(gap)) {
      trailingPosition = Math.min(trailingPosition, gap.position());
    }
    hasMovingKey |= gap != null && !gap.hasGroup() && rule.isAlwaysMoving(gap);
    hasGapAtAmbiguousWatermark |=
        gap != null
            && (key == null || key.status() == GapStatus.OVERDUE)
            && gap.position() == read.ambiguousPosition()
            && gap.position() >= 0
            && TimeUnit.NANOSECONDS.toMillis(gap.ageNanos()) > GapSummary.GRACE_MILLIS;
    hasKeyWithoutGroup |= row.getGroupId() == GapGroup.NO_ID;
    if (gap != null && gap.hasGroup()) {
      isUnmatchedByGroupId.merge(gap.groupId(), gap.isUnmatched(), Boolean::logicalAnd);
      digestsByGroupId.merge(gap.groupId(), hashKey(row.state().getKey(), gap), Long::sum);
      if (row.state().type() == KeyState.Type.INCORRECT || gap.hasRecordOf(row.state())) {
        groupIdsWithWrongRecord.add(gap.groupId());
      } else {
        hasChangedRecord = true;
      }
    } else {
      accountedPosition = Math.min(accountedPosition, row.getAccountedPosition());
    }
    KeyFacts facts = row.facts();
    boolean mayBeConfirmed =
        key != null
            && key.status() == GapStatus.UNCONFIRMED
            && row.state().type() == KeyState.Type.INCORRECT
            && row.gap() != null
            && rule.isClaimed(row.gap(), facts);
    hasUndecidedInitialGap |=
        facts.isInitial() && (mayBeConfirmed || !row.isStateCurrent()) && !hasPassedInitialGap(row);
    needsSecondRead |= row.gap() != null && rule.needsSecondRead(row.gap(), row.state(), facts);
    hasDamage |= row.getGroupId() != GapGroup.NO_ID || (row.gap() != null && facts.wasUnreadable());
  }

  /** Adds the summary of some confirmed rows of one group; see {@link #getDigest}. */
  void addConfirmedRows(GapGroup summary, long digest, boolean isUnmatched) {
    listing.addKey(summary);
    isUnmatchedByGroupId.merge(summary.id(), isUnmatched, Boolean::logicalAnd);
    digestsByGroupId.merge(summary.id(), digest, Long::sum);
    groupIdsWithWrongRecord.add(summary.id());
    hasDamage = true;
  }

  /** A hot key that trails the watermark never leaves the table, but its first gap does end. */
  private boolean hasPassedInitialGap(TrackedKey row) {
    Gap gap = row.gap();
    return gap != null
        && !gap.hasGroup()
        && gap.isOlderVersion()
        && !row.state().hasTrait(KeyState.Trait.ASSUMED)
        && row.getValidUntil() >= initialWatermark
        && row.getValidUntil() < currentWatermark;
  }

  /** Returns whether a key of a group is incorrect, or still has the record that was. */
  boolean hasWrongRecord(long groupId) {
    return groupIdsWithWrongRecord.contains(groupId);
  }

  /** Returns whether no key of a group has been read incorrect since the view first matched. */
  boolean isUnmatched(long groupId) {
    return groupId != GapGroup.NO_ID
        && (rule.isUnmatched() || isUnmatchedByGroupId.getOrDefault(groupId, false));
  }

  /**
   * Returns the history floor if the stored watermark is below it and only known gaps differ, or
   * else NONE. The source uses it only if that floor is a snapshot. A gap that is in no finding
   * counts while the watermark has not moved since the copy was verified above it.
   */
  long findMatchedFloor(Evaluation evaluation, Coverage coverage) {
    long watermark = coverage.watermark();
    boolean hasOtherDifference =
        coverage.verifiedPosition() > watermark ? hasKeyWithoutGap : hasKeyWithoutGroup;
    return read.hasStoredWatermark()
            && watermark < evaluation.historyFloor()
            && evaluation.progress().verifiedPosition() == Positions.NONE
            && evaluation.keys().coveredPosition() >= watermark
            && !rule.isUnmatched()
            && !hasOtherDifference
            && !hasChangedRecord
        ? evaluation.historyFloor()
        : Positions.NONE;
  }

  /** See {@link dev.catchup.core.round.TableRequest#hasOnlyFindings}. */
  boolean hasOnlyFindings() {
    return hasDamage && !hasKeyWithoutGroup && !hasChangedRecord && !rule.isUnmatched();
  }

  boolean needsSecondRead() {
    return needsSecondRead;
  }

  GroupListing getListing() {
    return listing;
  }

  /**
   * Returns a position through which every key outside the groups has been correct since the table
   * was created or restored, or NONE.
   */
  long getAccountedPosition() {
    return read.hasUnreadReplica() ? Positions.NONE : accountedPosition;
  }

  @Nullable GapGroup describeKey(TrackedKey row) {
    return row.describeKey(rule, read.hasStoredWatermark());
  }

  long getRowCount(long groupId) {
    return listing.getRowCount(groupId);
  }

  /** See {@link FindingKeys#digest}. */
  long getDigest(long groupId) {
    return digestsByGroupId.getOrDefault(groupId, 0L);
  }

  static long hashKey(KeyId key, Gap gap) {
    Hasher64 hasher = Hashing.komihash5_0();
    return hasher.hashLongLongLongToLong(
        hasher.hashLongLongLongToLong(key.high(), gap.position(), gap.heldPosition()),
        gap.fingerprint(),
        gap.kind().name().hashCode());
  }

  boolean hasUndecidedInitialGap() {
    return hasUndecidedInitialGap;
  }

  AuditResult createResult(Round round, Evaluation evaluation, GapSummary gaps) {
    Progress progress = evaluation.progress();
    // An omitted row reads as absent, which would be correct until its key was first written.
    if (read.hasUnreadableRows() && hasDamage) {
      progress =
          progress.withVerifiedPosition(
              Positions.NONE, new Progress.Lag(-1, -1, progress.lag().applierMillis()));
    }
    Problem problem =
        explainAmbiguousWatermark(findProblem(evaluation.problem(), progress, gaps), progress);
    return new AuditResult(
        round, progress, gaps, problem != null ? problem : findAmbiguousLag(progress));
  }

  private @Nullable Problem explainAmbiguousWatermark(
      @Nullable Problem problem, Progress progress) {
    long position = read.ambiguousPosition();
    if (problem != null
        && problem.reason() == Reason.WATERMARK_AHEAD_OF_SOURCE
        && position == progress.head() + 1) {
      return new Problem(problem.reason(), problem.detail() + "; " + DECLARE_MEANING);
    }
    return hasGapAtAmbiguousWatermark
            && (problem == null || problem.reason() == Reason.RECORD_OVERDUE)
        ? new Problem(
            Reason.RECORD_OVERDUE,
            "the copy lacks the entry at position %d, which is its watermark, so it may be late or lost; %s"
                .formatted(position, DECLARE_MEANING))
        : problem;
  }

  /** Returns why the copy's lag cannot be told from loss. */
  private @Nullable Problem findAmbiguousLag(Progress progress) {
    if (removedEntryPosition != Positions.MAX) {
      return new Problem(
          Reason.HISTORY_UNAVAILABLE,
          "the copy lacks the entry at position %d, and the log no longer shows whether it is late or lost"
              .formatted(removedEntryPosition));
    }
    if (read.hasUnreadableRows()
        && !hasDamage
        && progress.lag().millis() > GapSummary.GRACE_MILLIS) {
      return new Problem(
          Reason.UNDECODABLE_RECORD,
          "some of the copy's storage is damaged, and may hold records whose deletes are pending");
    }
    if (trailingPosition != Positions.MAX) {
      return new Problem(
          Reason.HISTORY_UNAVAILABLE,
          ("the copy lacks the entry at position %d, and may be late or damaged: history_max_size"
                  + " has cut the source agent's history to less than gap_timeout")
              .formatted(trailingPosition));
    }
    // The key is not listed if its gap is young, or the source agent is of an older release.
    return rule.stalledPosition() != Positions.NONE && !hasDamage
        ? new Problem(
            Reason.RECORD_OVERDUE,
            ("the first entry above position %d has been pending for gap_timeout; the copy has no"
                    + " watermark, so it may be late or lost")
                .formatted(progress.verifiedPosition()))
        : null;
  }

  private @Nullable Problem findProblem(
      @Nullable Problem sourceProblem, Progress progress, GapSummary gaps) {
    if (gaps.groups().isEmpty() && !rule.isUnmatched()) {
      return sourceProblem;
    }
    boolean hasLastingDifference =
        gaps.groups().stream()
            .anyMatch(
                group ->
                    group.status() == GapStatus.OVERDUE
                        || group.ageMillis() > GapSummary.GRACE_MILLIS);
    String selectionProblem = read.selectionProblem();
    if (rule.isUnmatched()
        && selectionProblem != null
        && (hasLastingDifference || progress.lag().millis() > GapSummary.GRACE_MILLIS)) {
      return new Problem(Reason.CONFIGURATION_MISMATCH, selectionProblem);
    }
    if (rule.isUnmatched() && hasLastingDifference) {
      return NO_MATCH;
    }
    GapGroup overdue =
        gaps.groups().stream()
            .filter(group -> group.status() == GapStatus.OVERDUE)
            .findFirst()
            .orElse(null);
    boolean isShardProblem = sourceProblem != null && !sourceProblem.reason().concernsSingleKeys();
    if (overdue == null || isShardProblem) {
      return sourceProblem;
    }
    return new Problem(
        Reason.RECORD_OVERDUE,
        "the record at position %d differs from the source; %s, so it may be late or lost"
            .formatted(overdue.fromPosition(), describeMissingClaim()));
  }

  private String describeMissingClaim() {
    if (hasMovingKey && read.hasStoredWatermark()) {
      return "one of its join keys has kept changing for gap_timeout";
    }
    return read.visiblePosition() == Positions.MAX
        ? "the copy has no watermark"
        : "the store does not show whether it has logged or committed all writes";
  }
}
