package dev.catchup.connector.postgresql.follow;

import dev.catchup.connector.postgresql.feed.ChangeApplier;
import dev.catchup.connector.postgresql.feed.ChangeFeed;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Applies the feed to the rows of a {@link SnapshotScanner}, until they equal the table at one
 * position. That holds once the feed has passed every commit that a read of the table has seen:
 * each row then either was not written since the slot's creation, or has its last write applied.
 */
public final class SnapshotMerger {
  private enum Phase {
    /**
     * Applies the commits that the scan may have seen. The scan can miss a row that an update
     * moves, so the TOAST values that the update omits are read from the table without proof.
     */
    AFTER_SCAN,
    /** Applies the commits that those reads of TOAST values may have seen. */
    AFTER_TOAST_READS,
    COMPLETE
  }

  private final ChangeFeed feed;
  private final ChangeApplier applier;
  private Phase phase = Phase.AFTER_SCAN;
  private long phaseEndPosition = Positions.NONE;

  public SnapshotMerger(ChangeFeed feed, ChangeApplier applier) {
    this.feed = feed;
    this.applier = applier;
    applier.setAcceptsLaterValues(true);
  }

  public boolean isComplete() {
    return phase == Phase.COMPLETE;
  }

  /**
   * Continues the current phase until it ends or {@code timeout} expires.
   *
   * @param status must have been read after the scan and after the previous call
   */
  public void mergeChanges(ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    if (phaseEndPosition == Positions.NONE) {
      phaseEndPosition = status.insertPosition();
    }
    if (!feed.readToPosition(phaseEndPosition, status, timeout, listener)) {
      return;
    }
    phaseEndPosition = Positions.NONE;
    applier.setAcceptsLaterValues(false);
    if (phase == Phase.AFTER_SCAN && applier.hasAcceptedLaterValue()) {
      phase = Phase.AFTER_TOAST_READS;
    } else {
      phase = Phase.COMPLETE;
      listener.finishSnapshot(feed.getPosition());
    }
  }
}
