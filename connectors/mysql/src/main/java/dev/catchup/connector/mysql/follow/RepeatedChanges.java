package dev.catchup.connector.mysql.follow;

import dev.catchup.connector.mysql.binlog.RowsEvent;
import dev.catchup.connector.mysql.binlog.TransactionStart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Omits the changes of one table that an earlier stream has delivered before it ended. */
final class RepeatedChanges {
  /** The first {@code changeCount} changes of a transaction, which have been delivered. */
  private record TransactionPart(TransactionStart start, long position, long changeCount) {}

  /** The last transaction with changes of this table, as far as the present stream has shown it. */
  private @Nullable TransactionPart streamedPart;

  /** What an earlier stream has delivered of the transaction in which it ended. */
  private @Nullable TransactionPart repeatedPart;

  boolean isPending() {
    return repeatedPart != null;
  }

  boolean awaitsOtherTransaction(TransactionStart start, long position) {
    return repeatedPart != null
        && !(repeatedPart.start().equals(start) && repeatedPart.position() == position);
  }

  void abortTransaction(boolean keepsRows) {
    if (repeatedPart == null && keepsRows) {
      repeatedPart = streamedPart;
    }
    streamedPart = null;
  }

  void clear() {
    repeatedPart = null;
  }

  List<RowsEvent.Change> selectNewChanges(
      List<RowsEvent.Change> changes, TransactionStart start, long position) {
    long earlierCount =
        streamedPart != null && streamedPart.start().equals(start) ? streamedPart.changeCount() : 0;
    streamedPart = new TransactionPart(start, position, earlierCount + changes.size());
    if (repeatedPart == null) {
      return changes;
    }
    long repeatedCount = repeatedPart.changeCount() - earlierCount;
    if (repeatedCount <= changes.size()) {
      repeatedPart = null;
    }
    return changes.subList(Math.clamp(repeatedCount, 0, changes.size()), changes.size());
  }
}
