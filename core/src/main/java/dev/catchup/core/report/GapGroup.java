package dev.catchup.core.report;

import dev.catchup.spi.Positions;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gaps of one kind in one view-shard: a single key, or a range of positions with a count.
 *
 * <p>A confirmed group is what a finding records. Within one {@link AuditResult#trackerId} its
 * {@code id} is stable, and it is listed until each of its keys is correct through that key's
 * position, whatever the watermark does.
 *
 * @param fromPosition the lowest position of a gap in the group
 * @param toPosition the highest, inclusive
 * @param validUntil the lowest position through which one of the keys is correct; {@code
 *     Positions.NONE} if one is correct at no known position
 * @param ageMillis when the evidence was read, the age of the oldest gap if {@code isConfirmed},
 *     and otherwise of the youngest
 * @param firstKey the key at {@code fromPosition}; the only one if {@code recordCount} is 1
 * @param searchedPosition no version of {@code firstKey} from its expected position through this
 *     one matches the found record; {@code Positions.NONE} if that is not known
 */
public record GapGroup(
    long id,
    GapKind kind,
    long fromPosition,
    long toPosition,
    long recordCount,
    long validUntil,
    long ageMillis,
    boolean isConfirmed,
    GapKey firstKey,
    long searchedPosition) {
  /** Creates a group without a {@code searchedPosition}. */
  public GapGroup(
      long id,
      GapKind kind,
      long fromPosition,
      long toPosition,
      long recordCount,
      long validUntil,
      long ageMillis,
      boolean isConfirmed,
      GapKey firstKey) {
    this(
        id,
        kind,
        fromPosition,
        toPosition,
        recordCount,
        validUntil,
        ageMillis,
        isConfirmed,
        firstKey,
        Positions.NONE);
  }

  /** Returns whether the positions alone do not tell which records belong to the group. */
  public boolean isSparse() {
    return recordCount != toPosition - fromPosition + 1;
  }

  public GapGroup withAge(long newAgeMillis) {
    return copyWith(newAgeMillis, firstKey);
  }

  public GapGroup advanceAge(long elapsedNanos) {
    return withAge(ageMillis + TimeUnit.NANOSECONDS.toMillis(elapsedNanos));
  }

  public GapGroup withKeyName(@Nullable String name) {
    return copyWith(ageMillis, firstKey.withName(name));
  }

  private GapGroup copyWith(long newAgeMillis, GapKey newFirstKey) {
    return new GapGroup(
        id,
        kind,
        fromPosition,
        toPosition,
        recordCount,
        validUntil,
        newAgeMillis,
        isConfirmed,
        newFirstKey,
        searchedPosition);
  }
}
