package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.server.WalBudget;
import dev.catchup.connector.postgresql.table.InitialValues;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CommitProbe;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Lets a {@link BackfillReader} use the session of a {@link PostgresSourceReader} between reads.
 */
final class SharedFeed {
  /**
   * The head toward which the slot was last read.
   *
   * @param requestedNanos from before {@code status} was read
   * @param problem why the head may not be the primary's
   */
  record Head(
      ServerSession server, ServerStatus status, long requestedNanos, Optional<String> problem) {}

  /**
   * The host on which the reader looks after its own slot.
   *
   * @param walBudget that of the session, which also tells it from an earlier one
   */
  record SlotHost(Database database, WalBudget walBudget) {
    SlotHost(ServerSession session) {
      this(session.getDatabase(), session.getWalBudget());
    }
  }

  /** Releases the lock. */
  interface Guard extends AutoCloseable {
    @Override
    void close();
  }

  private final Lock lock = new ReentrantLock(true);
  private final Map<ShardId, AtomicReference<InitialValues>> initialValuesByShard =
      new ConcurrentHashMap<>();
  private final UnflushedCommits unflushedCommits = new UnflushedCommits();
  private @Nullable Head head;
  private volatile @Nullable SlotHost slotHost;

  /** Returns the values that the fingerprints of the shard's history use. Needs no lock. */
  AtomicReference<InitialValues> getInitialValues(ShardId shard) {
    return initialValuesByShard.computeIfAbsent(
        shard, _ -> new AtomicReference<>(InitialValues.NONE));
  }

  void removeInitialValues(ShardId shard) {
    initialValuesByShard.remove(shard);
  }

  /** Guards the session and the head. */
  Guard acquireLock() {
    lock.lock();
    return lock::unlock;
  }

  /** Returns null unless the reader is connected and has a slot. Needs no lock. */
  @Nullable SlotHost getSlotHost() {
    return slotHost;
  }

  void setSlotHost(@Nullable SlotHost newSlotHost) {
    slotHost = newSlotHost;
  }

  /** Returns null unless a slot streams. */
  @Nullable Head getHead() {
    return head;
  }

  void setHead(@Nullable Head newHead) {
    head = newHead;
    if (newHead != null) {
      unflushedCommits.recordStatus(newHead.status());
    }
  }

  /** See {@link CommitProbe#readCommitBound}. Needs no lock. */
  long readCommitBound(Database primary) throws IOException {
    try (Connection connection = primary.openConnection()) {
      primary.checkAddressIsSettled(connection);
      return unflushedCommits.recordStatus(ServerStatus.readStatus(connection, ""));
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }
}
