package dev.catchup.core.round;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.report.GapKind;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import org.jspecify.annotations.Nullable;

/**
 * How one stored record compares with the source's history at one watermark.
 *
 * @param held the record that was evaluated
 * @param validUntil the highest position at which the source had the held content, or {@link
 *     Positions#NONE}
 * @param kind how the record differs; meaningless if it is correct
 * @param position of the entry that the copy should reflect; of the key's latest entry if the
 *     record is correct, or {@link Positions#NONE} if that is not stated
 * @param previousPosition of the last entry below {@code position} that matters to the copy. Gaps
 *     that are linked by it form a run
 * @param traitMask the masks of its {@link Trait}s
 * @param dueContentHash {@link #hashContent} of the version at {@code position}; 0 if not stated
 * @param join null unless the record is of a joined view, and not correct
 */
public record KeyState(
    StoredRecord held,
    Type type,
    long validUntil,
    GapKind kind,
    long position,
    long previousPosition,
    int traitMask,
    int dueContentHash,
    @Nullable JoinState join) {
  public static final int CONTENT_HASH_BIT_COUNT = 16;

  /** Whether the record is correct through the watermark. */
  public enum Type {
    CORRECT,
    INCORRECT,
    UNDECIDABLE
  }

  /** Further facts that the gap rule needs. The masks are part of the wire and stored formats. */
  public enum Trait {
    /** The copy holds what an earlier entry wrote, which may be a delete. */
    OLDER_VERSION(1),
    /** The source has written the key above the watermark. */
    LATER_WRITE(2),
    /** The source's last write of the key is older than {@code gap_timeout}. */
    AT_REST(4),
    /** Compaction may have removed the entry at {@code position}; the log was not read yet. */
    LOG_UNCHECKED(8),
    /** A replica of the log was seen to lack the entry at {@code position}. */
    LOG_REMOVED(16),
    /** {@code validUntil} only says that the trimmed log has no entry of the key until then. */
    ASSUMED(32),
    /** The key is undecidable because the watermark is below the start of the history. */
    BEFORE_HISTORY(64),
    /** The key is undecidable because the copy may hold a write of an open transaction. */
    UNCOMMITTED(128),
    /**
     * The source knows no entry of the key, so {@code position} is only a bound: for a correct
     * record, that of the source agent's snapshot.
     */
    UNWRITTEN(256),
    /** {@code position} is that of a snapshot or of the history's floor, and not of an entry. */
    INEXACT_POSITION(512),
    /** The source deleted the held record at or below the watermark, and inserted the key again. */
    SUPERSEDED_DELETE(1024),
    /** A correct key that ends the verified prefix; {@code position} is the entry that it lacks. */
    OLDEST_PENDING(2048),
    /** A copy without a watermark held a version of the key, and then removed it. */
    REMOVED(4096),
    /** The search for the held content in the source's retained log has not ended. */
    LOG_UNSEARCHED(8192),
    /** The row is absent, and an update above the watermark changes its key. */
    PENDING_KEY_UPDATE(16384),

    /** An undecodable version may explain the record, or one that the history has dropped. */
    UNKNOWN_VERSION(32768),
    /** The counts of a busy joined record have steadily been the source's at the watermark. */
    EXACT_COUNT(1 << 16),
    /** Only counts are wrong, by an offset that they have kept while the watermark moved. */
    OFFSET_COUNT(1 << 17),
    /** The record may be a recent version, which the history's size limit has dropped. */
    SHORT_HISTORY(1 << 18),
    /** The source's retained log shows that the record is no such version. */
    LOG_REFUTED(1 << 19);

    private final int mask;

    Trait(int mask) {
      this.mask = mask;
    }

    /** Returns the mask of this trait if {@code isPresent}, and otherwise 0. */
    public int getMaskIf(boolean isPresent) {
      return isPresent ? mask : 0;
    }
  }

  /** Creates a state of a view without joins. */
  public KeyState(
      StoredRecord held,
      Type type,
      long validUntil,
      GapKind kind,
      long position,
      long previousPosition,
      int traitMask,
      int dueContentHash) {
    this(held, type, validUntil, kind, position, previousPosition, traitMask, dueContentHash, null);
  }

  /** Creates a state that does not state the due content. */
  public KeyState(
      StoredRecord held,
      Type type,
      long validUntil,
      GapKind kind,
      long position,
      long previousPosition,
      int traitMask) {
    this(held, type, validUntil, kind, position, previousPosition, traitMask, 0);
  }

  /** Returns a positive hash of {@link #CONTENT_HASH_BIT_COUNT} bits. */
  public static int hashContent(long fingerprint) {
    return 1 + Math.floorMod(fingerprint, (1 << CONTENT_HASH_BIT_COUNT) - 1);
  }

  public static KeyState createCorrect(StoredRecord held, long validUntil, int traitMask) {
    return new KeyState(
        held, Type.CORRECT, validUntil, GapKind.ABSENT, Positions.NONE, Positions.NONE, traitMask);
  }

  public KeyState withPosition(long newPosition) {
    return new KeyState(held, type, validUntil, kind, newPosition, newPosition, traitMask);
  }

  public KeyId getKey() {
    return held.key();
  }

  public boolean hasTrait(Trait trait) {
    return (traitMask & trait.mask) != 0;
  }

  public KeyState addTraits(int addedMask) {
    return withDescription(kind, traitMask | addedMask);
  }

  public KeyState removeTrait(Trait trait) {
    return withDescription(kind, traitMask & ~trait.mask);
  }

  public KeyState withKind(GapKind newKind) {
    return withDescription(newKind, traitMask);
  }

  private KeyState withDescription(GapKind newKind, int newMask) {
    return new KeyState(
        held, type, validUntil, newKind, position, previousPosition, newMask, dueContentHash, join);
  }

  /** See {@link JoinState#omittedMillis}. The state of a view without joins has no such time. */
  public KeyState withOmittedMillis(int millis) {
    return join == null || millis == 0
        ? this
        : new KeyState(
            held,
            type,
            validUntil,
            kind,
            position,
            previousPosition,
            traitMask,
            dueContentHash,
            join.withOmittedMillis(millis));
  }

  public boolean isAbsent() {
    return held.fingerprint() == Fingerprints.ABSENT;
  }
}
