package dev.catchup.core.round;

import dev.catchup.core.digest.StoredRecord;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.List;

/**
 * What the copy's gap table needs from a round.
 *
 * @param records what the snapshot holds for the keys whose states the reply must have
 * @param removedKeys those of {@code records} that a copy without a watermark was seen to remove
 * @param sampledRecords what it holds for the keys of the last {@link KeyReport#overflowSample}
 * @param unnamedKeys the keys whose names the reply must have
 * @param verifiedPosition every key outside the table has been correct through this position
 * @param keyLimit how many keys the table can hold
 * @param maxVerifiedPosition the next entry is not applied, although no record of the shard shows
 *     that
 * @param listedPosition a later entry may concern a record that another shard is shown
 * @param passedPosition the last one that a stored watermark certainly covers; without one, a head
 *     that was read before the read of the copy began
 * @param isKeyless the table has no key, and the copy stores a watermark
 * @param isWatermarkExact the table has no key, and the copy has applied no later entry
 * @param hasOnlyFindings the last round left some keys in the table, all in findings and unchanged
 */
public record TableRequest(
    List<StoredRecord> records,
    List<KeyId> removedKeys,
    List<StoredRecord> sampledRecords,
    List<KeyId> unnamedKeys,
    long verifiedPosition,
    long keyLimit,
    long maxVerifiedPosition,
    long listedPosition,
    long passedPosition,
    boolean isKeyless,
    boolean isWatermarkExact,
    boolean hasOnlyFindings) {
  /** Bounds {@code records}, and the other states of a reply. The rest follows in later rounds. */
  public static final int MAX_KEY_COUNT = 1 << 18;

  public TableRequest(
      List<StoredRecord> records,
      List<KeyId> removedKeys,
      List<StoredRecord> sampledRecords,
      List<KeyId> unnamedKeys,
      long verifiedPosition,
      long keyLimit) {
    this(records, removedKeys, sampledRecords, unnamedKeys, verifiedPosition, keyLimit, false);
  }

  public TableRequest(
      List<StoredRecord> records,
      List<KeyId> removedKeys,
      List<StoredRecord> sampledRecords,
      List<KeyId> unnamedKeys,
      long verifiedPosition,
      long keyLimit,
      boolean hasOnlyFindings) {
    this(
        records,
        removedKeys,
        sampledRecords,
        unnamedKeys,
        verifiedPosition,
        keyLimit,
        Positions.MAX,
        Positions.MAX,
        Positions.NONE,
        false,
        false,
        hasOnlyFindings);
  }

  /** Sets the positions that the copy's session knows, and its gap table does not. */
  public TableRequest withSessionPositions(
      long newMaxVerifiedPosition,
      long newListedPosition,
      long newPassedPosition,
      boolean newIsKeyless,
      boolean isExact) {
    return new TableRequest(
        records,
        removedKeys,
        sampledRecords,
        unnamedKeys,
        verifiedPosition,
        keyLimit,
        newMaxVerifiedPosition,
        newListedPosition,
        newPassedPosition,
        newIsKeyless,
        isExact,
        hasOnlyFindings);
  }

  /** Returns the request of a new table. */
  public static TableRequest createEmpty(long keyLimit) {
    return new TableRequest(List.of(), List.of(), List.of(), List.of(), Positions.NONE, keyLimit);
  }
}
