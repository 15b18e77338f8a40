package dev.catchup.simulation.check;

import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.node.CommittedFinding;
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

  private final Parameters parameters;
  private final Decidability decidability;
  private final Map<String, Evidence> evidenceByLabel = new HashMap<>();
  private final Set<Long> snapshotPositions = new HashSet<>();

  /** The highest position through which a copy without a watermark has matched the source. */
  private final Map<SourceLog, Long> matchedPositions = new HashMap<>();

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
    long matchedPosition =
        parameters.watermarkKind.isStored()
            ? Positions.NONE
            : matchedPositions.merge(
                judged.log(),
                Math.min(judged.correctThrough(), judged.outcome().head()),
                Math::max);
    Evidence evidence = new Evidence(new BitSet(), new BitSet());
    for (int key = 0; key < parameters.keyCount; key++) {
      long validUntil = judged.findValidUntil(key);
      boolean isDamage =
          read.rows().get(key).isAbsent() ? read.lostKeys().get(key) : validUntil == Positions.NONE;
      boolean isClaimedInAdvance =
          read.head() <= validUntil
              && validUntil < Math.min(read.watermark(), judged.outcome().head());
      long passedPosition =
          parameters.watermarkKind.isStored() || read.rows().get(key).isAbsent()
              ? matchedPosition
              : Math.max(matchedPosition, read.watermark());
      boolean hasClaim = parameters.watermarkKind != WatermarkKind.NONE;
      evidence
          .missingKeys()
          .set(
              key,
              (read.missingKeys().get(key) && (hasClaim || isDamage))
                  || validUntil < Math.min(floor, passedPosition)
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

  /** Checks a key that the round of {@code read} has confirmed. */
  void checkConfirmation(JudgedRead read, int key, long position) {
    long validUntil = read.findValidUntil(key);
    Supplier<String> detail =
        () -> "key=%d, position=%d, validUntil=%d".formatted(key, position, validUntil);
    Invariant.P2_FINDING_NAMES_INCORRECT_KEY.check(validUntil < position, detail);
    Invariant.P2_LAG_IS_NOT_MISSING.check(getEvidence(read).missingKeys().get(key), detail);
    checkPosition(read, key, position);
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
