package dev.catchup.connector.postgresql.feed;

import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.spi.Positions;

/** One change of a table, which belongs to the transaction {@code commit}. */
public sealed interface Change {
  /** The position and the time of a transaction; the position is known only at its end. */
  final class Commit {
    /** No transaction has this ID; it stands for a snapshot. */
    public static final int NO_TRANSACTION_ID = 0;

    public final int transactionId;
    public final long timeMillis;
    public long position = Positions.NONE;

    public Commit(int transactionId, long timeMillis) {
      this.transactionId = transactionId;
      this.timeMillis = timeMillis;
    }
  }

  Commit commit();

  record Put(Commit commit, Row row) implements Change {}

  /** Only the key columns of {@code row} are set. */
  record Delete(Commit commit, Row row) implements Change {}

  record Truncate(Commit commit) implements Change {}
}
