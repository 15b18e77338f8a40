package dev.catchup.connector.mysql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.catchup.connector.mysql.follow.FollowedTable;
import dev.catchup.connector.mysql.follow.RowSink;
import dev.catchup.connector.mysql.follow.ServerFollower;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.PageReader;
import dev.catchup.connector.mysql.table.Row;
import dev.catchup.connector.mysql.table.SchemaReader;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.connector.support.file.IndexRotation;
import dev.catchup.connector.support.pacing.Polling;
import dev.catchup.connector.support.value.OversizedRows;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ScrubCoverage;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.copy.ConcurrentKeyListing;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.copy.CopyShardSelection;
import dev.catchup.spi.copy.RecordLookup;
import dev.catchup.spi.copy.ResumableScrub;
import dev.catchup.spi.copy.SchemaDependent;
import dev.catchup.spi.copy.Visibility;
import dev.catchup.spi.copy.Watermark;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a copy through its own binlog. The scrub's thread shares the follower, under its lock.
 */
final class MysqlCopyReader
    implements CopyReader,
        CopyShardSelection,
        SchemaDependent,
        ResumableScrub,
        ConcurrentKeyListing,
        RecordLookup {
  private static final Logger LOGGER = LoggerFactory.getLogger(MysqlCopyReader.class);
  private static final Duration READ_INTERVAL = Duration.ofMillis(50);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);
  private static final long ESTIMATED_ROW_BYTE_COUNT = 200;

  private interface HeldLock extends AutoCloseable {
    @Override
    void close();
  }

  /** How the delivered rows of a shard were hashed. */
  private record Form(
      ColumnComparison columns, RowHasher.JsonRowHasher hasher, OversizedRows oversizedRows) {}

  private final MysqlCopy copy;
  private final RowHasher hasher;
  private final ServerFollower follower;
  private final @Nullable GtidWatermark watermarks;
  private final SurrogateKeyCheck surrogateKeys;
  private final Map<ShardId, Form> formsByShard = new HashMap<>();
  private final CopyScrub scrub;
  private final IndexRotation<IndexLookups.Index> rotation = new IndexRotation<>();

  /** Fair, so that a poll and the scrub take turns. */
  private final Lock lock = new ReentrantLock(true);

  private volatile Map<ShardId, SourceSchema> sourceSchemas = Map.of();

  MysqlCopyReader(MysqlCopy copy, RowHasher hasher) {
    this.copy = copy;
    this.hasher = hasher;
    surrogateKeys = new SurrogateKeyCheck(copy.view().fields());
    follower = new ServerFollower(copy.server(), false, copy.budget(), copy.subsetsByShard());
    scrub = new CopyScrub(follower);
    watermarks = copy.watermarkQuery().map(GtidWatermark::new).orElse(null);
  }

  @Override
  public void addShards(Set<ShardId> shards) {
    try (var _ = acquireLock()) {
      shards.forEach(
          shard -> follower.addTable(new FollowedTable(shard, copy.locator().locateTable(shard))));
    }
  }

  @Override
  public void removeShards(Set<ShardId> shards) {
    try (var _ = acquireLock()) {
      shards.forEach(follower::removeTable);
      shards.forEach(scrub::clearProblem);
      formsByShard.keySet().removeAll(shards);
    }
  }

  @Override
  public void setSourceSchemas(Map<ShardId, SourceSchema> schemas) {
    try (var _ = acquireLock()) {
      sourceSchemas = Map.copyOf(schemas);
      for (FollowedTable table : follower.getTables()) {
        Form form = formsByShard.get(table.getShard());
        Optional<TableSchema> schema = table.findSchema();
        if (form != null && schema.isPresent()) {
          Form newForm = createForm(table.getShard(), schema.get());
          formsByShard.put(table.getShard(), newForm);
          if (!newForm.columns().ignoredNames().equals(form.columns().ignoredNames())
              || !newForm.columns().form().equals(form.columns().form())) {
            table.invalidateRows("the compared columns have changed");
          }
        }
      }
    }
  }

  @Override
  public Visibility poll(CopyBatch batch, Duration maxWait) throws IOException {
    return Polling.pollCopy(batch, maxWait, READ_INTERVAL, () -> readChanges(batch));
  }

  @Override
  public Step scrubStorage(long maxByteCount) throws IOException {
    long byteCount = 0;
    while (true) {
      CopyScrub.Slice slice;
      try (var _ = acquireLock()) {
        slice = scrub.runSlice(maxByteCount - byteCount);
      }
      Step step = slice.step();
      byteCount += step.readByteCount();
      if (slice.isStalled()) {
        LockSupport.parkNanos(READ_INTERVAL.toNanos());
      }
      if (step.isPassComplete()) {
        lookUpIndexedRows();
      }
      if (step.isPassComplete()
          || slice.isStalled()
          || byteCount >= maxByteCount
          || Thread.currentThread().isInterrupted()) {
        return new Step(byteCount, step.passByteCount(), step.isPassComplete(), describeCoverage());
      }
    }
  }

  @Override
  public String getScrubProgress() {
    return rotation.getProgress();
  }

  @Override
  public void restoreScrubProgress(String progress) {
    rotation.restoreProgress(progress);
  }

  @Override
  public Duration estimateRescanDuration(long recordCount) {
    return Duration.ofSeconds(
        recordCount * ESTIMATED_ROW_BYTE_COUNT / copy.budget().getBytesPerSecond());
  }

  @Override
  public void listKeys(ShardId shard, Consumer<byte[]> consumer) throws IOException {
    try (Session session = copy.openSession()) {
      TableSchema schema = SchemaReader.readSchema(session, copy.locator().locateTable(shard));
      SourceForm form =
          ColumnComparison.compareColumns(copy, schema, sourceSchemas.get(shard)).form();
      PageReader pages =
          new PageReader(schema.selectKeyColumns(), copy.subsetsByShard().get(shard));
      while (!pages.isAtEnd()) {
        LockSupport.parkNanos(copy.budget().getDelayNanos());
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException(
              "interrupted while listing the keys of " + schema.name());
        }
        copy.budget()
            .chargeBytes(
                pages.readPage(session, row -> consumer.accept(form.convertKey(row.key()))));
      }
    }
  }

  @Override
  public List<RowFields> readRecord(ShardId shard, byte[] key) throws IOException {
    try (Session session = copy.openSession()) {
      TableSchema schema = SchemaReader.readSchema(session, copy.locator().locateTable(shard));
      Form form = createForm(shard, schema);
      SourceForm sourceForm = form.columns().form();
      List<Row> rows = new ArrayList<>();
      session.streamRows(
          schema.formatLookupQuery(
              sourceForm.listStoredKeys(new String(key, UTF_8)).stream()
                  .map(schema::formatKeyCondition)),
          results -> rows.add(schema.parseResult(results)));
      return rows.stream()
          .filter(row -> Arrays.equals(sourceForm.convertKey(row.key()), key))
          .map(row -> sourceForm.convertDocument(row.document()))
          .map(document -> form.hasher().hashFields(document, 0, document.length))
          .toList();
    }
  }

  @Override
  public void close() {
    try (var _ = acquireLock()) {
      follower.close();
      if (watermarks != null) {
        watermarks.close();
      }
    }
  }

  /**
   * Has its own session, so that it delays no poll. A failure leaves the pass of the rows valid.
   */
  private void lookUpIndexedRows() {
    Map<TableName, TableSchema> schemas = new HashMap<>();
    try (var _ = acquireLock()) {
      follower.getTables().stream()
          .filter(table -> table.hasSecondaryIndex() || findIndexDamage(table).isPresent())
          .flatMap(table -> table.findSchema().stream())
          .forEach(schema -> schemas.put(schema.name(), schema));
    }
    if (schemas.isEmpty()) {
      return;
    }
    try (Session session = copy.openSession()) {
      rotation.runPass(new IndexLookups(session, schemas));
    } catch (IOException e) {
      LOGGER.warn("Cannot check the secondary indexes: {}", e.getMessage());
    }
  }

  private Optional<String> findIndexDamage(FollowedTable table) {
    return rotation.hasDamage()
        ? table.findSchema().flatMap(schema -> rotation.findDamage(schema.name().toString()))
        : Optional.empty();
  }

  private ScrubCoverage describeCoverage() {
    return new ScrubCoverage(
        ScrubCoverage.Check.UNCHECKED,
        ScrubCoverage.Check.UNCHECKED,
        "rows are read through the buffer pool, and each scrub looks up only some through the secondary indexes"
            + rotation.describeUncheckedIndexes());
  }

  private Visibility readChanges(CopyBatch batch) {
    RowSink sink = new BatchSink(batch);
    long startNanos = System.nanoTime();
    try {
      boolean hasSnapshotWork = continueSnapshots(sink);
      while (hasSnapshotWork && System.nanoTime() - startNanos < READ_TIMEOUT.toNanos()) {
        hasSnapshotWork = continueSnapshots(sink);
      }
      readShards(batch, sink);
    } catch (IOException e) {
      listShards()
          .forEach(shard -> batch.getShard(shard).setProblem(ShardProblem.fromException(e)));
    }
    return Visibility.IMMEDIATE;
  }

  /** Returns whether a snapshot is still in progress. */
  private boolean continueSnapshots(RowSink sink) throws IOException {
    try (var _ = acquireLock()) {
      if (follower.getTables().stream().allMatch(FollowedTable::isExact)) {
        return false;
      }
      follower.readToEnd(sink, READ_TIMEOUT);
      follower.readPages(sink, null);
      return follower.hasSnapshotWork();
    }
  }

  private void readShards(CopyBatch batch, RowSink sink) throws IOException {
    try (var _ = acquireLock()) {
      Session session = follower.runOperation(current -> current);
      Watermark watermark = null;
      ShardProblem watermarkProblem = null;
      try {
        watermark = watermarks == null ? null : watermarks.readWatermark(session);
      } catch (IOException e) {
        watermarkProblem = ShardProblem.fromException(e);
      }
      boolean isAtEnd = follower.readToEnd(sink, READ_TIMEOUT);
      for (FollowedTable table : follower.getTables()) {
        CopyBatch.Shard shard = batch.getShard(table.getShard());
        Optional.ofNullable(formsByShard.get(table.getShard()))
            .ifPresent(form -> form.oversizedRows().addCondition(shard));
        ShardProblem problem = findProblem(session, table).orElse(watermarkProblem);
        if (problem != null) {
          shard.setProblem(problem);
        } else if (!isAtEnd) {
          shard.addCondition(new CopyCondition.Outdated());
        } else if (watermark != null) {
          shard.setWatermark(watermark);
          requireNonNull(watermarks).getTentativePosition().ifPresent(shard::setTentativeWatermark);
        }
        findIndexDamage(table)
            .map(CopyCondition.StorageDamaged::new)
            .ifPresent(shard::addCondition);
      }
    }
  }

  private List<ShardId> listShards() {
    try (var _ = acquireLock()) {
      return follower.getTables().stream().map(FollowedTable::getShard).toList();
    }
  }

  private HeldLock acquireLock() {
    lock.lock();
    return lock::unlock;
  }

  private Optional<ShardProblem> findProblem(Session session, FollowedTable table)
      throws IOException {
    if (!table.isExact()) {
      return Optional.of(table.describeProblem());
    }
    Optional<String> mismatch =
        requireNonNull(formsByShard.get(table.getShard())).columns().mismatch();
    if (mismatch.isEmpty() && !sourceSchemas.containsKey(table.getShard())) {
      mismatch = surrogateKeys.findProblem(session, table.findSchema().orElseThrow());
    }
    return mismatch.map(ShardProblem::misconfigured).or(() -> scrub.findProblem(table.getShard()));
  }

  private Form createForm(ShardId shard, TableSchema schema) {
    ColumnComparison columns =
        ColumnComparison.compareColumns(copy, schema, sourceSchemas.get(shard));
    return new Form(
        columns,
        hasher
            .withIgnoredMembers(columns.ignoredNames())
            .createJsonRowHasher(copy.positionColumn(), new BitSet()),
        new OversizedRows());
  }

  private final class BatchSink implements RowSink {
    private final CopyBatch batch;

    BatchSink(CopyBatch batch) {
      this.batch = batch;
    }

    @Override
    public void beginSnapshot(FollowedTable table, TableSchema schema, long position) {
      formsByShard.put(table.getShard(), createForm(table.getShard(), schema));
      scrub.clearProblem(table.getShard());
      batch.getShard(table.getShard()).reset();
    }

    @Override
    public void endSnapshot(FollowedTable table, long position) {
      // The absence of a problem states that the rows are exact.
    }

    @Override
    public void putRow(
        FollowedTable table,
        long position,
        byte[] storedKey,
        byte @Nullable [] storedDocument,
        long commitTimeMillis) {
      CopyBatch.Shard shard = batch.getShard(table.getShard());
      Form form = requireNonNull(formsByShard.get(table.getShard()));
      byte[] key = form.columns().form().convertKey(storedKey);
      KeyId keyId = hasher.hashKey(key, 0, key.length);
      if (storedDocument == null) {
        shard.deleteRecord(keyId);
        form.oversizedRows().removeRow(keyId);
      } else {
        byte[] document = form.columns().form().convertDocument(storedDocument);
        RowHasher.JsonRow row = form.hasher().hashRow(document, 0, document.length);
        shard.putRecord(keyId, row.position(), row.hash());
        shard.setLastRowCells(row.cells());
        form.oversizedRows().putRow(keyId, keyId, storedDocument);
      }
    }
  }
}
