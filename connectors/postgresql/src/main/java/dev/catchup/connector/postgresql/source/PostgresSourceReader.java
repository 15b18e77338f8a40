package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.Change;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.feed.TableSnapshot;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.spi.CopyReader.ScrubStep;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import dev.catchup.spi.SourceSink;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers one table of a primary as shard 0. A position is the end LSN of a commit. */
public final class PostgresSourceReader implements SourceReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresSourceReader.class);
  private static final int SHARD = 0;

  /** Paces the scrub: at two calls per second it reads up to 64 MiB/s. */
  private static final int MAX_SCRUB_STEP_COUNT = 16;

  private static final long SCRUB_STEP_BYTE_COUNT = 2 << 20;

  /** The primary's replies to writers queue behind a fetch; see journal/write-latency.md. */
  private static final int SCRUB_FETCH_BYTE_COUNT = 128 << 10;

  /** Over a slow link, the many fetches must not delay the next read of the feed. */
  private static final long MAX_SCRUB_NANOS = Duration.ofMillis(250).toNanos();

  private final TableLocation table;
  private final Set<Integer> shards;
  private final Duration scrubPeriod;
  private final TransactionHorizon horizon;
  private @Nullable TableFollower follower;
  private long passStartNanos;
  private boolean isInPass;

  /**
   * A replication slot is temporary, so a reader takes a snapshot even if it has a resume point.
   */
  public PostgresSourceReader(
      TableLocation table,
      Set<Integer> shards,
      Map<Integer, ResumePoint> resumePoints,
      Duration scrubPeriod) {
    horizon = new TransactionHorizon(resumePoints.get(SHARD));
    this.table = table;
    this.shards = shards;
    this.scrubPeriod = scrubPeriod;
  }

  @Override
  public void readEntries(SourceSink sink, Duration timeout) throws IOException {
    shards.stream()
        .filter(shard -> shard != SHARD)
        .forEach(shard -> sink.markUnavailable(shard, "a table is one shard; set 'shards' to 1"));
    if (!shards.contains(SHARD)) {
      return;
    }
    try {
      readTable(sink, timeout);
    } catch (SnapshotRequiredException e) {
      close();
      throw new IOException(
          "reading table %s again, because %s".formatted(table.name(), e.getMessage()), e);
    } catch (SQLException e) {
      close();
      throw Database.convertException(e);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  @Override
  public void close() {
    if (follower != null) {
      follower.close();
      follower = null;
    }
  }

  private void readTable(SourceSink sink, Duration timeout) throws SQLException, IOException {
    RowListener listener = new SinkAdapter(sink, horizon);
    TableFollower current = follower;
    if (current == null) {
      current = TableFollower.openFollower(table, listener);
      follower = current;
      passStartNanos = System.nanoTime();
      isInPass = false;
    }
    if (current.finishSnapshot(timeout, listener) && readToHead(current, sink, timeout, listener)) {
      scrubTable(current);
    } else if (current.getFeed().isWaitingForVisibility()) {
      sink.markUnavailable(
          SHARD, "a commit is not visible yet; it may wait for a synchronous standby");
    }
  }

  /** Returns false on timeout. */
  private boolean readToHead(
      TableFollower current, SourceSink sink, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    long requestedNanos = System.nanoTime();
    ServerStatus status = current.readStatus();
    if (!current.readChanges(status, timeout, listener)) {
      return false;
    }
    // The feed stops at the head, at the end of the transaction that spans it, or before the
    // unflushed record that spans it. Its position is a record boundary in each case.
    long head = current.getFeed().getPosition();
    sink.markSynchronized(SHARD, head, requestedNanos, horizon.advanceHorizon(head, status));
    return true;
  }

  private void scrubTable(TableFollower current) {
    if (!isInPass) {
      if (System.nanoTime() - passStartNanos < scrubPeriod.toNanos()) {
        return;
      }
      passStartNanos = System.nanoTime();
    }
    isInPass = true;
    try {
      isInPass = !runScrubSteps(current).isPassComplete();
    } catch (IOException e) {
      LOGGER.warn("A step of the scrub of {} failed: {}", table.name(), e.getMessage());
    }
  }

  /** Returns the last step. One that reads nothing waits for the feed. */
  private static ScrubStep runScrubSteps(TableFollower current) throws IOException {
    long startNanos = System.nanoTime();
    int stepCount = 0;
    ScrubStep step;
    do {
      step = current.scrubTable(SCRUB_STEP_BYTE_COUNT, SCRUB_FETCH_BYTE_COUNT);
    } while (!step.isPassComplete()
        && step.readByteCount() > 0
        && ++stepCount < MAX_SCRUB_STEP_COUNT
        && System.nanoTime() - startNanos < MAX_SCRUB_NANOS);
    return step;
  }

  private record SinkAdapter(SourceSink sink, TransactionHorizon horizon) implements RowListener {
    /** No projection accepts this, so a copy that should hold the version is not judged. */
    private static final byte[] UNDECODABLE_DOCUMENT = {};

    @Override
    public void beginSnapshot(TableSnapshot snapshot) {
      horizon.beginSnapshot(snapshot);
      Set<String> columnNames =
          snapshot.schema().columns().stream().map(Column::name).collect(Collectors.toSet());
      sink.beginSnapshot(SHARD, snapshot.historyId(), snapshot.position(), columnNames);
    }

    @Override
    public void dateRow(byte[] key, int xmin) {
      if (horizon.isDelivered(xmin)) {
        sink.markUnchanged(SHARD, key);
      }
    }

    @Override
    public void finishSnapshot(long position) {
      sink.markCompacted(SHARD, position);
    }

    @Override
    public void putRow(Change.Commit commit, byte[] key, byte @Nullable [] document) {
      sink.appendEntry(SHARD, commit.position, key, document, commit.timeMillis);
    }

    @Override
    public void putUnreadableRow(
        Change.Commit commit, byte[] key, byte @Nullable [] laterDocument) {
      putRow(commit, key, UNDECODABLE_DOCUMENT);
    }

    @Override
    public void deleteAllRows(Change.Commit commit) {
      sink.deleteAllRecords(SHARD, commit.position, commit.timeMillis);
    }
  }
}
