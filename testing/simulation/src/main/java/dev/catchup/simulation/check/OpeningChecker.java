package dev.catchup.simulation.check;

import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.node.CommittedFinding;
import dev.catchup.simulation.node.HistoryBounds;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.Row;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.simulation.store.StoreRead;
import dev.catchup.spi.Positions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Checks that each key with which a finding opens or grows is missing, at the stated position. */
final class OpeningChecker {
  /**
   * What one read allows.
   *
   * @param missingKeys those that may be confirmed
   * @param hiddenKeys those whose content the source agent may be unable to date
   */
  private record Evidence(BitSet missingKeys, BitSet hiddenKeys) {}

  /** A stored watermark in one history; {@link Positions#NONE} for a copy without one. */
  private record Claim(SourceLog log, long watermark) {}

  private final Parameters parameters;
  private final Decidability decidability;
  private final Map<String, Evidence> evidenceByLabel = new HashMap<>();
  private final Set<Long> snapshotPositions = new HashSet<>();

  /** The highest position through which the copy has matched the source. */
  private final Map<Claim, Long> matchedPositions = new HashMap<>();

  /** The entries from before the history that were pending when the copy matched entirely. */
  private final Map<SourceLog, BitSet> hiddenPositions = new HashMap<>();

  OpeningChecker(Parameters parameters, Decidability decidability) {
    this.parameters = parameters;
    this.decidability = decidability;
  }

  void recordSnapshot(long position) {
    snapshotPositions.add(position);
  }

  void recordRead(JudgedRead judged) {
    StoreRead read = judged.getRead();
    long floor = decidability.findFloor(judged.outcome().bounds());
    boolean isStored = parameters.watermarkKind.isStored();
    long matchedPosition =
        matchedPositions.merge(
            new Claim(judged.log(), isStored ? read.watermark() : Positions.NONE),
            Math.min(judged.correctThrough(), judged.outcome().head()),
            Math::max);
    long snapshotPosition = judged.outcome().bounds().snapshotPosition();
    // The sixth exception: such a copy counts as past the start of the history.
    long startPosition =
        isStored
            ? (matchedPosition >= snapshotPosition ? snapshotPosition : Positions.NONE)
            : Math.min(floor, matchedPosition);
    long holeEndPosition = judged.outcome().bounds().getFloor();
    if (!isStored && read.watermark() < holeEndPosition && holeEndPosition <= matchedPosition) {
      hiddenPositions
          .computeIfAbsent(judged.log(), _ -> new BitSet())
          .set(Math.toIntExact(read.watermark() + 1), Math.toIntExact(holeEndPosition + 1));
    }
    Evidence evidence = new Evidence(new BitSet(), new BitSet());
    for (int key = 0; key < parameters.keyCount; key++) {
      long validUntil = judged.findValidUntil(key);
      boolean isDamage =
          read.rows().get(key).isAbsent() ? read.lostKeys().get(key) : validUntil == Positions.NONE;
      boolean isClaimedInAdvance =
          read.head() <= validUntil
              && validUntil < Math.min(read.watermark(), judged.outcome().head());
      boolean mayLookLikeDamage =
          read.rows().get(key).isAbsent()
              ? validUntil < startPosition || isRemovedByHiddenEntry(read, key)
              : validUntil < Math.max(startPosition, findUndatedPosition(judged, key, floor))
                  && !isDatedByPosition(judged, key)
                  && !isInRetainedLog(judged, key);
      boolean hasClaim = parameters.watermarkKind != WatermarkKind.NONE;
      evidence
          .missingKeys()
          .set(
              key,
              (read.missingKeys().get(key) && (hasClaim || isDamage))
                  || mayLookLikeDamage
                  || isClaimedInAdvance
                  || !read.log().equals(judged.log()));
      evidence
          .hiddenKeys()
          .set(
              key,
              validUntil < floor
                  || !decidability.isDecidableBy(
                      judged.outcome().bounds(), key, judged.getJudgedThrough()));
    }
    evidenceByLabel.put(judged.outcome().label(), evidence);
  }

  /** The sixth exception: a delete was pending when the copy matched entirely. */
  private boolean isRemovedByHiddenEntry(StoreRead read, int key) {
    StoreRead.Removal removal = read.removalsByKey().get(key);
    BitSet positions = hiddenPositions.get(read.log());
    return removal != null
        && !removal.isReplay()
        && positions != null
        && positions.get(Math.toIntExact(removal.position()));
  }

  /**
   * Without a watermark, a version that ends below this position is not in the history. That makes
   * it damage only if the key is missing: a finding for a replay that is in progress is K21.
   */
  private long findUndatedPosition(JudgedRead judged, int key, long floor) {
    return parameters.watermarkKind.isStored() || !judged.getRead().missingKeys().get(key)
        ? Positions.NONE
        : Math.min(floor, judged.getRead().watermark());
  }

  /** Returns whether a copy without a claim holds a version that its position shows to be late. */
  private boolean isDatedByPosition(JudgedRead judged, int key) {
    HistoryBounds bounds = judged.outcome().bounds();
    long validUntil = judged.findValidUntil(key);
    return parameters.watermarkKind == WatermarkKind.NONE
        && parameters.hasPositions
        && judged.getRead().rows().get(key).position() <= validUntil
        && validUntil >= Math.max(bounds.snapshotPosition(), bounds.trimmedThrough());
  }

  /** Returns whether a copy without a claim holds a version that a search of the log finds. */
  private boolean isInRetainedLog(JudgedRead judged, int key) {
    SourceLog log = judged.log();
    Row row = judged.getRead().rows().get(key);
    return parameters.watermarkKind == WatermarkKind.NONE
        && !parameters.sourceKind.isTable()
        && log.listEntries(key).stream()
            .filter(entry -> !log.isCompacted(entry) && !log.isDiscarded(entry))
            .filter(entry -> entry.operation() != LogEntry.Operation.UNDECODABLE_WRITE)
            .filter(entry -> !parameters.hasPositions || entry.position() == row.position())
            .anyMatch(entry -> entry.row().hasContentOf(row));
  }

  /** Checks a key that the round of {@code read} has confirmed. */
  void checkConfirmation(JudgedRead read, int key, long position) {
    long validUntil = read.findValidUntil(key);
    Supplier<String> detail =
        () -> "key=%d, position=%d, validUntil=%d".formatted(key, position, validUntil);
    Invariant.P2_FINDING_NAMES_INCORRECT_KEY.check(
        validUntil < position || isRepeatedInHole(read, key, position), detail);
    Invariant.P2_LAG_IS_NOT_MISSING.check(
        getEvidence(read).missingKeys().get(key),
        () ->
            "%s, watermarkKind=%s, watermark=%d, applierPosition=%d, removal=%s"
                .formatted(
                    detail.get(),
                    parameters.watermarkKind,
                    read.outcome().watermark(),
                    read.getRead().watermark(),
                    read.getRead().removalsByKey().get(key)));
    checkPosition(read, key, position);
  }

  /**
   * Returns whether the entry at {@code position} was undone and then written again, all before the
   * agent's history begins. That looks like a key which was not written at all.
   */
  private static boolean isRepeatedInHole(JudgedRead read, int key, long position) {
    long floor = read.outcome().bounds().getFloor();
    Optional<Row> due = read.log().findEntryAsOf(key, floor).map(LogEntry::row);
    return read.findValidUntil(key) < floor
        && read.log()
            .findEntryAsOf(key, position)
            .filter(entry -> due.isPresent() && entry.row().hasContentOf(due.get()))
            .isPresent();
  }

  /** Checks the position at which a gap is confirmed, or to which a confirmed one has moved. */
  void checkPosition(JudgedRead read, int key, long position) {
    // An unexpected record may have no entry, or one that the history no longer has.
    boolean isUnexpected =
        read.log().findEntryAsOf(key, position).map(LogEntry::row).stream().allMatch(Row::isAbsent);
    Invariant.P2_FINDING_NAMES_TRUE_POSITION.check(
        isUnexpected
            || snapshotPositions.contains(position)
            || read.log().isWrittenBetween(key, position - 1, position),
        () -> "key=%d, position=%d".formatted(key, position));
  }

  /** Checks a key that {@code finding} has gained, perhaps many rounds after its confirmation. */
  void checkAddedKey(CommittedFinding finding, JudgedRead read, int key, long position) {
    Invariant.P2_FINDING_NAMES_INCORRECT_KEY.check(
        read.findValidUntil(key) < position || isHidden(read, key),
        () -> "key=%d, validUntil=%d, %s".formatted(key, read.findValidUntil(key), finding));
  }

  /** Returns the missing keys for which the table has no row. */
  BitSet listUnnamedKeys(JudgedRead read) {
    BitSet keys = (BitSet) getEvidence(read).missingKeys().clone();
    read.outcome().table().listedKeys().forEach(keys::clear);
    return keys;
  }

  boolean isHidden(JudgedRead read, int key) {
    return getEvidence(read).hiddenKeys().get(key);
  }

  private Evidence getEvidence(JudgedRead read) {
    return Objects.requireNonNull(evidenceByLabel.get(read.outcome().label()));
  }
}
