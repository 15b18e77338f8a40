package dev.catchup.connector.postgresql.copy;

import dev.catchup.connector.postgresql.feed.ChangeFeed;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Derives the watermark of a subscriber's table, never ahead of the rows that its feed delivered.
 *
 * <p>Each applied transaction names its position on the publisher. Progress that writes nothing,
 * such as a skipped transaction, shows only in the apply worker's status. The worker commits
 * asynchronously, so that status counts once the feed has passed the WAL that preceded it.
 */
final class SubscriptionProgress {

  static final String HIDDEN_PROGRESS_DETAIL =
      "the subscription is not running, and its progress needs: GRANT EXECUTE ON FUNCTION"
          + " pg_show_replication_origin_status() TO the agent's role";

  /** An asynchronous commit is flushed within 600 ms by default, but other WAL only within 15 s. */
  private static final long FIRST_WATERMARK_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private String originName = "";
  private boolean isReady;
  private boolean hasReadyRelation;
  private String unreadyRelationName = "";
  private boolean isProgressHidden;
  private long workerPosition = Positions.NONE;
  private long obsoletePosition = Positions.NONE;
  private long reportedPosition = Positions.NONE;
  private long pendingPosition = Positions.NONE;
  private long pendingUntilPosition;
  private long pendingNanos;
  private long watermark = Positions.BEFORE_FIRST;

  /** Reads the worker's status. Precedes the read of the server's status. */
  void readWorkerStatus(SubscriptionCatalog catalog, TableSchema schema)
      throws SQLException, IOException {
    Set<String> originNames = new HashSet<>();
    isReady = true;
    hasReadyRelation = false;
    long synchronizedPosition = Positions.MAX;
    for (SubscriptionCatalog.Relation relation : catalog.listRelations(schema)) {
      originName = relation.originName();
      originNames.add(originName);
      if (relation.isReady()) {
        hasReadyRelation = true;
      } else {
        isReady = false;
        unreadyRelationName = relation.name();
      }
      synchronizedPosition = Math.min(synchronizedPosition, relation.synchronizedPosition());
    }
    if (originNames.size() != 1) {
      throw new ConfigurationMismatchException(
          "watermark_source is subscription, but %d subscriptions write to %s"
                  .formatted(originNames.size(), schema.name())
              + (originNames.isEmpty()
                  ? "; publish it on the source, and run here: ALTER SUBSCRIPTION ... REFRESH PUBLICATION"
                  : ""));
    }
    isProgressHidden = false;
    reportedPosition = catalog.getWorkerPosition(originName);
    workerPosition = reportedPosition;
    if (isReady && (workerPosition == Positions.NONE || workerPosition == obsoletePosition)) {
      adoptStoredProgress(catalog.findStoredPosition(originName), synchronizedPosition);
    }
  }

  /**
   * Falls back to the origin's progress until the worker reports again. After a failover, its last
   * position may lie in WAL that the new primary lacks.
   */
  void discardWorkerProgress() {
    obsoletePosition = workerPosition;
    pendingPosition = Positions.NONE;
    watermark = Positions.BEFORE_FIRST;
  }

  /** Returns the last progress, whose rows queries see before the feed has them. */
  long getReportedWatermark() throws IOException {
    if (isProgressHidden) {
      throw new ConfigurationMismatchException(HIDDEN_PROGRESS_DETAIL);
    }
    return isReady ? Math.max(reportedPosition, Positions.BEFORE_FIRST) : Positions.BEFORE_FIRST;
  }

  /** Returns whether the later watermarks of {@code other} hold for this table too. */
  boolean hasSameOrigin(SubscriptionProgress other) {
    return originName.equals(other.originName)
        && isReady == other.isReady
        && obsoletePosition == other.obsoletePosition;
  }

  /** Continues after the reads that only {@code other}, which has the same origin, took part in. */
  void adoptPositions(SubscriptionProgress other) {
    workerPosition = other.workerPosition;
    reportedPosition = other.reportedPosition;
    pendingPosition = other.pendingPosition;
    pendingUntilPosition = other.pendingUntilPosition;
    pendingNanos = other.pendingNanos;
    watermark = other.watermark;
  }

  /** Returns whether the subscription has no worker, and the role may not read its progress. */
  boolean isProgressHidden() {
    return isProgressHidden;
  }

  /** Names a relation whose synchronization hides the watermark of the table's other relations. */
  Optional<String> findUnreadyRelation() {
    return !isReady && hasReadyRelation ? Optional.of(unreadyRelationName) : Optional.empty();
  }

  /** Returns the watermark, after {@code feed} has reached the head of {@code status}. */
  long updateWatermark(ServerStatus status, ChangeFeed feed) {
    if (!isReady) {
      // The worker's progress excludes a table that is still in its initial synchronization.
      pendingPosition = Positions.NONE;
      watermark = Positions.BEFORE_FIRST;
      return watermark;
    }
    acceptPendingPosition(feed.getPosition());
    if (pendingPosition == Positions.NONE) {
      pendingPosition = reportedPosition;
      pendingUntilPosition = status.insertPosition();
      pendingNanos = System.nanoTime();
      acceptPendingPosition(feed.getPosition());
    }
    return Math.max(watermark, feed.findOriginPosition(originName).orElse(watermark));
  }

  /** Returns whether the worker has reported progress that is about to become a watermark. */
  boolean awaitsWatermark() {
    return pendingPosition != Positions.NONE
        && System.nanoTime() - pendingNanos < FIRST_WATERMARK_TIMEOUT_NANOS;
  }

  /** The origin also advances without a worker, or with one that ends between two reads. */
  private void adoptStoredProgress(OptionalLong storedPosition, long synchronizedPosition) {
    isProgressHidden = storedPosition.isEmpty() && workerPosition == Positions.NONE;
    reportedPosition = Positions.NONE;
    if (storedPosition.isPresent()) {
      long position = Math.max(synchronizedPosition, storedPosition.getAsLong());
      // The origin omits the transactions that wrote nothing.
      reportedPosition = position > Math.max(0, watermark) ? position : Positions.NONE;
    }
  }

  private void acceptPendingPosition(long feedPosition) {
    if (pendingPosition != Positions.NONE && feedPosition >= pendingUntilPosition) {
      watermark = pendingPosition;
      pendingPosition = Positions.NONE;
    }
  }
}
