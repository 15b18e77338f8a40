package dev.catchup.connector.postgresql.feed;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.server.Database;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyDual;
import org.postgresql.replication.LogSequenceNumber;

/**
 * A temporary logical replication slot and its connection. The server drops the slot when the
 * connection ends or times out, so a dead agent retains no WAL.
 */
public final class ReplicationSlot {
  /** The origin of timestamps in the replication protocol. */
  public static final long EPOCH_MILLIS = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();

  private static final int STATUS_UPDATE_BYTE_COUNT = 34;

  private final Connection connection;
  private final String name = "catchup_" + UUID.randomUUID().toString().replace("-", "");
  private @Nullable CopyDual stream;

  public ReplicationSlot(Connection connection) {
    this.connection = connection;
  }

  public String getName() {
    return name;
  }

  /**
   * Creates the slot, and returns the position above which it has every commit. It exports no
   * snapshot, which would hold back pruning for as long as the creation waits.
   */
  public long createSlot() throws SQLException, IOException {
    // The server may take long to answer, and only a virtual thread's socket read is interruptible.
    FutureTask<Long> task = new FutureTask<>(this::executeCreateCommand);
    Thread thread = Thread.startVirtualThread(task);
    try {
      return task.get();
    } catch (InterruptedException e) {
      thread.interrupt();
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while creating a replication slot");
    } catch (ExecutionException e) {
      throw new SQLException(
          "cannot create a replication slot, which waits for open write transactions and, on a"
              + " standby, for activity on the primary: "
              + requireNonNull(e.getCause()).getMessage(),
          e);
    }
  }

  /** Returns the system ID and the timeline. Also resets the server's idle timeout. */
  public String identifySystem() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet result = statement.executeQuery("IDENTIFY_SYSTEM");
      result.next();
      return result.getString("systemid") + "-" + result.getString("timeline");
    }
  }

  public void startStream(String publication) throws SQLException {
    PGConnection driverConnection = connection.unwrap(PGConnection.class);
    String publicationList = driverConnection.escapeIdentifier(publication).replace("'", "''");
    stream =
        driverConnection
            .getCopyAPI()
            .copyDual(
                ("START_REPLICATION SLOT %s LOGICAL 0/0"
                        + " (proto_version '1', origin 'any', publication_names '%s')")
                    .formatted(name, publicationList));
  }

  /** Returns null if no message has arrived. */
  public @Nullable ByteBuffer pollMessage() throws SQLException {
    byte[] message = requireNonNull(stream).readFromCopy(false);
    return message == null ? null : ByteBuffer.wrap(message);
  }

  /** Releases the WAL through {@code position}; the reply is a keepalive message. */
  public void acknowledgePosition(long position, boolean isReplyRequested) throws SQLException {
    ByteBuffer update =
        ByteBuffer.allocate(STATUS_UPDATE_BYTE_COUNT)
            .put((byte) 'r')
            .putLong(position)
            .putLong(position)
            .putLong(position)
            .putLong(TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() - EPOCH_MILLIS))
            .put((byte) (isReplyRequested ? 1 : 0));
    CopyDual activeStream = requireNonNull(stream);
    activeStream.writeToCopy(update.array(), 0, STATUS_UPDATE_BYTE_COUNT);
    activeStream.flushCopy();
  }

  public void dropSlot() {
    Database.abortConnection(connection);
  }

  private long executeCreateCommand() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet result =
          statement.executeQuery(
              "CREATE_REPLICATION_SLOT "
                  + name
                  + " TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')");
      result.next();
      return LogSequenceNumber.valueOf(result.getString("consistent_point")).asLong();
    }
  }
}
