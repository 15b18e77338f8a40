package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.KnownGaps;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the gaps of one view-shard from round to round: their ages, their confirmation, and their
 * repair. A round is {@link #beginRound}, any number of observations, and {@link #finishRound}. Not
 * thread-safe.
 */
public final class GapTracker {
  /**
   * The previous tracker, the copy agent and the monitors may each know gaps that the others lack.
   */
  private static final int MAX_INHERITED_LIST_COUNT = 3;

  private final long id;
  private final GapRules rules;
  private final SharedLimit.Share keyAllowance;
  private final GapGrouping grouping;
  private final Runnable yieldPoint;
  private Map<KeyId, Gap> gaps = new HashMap<>();
  private final Deque<InheritedGaps> inheritedGaps = new ArrayDeque<>();
  private @Nullable UntrackedRange untrackedRange;
  private final Set<Long> judgedInheritedGroupIds = new HashSet<>();

  /** The inherited findings that may contain a key which the present round excused. */
  private final Set<Long> unjudgedGroupIds = new HashSet<>();

  private long untrackedRangeRound;
  private long untrackedSinceNanos;

  /** The lowest watermark since {@code untrackedSinceNanos}. */
  private long untrackedWatermark = Positions.NONE;

  private long roundNumber;
  private long roundNanos;
  private long previousReplyNanos;
  private long watermark;
  private long head;
  private long previousHead;
  private boolean isModelProven;
  private boolean isAfterDamagedScan;
  private boolean hasUnjudgedSparseRange;
  private boolean hasUnjudgedInheritedGap;
  private long verifiedWatermark = Positions.NONE;
  private long inheritedAppliedPosition = Positions.NONE;
  private long transientGapCount;

  /** The first round of the present session whose groups accounted for every gap. */
  private long firstCoveringRound = Long.MAX_VALUE;

  private boolean isSettled;

  /** Creates a tracker that runs {@code yieldPoint} for each gap that a round iterates over. */
  public GapTracker(long id, GapRules rules, GapLimits limits, Runnable yieldPoint) {
    this.yieldPoint = yieldPoint;
    this.id = id;
    this.rules = rules;
    keyAllowance = limits.keyLimit().new Share();
    grouping = new GapGrouping(id, limits.groupLimit(), yieldPoint);
  }

  public long getId() {
    return id;
  }

  public long getRoundNumber() {
    return roundNumber;
  }

  public long getTransientGapCount() {
    return transientGapCount;
  }

  /** See {@link dev.catchup.core.report.AuditResult#isSettled}. */
  public boolean isSettled() {
    return isSettled;
  }

  /** Another tracker may have confirmed gaps since this one's last round. */
  public void beginSession() {
    judgedInheritedGroupIds.clear();
    firstCoveringRound = Long.MAX_VALUE;
    isSettled = false;
  }

  /** Returns whether gaps exceed the key limit, or did so and are not all accounted for yet. */
  public boolean hasUntrackedRange() {
    return untrackedRange != null;
  }

  /** Returns whether {@code groups} has a finding that is newer than this tracker's gaps. */
  public boolean isOutdatedBy(List<GapGroup> groups) {
    Set<Long> groupIds = new HashSet<>();
    gaps.values().stream().filter(gap -> gap.isConfirmed).forEach(gap -> groupIds.add(gap.groupId));
    if (untrackedRange != null) {
      groupIds.add(untrackedRange.groupId());
    }
    return !groupIds.isEmpty()
        && groups.stream().anyMatch(group -> group.isConfirmed() && !groupIds.contains(group.id()));
  }

  /** Returns whether some gap is a finding, or appeared with a scan that omitted damaged rows. */
  public boolean hasDamage() {
    return gaps.values().stream().anyMatch(gap -> gap.isConfirmed || gap.isAfterDamagedScan);
  }

  /** Lists the inherited findings of which each key was seen repaired, or is tracked since. */
  public Set<Long> listJudgedInheritedGroupIds() {
    return Set.copyOf(judgedInheritedGroupIds);
  }

  public boolean isTracked(KeyId key) {
    return gaps.containsKey(key);
  }

  public void releaseLimits() {
    keyAllowance.reduceAllowance(0);
    grouping.releaseLimit();
  }

  /**
   * Reserves capacity for up to {@code count} gaps beyond {@code usedCount}; returns how many fit.
   */
  public long reserveCapacity(long usedCount, long count) {
    long occupied = gaps.size() + usedCount;
    return Math.clamp(keyAllowance.requestAllowance(occupied + count) - occupied, 0, count);
  }

  /**
   * Takes over ages and confirmations, for the gaps that are found until a round is complete.
   *
   * @param snapshotPosition see {@code SourceShard.getSnapshotPosition}
   */
  public void acceptKnownGaps(KnownGaps known, long snapshotPosition, long nowNanos) {
    // Without it, damage that the scrub finds just after a restart would wait for gap_timeout too.
    inheritedAppliedPosition = known.appliedPosition();
    if (!known.gaps().isEmpty()) {
      if (inheritedGaps.size() == MAX_INHERITED_LIST_COUNT) {
        inheritedGaps.removeFirst();
      }
      inheritedGaps.addLast(new InheritedGaps(known, snapshotPosition, nowNanos));
    }
  }

  /**
   * Begins a round.
   *
   * @param arrivalNanos when the snapshot arrived; gaps are dated from then
   * @param isProven whether the root digests matched, so that an unobserved key is correct
   * @param hasUnreadableRows whether the snapshot follows a scan that omitted damaged rows
   */
  public void beginRound(
      long arrivalNanos,
      long roundWatermark,
      long roundHead,
      boolean isProven,
      boolean hasUnreadableRows) {
    isAfterDamagedScan = hasUnreadableRows;
    roundNumber++;
    roundNanos = arrivalNanos;
    watermark = roundWatermark;
    previousHead = head;
    head = roundHead;
    isModelProven = isProven;
    unjudgedGroupIds.clear();
    hasUnjudgedSparseRange = false;
    hasUnjudgedInheritedGap = false;
  }

  /** Returns the tracked gap, or null if there is no capacity for it. */
  public @Nullable Gap observeGap(GapEvidence evidence) {
    Gap gap = gaps.get(evidence.key());
    if (gap == null && reserveCapacity(0, 1) == 0) {
      return null;
    }
    if (gap == null || isSuperseded(gap, evidence)) {
      boolean wasVerified = gap == null && evidence.position() <= verifiedWatermark;
      // A gap that waited for capacity is as old as the untracked range, or churn could starve a
      // flood.
      boolean wasUntracked =
          gap == null
              && evidence.validUntil() < Math.min(untrackedWatermark, watermark)
              && !(wasVerified && evidence.isOlderVersion());
      long firstSeenNanos = wasUntracked ? untrackedSinceNanos : roundNanos;
      Gap newGap = new Gap(evidence, roundNumber, watermark, firstSeenNanos, wasVerified);
      newGap.isAfterDamagedScan = isAfterDamagedScan;
      newGap.isAfterRewind = watermark < verifiedWatermark;
      gaps.put(evidence.key(), newGap);
      return newGap;
    }
    gap.lastSeenRound = roundNumber;
    gap.updateEvidence(evidence);
    return gap;
  }

  /**
   * Observes a gap of the previous round whose evidence is the same, apart from {@code isStated}.
   * Returns false if it must go through {@link #observeGap} all the same.
   */
  public boolean observeUnchangedGap(Gap gap, long validUntil, boolean isStated) {
    boolean isUnchanged =
        gap.lastSeenRound == roundNumber - 1
            && (gap.isConfirmed
                ? gap.validUntil == validUntil && validUntil < gap.getPosition()
                : gap.evidence.isStated() == isStated);
    if (isUnchanged) {
      gap.lastSeenRound = roundNumber;
      gap.readCount++;
      // The key has no new version to search.
      gap.searchedPosition = gap.searchedPosition == previousHead ? head : gap.searchedPosition;
    }
    return isUnchanged;
  }

  /** Records a key that is not correct through the watermark, yet is not known to be a gap. */
  public void observeExcusedKey(KeyId key, long validUntil) {
    // A finding of an earlier tracker must not close merely because this one does not list it.
    inheritedGaps.stream()
        .flatMap(inherited -> inherited.streamPossibleFindings(key, validUntil))
        .forEach(this::markUnjudged);
    hasUnjudgedInheritedGap |=
        validUntil == Positions.NONE
            && inheritedGaps.stream().anyMatch(inherited -> !inherited.listGroups(key).isEmpty());
  }

  /** Records damage for which there is no capacity, before or during a round. */
  public void observeUntrackedRange(long fromPosition, long toPosition, long recordCount) {
    UntrackedRange old = untrackedRange;
    untrackedRange =
        old == null
            ? new UntrackedRange(grouping.createGroupId(), fromPosition, toPosition, recordCount)
            : old.extendRange(fromPosition, toPosition, recordCount);
    untrackedRangeRound = roundNumber;
  }

  /**
   * Closes repaired gaps and confirms others.
   *
   * @param validUntilFunction returns the highest position through which a key is correct
   * @param nowNanos the time of the reply, before which the copy cannot take its next snapshot
   * @return whether the groups account for every gap
   */
  public boolean finishRound(ToLongFunction<KeyId> validUntilFunction, long nowNanos) {
    List<Gap> confirmable = new ArrayList<>();
    for (Iterator<Gap> iterator = gaps.values().iterator(); iterator.hasNext(); ) {
      yieldPoint.run();
      Gap gap = iterator.next();
      if (gap.lastSeenRound != roundNumber && isRepaired(gap, validUntilFunction)) {
        transientGapCount += gap.isConfirmed ? 0 : 1;
        iterator.remove();
      } else if (gap.lastSeenRound == roundNumber && !gap.isConfirmed && isReadyToConfirm(gap)) {
        confirmable.add(gap);
      }
    }
    grouping.confirmGaps(confirmable);
    previousReplyNanos = nowNanos;
    keyAllowance.reduceAllowance(gaps.size());
    if (gaps.isEmpty()) {
      gaps = new HashMap<>(); // Releases the table of a flood.
    }
    if (isModelProven && untrackedRangeRound != roundNumber && isUntrackedRangeResolved()) {
      untrackedRange = null;
    }
    dateUntrackedRange();
    boolean isComplete = coversOwnGroups() && unjudgedGroupIds.isEmpty();
    if (isComplete) {
      verifiedWatermark = watermark;
    }
    if (coversOwnGroups()) {
      inheritedGaps.stream()
          .flatMap(InheritedGaps::streamConfirmedGroups)
          .filter(
              group -> group.toPosition() <= watermark && !unjudgedGroupIds.contains(group.id()))
          .filter(group -> !hasUnconfirmedFirstKey(group))
          .forEach(group -> judgedInheritedGroupIds.add(group.id()));
    }
    if (isComplete && !hasUnjudgedInheritedGap) {
      inheritedGaps.clear();
      inheritedAppliedPosition = Positions.NONE;
    }
    return isComplete;
  }

  /** Updates {@link #isSettled} after {@link #finishRound}, which returned {@code isComplete}. */
  public void updateSettlement(boolean isComplete) {
    if (!isSettled && (isComplete || isUntrackedRangeListed())) {
      firstCoveringRound = Math.min(firstCoveringRound, roundNumber);
      isSettled = areEarlierGapsDecided();
    }
  }

  /** Returns whether the last round judged every key of the groups that this tracker has listed. */
  public boolean coversOwnGroups() {
    return isModelProven && untrackedRange == null && !hasUnjudgedSparseRange;
  }

  /** Lists the groups by position, with ages as of {@code nowNanos}. */
  public List<GapGroup> listGroups(long nowNanos, Function<KeyId, @Nullable String> keyNames) {
    List<GapGroup> groups = grouping.listGroups(gaps.values(), nowNanos, keyNames);
    UntrackedRange range = untrackedRange;
    if (range != null) {
      // The range is a finding once any of the damage is; that also supplies its kind and age.
      groups.stream()
          .filter(GapGroup::isConfirmed)
          .findFirst()
          .map(range::createGroup)
          .ifPresent(groups::add);
    }
    return groups;
  }

  /**
   * Returns the gap of one key as a group of one, unless it is only inferred from an unproven
   * model.
   */
  public Optional<GapGroup> findGap(KeyId key, long nowNanos) {
    return Optional.ofNullable(gaps.get(key))
        .filter(gap -> gap.isConfirmed || isCertain(gap))
        .map(gap -> GapGrouping.describeGap(gap, nowNanos));
  }

  /** Lists what earlier trackers and rounds found for {@code key}, each as a group of one. */
  public Stream<GapGroup> streamEarlierGaps(KeyId key) {
    return Stream.concat(
        inheritedGaps.reversed().stream().flatMap(inherited -> inherited.listGroups(key).stream()),
        Stream.ofNullable(gaps.get(key)).map(gap -> GapGrouping.describeGap(gap, roundNanos)));
  }

  /** Lists every tracked key, in no particular order. */
  public Stream<TrackedKey> streamKeys() {
    return gaps.values().stream().map(Gap::toTrackedKey);
  }

  /**
   * A finding becomes this tracker's once it lists as many records. In a range with unaffected
   * positions, new gaps can reach that count without the excused key.
   */
  private void markUnjudged(GapGroup group) {
    unjudgedGroupIds.add(group.id());
    hasUnjudgedSparseRange |= group.isSparse();
  }

  private boolean hasUnconfirmedFirstKey(GapGroup group) {
    Gap gap = gaps.get(group.firstKey().id());
    return gap != null && !gap.isConfirmed && gap.validUntil < group.toPosition();
  }

  private boolean isUntrackedRangeListed() {
    return untrackedRange != null && gaps.values().stream().anyMatch(gap -> gap.isConfirmed);
  }

  /** Ignores later gaps, because a busy or decaying copy has an unconfirmed one in every round. */
  private boolean areEarlierGapsDecided() {
    return gaps.values().stream()
        .noneMatch(
            gap -> !gap.isConfirmed && isCertain(gap) && gap.firstSeenRound <= firstCoveringRound);
  }

  private boolean isCertain(Gap gap) {
    return (isModelProven || gap.evidence.isStated()) && !gap.evidence.isPresumed();
  }

  private void dateUntrackedRange() {
    if (untrackedRange == null) {
      untrackedWatermark = Positions.NONE;
    } else if (untrackedWatermark == Positions.NONE) {
      untrackedWatermark = watermark;
      untrackedSinceNanos = roundNanos;
    } else {
      untrackedWatermark = Math.min(untrackedWatermark, watermark);
    }
  }

  /** Returns whether the copy has moved the key forward, which ends a gap's age or its finding. */
  private boolean isSuperseded(Gap gap, GapEvidence evidence) {
    return gap.isConfirmed
        ? evidence.validUntil() >= gap.getPosition() && (isModelProven || evidence.isStated())
        : evidence.validUntil() > gap.validUntil;
  }

  /** Decides on a gap that this round did not observe. */
  private boolean isRepaired(Gap gap, ToLongFunction<KeyId> validUntilFunction) {
    // At the key limit the roots cannot match until repaired gaps free capacity. The untracked
    // range then keeps the view-shard's findings open.
    if (!isModelProven && untrackedRange == null) {
      return false;
    }
    if (!gap.isConfirmed) {
      return true;
    }
    // A rewound watermark hides a gap without repairing it.
    gap.validUntil = validUntilFunction.applyAsLong(gap.evidence.key());
    return gap.validUntil >= gap.getPosition();
  }

  private boolean isReadyToConfirm(Gap gap) {
    boolean isCertain = isCertain(gap);
    inheritedGaps.forEach(inherited -> inherited.applyTo(gap, isCertain));
    // Under a lower watermark, the copy may be applying the entry again.
    gap.wasApplied |=
        gap.getPosition() <= inheritedAppliedPosition
            && gap.firstWatermark >= inheritedAppliedPosition;
    return isCertain && !gap.isConfirmed && rules.isConfirmable(gap, previousReplyNanos);
  }

  /** Returns whether every remaining gap of the untracked range is in a confirmed group. */
  private boolean isUntrackedRangeResolved() {
    UntrackedRange range = untrackedRange;
    return range == null
        || (watermark >= range.toPosition()
            && gaps.values().stream()
                .noneMatch(gap -> !gap.isConfirmed && gap.validUntil < range.toPosition()));
  }
}
