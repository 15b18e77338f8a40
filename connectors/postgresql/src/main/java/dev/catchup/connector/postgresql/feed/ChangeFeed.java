package dev.catchup.connector.postgresql.feed;

import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.stream.FeedRouter;
import dev.catchup.connector.postgresql.stream.PgOutputMessages;
import dev.catchup.connector.postgresql.stream.TableChannel;
import dev.catchup.connector.postgresql.table.SchemaSignature;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the transactions of one table's channel. After an exception other than {@link
 * SnapshotRequiredException}, the next call continues with the change that failed.
 */
public final class ChangeFeed implements AutoCloseable {
  /** Supplies the table's schema. */
  public interface SchemaTracker {
    TableSchema getSchema();

    /** Reads the catalog again, and tells {@code listener} of a change. */
    void refreshSchema(RowListener listener) throws SQLException, IOException;

    /** Some of the table's relations were emptied, and the feed does not tell of which rows. */
    void recordPartialTruncation() throws SQLException;
  }

  /** A transaction that has begun; {@code commitStart} is where its commit record starts. */
  private record Transaction(long commitStart, Change.Commit commit) {}

  /** Bounds the changes in memory. A larger transaction is delivered in parts. */
  private static final int MAX_BUFFERED_BYTE_COUNT = 4 << 20;

  /** With a deferrable key, a transaction cannot be delivered in parts. */
  private static final int MAX_DEFERRED_BYTE_COUNT = 64 << 20;

  private final TableChannel channel;
  private final FeedRouter router;
  private final SchemaTracker schemas;
  private final PgOutputDecoder decoder;
  private final ChangeApplier applier;

  /** The transactions whose commit record starts below it are skipped. */
  private final long startPosition;

  /** The position of the snapshot's rows. Earlier commits take it, so positions never decrease. */
  private final long minCommitPosition;

  /** Each is decoded before its relation's next change; that of a skipped one may be obsolete. */
  private final Map<Long, ByteBuffer> pendingRelations = new HashMap<>();

  /** The changes whose position is known. */
  private final List<Change> readyChanges = new ArrayList<>();

  /** The changes of {@code transaction} whose position is not known yet. */
  private final List<Change> openChanges = new ArrayList<>();

  private long bufferedByteCount;
  private long transactionByteCount;

  /** Null also during a transaction that is skipped. */
  private @Nullable Transaction transaction;

  private long position;

  /** As of {@code position}. */
  private LastCommit lastCommit;

  /** Of the skipped transactions; null once it has been compared with {@code lastCommit}. */
  private @Nullable LastCommit lastSkippedCommit;

  private @Nullable SnapshotVisibility snapshot;

  /** Whether the schema was read after every message that the channel has. */
  private boolean isSchemaCurrent;

  /** Continues after the progress of {@code applier}, above which the channel has every commit. */
  public ChangeFeed(
      TableChannel channel,
      SchemaTracker schemas,
      PgOutputDecoder decoder,
      ChangeApplier applier,
      long minCommitPosition) {
    this.channel = channel;
    this.schemas = schemas;
    this.decoder = decoder;
    this.applier = applier;
    this.minCommitPosition = minCommitPosition;
    router = channel.getRouter();
    startPosition = applier.getProgress().position();
    position = startPosition;
    lastCommit = LastCommit.createBefore(startPosition);
    channel.setOidFilter(oid -> schemas.getSchema().relations().mayInclude(oid));
  }

  /** Returns the position through which every transaction has been delivered. */
  public long getPosition() {
    return position;
  }

  /** Returns the last commit as of the applier's progress. */
  public LastCommit getLastCommit() {
    return applier.getProgress().position() == position ? lastCommit : LastCommit.UNKNOWN;
  }

  public boolean hasMessages() {
    return !channel.isEmpty();
  }

  /** The last commit may have been on a relation that a resumed feed no longer carries. */
  public void forgetLastCommit() {
    lastCommit = LastCommit.UNKNOWN;
  }

  /** Requires a snapshot unless the transactions that this feed skips end with {@code expected}. */
  public void expectLastCommit(LastCommit expected) {
    lastCommit = expected;
    lastSkippedCommit = LastCommit.createBefore(channel.getStartPosition());
  }

  /** Drops the changes of the transactions that {@code scanned} contains. */
  public void omitTransactions(SnapshotVisibility scanned) {
    snapshot = scanned;
  }

  /** See {@link FeedRouter#findOriginPosition}; valid while the feed is at the head. */
  public OptionalLong findOriginPosition(String originName) {
    return router.findOriginPosition(originName);
  }

  /** See {@link FeedRouter#findExactOriginPosition}; valid while the feed is at the head. */
  public OptionalLong findExactOriginPosition(String originName) {
    return router.findExactOriginPosition(originName);
  }

  /** Delivers the transactions through the head of {@code status}; returns false on timeout. */
  public boolean readToHead(ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    boolean isAtHead = readUntil(() -> router.isAtHead(status), status, timeout, listener);
    if (isAtHead) {
      applier.deliverProvenRows(schemas.getSchema(), listener);
    }
    return isAtHead;
  }

  /** Like {@link #readToHead}, for an {@code endPosition} that may not be flushed yet. */
  public boolean readToPosition(
      long endPosition, ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    return readUntil(() -> router.hasReached(endPosition), status, timeout, listener);
  }

  /** Delivers a bounded part of the channel, and returns whether that has emptied it. */
  public boolean applyMessages(RowListener listener) throws SQLException, IOException {
    isSchemaCurrent = false;
    ByteBuffer message;
    while ((message = channel.peekMessage()) != null
        && bufferedByteCount <= MAX_BUFFERED_BYTE_COUNT) {
      bufferedByteCount += message.capacity();
      decodeMessage(message, listener);
      channel.removeMessage();
    }
    if (message == null && transaction == null) {
      if (router.getPosition() >= startPosition) {
        checkSkippedCommits();
      }
      position = Math.max(position, router.getPosition());
    }
    applier.applyChanges(readyChanges, schemas.getSchema(), listener);
    bufferedByteCount = 0;
    if (transaction == null || transaction.commit().position == Positions.NONE) {
      applier.finishTransactions(position);
    }
    return message == null;
  }

  /** Lets the feed decode the changes from before a column was renamed. */
  public void recordRenames(SchemaSignature earlier, TableSchema schema) {
    decoder.recordRenames(earlier, schema);
  }

  @Override
  public void close() {
    channel.close();
  }

  private boolean readUntil(
      BooleanSupplier isAtEnd, ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean isEmpty = channel.peekMessage() == null;
    do {
      BooleanSupplier needsNoMessage = isEmpty ? isAtEnd : () -> true;
      router.receiveMessages(needsNoMessage, status, deadlineNanos);
      isEmpty = applyMessages(listener);
    } while (!(isEmpty && isAtEnd.getAsBoolean()) && System.nanoTime() - deadlineNanos < 0);
    return isEmpty && isAtEnd.getAsBoolean();
  }

  private void decodeMessage(ByteBuffer message, RowListener listener)
      throws SQLException, IOException {
    byte type = message.get();
    Transaction open = transaction;
    if (type == 'R') {
      pendingRelations.put(PgOutputMessages.peekOid(message), message);
    } else if (type == 'B') {
      beginTransaction(message);
    } else if (open != null && type == 'C') {
      position = PgOutputMessages.getCommitEnd(message);
      lastCommit = new LastCommit(open.commitStart(), open.commit().getTimeMillis());
      if (hasDeferrableKey()) {
        DeferredKeys.reduceChanges(openChanges, open.commit());
      }
      releaseChanges(open.commit(), position);
      transaction = null;
    } else if (open != null) {
      if (!pendingRelations.isEmpty()) {
        decodeRelations(PgOutputMessages.peekOids(type, message), open, listener);
      }
      if (type == 'T'
          && !schemas
              .getSchema()
              .relations()
              .isEmptiedBy(Set.copyOf(PgOutputMessages.peekOids(type, message)))) {
        schemas.recordPartialTruncation();
      }
      decodeChange(type, message, open);
    }
  }

  private void beginTransaction(ByteBuffer message) throws SnapshotRequiredException {
    long commitStart = PgOutputMessages.getCommitStart(message);
    if (commitStart >= startPosition) {
      checkSkippedCommits();
      Change.Commit commit =
          new Change.Commit(
              PgOutputMessages.getTransactionId(message),
              PgOutputMessages.getCommitTimeMillis(message));
      commit.isInSnapshot =
          snapshot != null && snapshot.containsTransaction(commit.transactionId, commitStart);
      transaction = new Transaction(commitStart, commit);
      transactionByteCount = 0;
    } else if (lastSkippedCommit != null) {
      lastSkippedCommit =
          new LastCommit(commitStart, PgOutputMessages.getCommitTimeMillis(message));
    }
  }

  private void checkSkippedCommits() throws SnapshotRequiredException {
    if (lastSkippedCommit != null && !lastSkippedCommit.agreesWith(lastCommit)) {
      throw new SnapshotRequiredException(
          "its feed has other commits than before, as after a restore");
    }
    lastSkippedCommit = null;
  }

  private void decodeRelations(List<Long> oids, Transaction open, RowListener listener)
      throws SQLException, IOException {
    for (long oid : oids) {
      ByteBuffer relation = pendingRelations.get(oid);
      if (relation != null) {
        if (!isSchemaCurrent) {
          schemas.refreshSchema(listener);
          isSchemaCurrent = true;
        }
        decoder.decodeMessage((byte) 'R', relation.duplicate(), open.commit(), schemas.getSchema());
        pendingRelations.remove(oid);
      }
    }
  }

  private void decodeChange(byte type, ByteBuffer message, Transaction open) throws IOException {
    if (openChanges.addAll(
        decoder.decodeMessage(type, message, open.commit(), schemas.getSchema()))) {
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
}
