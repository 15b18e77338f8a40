package dev.catchup.connector.postgresql.feed;

import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.support.ClockLead;
import dev.catchup.spi.Positions;
import org.jspecify.annotations.Nullable;

/** One change of a table, which belongs to the transaction {@code commit}. */
public sealed interface Change {
  /** The position and the time of a transaction; the position is known only at its end. */
  final class Commit {
    /** No transaction has this ID; it stands for rows that were read from the table. */
    private static final int NO_TRANSACTION_ID = 0;

    final int transactionId;
    private final long timeMillis;
    long position = Positions.NONE;

    /** Whether the scan of a multiset has seen its changes, which must not count twice. */
    boolean isInSnapshot;

    public Commit(int transactionId, long timeMillis) {
      this.transactionId = transactionId;
      this.timeMillis = timeMillis;
    }

    public static Commit createTableRead(long position) {
      Commit commit = new Commit(NO_TRANSACTION_ID, System.currentTimeMillis());
      commit.position = position;
      return commit;
    }

    public long getPosition() {
      return position;
    }

    public long getTimeMillis() {
      return timeMillis;
    }

    /** Returns the time on this host's clock, from which a table read has taken its own. */
    public long convertTime(ClockLead lead) {
      return transactionId == NO_TRANSACTION_ID ? timeMillis : lead.convertTime(timeMillis);
    }
  }

  Commit commit();

  /** {@code isInsert} states that the table had no row with this key. */
  record Put(Commit commit, Row row, boolean isInsert) implements Change {}

  /**
   * Only the replica identity's columns of {@code row} are set.
   *
   * @param successor for an update of the key, the row of the {@link Put} that follows
   */
  record Delete(Commit commit, Row row, @Nullable Row successor) implements Change {
    Delete(Commit commit, Row row) {
      this(commit, row, null);
    }
  }

  /**
   * The transaction inserted and then deleted {@code row} under a deferrable key. If an equal row
   * existed before, it remains, but in another tuple.
   */
  record Move(Commit commit, Row row) implements Change {}

  record Truncate(Commit commit) implements Change {}
}
