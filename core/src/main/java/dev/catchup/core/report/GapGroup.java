package dev.catchup.core.report;

import dev.catchup.spi.Positions;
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
 * @param firstKey the key with the lowest position; the only one if {@code recordCount} is 1. It
 *     has a cause only if all keys have that one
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

  /** Returns the cause that every key has, or null. */
  public @Nullable Cause findCause() {
    return fromPosition == toPosition ? firstKey.cause() : null;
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

  /**
   * Returns this group with a range that also covers that of {@code other}.
   *
   * @param newRecordCount the records of both
   */
  public GapGroup extendRange(GapGroup other, long newRecordCount) {
    return new GapGroup(
        id,
        addedCount,
        other.isConfirmed() ? other.status : status,
        Math.min(fromPosition, other.fromPosition),
        Math.max(toPosition, other.toPosition),
        newRecordCount,
        Math.min(validUntil, other.validUntil),
        Math.max(ageMillis, other.ageMillis),
        firstKey);
  }

  /** Returns this group with another range, of which it states no correct position. */
  public GapGroup withRange(long newFromPosition, long newToPosition) {
    return new GapGroup(
        id,
        addedCount,
        status,
        newFromPosition,
        newToPosition,
        recordCount,
        Positions.NONE,
        ageMillis,
        firstKey);
  }

  public GapGroup withId(long newId, long newAddedCount) {
    return new GapGroup(
        newId,
        newAddedCount,
        status,
        fromPosition,
        toPosition,
        recordCount,
        validUntil,
        ageMillis,
        firstKey);
  }

  public GapGroup withStatus(GapStatus newStatus) {
    return new GapGroup(
        id,
        addedCount,
        newStatus,
        fromPosition,
        toPosition,
        recordCount,
        validUntil,
        ageMillis,
        firstKey);
  }

  public GapGroup withAge(long newAgeMillis) {
    return newAgeMillis == ageMillis
        ? this
        : new GapGroup(
            id,
            addedCount,
            status,
            fromPosition,
            toPosition,
            recordCount,
            validUntil,
            newAgeMillis,
            firstKey);
  }

  public GapGroup withKeyName(@Nullable String name) {
    return withFirstKey(firstKey.withName(name));
  }

  /** Limits the first key's name to what a finding stores. */
  public GapGroup truncateName() {
    String name = firstKey.name();
    if (name == null || name.length() <= GapKey.MAX_NAME_LENGTH) {
      return this;
    }
    // An unpaired surrogate would not survive encoding, so the finding would never be current.
    boolean splitsPair = Character.isLowSurrogate(name.charAt(GapKey.MAX_NAME_LENGTH));
    return withKeyName(name.substring(0, GapKey.MAX_NAME_LENGTH - (splitsPair ? 1 : 0)));
  }

  public GapGroup withRecordCount(long newCount) {
    return new GapGroup(
        id,
        addedCount,
        status,
        fromPosition,
        toPosition,
        newCount,
        validUntil,
        ageMillis,
        firstKey);
  }

  public GapGroup withFirstKey(GapKey key) {
    return new GapGroup(
        id, addedCount, status, fromPosition, toPosition, recordCount, validUntil, ageMillis, key);
  }
}
