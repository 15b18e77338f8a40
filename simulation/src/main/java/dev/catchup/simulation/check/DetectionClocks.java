package dev.catchup.simulation.check;

import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.store.CopyStore;
import dev.catchup.simulation.store.GapOracle;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.Row;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.spi.Positions;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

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

    /** What a judged read last showed the key to hold, while that was correct. */
    Row verifiedRow = Row.ABSENT;
  }

  private final Cluster cluster;
  private final Decidability decidability;
  private final WatermarkKind watermarkKind;
  private final Clock[] clocks;
  private CopyStore store;
  private long inferredWatermark = Positions.BEFORE_FIRST;

  DetectionClocks(Cluster cluster, Decidability decidability) {
    this.cluster = cluster;
    this.decidability = decidability;
    watermarkKind = cluster.parameters.watermarkKind;
    clocks = Stream.generate(Clock::new).limit(cluster.parameters.keyCount).toArray(Clock[]::new);
    store = cluster.getStore();
  }

  void recordRead(JudgedRead read) {
    inferredWatermark = read.outcome().watermark();
    for (int key = 0; key < clocks.length; key++) {
      if (!read.getRead().lostKeys().get(key)
          && read.findValidUntil(key) >= read.getJudgedThrough()
          && decidability.isDecidable(key, read.getJudgedThrough())) {
        clocks[key].verifiedRow = read.getRead().rows().get(key);
      }
    }
  }

  /** Returns the position against which the auditor must judge. */
  long getWatermark() {
    long watermark = Math.min(store.getWatermark(), cluster.source.getLog().getHead());
    return watermarkKind.isStored() ? watermark : Math.min(watermark, inferredWatermark);
  }

  /** Advances the clocks by {@code millis}, which is 0 while a link is unreachable. */
  void advanceClocks(long millis) {
    if (!store.equals(cluster.getStore())) {
      store = cluster.getStore();
      inferredWatermark = Positions.BEFORE_FIRST;
      Arrays.setAll(clocks, _ -> new Clock());
    }
    GapOracle oracle = store.getOracle();
    long watermark = getWatermark();
    for (int key = 0; key < clocks.length; key++) {
      Clock clock = clocks[key];
      if (clock.gapStartMillis != oracle.getGapStartMillis(key)) {
        clock.gapStartMillis = oracle.getGapStartMillis(key);
        clock.lateMillis = 0;
        clock.damagedMillis = 0;
      } else if (millis > 0
          && oracle.isGap(key)
          && decidability.isDecidable(key, watermark)
          && !isExcusedByCompaction(key, watermark)) {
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

  /** Returns whether a gap was over the grace period {@code millis} ago, and still is one. */
  boolean hasLastingGap(long millis) {
    for (int key = 0; key < clocks.length; key++) {
      if (getMissingMillis(key) > LASTING_GAP_MILLIS + millis
          && !isExcusedByCompaction(key, getWatermark())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the gap of {@code key} is one even if the copy claims nothing. */
  private boolean isDamaged(int key, long watermark) {
    if (watermarkKind.isStored() || !decidability.hasHistoryAbove(watermark)) {
      return false;
    }
    boolean isLost =
        store.isLost(key)
            && !clocks[key].verifiedRow.isAbsent()
            && cluster.source.getLog().listEntries(key).stream()
                .noneMatch(entry -> entry.row().isAbsent());
    return isLost || store.getOracle().getValidUntil(key) == Positions.NONE;
  }

  private boolean isExcusedByCompaction(int key, long watermark) {
    SourceLog log = cluster.source.getLog();
    Optional<LogEntry> removed = log.findEntryAsOf(key, watermark).filter(log::isCompacted);
    Clock clock = clocks[key];
    boolean wasSeen = clock.lateMillis > LASTING_GAP_MILLIS;
    return removed.isPresent()
        && !wasSeen
        && (clock.verifiedRow.isAbsent() || !clock.verifiedRow.hasContentOf(removed.get().row()));
  }
}
