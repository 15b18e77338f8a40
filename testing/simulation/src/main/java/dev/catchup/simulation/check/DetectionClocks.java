package dev.catchup.simulation.check;

import dev.catchup.core.report.GapSummary;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.node.RoundOutcome;
import dev.catchup.simulation.store.CopyStore;
import dev.catchup.simulation.store.GapOracle;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.Row;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.spi.Positions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How long the auditor has had to report each gap. A clock restarts only when its gap does. It
 * stops while a link is unreachable, while its key is undecidable, and while compaction excuses it.
 */
final class DetectionClocks {
  /** The grace period of 2 s, plus the rounds that it takes to see a gap and its age. */
  private static final long LASTING_GAP_MILLIS = 6_000;

  private static final class Clock {
    long gapStartMillis = -1;

    /** The time below the watermark. */
    long lateMillis;

    /** The time in which the gap needed no claim. */
    long damagedMillis;

    /** The time in which the copy held a record whose superseded tombstone was removed. */
    long undecidableMillis;

    /** The time until a round first read the gap, which a failover can delay. */
    long unseenMillis = Long.MAX_VALUE;

    /** The watermark of the last read that showed the key correct; a rewind voids it. */
    long verifiedThrough = Positions.NONE;

    /** Since when reads have shown the copy to hold a correct record; -1 if they have not. */
    long heldSinceMillis = -1;

    /** The watermark of the last read that showed the key correct, in this history and store. */
    long heldPosition = Positions.BEFORE_FIRST;
  }

  private final Cluster cluster;
  private final Decidability decidability;
  private final WatermarkKind watermarkKind;
  private final Clock[] clocks;
  private CopyStore store;
  private @Nullable JudgedRead lastRead;
  private long inferredWatermark = Positions.BEFORE_FIRST;

  DetectionClocks(Cluster cluster, Decidability decidability) {
    this.cluster = cluster;
    this.decidability = decidability;
    watermarkKind = cluster.parameters.watermarkKind;
    clocks = Stream.generate(Clock::new).limit(cluster.parameters.keyCount).toArray(Clock[]::new);
    store = cluster.getStore();
  }

  void recordRead(JudgedRead read) {
    if (read.outcome().hasLostTable()) {
      forgetObservations();
    }
    JudgedRead previous = lastRead == null ? read : lastRead;
    lastRead = read;
    inferredWatermark = read.outcome().watermark();
    for (int key = 0; key < clocks.length; key++) {
      recordKey(key, previous, read);
    }
  }

  /** Returns {@code Positions.BEFORE_FIRST} for a copy that stores its watermark. */
  long getInferredWatermark() {
    return watermarkKind.isStored() ? Positions.BEFORE_FIRST : inferredWatermark;
  }

  /** Returns the position against which the auditor must judge. */
  long getWatermark() {
    long watermark = Math.min(store.getWatermark(), cluster.source.getLog().getHead());
    return watermarkKind.isStored() ? watermark : Math.min(watermark, inferredWatermark);
  }

  /**
   * Advances the clocks by {@code millis}, which is 0 while a link is unreachable.
   *
   * @param hiddenKeys see {@link HiddenProgress}
   */
  void advanceClocks(long millis, BitSet hiddenKeys) {
    if (!store.equals(cluster.getStore())) {
      store = cluster.getStore();
      inferredWatermark = Positions.BEFORE_FIRST;
      forgetObservations();
    }
    GapOracle oracle = store.getOracle();
    long watermark = getWatermark();
    for (int key = 0; key < clocks.length; key++) {
      Clock clock = clocks[key];
      clock.undecidableMillis =
          lacksRemovedTombstone(key, watermark) ? clock.undecidableMillis + millis : 0;
      if (clock.gapStartMillis != oracle.getGapStartMillis(key)
          || (oracle.isGap(key) && isExcusedByCompaction(key, watermark))) {
        clock.gapStartMillis = oracle.getGapStartMillis(key);
        clock.unseenMillis = Long.MAX_VALUE;
        clock.lateMillis = 0;
        clock.damagedMillis = 0;
      } else if (millis > 0
          && !hiddenKeys.get(key)
          && oracle.isGap(key)
          && decidability.isDecidable(key, watermark)) {
        clock.lateMillis += oracle.getValidUntil(key) < watermark ? millis : 0;
        clock.damagedMillis = isDamaged(key, watermark) ? clock.damagedMillis + millis : 0;
      }
    }
  }

  /** Returns for how long {@code key} has been a gap that must become a finding. */
  long getMissingMillis(int key) {
    Clock clock = clocks[key];
    return clock.gapStartMillis != store.getOracle().getGapStartMillis(key)
        ? 0
        : Math.max(clock.damagedMillis, watermarkKind == WatermarkKind.NONE ? 0 : clock.lateMillis);
  }

  /** Returns whether a key has been late for {@code millis}, with or without a claim. */
  boolean hasKeyLateFor(long millis) {
    return Stream.of(clocks).anyMatch(clock -> clock.lateMillis >= millis);
  }

  /** Returns whether a removed tombstone has left a key undecidable for {@code millis}. */
  boolean hasKeyUndecidableFor(long millis) {
    return Stream.of(clocks).anyMatch(clock -> clock.undecidableMillis >= millis);
  }

  /** Returns whether a gap was over the grace period at the round's read, and still is one. */
  boolean hasLastingGap(RoundOutcome round) {
    long millis = cluster.scheduler.getMillis() - round.read().millis();
    SourceLog log = cluster.source.getLog(round.bounds().historyId());
    for (int key = 0; key < clocks.length; key++) {
      long missingMillis = getMissingMillis(key) - millis;
      if (missingMillis > LASTING_GAP_MILLIS
          && missingMillis - clocks[key].unseenMillis
              > GapSummary.GRACE_MILLIS + Parameters.ROUND_INTERVAL_MILLIS
          && !isExcusedByCompaction(key, getWatermark())
          // A source write or a retracted watermark can make the content of the read correct.
          && (round.read().lostKeys().get(key)
              || log.findValidUntil(key, round.read().rows().get(key), round.head())
                  < Math.min(Math.max(round.watermark(), Positions.BEFORE_FIRST), round.head()))) {
        return true;
      }
    }
    return false;
  }

  private void forgetObservations() {
    Arrays.setAll(clocks, _ -> new Clock());
  }

  private void recordKey(int key, JudgedRead previous, JudgedRead read) {
    Clock clock = clocks[key];
    long watermark = read.getJudgedThrough();
    boolean isRestarted = previous.outcome().table().tableId() != read.outcome().table().tableId();
    // The copy agent also sees the stored watermark of a round that fails.
    boolean isRewound =
        watermark < previous.getJudgedThrough()
            || (watermarkKind.isStored()
                && read.getRead().rewindCount() > previous.getRead().rewindCount());
    if (isRestarted || isRewound) {
      clock.verifiedThrough = Positions.NONE;
    }
    // After a move, the old owner reads its own store until it has loaded the configuration.
    if (!previous.log().equals(read.log())
        || !previous.outcome().agentName().equals(read.outcome().agentName())) {
      clock.heldSinceMillis = -1;
      clock.heldPosition = Positions.BEFORE_FIRST;
    }
    Row row = read.getRead().rows().get(key);
    // A source write can make the content of a read correct after the copy has replaced it.
    boolean isCorrect =
        read.isCorrectThrough(key, watermark) && !read.getRead().lostKeys().get(key);
    if (isCorrect) {
      long roundMillis = read.millis() - read.getRead().millis();
      clock.lateMillis = Math.min(clock.lateMillis, roundMillis);
      clock.damagedMillis = Math.min(clock.damagedMillis, roundMillis);
    }
    long missingMillis = getMissingMillis(key);
    clock.unseenMillis =
        missingMillis == 0 || isCorrect
            ? Long.MAX_VALUE
            : Math.min(clock.unseenMillis, missingMillis);
    if (isCorrect && decidability.isDecidable(key, watermark)) {
      clock.verifiedThrough = watermark;
      clock.heldPosition = watermark;
      if (row.isAbsent() || clock.heldSinceMillis < 0) {
        clock.heldSinceMillis = row.isAbsent() ? -1 : read.millis();
      }
    }
  }

  /** Returns whether the gap of {@code key} is one even if the copy claims nothing. */
  private boolean isDamaged(int key, long watermark) {
    if (watermarkKind.isStored() || !decidability.hasHistoryAbove(watermark)) {
      return false;
    }
    boolean isLost =
        store.isLost(key)
            && clocks[key].heldSinceMillis >= 0
            && cluster.source.getLog().listEntries(key).stream()
                .noneMatch(entry -> entry.row().isAbsent());
    return isLost
        || (store.getOracle().getValidUntil(key) == Positions.NONE
            && (store.getRow(key).isAbsent()
                || !decidability.mayBeUndecodableVersion(
                    key, store.getRow(key), clocks[key].heldPosition)));
  }

  private boolean lacksRemovedTombstone(int key, long watermark) {
    SourceLog log = cluster.source.getLog();
    long validUntil = store.getOracle().getValidUntil(key);
    return validUntil < watermark
        && !store.getRow(key).isAbsent()
        && decidability.hasHistoryAbove(validUntil)
        && log.listEntries(key).stream()
            .filter(entry -> validUntil < entry.position() && entry.position() <= watermark)
            .anyMatch(
                entry -> entry.operation() == LogEntry.Operation.DELETE && log.isCompacted(entry));
  }

  private boolean isExcusedByCompaction(int key, long watermark) {
    SourceLog log = cluster.source.getLog();
    Optional<LogEntry> removed = log.findEntryAsOf(key, watermark).filter(log::isCompacted);
    Clock clock = clocks[key];
    boolean wasSeen = clock.lateMillis > LASTING_GAP_MILLIS;
    return removed.isPresent() && !wasSeen && clock.verifiedThrough < removed.get().position();
  }
}
