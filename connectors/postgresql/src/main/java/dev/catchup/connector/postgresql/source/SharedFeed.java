package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.server.ServerStatus;
import java.util.Optional;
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

  /** Releases the lock. */
  interface Guard extends AutoCloseable {
    @Override
    void close();
  }

  private final Lock lock = new ReentrantLock(true);
  private @Nullable Head head;

  /** Guards the session, and the other methods. */
  Guard acquireLock() {
    lock.lock();
    return lock::unlock;
  }

  /** Returns null unless a slot streams. */
  @Nullable Head getHead() {
    return head;
  }

  void setHead(@Nullable Head newHead) {
    head = newHead;
  }
}
