package dev.catchup.simulation.check;

import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.node.CommittedFinding;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.StoreRead;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Checks that each key with which a finding opens or grows is missing, at the stated position. */
final class OpeningChecker {
  /** A read, and the keys that a finding may name because of it. */
  private record Evidence(JudgedRead read, BitSet reportableKeys) {}

  private final Parameters parameters;
  private final Decidability decidability;
  private final List<Evidence> evidence = new ArrayList<>();
  private final Set<Long> snapshotPositions = new HashSet<>();

  /** The highest start of the history at which a copy that was behind it matched the source. */
  private long matchedFloor = Positions.NONE;

  OpeningChecker(Parameters parameters, Decidability decidability) {
    this.parameters = parameters;
    this.decidability = decidability;
  }

  void recordSnapshot(long position) {
    snapshotPositions.add(position);
  }

  void recordRead(JudgedRead judged) {
    StoreRead read = judged.getRead();
    long floor = decidability.findHighestFloor();
    if (!parameters.watermarkKind.isStored()
        && judged.correctThrough() >= judged.outcome().head()
        && read.watermark() < floor) {
      matchedFloor = Math.max(matchedFloor, floor);
    }
    BitSet keys = new BitSet();
    for (int key = 0; key < parameters.keyCount; key++) {
      long validUntil = judged.findValidUntil(key);
      // A version from before the start of the history explains nothing to the auditor.
      boolean isDamage = read.lostKeys().get(key) || validUntil < floor;
      boolean hasClaim = parameters.watermarkKind != WatermarkKind.NONE;
      keys.set(
          key,
          (read.missingKeys().get(key) && (hasClaim || isDamage))
              || validUntil < matchedFloor
              || !read.log().equals(judged.log()));
    }
    evidence.add(new Evidence(judged, keys));
  }

  /** Checks a key that {@code finding} has gained in the round of {@code read}. */
  void checkKey(CommittedFinding finding, JudgedRead read, int key, long position) {
    long validUntil = read.findValidUntil(key);
    Supplier<String> detail =
        () ->
            "key=%d, position=%d, validUntil=%d, %s".formatted(key, position, validUntil, finding);
    Invariant.P2_FINDING_NAMES_INCORRECT_KEY.check(validUntil < position, detail);
    Invariant.P2_LAG_IS_NOT_MISSING.check(isReportable(read, key, position), detail);
    // An unexpected record may have no entry, or one that the history no longer has.
    boolean isUnexpected =
        read.log().findEntryAsOf(key, position).map(LogEntry::row).stream()
            .allMatch(row -> row.isAbsent());
    Invariant.P2_FINDING_NAMES_TRUE_POSITION.check(
        isUnexpected
            || snapshotPositions.contains(position)
            || read.log().isWrittenBetween(key, position - 1, position)
            || !read.log().getHistoryId().equals("0"),
        detail);
  }

  /** Returns the keys that a finding without keys may stand for. */
  BitSet listReportableKeys(JudgedRead read) {
    BitSet keys = new BitSet();
    for (int key = 0; key < parameters.keyCount; key++) {
      long validUntil = read.findValidUntil(key);
      keys.set(key, validUntil != Positions.MAX && isReportable(read, key, validUntil + 1));
    }
    return keys;
  }

  /** A confirmed gap stays one until its repair, even if the watermark is rewound meanwhile. */
  private boolean isReportable(JudgedRead origin, int key, long position) {
    for (Evidence earlier : evidence.reversed()) {
      if (earlier.read().millis() <= origin.millis()) {
        if (earlier.reportableKeys().get(key)) {
          return true;
        }
        if (earlier.read().findValidUntil(key) >= position) {
          return false;
        }
      }
    }
    return false;
  }
}
