package dev.catchup.simulation.store;

import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.spi.Positions;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The true gaps of one copy, from a comparison of its records with the source log.
 *
 * <p>Each gap has a detection clock, which runs only while the auditor has a fair chance to see it.
 */
public final class GapOracle {
  private static final long NO_GAP = -1;

  /** The grace period of 2 s, plus the rounds that it takes to see a gap and its age. */
  private static final long LASTING_GAP_MILLIS = 6_000;

  private static final class KeyState {
    long validUntil = Positions.NONE;
    long gapStartMillis = NO_GAP;
    long detectionMillis;
    long maxClaimedPosition = Positions.NONE;

    /** The start of the first gap since the key last moved forward; a rewind does not reset it. */
    long overdueSinceMillis = NO_GAP;

    /** A fault, not lag, is the cause if the key is not correct through this position. */
    long damagedThrough = Positions.NONE;

    long reportableThrough = Positions.NONE;
  }

  private final Scheduler scheduler;
  private final SourceStore source;
  private final CopyStore store;
  private final KeyState[] states;
  private IntPredicate isDetectable = _ -> false;

  GapOracle(Scheduler scheduler, SourceStore source, CopyStore store, int keyCount) {
    this.scheduler = scheduler;
    this.source = source;
    this.store = store;
    states = Stream.generate(KeyState::new).limit(keyCount).toArray(KeyState[]::new);
    for (int key = 0; key < keyCount; key++) {
      states[key].validUntil = source.getLog().findValidUntil(key, Row.ABSENT, Positions.MAX);
    }
  }

  public boolean isGap(int key) {
    return states[key].gapStartMillis != NO_GAP;
  }

  public long getValidUntil(int key) {
    return states[key].validUntil;
  }

  /**
   * Returns the highest position that a record of {@code key} has claimed during its present gap.
   */
  public long getMaxClaimedPosition(int key) {
    // The copy agent may have adopted the position of an equal version in an earlier history.
    return source.listLogs().stream()
        .filter(log -> !log.equals(source.getLog()))
        .flatMap(log -> log.listEntries(key).stream())
        .filter(entry -> entry.row().hasContentOf(store.getRow(key)))
        .mapToLong(LogEntry::position)
        .reduce(states[key].maxClaimedPosition, Math::max);
  }

  public long getDetectionMillis(int key) {
    return states[key].detectionMillis;
  }

  /**
   * Returns the highest position that a finding on {@code key} may name: up to there, the key has
   * been a gap through a fault, or for {@code gap_timeout}.
   */
  public long getReportableThrough(int key) {
    return states[key].reportableThrough;
  }

  /**
   * Records that a fault has lost or changed what the copy holds of {@code key} through {@code
   * position}.
   */
  public void markDamaged(int key, long position) {
    states[key].damagedThrough = Math.max(states[key].damagedThrough, position);
  }

  /**
   * Records that the records of the copy stem from another history, so any of them may be reported.
   */
  public void markHistoryReplaced() {
    for (int key = 0; key < states.length; key++) {
      states[key].reportableThrough = Positions.MAX;
      states[key].gapStartMillis = NO_GAP;
      evaluateKey(key);
    }
    resetDetectionClocks();
  }

  /** Advances the clock of each gap that passes {@code newIsDetectable}, and resets the others. */
  public void advanceDetectionClocks(long millis, IntPredicate newIsDetectable) {
    isDetectable = newIsDetectable;
    for (int key = 0; key < states.length; key++) {
      KeyState state = states[key];
      boolean isAdvancing =
          isGap(key)
              && scheduler.getMillis() - state.gapStartMillis >= millis
              && isDetectable.test(key);
      state.detectionMillis = isAdvancing ? state.detectionMillis + millis : 0;
    }
  }

  public void resetDetectionClocks() {
    advanceDetectionClocks(0, _ -> false);
  }

  Map<Integer, Long> listLastingGaps() {
    Map<Integer, Long> gaps = new TreeMap<>();
    for (int key = 0; key < states.length; key++) {
      if (states[key].detectionMillis > LASTING_GAP_MILLIS && isDetectable.test(key)) {
        gaps.put(key, states[key].validUntil);
      }
    }
    return gaps;
  }

  /** Must follow each change of {@code key}, in the copy or in the source. */
  void evaluateKey(int key) {
    KeyState state = states[key];
    long validUntil = source.getLog().findValidUntil(key, store.getRow(key), Positions.MAX);
    if (validUntil > state.validUntil) {
      state.overdueSinceMillis = NO_GAP;
      closeGap(state);
    }
    state.validUntil = validUntil;
    evaluateAllKeys();
  }

  void evaluateAllKeys() {
    long watermark = store.getWatermark();
    long judgedThrough = Math.min(watermark, source.getLog().getHead());
    for (int key = 0; key < states.length; key++) {
      KeyState state = states[key];
      if (state.validUntil >= judgedThrough) {
        closeGap(state);
        continue;
      }
      if (state.gapStartMillis == NO_GAP) {
        state.gapStartMillis = scheduler.getMillis();
      }
      if (state.overdueSinceMillis == NO_GAP) {
        state.overdueSinceMillis = scheduler.getMillis();
      }
      state.maxClaimedPosition = Math.max(state.maxClaimedPosition, store.getRow(key).position());
      boolean hasTimedOut =
          scheduler.getMillis() - state.overdueSinceMillis >= Parameters.GAP_TIMEOUT.toMillis();
      if (state.validUntil < state.damagedThrough || hasTimedOut) {
        long position = Math.max(0, Math.max(watermark, store.getRow(key).position()));
        state.reportableThrough = Math.max(state.reportableThrough, position);
      }
    }
  }

  private static void closeGap(KeyState state) {
    state.gapStartMillis = NO_GAP;
    state.detectionMillis = 0;
    state.maxClaimedPosition = Positions.NONE;
  }
}
