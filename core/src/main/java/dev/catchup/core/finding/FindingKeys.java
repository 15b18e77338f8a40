package dev.catchup.core.finding;

import dev.catchup.core.report.GapGroup;
import dev.catchup.spi.Positions;
import java.util.List;

/**
 * The keys that a finding owns: those of a list, and possibly a range of all key IDs.
 *
 * @param unlistedPosition the finding also owns each key that is not correct through this position;
 *     {@link Positions#NONE} if {@code listed} is complete
 * @param holderId the gap table that has every key of the group with {@link GapGroup#addedCount}
 *     keys, even the unlisted ones; {@link #NO_HOLDER} if none has
 * @param digest changes with {@code listed}, which saves a comparison of unchanged lists
 * @param wasWidened some keys joined through a range, so they may belong to another such finding
 * @param isConfirmedByTimeout only {@code gap_timeout} has told its keys from entries in flight
 * @param hasUnverifiedKey a key was never known to be correct in this table, so its damage may have
 *     begun in another
 */
public record FindingKeys(
    KeyOrigin origin,
    List<OwnedKey> listed,
    long unlistedPosition,
    long holderId,
    long digest,
    boolean wasWidened,
    boolean isConfirmedByTimeout,
    boolean hasUnverifiedKey) {
  public static final long NO_HOLDER = -1;

  /** Stands for every gap table of a release that did not record holders. */
  public static final long RELEASED_HOLDER = 0;

  /** Returns the keys of a group of which only the summary is known. */
  public static FindingKeys createUnlisted(GapGroup group, KeyOrigin origin) {
    return new FindingKeys(
        origin, List.of(), group.toPosition(), NO_HOLDER, 0, false, false, false);
  }

  public boolean hasUnlistedKeys() {
    return unlistedPosition != Positions.NONE;
  }

  /** Returns the same keys as a range, which needs no memory. */
  public FindingKeys dropList(GapGroup group) {
    return new FindingKeys(
        origin,
        List.of(),
        group.toPosition(),
        holderId,
        0,
        wasWidened,
        isConfirmedByTimeout,
        hasUnverifiedKey);
  }

  public FindingKeys withListed(List<OwnedKey> keys) {
    return new FindingKeys(
        origin,
        keys,
        unlistedPosition,
        holderId,
        digest,
        wasWidened,
        isConfirmedByTimeout,
        hasUnverifiedKey);
  }

  public long computeByteCount() {
    return listed.stream().mapToLong(OwnedKey::computeByteCount).sum();
  }
}
