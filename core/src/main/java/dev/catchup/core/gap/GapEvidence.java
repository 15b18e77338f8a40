package dev.catchup.core.gap;

import dev.catchup.core.report.GapKind;
import dev.catchup.spi.KeyId;
import org.jspecify.annotations.Nullable;

/**
 * What one round shows about a key that is not correct through the watermark.
 *
 * @param position of the entry that the copy should reflect
 * @param foundPosition the position that the stored record claims, or {@code Positions.NONE}
 * @param validUntil the highest position through which the key is correct, or {@code
 *     Positions.NONE}
 * @param searchedPosition see {@link dev.catchup.core.report.GapGroup#searchedPosition}
 * @param isPresumed an earlier round saw the gap, but a version that no agent has seen may have
 *     ended it
 * @param isStated the copy itself named what it holds, so the gap is real even if the roots differ
 * @param isOlderVersion the copy holds what an earlier entry wrote
 * @param hasLaterWrite the source has written the key above the watermark
 * @param lastWriteNanos when the source last wrote the key; null if it knows of no write
 */
public record GapEvidence(
    KeyId key,
    GapKind kind,
    long position,
    long foundPosition,
    long foundFingerprint,
    long validUntil,
    long searchedPosition,
    boolean isPresumed,
    boolean isStated,
    boolean isOlderVersion,
    boolean hasLaterWrite,
    @Nullable Long lastWriteNanos) {}
