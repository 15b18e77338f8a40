package dev.catchup.connector.postgresql.feed;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.follow.TableScanner;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed transactions of a slot. It delivers a transaction only once queries see it,
 * which can be long after it is decoded if the commit waits for a synchronous standby.
 */
public final class ChangeFeed {
  /** Bounds the changes in memory. A larger transaction is delivered in parts. */
  private static final int MAX_BUFFERED_BYTE_COUNT = 4 << 20;

  private static final int DATA_HEADER_BYTE_COUNT = 24;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int IDLE_KEEPALIVE_COUNT = 10;

  /** A transaction that has begun; {@code commitStart} is where its commit record starts. */
  private record Transaction(int id, long commitStart, Change.Commit commit) {}

  /** The origin of a transaction that a subscription applied, and its end on the publisher. */
  public record Origin(String name, long position) {}

  private final ReplicationSlot slot;
  private final Connection connection;
  private final PgOutputDecoder decoder;
  private final ChangeApplier applier;

  /** The position of the snapshot's rows. Earlier commits take it, so positions never decrease. */
  private final long minCommitPosition;

  private final List<Change> changes = new ArrayList<>();
  private int bufferedByteCount;
  private int transactionByteCount;
  private @Nullable Transaction transaction;
  private @Nullable Origin origin;
  private boolean isWaitingForVisibility;
  private int repeatedKeepaliveCount;
  private long lastPingNanos = System.nanoTime();
  private long position;

  public ChangeFeed(
      ReplicationSlot slot,
      Connection connection,
      TableSchema schema,
      ChangeApplier applier,
      long position,
      long minCommitPosition) {
    this.slot = slot;
    this.connection = connection;
    this.applier = applier;
    this.position = position;
    this.minCommitPosition = minCommitPosition;
    decoder = new PgOutputDecoder(schema);
  }

  /** Returns the position through which every transaction has been delivered. */
  public long getPosition() {
    return position;
  }

  /** Returns the origin of the last transaction that had one. */
  public @Nullable Origin getOrigin() {
    return origin;
  }

  public boolean isWaitingForVisibility() {
    return isWaitingForVisibility;
  }

  /** Delivers the transactions through the head of {@code status}; returns false on timeout. */
  public boolean readToHead(ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    return readUntil(() -> isAtHead(status.head()), status, timeout, listener);
  }

  /** Like {@link #readToHead}, for an {@code endPosition} that may not be flushed yet. */
  public boolean readToPosition(
      long endPosition, ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    return readUntil(
        () -> transaction == null && position >= endPosition, status, timeout, listener);
  }

  private boolean readUntil(
      BooleanSupplier isAtEnd, ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    ServerStatus latestStatus = status;
    repeatedKeepaliveCount = 0;
    while (!isAtEnd.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      Transaction open = transaction;
      if (open != null && !latestStatus.isVisible(open.id())) {
        if (isWaitingForVisibility) {
          waitForServer(PING_INTERVAL_NANOS);
        }
        latestStatus = ServerStatus.readStatus(connection, slot.getName());
        isWaitingForVisibility = !latestStatus.isVisible(open.id());
      } else {
        isWaitingForVisibility = false;
        readMessage(listener);
      }
    }
    deliverChanges(listener);
    slot.acknowledgePosition(position, false);
    return isAtEnd.getAsBoolean();
  }

  private boolean isAtHead(long head) {
    // The server flushes whole pages in the background. The head can then lie inside a record,
    // which the sender cannot pass until the next flush.
    boolean isSenderIdle =
        head % ServerStatus.WAL_PAGE_BYTE_COUNT == 0
            && repeatedKeepaliveCount >= IDLE_KEEPALIVE_COUNT;
    return transaction == null && (position >= head || isSenderIdle);
  }

  private void readMessage(RowListener listener) throws SQLException, IOException {
    ByteBuffer message = slot.pollMessage();
    if (message == null) {
      waitForServer(POLL_INTERVAL_NANOS);
    } else if (message.get() == 'w') {
      repeatedKeepaliveCount = 0;
      decodeMessage(message.position(message.position() + DATA_HEADER_BYTE_COUNT));
      if (bufferedByteCount > MAX_BUFFERED_BYTE_COUNT) {
        deliverChanges(listener);
      }
    } else if (transaction == null) {
      // A keepalive carries the sender's progress, which passes over unpublished transactions.
      long sentPosition = message.getLong();
      repeatedKeepaliveCount = sentPosition == position ? repeatedKeepaliveCount + 1 : 0;
      position = Math.max(position, sentPosition);
    }
  }

  private void decodeMessage(ByteBuffer message) throws IOException {
    byte type = message.get();
    switch (type) {
      case 'B' -> {
        long commitStart = message.getLong();
        long timeMillis = ReplicationSlot.EPOCH_MILLIS + message.getLong() / 1000;
        int id = message.getInt();
        transaction = new Transaction(id, commitStart, new Change.Commit(id, timeMillis));
        transactionByteCount = 0;
      }
      case 'O' -> {
        long originPosition = message.getLong();
        origin = new Origin(PgOutputDecoder.readString(message), originPosition);
      }
      case 'C' -> {
        position = message.getLong(message.position() + Byte.BYTES + Long.BYTES);
        Change.Commit commit = requireNonNull(transaction).commit();
        if (commit.position == Positions.NONE) {
          commit.position = Math.max(position, minCommitPosition);
        }
        transaction = null;
      }
      default -> decodeChange(type, message, requireNonNull(transaction));
    }
  }

  private void decodeChange(byte type, ByteBuffer message, Transaction open) throws IOException {
    int changeCount = changes.size();
    decoder.decodeMessage(type, message, open.commit(), changes);
    if (changes.size() > changeCount) {
      bufferedByteCount += message.capacity();
      transactionByteCount += message.capacity();
    }
    // The end of the commit record arrives last. A position inside that record compares with every
    // other transaction and watermark as its end does.
    if (transactionByteCount > MAX_BUFFERED_BYTE_COUNT) {
      open.commit().position = Math.max(open.commitStart() + 1, minCommitPosition);
    }
  }

  /** Delivers the changes whose position is known. */
  private void deliverChanges(RowListener listener) throws SQLException {
    int readyCount = changes.size();
    while (readyCount > 0 && changes.get(readyCount - 1).commit().position == Positions.NONE) {
      readyCount--;
    }
    List<Change> readyChanges = changes.subList(0, readyCount);
    applier.applyChanges(readyChanges, listener);
    readyChanges.clear();
    bufferedByteCount = 0;
    // The server ends a connection that does not reply, even in the middle of a transaction.
    if (transaction != null) {
      slot.acknowledgePosition(position, false);
    }
  }

  private void waitForServer(long delayNanos) throws SQLException, InterruptedIOException {
    if (System.nanoTime() - lastPingNanos >= PING_INTERVAL_NANOS) {
      slot.acknowledgePosition(position, transaction == null);
      lastPingNanos = System.nanoTime();
    }
    LockSupport.parkNanos(delayNanos);
    TableScanner.checkInterrupt();
  }
}
