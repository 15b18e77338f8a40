package dev.catchup.connector.postgresql.stream;

import dev.catchup.connector.postgresql.server.ReplicationSlot;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a slot's messages in commit order. The server streams a large transaction before it ends,
 * which spares it from spilling the changes of every table. Those of audited tables are spooled
 * here, and replayed at the commit as an ordinary transaction.
 */
final class MessageReader implements AutoCloseable {
  /** Stands for a message that yields nothing yet. */
  private static final byte[] EMPTY_MESSAGE = {};

  private static final int DATA_HEADER_BYTE_COUNT = 25;
  private static final int BEGIN_BYTE_COUNT = 21;

  private final ReplicationSlot slot;
  private final LongPredicate isAuditedOid;
  private final long maxSpooledMib;
  private final Map<Integer, MessageSpool> spoolsById = new HashMap<>();

  /** For each open streamed transaction, the feed's position before its first block. */
  private final Map<Integer, Long> startPositionsById = new HashMap<>();

  private @Nullable Integer streamingId;
  private @Nullable MessageSpool committedSpool;

  MessageReader(ReplicationSlot slot, LongPredicate isAuditedOid, long maxSpooledMib) {
    this.slot = slot;
    this.isAuditedOid = isAuditedOid;
    this.maxSpooledMib = maxSpooledMib;
  }

  /** Returns a keepalive, a pgoutput message or an empty buffer; null if nothing has arrived. */
  @Nullable ByteBuffer pollMessage(long feedPosition) throws SQLException, IOException {
    try {
      ByteBuffer replayed = replayMessage();
      if (replayed != null) {
        return replayed;
      }
      ByteBuffer message = slot.pollMessage();
      return message == null || message.get(0) == 'k'
          ? message
          : routeMessage(message.position(DATA_HEADER_BYTE_COUNT).slice(), feedPosition);
    } catch (ClosedByInterruptException e) {
      throw e;
    } catch (IOException e) {
      // Reading the transaction again would fail in the same way.
      throw new SnapshotRequiredException("a transaction cannot be spooled: " + e.getMessage());
    }
  }

  /**
   * Returns whether the message that {@link #pollMessage} returned is of a streamed transaction.
   */
  boolean isReplaying() {
    return committedSpool != null;
  }

  /** Returns a position from which the server would stream each open transaction again. */
  long findStreamingPosition(long feedPosition) {
    return startPositionsById.values().stream().reduce(feedPosition, Math::min);
  }

  @Override
  public void close() {
    spoolsById.values().forEach(MessageSpool::close);
    if (committedSpool != null) {
      committedSpool.close();
    }
  }

  private @Nullable ByteBuffer replayMessage() throws IOException {
    if (committedSpool == null) {
      return null;
    }
    ByteBuffer message = committedSpool.readMessage();
    if (message == null) {
      committedSpool.close();
      committedSpool = null;
    }
    return message;
  }

  private ByteBuffer routeMessage(ByteBuffer message, long feedPosition) throws IOException {
    byte type = message.get();
    switch (type) {
      case 'S' -> {
        streamingId = message.getInt();
        startPositionsById.putIfAbsent(streamingId, feedPosition);
        checkSpooledSize();
      }
      case 'E' -> streamingId = null;
      case 'A' -> abortTransaction(message.getInt(), message.getInt());
      case 'c' -> {
        return commitTransaction(message.getInt(), message);
      }
      default -> {
        if (streamingId == null) {
          return message.rewind();
        }
        spoolMessage(streamingId, type, message);
      }
    }
    return ByteBuffer.wrap(EMPTY_MESSAGE);
  }

  /** The origin of a streamed transaction has no position, and types are read from the catalog. */
  private void spoolMessage(int transactionId, byte type, ByteBuffer message) throws IOException {
    if (type == 'O' || type == 'Y') {
      return;
    }
    int subtransactionId = message.getInt();
    if (type == 'R' || type == 'T' || isAuditedOid.test(PgOutputMessages.peekOid(message))) {
      MessageSpool spool = spoolsById.get(transactionId);
      if (spool == null) {
        spool = new MessageSpool();
        spoolsById.put(transactionId, spool);
      }
      spool.appendMessage(subtransactionId, type, message);
    }
  }

  private void checkSpooledSize() throws IOException {
    long byteCount = spoolsById.values().stream().mapToLong(MessageSpool::getByteCount).sum();
    if (byteCount >> 20 >= maxSpooledMib) {
      throw new IOException("open transactions exceed max_retained_wal_mib=" + maxSpooledMib);
    }
  }

  private void abortTransaction(int transactionId, int subtransactionId) {
    if (transactionId == subtransactionId) {
      startPositionsById.remove(transactionId);
    }
    MessageSpool spool = spoolsById.get(transactionId);
    if (spool != null && transactionId == subtransactionId) {
      spoolsById.remove(transactionId);
      spool.close();
    } else if (spool != null) {
      spool.abortSubtransaction(subtransactionId);
    }
  }

  /** {@code body} has the flags, start, end and time of the commit, as an ordinary commit does. */
  private ByteBuffer commitTransaction(int transactionId, ByteBuffer body) throws IOException {
    startPositionsById.remove(transactionId);
    committedSpool = spoolsById.remove(transactionId);
    if (committedSpool == null) {
      return ByteBuffer.wrap(EMPTY_MESSAGE);
    }
    committedSpool.appendMessage(transactionId, (byte) 'C', body);
    body.get(); // Flags.
    long commitStart = body.getLong();
    body.getLong(); // The end of the commit record.
    return ByteBuffer.allocate(BEGIN_BYTE_COUNT)
        .put((byte) 'B')
        .putLong(commitStart)
        .putLong(body.getLong())
        .putInt(transactionId)
        .flip();
  }
}
