package dev.catchup.core.report;

import org.jspecify.annotations.Nullable;

/**
 * Keys of one kind and status in one view-shard: a single key, or a range with a count.
 *
 * <p>Keys get a group ID when they are confirmed. A finding records such a group. Each key stays in
 * it until it is read correct through its own position, whatever the watermark does.
 *
 * @param id {@link #NO_ID} if the keys were never confirmed
 * @param addedCount how many keys have joined the group with this ID; it never falls
 * @param fromPosition the lowest position of a gap in the group
 * @param toPosition the highest, inclusive
 * @param validUntil the lowest position through which one of the keys is correct; {@code
 *     Positions.NONE} if one is correct at no known position
 * @param ageMillis the age of the oldest gap. A gap stops ageing once it is confirmed
 * @param firstKey the key with the lowest position; the only one if {@code recordCount} is 1
 */
public record GapGroup(
    long id,
    long addedCount,
    GapStatus status,
    long fromPosition,
    long toPosition,
    long recordCount,
    long validUntil,
    long ageMillis,
    GapKey firstKey) {
  public static final long NO_ID = 0;

  /** Returns a group of one key. */
  public static GapGroup createForKey(
      long id, GapStatus status, GapKey key, long validUntil, long ageMillis) {
    long position = key.expectedPosition();
    return new GapGroup(
        id, id == NO_ID ? 0 : 1, status, position, position, 1, validUntil, ageMillis, key);
  }

  public GapKind kind() {
    return firstKey.kind();
  }

  public boolean isConfirmed() {
    return status == GapStatus.CONFIRMED;
  }

  public boolean isUnmatched() {
    return kind() == GapKind.UNMATCHED;
  }

  public GapGroup withKind(GapKind newKind) {
    return withFirstKey(firstKey.withKind(newKind));
  }

  /** Returns this group with a range that starts at {@code position} or lower. */
  public GapGroup extendRange(long position) {
    return position >= fromPosition
        ? this
        : new GapGroup(
            id,
            addedCount,
            status,
            position,
            toPosition,
            recordCount,
            Math.min(validUntil, position - 1),
            ageMillis,
            firstKey);
  }

  public GapGroup withKeyName(@Nullable String name) {
    return withFirstKey(firstKey.withName(name));
  }

  GapGroup withFirstKey(GapKey key) {
    return new GapGroup(
        id, addedCount, status, fromPosition, toPosition, recordCount, validUntil, ageMillis, key);
  }
}
