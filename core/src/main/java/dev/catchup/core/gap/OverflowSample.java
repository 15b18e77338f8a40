package dev.catchup.core.gap;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.gap.Gap.Stage;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.round.KeyState;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ages a sample of the keys beyond the key limit, by the rule of all other keys. Entries in flight
 * exceed the limit too, so an overflow is a finding only once one of these keys has timed out, or
 * is confirmed under a contiguous watermark.
 */
final class OverflowSample {
  private TrackedKeyStore rows = new TrackedKeyStore();

  List<KeyId> listKeys() {
    List<KeyId> keys = new ArrayList<>();
    rows.forEachRow(row -> keys.add(row.state().getKey()));
    return keys;
  }

  /** Returns the key with the oldest gap, as a group of one. */
  Optional<GapGroup> findOldestGap(Function<TrackedKey, @Nullable GapGroup> describer) {
    List<GapGroup> gaps = new ArrayList<>();
    rows.forEachRow(row -> Optional.ofNullable(describer.apply(row)).ifPresent(gaps::add));
    return gaps.stream().max(Comparator.comparingLong(GapGroup::ageMillis));
  }

  /** Returns the row that a key continues with when the table gets room for it. */
  @Nullable TrackedKey findRow(KeyId key) {
    return rows.getSize() == 0 ? null : rows.findRow(key);
  }

  /**
   * Replaces the sample by that of a round, and returns whether the overflow is a finding.
   *
   * @param newFacts of a key that was not in the last sample
   */
  boolean advanceGaps(
      List<KeyState> states, Predicate<KeyState> isHeld, KeyFacts newFacts, GapRule rule) {
    TrackedKeyStore advanced = new TrackedKeyStore();
    boolean isFinding = false;
    boolean isFull = states.size() >= GapLimits.OVERFLOW_SAMPLE_SIZE;
    for (KeyState state : states) {
      TrackedKey row = findRow(state.getKey());
      if (isHeld.test(state)) {
        // The sample is not told of writes, so each of its keys counts as written.
        KeyFacts facts = (row == null ? newFacts : row.facts()).withWrite(true, false);
        Gap previous = row == null ? null : row.gap();
        Gap gap = rule.advanceGap(previous, state, facts);
        if (isFull && row != null && isOnlyLate(state, previous, gap)) {
          continue;
        }
        boolean isConfirmed = gap != null && gap.stage() == Stage.CONFIRMED;
        isFinding |=
            gap != null
                && isConfirmed
                && (rule.claim() == WatermarkClaim.CONTIGUOUS || rule.hasTimedOut(gap));
        row = new TrackedKey(state, true, gap, facts).withGapStage(Stage.OPEN);
      }
      if (row != null) {
        advanced.putRow(row);
      }
    }
    rows = advanced;
    return isFinding;
  }

  /** A key that has moved forward, or that compaction excuses, would never leave the sample. */
  private static boolean isOnlyLate(KeyState state, @Nullable Gap previous, @Nullable Gap gap) {
    return state.type() == KeyState.Type.INCORRECT
        && (gap == null || (previous != null && gap.ageNanos() <= 0));
  }

  void clear() {
    rows = rows.getSize() == 0 ? rows : new TrackedKeyStore();
  }

  void writeSample(CheckpointOutput output) throws IOException {
    rows.writeRows(output);
  }

  void readSample(CheckpointInput input) throws IOException {
    rows = TrackedKeyStore.readRows(input);
  }
}
