package dev.catchup.connector.postgresql.feed;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ReplicationSlot;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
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
public final class ChangeFeed implements AutoCloseable {
  /** Supplies the table's schema. */
  public interface SchemaTracker {
    TableSchema getSchema();

    /** Reads the catalog again, and tells {@code listener} of a change. */
    void refreshSchema(RowListener listener) throws SQLException, IOException;
  }

  /** The origin of a transaction that a subscription applied, and its end on the publisher. */
  public record Origin(String name, long position) {}

  /** A transaction that has begun; {@code commitStart} is where its commit record starts. */
  private record Transaction(int id, long commitStart, Change.Commit commit) {}

  /** Bounds the changes in memory. A larger transaction is delivered in parts. */
  private static final int MAX_BUFFERED_BYTE_COUNT = 4 << 20;

  /** With a deferrable key, a transaction cannot be delivered in parts. */
  private static final int MAX_DEFERRED_BYTE_COUNT = 64 << 20;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int IDLE_KEEPALIVE_COUNT = 10;

  private final TableSession session;
  private final SchemaTracker schemas;
  private final MessageReader messages;
  private final PgOutputDecoder decoder;
  private final ChangeApplier applier;

  /** The position of the snapshot's rows. Earlier commits take it, so positions never decrease. */
  private final long minCommitPosition;

  /** The changes whose position is known. */
  private final List<Change> readyChanges = new ArrayList<>();

  /** The changes of {@code transaction} whose position is not known yet. */
  private final List<Change> openChanges = new ArrayList<>();

  private long bufferedByteCount;
  private long transactionByteCount;
  private @Nullable Transaction transaction;
  private @Nullable Origin origin;
  private boolean isWaitingForVisibility;
  private int repeatedKeepaliveCount;
  private long lastPingNanos = System.nanoTime();
  private long position;

  /** Continues after the progress of {@code applier}; the slot must be streaming from there. */
  public ChangeFeed(
      TableSession session,
      SchemaTracker schemas,
      PgOutputDecoder decoder,
      ChangeApplier applier,
      long minCommitPosition) {
    this.session = session;
    this.schemas = schemas;
    this.decoder = decoder;
    this.applier = applier;
    this.minCommitPosition = minCommitPosition;
    position = applier.getProgress().position();
    messages =
        new MessageReader(
            session.getSlot(),
            oid -> schemas.getSchema().relations().mayInclude(oid),
            session.getTable().maxRetainedWalMib());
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
    boolean isAtHead = readUntil(() -> isAtHead(status.head()), status, timeout, listener);
    if (isAtHead) {
      applier.deliverProvenRows(schemas.getSchema(), listener);
    }
    return isAtHead;
  }

  /** Like {@link #readToHead}, for an {@code endPosition} that may not be flushed yet. */
  public boolean readToPosition(
      long endPosition, ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    return readUntil(
        () -> transaction == null && position >= endPosition, status, timeout, listener);
  }

  @Override
  public void close() {
    messages.close();
  }

  private boolean readUntil(
      BooleanSupplier isAtEnd, ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    long statusNanos = System.nanoTime();
    long deadlineNanos = statusNanos + timeout.toNanos();
    ServerStatus latestStatus = status;
    repeatedKeepaliveCount = 0;
    while (!isAtEnd.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      Transaction open = transaction;
      if (System.nanoTime() - statusNanos > HEARTBEAT_INTERVAL_NANOS) {
        // The server ends either connection if it is silent, even in the middle of a transaction.
        session.getSlot().reportPosition(position, false);
        latestStatus = session.readStatus();
        statusNanos = System.nanoTime();
      } else if (open != null && !latestStatus.isVisible(open.id())) {
        if (isWaitingForVisibility) {
          waitForServer(PING_INTERVAL_NANOS);
        }
        latestStatus = session.readStatus();
        isWaitingForVisibility = !latestStatus.isVisible(open.id());
      } else {
        isWaitingForVisibility = false;
        readMessage(listener);
      }
    }
    deliverChanges(listener);
    session.getSlot().reportPosition(position, false);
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
    ByteBuffer message = messages.pollMessage();
    if (message == null) {
      waitForServer(POLL_INTERVAL_NANOS);
    } else if (!message.hasRemaining() || message.get(0) != 'k') {
      repeatedKeepaliveCount = 0;
      if (message.hasRemaining()) {
        decodeMessage(message, listener);
      }
      if (bufferedByteCount > MAX_BUFFERED_BYTE_COUNT) {
        deliverChanges(listener);
      }
    } else if (transaction == null) {
      // A keepalive carries the sender's progress, which passes over unpublished transactions.
      long sentPosition = message.getLong(1);
      repeatedKeepaliveCount = sentPosition == position ? repeatedKeepaliveCount + 1 : 0;
      position = Math.max(position, sentPosition);
    }
  }

  private void decodeMessage(ByteBuffer message, RowListener listener)
      throws SQLException, IOException {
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
        if (hasDeferrableKey()) {
          DeferredKeys.reduceChanges(openChanges, commit);
        }
        releaseChanges(commit, position);
        transaction = null;
      }
      default -> {
        if (type == 'R'
            && schemas.getSchema().relations().mayInclude(PgOutputDecoder.peekOid(message))) {
          schemas.refreshSchema(listener);
        }
        decodeChange(type, message, requireNonNull(transaction));
      }
    }
  }

  private void decodeChange(byte type, ByteBuffer message, Transaction open) throws IOException {
    if (openChanges.addAll(
        decoder.decodeMessage(type, message, open.commit(), schemas.getSchema()))) {
      bufferedByteCount += message.capacity();
      transactionByteCount += message.capacity();
    }
    if (hasDeferrableKey() && transactionByteCount > MAX_DEFERRED_BYTE_COUNT) {
      throw new SnapshotRequiredException("it has a deferrable key and a transaction over 64 MiB");
    }
    // The end of the commit record arrives last. A position inside that record compares with every
    // other transaction and watermark as its end does.
    if (!hasDeferrableKey() && transactionByteCount > MAX_BUFFERED_BYTE_COUNT) {
      releaseChanges(open.commit(), open.commitStart() + 1);
    }
  }

  private void releaseChanges(Change.Commit commit, long commitPosition) {
    if (commit.position == Positions.NONE) {
      commit.position = Math.max(commitPosition, minCommitPosition);
    }
    readyChanges.addAll(openChanges);
    openChanges.clear();
  }

  private boolean hasDeferrableKey() {
    return schemas.getSchema().keyConstraint() == TableSchema.KeyConstraint.DEFERRABLE;
  }

  private void deliverChanges(RowListener listener) throws SQLException, IOException {
    applier.applyChanges(readyChanges, schemas.getSchema(), listener);
    readyChanges.clear();
    bufferedByteCount = 0;
    if (transaction == null || transaction.commit().position == Positions.NONE) {
      applier.finishTransactions(position);
    }
  }

  private void waitForServer(long delayNanos) throws SQLException, InterruptedIOException {
    if (System.nanoTime() - lastPingNanos >= PING_INTERVAL_NANOS) {
      session.getSlot().reportPosition(position, transaction == null);
      lastPingNanos = System.nanoTime();
    }
    LockSupport.parkNanos(delayNanos);
    Database.checkInterrupt();
  }
}
