package dev.catchup.connector.postgresql.stream;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ReplicationSlot;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed transactions of a slot, and passes each table's part to its channel. It
 * passes a transaction on only once queries see it, which can be long after it is decoded if the
 * commit waits for a synchronous standby. See journal/postgresql-shards.md.
 */
public final class FeedRouter implements AutoCloseable {
  /** Reads the channels of the tables that are followed. */
  public interface ChannelConsumer {
    /** Returns false if some channel has more messages. */
    boolean applyMessages() throws IOException;
  }

  /** Bounds the messages that one call of {@link #receiveMessages} adds to the channels. */
  private static final int MAX_RECEIVED_BYTE_COUNT = 4 << 20;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int IDLE_KEEPALIVE_COUNT = 10;

  private final ReplicationSlot slot;
  private final Connection connection;
  private final long maxSpooledMib;
  private final RelationRoutes routes;
  private final MessageReader messages;

  /** The channels that have received the begin message of the open transaction. */
  private final Set<TableChannel> writtenChannels = new LinkedHashSet<>();

  private final Map<String, Long> positionsByOrigin = new HashMap<>();

  /** The origins that have committed since the last streamed transaction, which names none. */
  private final Set<String> exactOrigins = new HashSet<>();

  private String publication = "";
  private boolean hasRefusedTable;

  /** The begin message of the open transaction. */
  private @Nullable ByteBuffer begin;

  /** The status from which the caller's target position comes. */
  private @Nullable ServerStatus targetStatus;

  private @Nullable ServerStatus latestStatus;
  private long statusNanos;
  private boolean isWaitingForVisibility;
  private int repeatedKeepaliveCount;

  /** At most one request is outstanding: a stalled sender answers all before it decodes more. */
  private boolean isReplyPending;

  private long lastPingNanos = System.nanoTime();
  private long position;
  private @Nullable BacklogPacer pacer;

  /**
   * The slot starts to stream at the first {@link #receiveMessages}.
   *
   * @param position above which the slot has every commit
   * @param isShared whether a channel may be opened while the slot streams
   */
  public FeedRouter(
      ReplicationSlot slot,
      Connection connection,
      long position,
      long maxSpooledMib,
      boolean isShared) {
    this.slot = slot;
    this.connection = connection;
    this.position = position;
    this.maxSpooledMib = maxSpooledMib;
    routes = new RelationRoutes(connection);
    // A table that joins needs all of each open transaction, so a shared slot filters nothing.
    messages =
        new MessageReader(
            slot,
            oid ->
                isShared
                    || routes.listAllChannels().stream().anyMatch(each -> each.mayInclude(oid)),
            maxSpooledMib);
  }

  /** Returns the position through which every transaction is in the channels. */
  public long getPosition() {
    return position;
  }

  /**
   * Returns the highest position that the slot should confirm. Below a confirmed position the
   * server does not stream, so after a restart it would spill a large open transaction to its disk.
   */
  public long getConfirmablePosition() {
    return messages.findStreamingPosition(position);
  }

  /** Returns the publisher's position of the last transaction that a subscription applied. */
  public OptionalLong findOriginPosition(String originName) {
    Long originPosition = positionsByOrigin.get(originName);
    return originPosition == null ? OptionalLong.empty() : OptionalLong.of(originPosition);
  }

  /** Like {@link #findOriginPosition}, but empty if a later transaction may have that origin. */
  public OptionalLong findExactOriginPosition(String originName) {
    return exactOrigins.contains(originName)
        ? findOriginPosition(originName)
        : OptionalLong.empty();
  }

  public boolean hasBackfillChannel() {
    return routes.listAllChannels().stream().anyMatch(TableChannel::isBackfill);
  }

  /** With null, the feed is read as fast as it arrives. */
  public void setPacer(@Nullable BacklogPacer newPacer) {
    pacer = newPacer;
  }

  public boolean isWaitingForVisibility() {
    return isWaitingForVisibility;
  }

  /** Returns an empty string until {@link #requirePublication} has been called. */
  public String getPublication() {
    return publication;
  }

  /** Returns whether {@link #requirePublication} has refused a table since the last call. */
  public boolean drainRefusal() {
    boolean result = hasRefusedTable;
    hasRefusedTable = false;
    return result;
  }

  /** Adopts the first table's publication, and refuses a table that it lacks. */
  public void requirePublication(TableSchema schema) throws ConfigurationMismatchException {
    if (publication.isEmpty()) {
      publication = schema.publication();
    } else if (!publication.equals(schema.publication())) {
      hasRefusedTable = true;
      // Updates fail in a publication that omits a generated column of the replica identity.
      String alternative =
          schema.columns().stream().anyMatch(Column::isGenerated)
              ? ", WITH (publish_generated_columns = stored)"
              : "; or, only if each of its subscribers has that table, run: ALTER PUBLICATION \"%s\" ADD TABLE %s"
                  .formatted(publication, schema.name());
      throw new ConfigurationMismatchException(
          ("the tables of one server share a slot and its publication \"%s\", which lacks rows or"
                  + " columns of %s. Create a publication with all audited tables%s")
              .formatted(publication, schema.name(), alternative));
    }
  }

  /** A table has at most one channel for each value of {@code isBackfill}. */
  public TableChannel openChannel(TableSchema schema, boolean isBackfill)
      throws ConfigurationMismatchException {
    long startPosition = begin == null ? position : PgOutputMessages.getCommitStart(begin) + 1;
    TableChannel channel = new TableChannel(this, schema.getOid(), startPosition, isBackfill);
    if (!routes.addChannel(channel)) {
      throw new ConfigurationMismatchException(
          "option 'table' names %s for two shards of one server".formatted(schema.name()));
    }
    return channel;
  }

  /** Returns whether every transaction through the head of {@code status} is in the channels. */
  public boolean isAtHead(ServerStatus status) {
    // The server flushes whole pages in the background. The head can then lie inside a record,
    // which the sender cannot pass until the next flush.
    boolean isSenderIdle =
        repeatedKeepaliveCount >= IDLE_KEEPALIVE_COUNT
            && status.head() % ServerStatus.WAL_PAGE_BYTE_COUNT == 0
            && status.equals(targetStatus);
    return begin == null && (position >= status.head() || isSenderIdle);
  }

  /** Like {@link #isAtHead}, for an {@code endPosition} that may not be flushed yet. */
  public boolean hasReached(long endPosition) {
    return begin == null && position >= endPosition;
  }

  /** Reads until {@code isAtEnd} holds, the deadline passes, or the channels need to be read. */
  public void receiveMessages(BooleanSupplier isAtEnd, ServerStatus status, long deadlineNanos)
      throws SQLException, IOException {
    if (!slot.isStreaming()) {
      slot.startStream(publication, position);
    }
    if (!status.equals(targetStatus)) {
      targetStatus = status;
      latestStatus = status;
      statusNanos = System.nanoTime();
      repeatedKeepaliveCount = 0;
    }
    long startPosition = position;
    if (!isAtEnd.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      spoolChannels();
      readMessages(isAtEnd, deadlineNanos);
    }
    if (position != startPosition || System.nanoTime() - lastPingNanos >= PING_INTERVAL_NANOS) {
      reportPosition(false);
    }
  }

  /** Alternates between the slot and the channels, which so stay in memory. False on timeout. */
  public boolean readToHead(ServerStatus status, long deadlineNanos, ChannelConsumer consumer)
      throws SQLException, IOException {
    boolean isDone;
    do {
      receiveMessages(() -> isAtHead(status), status, deadlineNanos);
      isDone = consumer.applyMessages() && isAtHead(status);
    } while (!isDone && System.nanoTime() - deadlineNanos < 0);
    return isDone;
  }

  public void reportPosition(boolean isReplyRequested) throws SQLException {
    slot.reportPosition(position, isReplyRequested);
    isReplyPending |= isReplyRequested;
    lastPingNanos = System.nanoTime();
  }

  @Override
  public void close() {
    routes.listAllChannels().forEach(TableChannel::close);
    messages.close();
  }

  void removeChannel(TableChannel channel) {
    routes.removeChannel(channel);
  }

  private void spoolChannels() {
    List<TableChannel> channels = routes.listAllChannels();
    channels.forEach(TableChannel::spoolMessages);
    if (channels.stream().mapToLong(TableChannel::countSpooledBytes).sum() >> 20 >= maxSpooledMib) {
      Collections.max(channels, Comparator.comparingLong(TableChannel::countSpooledBytes))
          .discardMessages("its unapplied changes exceed max_retained_wal_mib=" + maxSpooledMib);
    }
  }

  private void readMessages(BooleanSupplier isAtEnd, long deadlineNanos)
      throws SQLException, IOException {
    long byteCount = 0;
    for (long nowNanos = System.nanoTime();
        !isAtEnd.getAsBoolean()
            && byteCount < MAX_RECEIVED_BYTE_COUNT
            && nowNanos - deadlineNanos < 0;
        nowNanos = System.nanoTime()) {
      if (nowNanos - statusNanos > HEARTBEAT_INTERVAL_NANOS) {
        // The server ends either connection if it is silent, even in the middle of a transaction.
        reportPosition(false);
        refreshStatus();
      } else if (isTransactionHidden()) {
        if (isWaitingForVisibility) {
          waitForServer(PING_INTERVAL_NANOS);
        }
        refreshStatus();
        isWaitingForVisibility = isTransactionHidden();
      } else {
        isWaitingForVisibility = false;
        byteCount += readMessage();
      }
    }
  }

  private boolean isTransactionHidden() {
    return begin != null
        && !requireNonNull(latestStatus).isVisible(PgOutputMessages.getTransactionId(begin));
  }

  private void refreshStatus() throws SQLException {
    latestStatus = ServerStatus.readStatus(connection, "");
    statusNanos = System.nanoTime();
  }

  /** Returns the size of the message. */
  private int readMessage() throws SQLException, IOException {
    ByteBuffer message = messages.pollMessage(position);
    if (message == null) {
      waitForServer(POLL_INTERVAL_NANOS);
      return 0;
    }
    if (!message.hasRemaining() || message.get(0) != 'k') {
      repeatedKeepaliveCount = 0;
      if (message.hasRemaining()) {
        routeMessage(message);
      }
    } else {
      receiveKeepalive(message.getLong(1));
    }
    return message.capacity();
  }

  /** A keepalive carries the sender's progress, which passes over unpublished transactions. */
  private void receiveKeepalive(long sentPosition) {
    if (begin == null) {
      if (sentPosition != position) {
        repeatedKeepaliveCount = 0;
      } else if (isReplyPending) {
        repeatedKeepaliveCount++;
      }
      position = Math.max(position, sentPosition);
    }
    isReplyPending = false;
  }

  private void routeMessage(ByteBuffer message) throws SQLException, IOException {
    ByteBuffer body = message.duplicate();
    byte type = body.get();
    if (pacer != null) {
      if (type == 'B') {
        pacer.beginTransaction(PgOutputMessages.getCommitTimeMicros(message));
      }
      pacer.addBytes(message.capacity());
    }
    switch (type) {
      case 'B' -> {
        begin = message;
        if (messages.isReplaying()) {
          exactOrigins.clear();
        }
      }
      case 'O' -> {
        long originPosition = body.getLong();
        String originName = PgOutputMessages.readString(body);
        positionsByOrigin.put(originName, originPosition);
        exactOrigins.add(originName);
      }
      case 'C' -> {
        writtenChannels.forEach(channel -> channel.addMessage(message));
        writtenChannels.clear();
        position = PgOutputMessages.getCommitEnd(message);
        begin = null;
      }
      case 'R' -> routes.addRelation(PgOutputMessages.peekOid(body), message);
      case 'I', 'U', 'D' -> addChange(routes.listChannels(PgOutputMessages.peekOid(body)), message);
      case 'T' ->
          addChange(
              PgOutputMessages.peekOids(type, body).stream()
                  .flatMap(oid -> routes.listChannels(oid).stream())
                  .distinct()
                  .toList(),
              message);
      case 'Y' -> {} // Types are read from the catalog.
      default -> throw new IOException("unexpected pgoutput message type " + (char) type);
    }
  }

  private void addChange(List<TableChannel> channels, ByteBuffer message) {
    for (TableChannel channel : channels) {
      if (writtenChannels.add(channel)) {
        channel.addMessage(requireNonNull(begin));
      }
      channel.addMessage(message);
    }
  }

  private void waitForServer(long delayNanos) throws SQLException, InterruptedIOException {
    if (System.nanoTime() - lastPingNanos >= PING_INTERVAL_NANOS) {
      reportPosition(begin == null && !isReplyPending);
    }
    LockSupport.parkNanos(delayNanos);
    Database.checkInterrupt();
  }
}
