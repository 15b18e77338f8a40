package dev.catchup.connector.postgresql.follow;

import dev.catchup.connector.postgresql.feed.ChangeFeed;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.toast.OmittedValues;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Applies the feed to the rows of a {@link SnapshotScanner}, until they equal the table at one
 * position. That holds once the feed has passed every commit that a read of the table has seen:
 * each row then either was not written since the slot's creation, or has its last write applied.
 */
final class SnapshotMerger {
  private enum Phase {
    /**
     * Applies the commits that the scan may have seen. The scan can miss a row that an update
     * moves, so the TOAST values that the update omits are read from the table without proof.
     */
    AFTER_SCAN,
    /** Applies the commits that those reads of TOAST values may have seen. */
    AFTER_TOAST_READS
  }

  private final ChangeFeed feed;
  private final OmittedValues omittedValues;
  private Phase phase = Phase.AFTER_SCAN;
  private long phaseEndPosition = Positions.NONE;

  SnapshotMerger(ChangeFeed feed, OmittedValues omittedValues) {
    this.feed = feed;
    this.omittedValues = omittedValues;
    omittedValues.setAcceptsLaterValues(true);
  }

  /**
   * Continues the current phase until it ends or {@code timeout} expires.
   *
   * @param status must have been read after the scan and after the previous call
   * @return whether the rows equal the table at the feed's position
   */
  boolean mergeChanges(ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    if (phaseEndPosition == Positions.NONE) {
      phaseEndPosition = status.insertPosition();
    }
    if (!feed.readToPosition(phaseEndPosition, status, timeout, listener)) {
      return false;
    }
    phaseEndPosition = Positions.NONE;
    omittedValues.setAcceptsLaterValues(false);
    if (phase == Phase.AFTER_SCAN && omittedValues.hasAcceptedLaterValue()) {
      phase = Phase.AFTER_TOAST_READS;
      return false;
    }
    return true;
  }
}
