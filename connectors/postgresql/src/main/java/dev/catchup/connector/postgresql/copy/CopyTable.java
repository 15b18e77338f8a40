package dev.catchup.connector.postgresql.copy;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.copy.CopySelector.ColumnStatus;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.follow.PendingSnapshot;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.scan.ScanPacer;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.support.pacing.Backoff;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.FieldStorage;
import dev.catchup.spi.copy.Scrub;
import dev.catchup.spi.copy.Watermark;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one table of a copy, which holds one or more shards. After a failure it is scanned again.
 * Confined to one thread, except for {@link #scrubTable}.
 */
final class CopyTable {
  /** A part of a read that may fail for this table alone. */
  interface Step {
    void run() throws SQLException, IOException;
  }

  /** Keeps a table out of one read, which is no fault of the store. */
  private static final class ScanPendingException extends IOException {
    private static final long serialVersionUID = 1;

    ScanPendingException(String message) {
      super(message);
    }
  }

  /** {@code mapper} is null until the first row is read. */
  private record Scan(PendingSnapshot snapshot, @Nullable RowMapper mapper) {}

  /** A follower that has scanned the table, and its listener for the scrub. */
  private record Feed(
      TableFollower follower,
      RowMapper mapper,
      RowListener scrubListener,
      AtomicReference<@Nullable IOException> scrubFailure) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(CopyTable.class);
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofMillis(50);

  private final PostgresCopy copy;
  private final TableLocation location;
  private final String sourceTable;
  private final Set<Integer> shards;
  private final RowHasher hasher;
  private final CopySelector selector;
  private final Backoff retryBackoff = new Backoff();
  private TableProgress progress;
  private Map<Integer, SourceSchema> sourceSchemas = Map.of();
  private boolean hasNewSourceSchemas;
  private List<FieldStorage> fields = List.of();

  /** The catalog's version as of {@code fields}. */
  private @Nullable String describedVersion;

  private @Nullable TableSession session;
  private @Nullable Scan scan;
  private @Nullable IOException failure;
  private volatile @Nullable Feed feed;
  private volatile Set<Long> relationOids = Set.of();

  /** Whether the scrub, or a change in the present read, needs another read. */
  private volatile boolean needsRead;

  /** See {@link #isSteady}. */
  private boolean isSteady;

  private OptionalLong watermark = OptionalLong.empty();

  CopyTable(
      PostgresCopy copy,
      TableLocation location,
      String sourceTable,
      Set<Integer> shards,
      RowHasher hasher) {
    this.copy = copy;
    this.location = location;
    this.sourceTable = sourceTable;
    this.shards = Set.copyOf(shards);
    this.hasher = hasher;
    selector = new CopySelector(copy);
    progress = new TableProgress(copy, location.isListed());
  }

  TableLocation getLocation() {
    return location;
  }

  List<ShardId> listShards() {
    return shards.stream().map(number -> new ShardId(sourceTable, number)).toList();
  }

  @Nullable IOException getFailure() {
    return failure;
  }

  List<FieldStorage> getFields() {
    return fields;
  }

  boolean isFollowing() {
    return feed != null;
  }

  SubscriptionProgress getProgress() {
    return progress.getSubscription();
  }

  OptionalLong getWatermark() {
    return watermark;
  }

  boolean needsRead() {
    return needsRead;
  }

  boolean hasMessages() {
    return getFollower().getFeed().hasMessages();
  }

  /** Returns whether the last read has found no problem, and a later watermark would find none. */
  boolean isSteady() {
    return isSteady && failure == null && getFollower().isSteady();
  }

  void setSourceSchemas(Map<ShardId, SourceSchema> schemasByShard) {
    Map<Integer, SourceSchema> ownSchemas = new TreeMap<>();
    for (ShardId shard : listShards()) {
      Optional.ofNullable(schemasByShard.get(shard))
          .ifPresent(schema -> ownSchemas.put(shard.number(), schema));
    }
    if (!ownSchemas.isEmpty() && !ownSchemas.equals(sourceSchemas)) {
      if (!sourceSchemas.isEmpty()
          && !listStoreIds(ownSchemas).containsAll(listStoreIds(sourceSchemas))) {
        getProgress().discardWorkerProgress();
      }
      sourceSchemas = ownSchemas;
      hasNewSourceSchemas = true;
      selector.setSourceSchemas(ownSchemas);
    }
  }

  /** Forgets a failure whose delay has passed. */
  void beginRead() throws InterruptedIOException {
    needsRead = false;
    isSteady = false;
    Feed current = feed;
    failure =
        current != null
            ? null
            : retryBackoff.findFailure().or(location.backoff()::findFailure).orElse(null);
    IOException cause = current == null ? null : current.scrubFailure().get();
    if (cause != null) {
      recordFailure(System.nanoTime(), cause);
    }
  }

  /** Runs {@code step} unless the table has failed, and records its failure. */
  void runStep(Step step) throws InterruptedIOException {
    long startNanos = System.nanoTime();
    try {
      if (failure == null) {
        step.run();
      }
    } catch (SQLException e) {
      recordFailure(startNanos, Database.convertException(e));
    } catch (IOException e) {
      recordFailure(startNanos, e);
    }
  }

  void joinSession(ServerSession server) {
    session = new TableSession(server, location, selector);
  }

  /** Refuses a table that cannot be followed, or that is the source's own. */
  void checkTable() throws SQLException, IOException {
    checkIdentity(getSession().readSchema(""));
  }

  /**
   * The rows are inconsistent until {@link #finishSnapshot}.
   *
   * @param deadlineNanos present if other tables are audited meanwhile. The scan then fails this
   *     read, and continues in the next, rather than wait for open write transactions or run long
   */
  void scanTable(CopyBatch batch, OptionalLong deadlineNanos) throws SQLException, IOException {
    if (scan == null) {
      checkTable();
      scan = new Scan(new PendingSnapshot(getSession()), null);
    }
    PendingSnapshot snapshot = scan.snapshot();
    if (deadlineNanos.isPresent() && !snapshot.awaitTransactions(TRANSACTION_TIMEOUT)) {
      failure =
          new IOException(
              "the scan of table %s waits for open write transactions".formatted(location.name()));
      return;
    }
    RowMapper mapper =
        scan.mapper() == null
            ? new RowMapper(copy, sourceTable, shards, selector, hasher)
            : scan.mapper();
    scan = new Scan(snapshot, mapper);
    RowListener listener = new CopyListener(mapper, batch);
    TableFollower follower =
        deadlineNanos.isPresent()
            ? snapshot.continueSnapshot(
                Duration.ofNanos(deadlineNanos.getAsLong() - System.nanoTime()),
                ScanPacer.UNLIMITED,
                listener)
            : snapshot.scanAllRows(ScanPacer.UNLIMITED, listener);
    if (follower == null) {
      deferScan();
      return;
    }
    snapshot.close();
    scan = null;
    feed = new Feed(follower, mapper, listener, new AtomicReference<>());
  }

  /** Skips the rest of this read. */
  void deferScan() {
    failure = new ScanPendingException("the copy agent is scanning table " + location.name());
  }

  void finishSnapshot(Duration timeout, CopyBatch batch) throws SQLException, IOException {
    if (!getFollower().finishSnapshot(timeout, createListener(batch))) {
      throw new IOException("the change feed did not pass the snapshot within " + timeout);
    }
  }

  /** Precedes the read of the server's status. */
  void readProgress(SubscriptionCatalog subscriptions) throws SQLException, IOException {
    getFollower().checkDamage();
    checkIdentity(getFollower().getSchema());
    progress.readCatalog(subscriptions, getFollower().getSchema());
  }

  /** Returns false if the channel has more messages. */
  boolean applyMessages(CopyBatch batch) throws InterruptedIOException {
    boolean[] isEmpty = {true};
    if (isFollowing() && hasMessages()) {
      needsRead = true;
    }
    runStep(() -> isEmpty[0] = getFollower().getFeed().applyMessages(createListener(batch)));
    return isEmpty[0];
  }

  /** Follows the read of the slot to the head of {@code status}. */
  void finishChanges(ServerStatus status, CopyBatch batch) throws SQLException, IOException {
    if (!getFollower().getFeed().readToHead(status, Duration.ZERO, createListener(batch))) {
      throw new IllegalStateException(
          "the channel of " + location.name() + " was not read to the head");
    }
  }

  /** See {@link TableFollower#finishRead}. */
  void checkSchema(@Nullable String catalogVersion, CopyBatch batch)
      throws SQLException, IOException {
    // The selector chooses other columns for another source schema.
    getFollower().finishRead(hasNewSourceSchemas ? null : catalogVersion, createListener(batch));
    if (hasNewSourceSchemas || catalogVersion == null || !catalogVersion.equals(describedVersion)) {
      fields = selector.describeFields(getSession().getConnection(), getFollower().getSchema());
      describedVersion = catalogVersion;
    }
    hasNewSourceSchemas = false;
    relationOids = getFollower().getSchema().relations().oids();
    if (!getFeed().mapper().isCurrent(selector)) {
      throw new SnapshotRequiredException("the source's key or columns changed");
    }
  }

  boolean needsVerification() {
    return isFollowing() && getFollower().needsVerification();
  }

  void continueVerification(Duration timeout, CopyBatch batch) throws IOException {
    getFollower().finishVerification(timeout, createListener(batch));
  }

  void reportWatermark(ServerStatus status, CopyBatch batch) throws SQLException, IOException {
    TableFollower follower = getFollower();
    RowMapper mapper = getFeed().mapper();
    watermark = progress.updateWatermark(status, follower.getFeed());
    TableSchema schema = follower.getSchema();
    var catalog = new ColumnCatalog(getSession().getConnection(), schema.getOid());
    Map<SourceSchema, ColumnStatus> statusesBySchema = new HashMap<>();
    boolean isOutdated =
        watermark.orElse(0) == Positions.BEFORE_FIRST && getProgress().awaitsWatermark();
    isSteady = location.isListed() && progress.findProblem().isEmpty() && !isOutdated;
    for (int shard : shards) {
      SourceSchema source = selector.getSchema(shard);
      ColumnStatus columns = statusesBySchema.get(source);
      if (columns == null) {
        columns =
            selector.checkColumns(shard, schema, catalog, watermark, status.isStandby(), mapper);
        statusesBySchema.put(source, columns);
      }
      isSteady &=
          columns.problem().isEmpty() && watermark.orElse(Positions.MAX) >= source.position();
      watermark.ifPresent(position -> getShard(batch, shard).setWatermark(Watermark.of(position)));
      if (isOutdated) {
        getShard(batch, shard).addCondition(new CopyCondition.Outdated());
      }
      isSteady &= mapper.getOversizedRows().isEmpty();
      mapper.getOversizedRows().addCondition(getShard(batch, shard));
      if (copy.numbersEqualRows(schema)) {
        getShard(batch, shard).setExactPosition(progress.findExactPosition(follower.getFeed()));
      }
      columns.addTo(getShard(batch, shard));
      if (columns.problem().isEmpty()) {
        progress.findProblem().ifPresent(getShard(batch, shard)::setProblem);
      }
    }
  }

  void reportFailure(CopyBatch batch) {
    if (failure != null) {
      ShardProblem problem =
          failure instanceof ScanPendingException
              ? ShardProblem.rebuilding(String.valueOf(failure.getMessage()))
              : ShardProblem.fromException(failure);
      shards.forEach(shard -> getShard(batch, shard).setProblem(problem));
    }
  }

  /**
   * Returns null if the table is not followed; the scan that follows replaces all its rows.
   *
   * @param failsTable whether a failure is kept for the next read, instead of being thrown
   */
  Scrub.@Nullable Step scrubTable(long maxByteCount, int fetchByteCount, boolean failsTable)
      throws IOException {
    Feed current = feed;
    if (current == null) {
      return null;
    }
    try {
      return current.follower().scrubTable(maxByteCount, fetchByteCount, current.scrubListener());
    } catch (IOException e) {
      if (!failsTable) {
        throw e;
      }
      recordScrubFailure(e);
      return null;
    } finally {
      needsRead = true;
    }
  }

  /** Returns those of the last read. May be called on the scrub's thread. */
  Set<Long> getRelationOids() {
    return relationOids;
  }

  /** May be called on the scrub's thread. */
  boolean hasScrubFailure() {
    Feed current = feed;
    return current == null || current.scrubFailure().get() != null;
  }

  /** Fails the next read. May be called on the scrub's thread. */
  void recordScrubFailure(IOException cause) {
    Feed current = feed;
    if (current != null) {
      current.scrubFailure().set(new IOException("its scrub failed: " + cause.getMessage(), cause));
      needsRead = true;
    }
  }

  void reportDamage(Optional<String> damage, CopyBatch batch) {
    damage
        .map(CopyCondition.StorageDamaged::new)
        .ifPresent(
            condition -> shards.forEach(shard -> getShard(batch, shard).addCondition(condition)));
  }

  void listKeys(int shard, Consumer<byte[]> consumer) throws IOException {
    Feed current = getFeed();
    try (Connection connection = getSession().getServer().getDatabase().openScanConnection()) {
      current.mapper().listKeys(connection, current.follower().getSchema(), shard, consumer);
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  List<RowFields> readRecord(int requestedShard, byte[] key) throws IOException {
    Feed current = getFeed();
    return current
        .mapper()
        .readRecord(
            getSession().getServer().getDatabase(),
            current.follower().getSchema(),
            selector,
            requestedShard,
            key);
  }

  void stopFollowing() {
    if (scan != null) {
      scan.snapshot().close();
      scan = null;
    }
    Feed current = feed;
    feed = null;
    if (current != null) {
      current.follower().close();
    }
  }

  private void recordFailure(long startNanos, IOException cause) throws InterruptedIOException {
    Database.checkInterrupt();
    stopFollowing();
    if (cause instanceof SnapshotRequiredException) {
      LOGGER.info("Reading table {} again, because {}", location.name(), cause.getMessage());
      failure = cause;
    } else {
      failure = retryBackoff.recordFailure(startNanos, cause);
      // The table that comes back may be another one, with another subscription.
      progress = new TableProgress(copy, location.isListed());
    }
  }

  private static List<String> listStoreIds(Map<Integer, SourceSchema> schemas) {
    return schemas.values().stream().map(SourceSchema::storeId).toList();
  }

  private void checkIdentity(TableSchema schema) throws ConfigurationMismatchException {
    selector.checkIdentity(getSession().formatStoreId(schema), schema);
  }

  private CopyBatch.Shard getShard(CopyBatch batch, int number) {
    return batch.getShard(new ShardId(sourceTable, number));
  }

  private RowListener createListener(CopyBatch batch) throws IOException {
    return new CopyListener(getFeed().mapper(), batch);
  }

  private TableSession getSession() {
    return requireNonNull(session, "joinSession has not been called");
  }

  private Feed getFeed() throws IOException {
    Feed current = feed;
    if (current == null) {
      throw new IOException("table %s has not been read".formatted(location.name()));
    }
    return current;
  }

  private TableFollower getFollower() {
    return requireNonNull(feed).follower();
  }
}
