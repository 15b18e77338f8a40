package dev.catchup.connector.postgresql.copy;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.feed.Change;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.feed.TableSnapshot;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.follow.TableScanner;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows one table that holds one shard of a view. */
public final class PostgresCopyReader implements CopyReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresCopyReader.class);

  /** The longest wait for the feed to reach the head; a new snapshot is then the faster way. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(5);

  private static final long SCRUB_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final TableLocation table;
  private final int shard;
  private final RowHasher hasher;
  private final RowHasher.JsonRowHasher rowHasher;
  private final WatermarkSource watermarkSource;
  private final SubscriptionProgress subscription = new SubscriptionProgress();
  private volatile @Nullable TableFollower follower;

  public PostgresCopyReader(
      TableLocation table,
      int shard,
      RowHasher hasher,
      WatermarkSource watermarkSource,
      String positionColumn) {
    this.table = table;
    this.shard = shard;
    this.hasher = hasher;
    this.watermarkSource = watermarkSource;
    rowHasher = hasher.createJsonRowHasher(positionColumn, new BitSet());
  }

  @Override
  public void readChanges(CopySink sink) throws IOException {
    try {
      try {
        readTable(sink);
      } catch (SnapshotRequiredException e) {
        LOGGER.info("Reading table {} again, because {}", table.name(), e.getMessage());
        close();
        readTable(sink);
      }
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  @Override
  public ScrubStep scrubStorage(long maxByteCount) throws IOException {
    TableFollower current = follower;
    ScrubStep step =
        current == null
            ? new ScrubStep(0, 0, false)
            : current.scrubTable(maxByteCount, TableScanner.BULK_FETCH_BYTE_COUNT);
    if (step.readByteCount() == 0 && !step.isPassComplete()) {
      LockSupport.parkNanos(SCRUB_POLL_INTERVAL_NANOS); // The pass waits for the feed.
    }
    return step;
  }

  @Override
  public void listKeys(int requestedShard, Consumer<byte[]> consumer) throws IOException {
    TableFollower current = requireNonNull(follower, "listKeys precedes readChanges");
    TableSchema keys = current.getSchema().selectKeyColumns();
    try {
      TableScanner.scanRows(
          current.getConnection(),
          keys,
          keys.formatSelect(),
          TableScanner.BULK_FETCH_BYTE_COUNT,
          (row, _) -> consumer.accept(row.encodeKey(keys.keyIndexes())));
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  @Override
  public void close() {
    TableFollower current = follower;
    follower = null;
    if (current != null) {
      current.close();
    }
  }

  private void readTable(CopySink sink) throws SQLException, IOException {
    RowListener listener = new SinkAdapter(sink);
    TableFollower current = follower;
    if (current == null) {
      current = TableFollower.openFollower(table, listener);
      follower = current;
    }
    if (!current.finishSnapshot(READ_TIMEOUT, listener)) {
      throw new IOException("the change feed did not pass the snapshot within " + READ_TIMEOUT);
    }
    if (watermarkSource == WatermarkSource.SUBSCRIPTION) {
      subscription.readWorkerStatus(current.getConnection(), current.getSchema());
    }
    ServerStatus status = current.readStatus();
    if (watermarkSource == WatermarkSource.REPLAY && !status.isStandby()) {
      throw new IOException("watermark_source is replay, but the server is not a standby");
    }
    if (!current.readChanges(status, READ_TIMEOUT, listener)) {
      throw new IOException("the change feed did not reach the head within " + READ_TIMEOUT);
    }
    switch (watermarkSource) {
      case SUBSCRIPTION ->
          sink.setWatermark(shard, subscription.updateWatermark(status, current.getFeed()));
      case REPLAY -> sink.setWatermark(shard, current.getFeed().getPosition());
      case INFERRED -> {}
    }
    if (subscription.isProgressHidden()) {
      sink.markUnavailable(
          shard,
          "the subscription is not running, and its progress needs: GRANT EXECUTE ON FUNCTION"
              + " pg_show_replication_origin_status() TO the agent's role");
    }
  }

  private final class SinkAdapter implements RowListener {
    private final CopySink sink;

    SinkAdapter(CopySink sink) {
      this.sink = sink;
    }

    @Override
    public void beginSnapshot(TableSnapshot snapshot) {
      sink.resetShard(shard);
    }

    @Override
    public void finishSnapshot(long position) {}

    @Override
    public void putRow(Change.Commit commit, byte[] key, byte @Nullable [] document) {
      KeyId keyId = hasher.hashKey(key, 0, key.length);
      if (document == null) {
        sink.deleteRecord(shard, keyId);
      } else {
        RowHasher.JsonRow row = rowHasher.hashRow(document, 0, document.length);
        sink.putRecord(shard, keyId, row.position(), row.hash());
      }
    }

    /** A row of a copy may be newer than the watermark. */
    @Override
    public void putUnreadableRow(
        Change.Commit commit, byte[] key, byte @Nullable [] laterDocument) {
      putRow(commit, key, laterDocument);
    }

    @Override
    public void deleteAllRows(Change.Commit commit) {
      sink.resetShard(shard);
    }
  }
}
