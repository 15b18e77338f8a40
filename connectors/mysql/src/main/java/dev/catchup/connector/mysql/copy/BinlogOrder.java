package dev.catchup.connector.mysql.copy;

import dev.catchup.connector.mysql.binlog.BinlogStream;
import dev.catchup.connector.mysql.binlog.Gtid;
import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.connector.mysql.binlog.RowsEvent;
import dev.catchup.connector.mysql.binlog.Statement;
import dev.catchup.connector.mysql.binlog.TransactionStart;
import dev.catchup.connector.mysql.server.ServerOptions;
import dev.catchup.connector.mysql.server.Session;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the order of the source's transactions from its binlog, while a copy stays between two sets
 * that {@link SourceOrder} cannot order. It reads no further than the first that the copy lacks.
 */
final class BinlogOrder implements BinlogStream.Listener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BinlogOrder.class);

  /** Most copies pass such a range sooner. */
  private static final long START_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** The server searches a file from its start for each stream. */
  private static final long STREAM_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();

  private final ServerOptions source;
  private long nextStreamNanos = System.nanoTime();

  /** A set that the source has had, and that the copy contains; null outside of such a range. */
  private @Nullable GtidSet prefix;

  /** The transaction that follows {@code prefix}, once it has been read. */
  private @Nullable Gtid next;

  private @Nullable BinlogStream stream;

  BinlogOrder(ServerOptions source) {
    this.source = source;
  }

  /** Returns a position through which {@code applied} has every transaction of the source. */
  long countAppliedPrefix(Session session, SourceOrder.Range range, GtidSet applied) {
    if (prefix == null
        || !prefix.containsAll(range.start())
        || !range.end().containsAll(prefix)
        || !applied.containsAll(prefix)) {
      close();
      prefix = range.start().subtract(new GtidSet());
      long nowNanos = System.nanoTime();
      nextStreamNanos = nowNanos + Math.max(nextStreamNanos - nowNanos, START_DELAY_NANOS);
    }
    GtidSet current = prefix;
    try {
      advancePrefix(session, current, applied);
    } catch (IOException e) {
      LOGGER.info("Cannot read the order of the source's transactions: {}", e.getMessage());
      closeStream();
    }
    return current.countGtids();
  }

  @Override
  public void close() {
    closeStream();
    prefix = null;
    next = null;
  }

  @Override
  public void beginTransaction(TransactionStart start) {
    next = start.gtid();
  }

  @Override
  public void commitTransaction() {}

  @Override
  public void acceptRows(RowsEvent event) {}

  @Override
  public void acceptStatement(Statement statement) {}

  @Override
  public void acceptUnknownChange(String cause) {}

  private void advancePrefix(Session session, GtidSet current, GtidSet applied) throws IOException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < SLICE_NANOS) {
      if (next != null) {
        if (!applied.containsGtid(next)) {
          return;
        }
        current.addGtid(next);
        next = null;
      } else if (stream != null) {
        stream.readEvent(this);
      } else if (startNanos - nextStreamNanos >= 0) {
        nextStreamNanos = startNanos + STREAM_INTERVAL_NANOS;
        stream = BinlogStream.openStream(Session.openSession(source, session.getHost()), current);
      } else {
        return;
      }
    }
  }

  private void closeStream() {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }
}
