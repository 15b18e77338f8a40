package dev.catchup.core.report;

import dev.catchup.spi.Positions;
import java.util.Arrays;

/** A copy agent's gap table in serialized form. Monitors keep and return it without reading it. */
public final class TableBackup {
  /** Beyond this size a message takes only small backups, so that a flood displaces no lone gap. */
  private static final long MAX_MESSAGE_BYTE_COUNT = 16 << 20;

  private static final int SMALL_BYTE_COUNT = 1024;

  private final byte[] bytes;
  private final String historyId;
  private final long verifiedPosition;

  /** Takes ownership of {@code bytes}. */
  public TableBackup(byte[] bytes) {
    this(bytes, "", Positions.NONE);
  }

  private TableBackup(byte[] bytes, String historyId, long verifiedPosition) {
    this.bytes = bytes;
    this.historyId = historyId;
    this.verifiedPosition = verifiedPosition;
  }

  /** Adds what the same table has verified in its last result, which may be newer. */
  public TableBackup withVerifiedPosition(String newHistoryId, long position) {
    return new TableBackup(bytes, newHistoryId, position);
  }

  /** Returns the history of {@link #getVerifiedPosition}; empty if no position was added. */
  public String getHistoryId() {
    return historyId;
  }

  public long getVerifiedPosition() {
    return verifiedPosition;
  }

  /** The caller must not change the array. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns whether a message that has {@code byteCount} bytes of backups may take this one. */
  public boolean fitsAfter(long byteCount) {
    return bytes.length <= SMALL_BYTE_COUNT || byteCount + bytes.length <= MAX_MESSAGE_BYTE_COUNT;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TableBackup backup && Arrays.equals(bytes, backup.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
