package dev.catchup.core.round;

import dev.catchup.spi.KeyId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a round shows about single keys.
 *
 * @param states of the requested keys, and of the keys whose state has changed in this session. A
 *     key that the session never reported is correct, or is covered by {@code coveredPosition}
 * @param names of the requested keys and of some newly reported ones
 * @param isProven whether the root digests matched. If not, a state may describe another record
 *     than the copy holds
 * @param coveredPosition every unreported key is correct through this position, which is at most
 *     the head; {@code Positions.NONE} if that is not known. Above a stored watermark, it holds
 *     only until that moves
 * @param overflow the incorrect keys that exceed the key limit
 * @param overflowSample the states of some of those. A key stays until it is correct or has a row
 * @param hasNoMatch both sides hold records, and the session has not seen one of them match
 * @param hasMatch the session has seen a stored record match a version of the source
 */
public record KeyReport(
    List<KeyState> states,
    List<KeyName> names,
    boolean isProven,
    long coveredPosition,
    @Nullable Overflow overflow,
    List<KeyState> overflowSample,
    boolean hasNoMatch,
    boolean hasMatch,
    List<GapMove> moves) {
  /** Creates a report in which no gap changes its key. */
  public KeyReport(
      List<KeyState> states,
      List<KeyName> names,
      boolean isProven,
      long coveredPosition,
      @Nullable Overflow overflow,
      List<KeyState> overflowSample,
      boolean hasNoMatch,
      boolean hasMatch) {
    this(
        states,
        names,
        isProven,
        coveredPosition,
        overflow,
        overflowSample,
        hasNoMatch,
        hasMatch,
        List.of());
  }

  public KeyReport withStates(List<KeyState> newStates) {
    return new KeyReport(
        newStates,
        names,
        isProven,
        coveredPosition,
        overflow,
        overflowSample,
        hasNoMatch,
        hasMatch,
        moves);
  }

  public KeyReport withCoveredPosition(long newPosition) {
    return new KeyReport(
        states,
        names,
        isProven,
        newPosition,
        overflow,
        overflowSample,
        hasNoMatch,
        hasMatch,
        moves);
  }

  /**
   * The record of {@code to} is absent or extra, in place of that of {@code from}.
   *
   * @param keepsAge false if fewer equal rows differ than before; only a finding then follows
   */
  public record GapMove(KeyId from, KeyId to, boolean keepsAge) {}

  /** A key as text; {@code name} is null if the source does not have the key. */
  public record KeyName(KeyId key, @Nullable String name) {}

  /**
   * Keys that are known only by their extent.
   *
   * @param recordCount a lower bound
   */
  public record Overflow(long fromPosition, long toPosition, long recordCount) {
    /**
     * Returns the overflow of a round. It counts the {@code found} keys only as far as the digests
     * or the sample prove them, so the count of an unchanged copy does not vary with the sweep.
     *
     * @param unnarrowed the differences that the digests prove, less those that the round has found
     */
    public static @Nullable Overflow combineOverflows(
        @Nullable Overflow found, @Nullable Overflow unnarrowed, long sampleSize) {
      if (unnarrowed == null || found == null) {
        return unnarrowed != null && unnarrowed.recordCount > 0 ? unnarrowed : found;
      }
      long minCount = Math.min(found.recordCount, sampleSize);
      return found.extendRange(
          unnarrowed.recordCount > 0 ? unnarrowed : found,
          Math.max(minCount, found.recordCount + unnarrowed.recordCount));
    }

    public Overflow addOverflow(Overflow other) {
      return extendRange(other, recordCount + other.recordCount);
    }

    /** Returns the extent that also covers {@code other}, with {@code newRecordCount} records. */
    public Overflow extendRange(Overflow other, long newRecordCount) {
      return new Overflow(
          Math.min(fromPosition, other.fromPosition),
          Math.max(toPosition, other.toPosition),
          newRecordCount);
    }
  }
}
