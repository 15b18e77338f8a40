package dev.catchup.connector.postgresql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.catchup.connector.postgresql.feed.Change;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.feed.TableSnapshot;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.scan.RowCursor;
import dev.catchup.connector.postgresql.scan.ScanPacer;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.server.SlotLostException;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.SourceSchema;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows one table that holds shards of a view. */
final class PostgresCopyReader implements CopyReader {
  /** A follower that has taken its snapshot, and its listener for the scrub. */
  private record Feed(TableFollower follower, RowMapper mapper, RowListener scrubListener) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresCopyReader.class);

  /** The longest wait for the feed to reach the head; a new snapshot is then the faster way. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(5);

  /** The feed is read between two such parts of a verification. */
  private static final Duration VERIFICATION_SLICE = Duration.ofSeconds(1);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final PostgresCopy copy;
  private final Set<Integer> shards;
  private final RowHasher hasher;

  private final CopySelector selector;
  private final SubscriptionProgress subscription = new SubscriptionProgress();
  private @Nullable TableSession session;
  private volatile @Nullable Feed feed;

  PostgresCopyReader(PostgresCopy copy, Set<Integer> shards, RowHasher hasher) {
    this.copy = copy;
    this.shards = Set.copyOf(shards);
    this.hasher = hasher;
    selector = new CopySelector(copy);
  }

  @Override
  public void setSourceSchema(SourceSchema schema) {
    setSourceSchemas(Maps.toMap(shards, _ -> schema));
  }

  @Override
  public void setSourceSchemas(Map<Integer, SourceSchema> schemasByShard) {
    selector.setSourceSchemas(schemasByShard);
  }

  @Override
  public void readChanges(CopySink sink) throws IOException {
    try {
      try {
        readTable(sink);
      } catch (SnapshotRequiredException | SlotLostException e) {
        LOGGER.info("Reading table {} again, because {}", copy.table().name(), e.getMessage());
        close();
        readTable(sink);
      }
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  @Override
  public ScrubStep scrubStorage(long maxByteCount) throws IOException {
    Feed current = feed;
    ScrubStep step =
        current == null
            ? new ScrubStep(0, 0, false)
            : current
                .follower()
                .scrubTable(maxByteCount, RowCursor.BULK_FETCH_BYTE_COUNT, current.scrubListener());
    if (step.readByteCount() == 0 && !step.isPassComplete()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS); // The pass waits for the feed.
    }
    return step;
  }

  @Override
  public void listKeys(int requestedShard, Consumer<byte[]> consumer) throws IOException {
    try (Connection connection = copy.table().database().openScanConnection()) {
      getFeed().mapper().listKeys(connection, getSchema(), requestedShard, consumer);
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  @Override
  public List<RowFields> readRecord(int requestedShard, byte[] key) throws IOException {
    TableSchema schema = getSchema();
    Set<String> unreadNames =
        Sets.difference(
            Set.copyOf(selector.getColumnNames()), Set.copyOf(schema.listColumnNames()));
    RowMapper mapper = getFeed().mapper();
    return mapper
        .readDocuments(copy.table().database(), schema, requestedShard, new String(key, UTF_8))
        .stream()
        .map(
            document ->
                mapper.getRowHasher(requestedShard).hashFields(document, 0, document.length))
        .map(
            row ->
                new RowFields(row.hashesByName(), Sets.union(row.uncomparedNames(), unreadNames)))
        .toList();
  }

  @Override
  public void close() {
    Feed current = feed;
    feed = null;
    if (current != null) {
      current.follower().close();
    }
    if (session != null) {
      session.close();
      session = null;
    }
  }

  private Feed getFeed() {
    return requireNonNull(feed, "readChanges has not been called");
  }

  private TableSchema getSchema() {
    return getFeed().follower().getSchema();
  }

  private void readTable(CopySink sink) throws SQLException, IOException {

    if (session == null) {
      session = TableSession.openSession(copy.table(), selector);
    }
    Feed current = feed;
    if (current == null) {
      checkServer(session, session.readSchema(""), session.readStatus());
      long slotPosition = session.getSlot().createSlot(null, session.getConnection());
      RowMapper mapper = new RowMapper(copy, shards, selector, hasher);
      RowListener scanListener = new CopyListener(mapper, sink);
      current =
          new Feed(
              TableFollower.takeSnapshot(session, slotPosition, ScanPacer.UNLIMITED, scanListener),
              mapper,
              scanListener);
      feed = current;
    }
    RowListener listener = new CopyListener(current.mapper(), sink);
    TableFollower follower = current.follower();
    if (!follower.finishSnapshot(READ_TIMEOUT, listener)) {
      throw new IOException("the change feed did not pass the snapshot within " + READ_TIMEOUT);
    }
    ServerStatus status = readToHead(session, follower, listener);
    while (!follower.finishVerification(VERIFICATION_SLICE, listener)) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      Database.checkInterrupt();
      status = readToHead(session, follower, listener);
    }
    if (!current.mapper().isCurrent(selector)) {
      throw new SnapshotRequiredException("the source's key or columns changed");
    }
    reportWatermark(sink, follower, current.mapper(), status);
  }

  private ServerStatus readToHead(
      TableSession current, TableFollower follower, RowListener listener)
      throws SQLException, IOException {
    if (copy.watermarkSource() == WatermarkSource.SUBSCRIPTION) {
      subscription.readWorkerStatus(current.getConnection(), follower.getSchema());
    }
    ServerStatus status = follower.readStatus();
    checkServer(current, follower.getSchema(), status);
    if (!follower.readChanges(status, READ_TIMEOUT, listener)) {
      throw new IOException("the change feed did not reach the head within " + READ_TIMEOUT);
    }
    return status;
  }

  private void checkServer(TableSession current, TableSchema schema, ServerStatus status)
      throws IOException {
    if (copy.watermarkSource() == WatermarkSource.REPLAY && !status.isStandby()) {
      throw new ConfigurationMismatchException(
          "watermark_source is replay, but the server is not a standby");
    }
    if (selector.isSource(current.formatStoreId(schema))) {
      throw new ConfigurationMismatchException(
          "%s is the source's own table; set the copy's 'url' and 'table' to those of the copy"
              .formatted(schema.name()));
    }
  }

  private void reportWatermark(
      CopySink sink, TableFollower follower, RowMapper mapper, ServerStatus status)
      throws SQLException, IOException {
    OptionalLong watermark =
        switch (copy.watermarkSource()) {
          case SUBSCRIPTION ->
              OptionalLong.of(subscription.updateWatermark(status, follower.getFeed()));
          case REPLAY -> OptionalLong.of(follower.getFeed().getPosition());
          case INFERRED -> OptionalLong.empty();
        };
    TableSchema schema = follower.getSchema();
    var catalog = new ColumnCatalog(requireNonNull(session).getConnection(), schema.getOid());
    Map<SourceSchema, Optional<String>> problemsBySchema = new HashMap<>();
    for (int shard : shards) {
      SourceSchema source = selector.getSchema(shard);
      if (!problemsBySchema.containsKey(source)) {
        problemsBySchema.put(
            source,
            selector
                .findColumnProblem(
                    source,
                    schema,
                    catalog,
                    watermark,
                    status.isStandby(),
                    mapper.getRowHasher(shard))
                .or(mapper::findMismatch));
      }
      Optional<String> problem = requireNonNull(problemsBySchema.get(source));
      watermark.ifPresent(position -> sink.setWatermark(shard, position));
      if (problem.isPresent()) {
        sink.markMisconfigured(shard, problem.get());
      } else if (subscription.isProgressHidden()) {
        sink.markUnavailable(
            shard,
            "the subscription is not running, and its progress needs: GRANT EXECUTE ON FUNCTION"
                + " pg_show_replication_origin_status() TO the agent's role");
      }
    }
  }

  private record CopyListener(RowMapper mapper, CopySink sink) implements RowListener {

    @Override
    public void beginSnapshot(TableSnapshot snapshot) {
      mapper.resetShards(sink);
    }

    @Override
    public void finishSnapshot(long position) {}

    @Override
    public void putRow(Change.Commit commit, byte[] key, byte @Nullable [] document) {
      mapper.putRow(key, document, sink);
    }

    /** A row of a copy may be newer than the watermark. */
    @Override
    public void putUnreadableRow(
        Change.Commit commit, byte[] key, byte @Nullable [] laterDocument) {
      putRow(commit, key, laterDocument);
    }

    @Override
    public void deleteAllRows(Change.Commit commit) {
      mapper.resetShards(sink);
    }
  }
}
