package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.TableSnapshot;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.spi.Source.ResumePoint;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the transaction ID below which every commit has been delivered; it is the resume token. A
 * row of a later snapshot whose {@code xmin} is lower has not been written since, which equal
 * content would not prove.
 */
public final class TransactionHorizon {
  private static final long NONE = -1;

  private String historyId = "";
  private long position;
  private long transactionId = NONE;

  /** Yields the next horizon once the feed has passed its asynchronous commits. */
  private @Nullable ServerStatus pendingStatus;

  public TransactionHorizon(@Nullable ResumePoint point) {
    if (point != null && !point.token().isEmpty()) {
      historyId = point.historyId();
      position = point.position();
      transactionId = Long.parseLong(point.token());
    }
  }

  /** Discards a horizon that does not apply to {@code snapshot}. */
  public void beginSnapshot(TableSnapshot snapshot) {
    ServerStatus status = snapshot.status();
    long distance = status.oldestRunningId() - transactionId;
    // A row's xmin has 32 bits, so only IDs that are less than 2^31 apart have an order.
    boolean isComparable =
        distance >= 0
            && distance <= Integer.MAX_VALUE
            && status.snapshotEnd() - (int) transactionId >= 0;
    if (!isComparable
        || !historyId.equals(snapshot.historyId())
        || position > snapshot.position()) {
      transactionId = NONE;
    }
    historyId = snapshot.historyId();
    pendingStatus = null;
  }

  public boolean isDelivered(int xmin) {
    return transactionId != NONE && xmin - (int) transactionId < 0;
  }

  /** Records that every commit through {@code head} was delivered, and returns the resume token. */
  public String advanceHorizon(long head, ServerStatus status) {
    position = head;
    if (pendingStatus == null || status.insertPosition() <= head) {
      pendingStatus = status;
    }
    if (pendingStatus.insertPosition() <= head) {
      transactionId = pendingStatus.oldestRunningId();
      pendingStatus = status;
    }
    return transactionId == NONE ? "" : Long.toString(transactionId);
  }
}
