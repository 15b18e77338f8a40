package dev.catchup.simulation.fault;

import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.store.Applier;
import dev.catchup.simulation.store.CopyStore;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.LogEntry.Operation;
import dev.catchup.simulation.store.Row;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.simulation.store.SourceStore;
import dev.catchup.simulation.store.StoreRead;
import dev.catchup.spi.Positions;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Injects the faults of the copy, its applier and the source log. */
public final class DataFaults {
  /** The names are those of testbed scenarios, where one exists. */
  private enum Kind {
    SKIP_ENTRY,
    SKIP_DELETE,
    SKIP_KEY,
    CRASH_AFTER_CURSOR,
    DELETE_RECORD,
    CORRUPT_RECORD,
    INSERT_UNEXPECTED_RECORD,
    DUPLICATE_RECORD,
    FLIP_STORED_BIT,
    RESTORE_OLD_SNAPSHOT,
    REWIND_WATERMARK,
    ADVANCE_WATERMARK,
    DELAY_APPLY,
    STALL_WORKER,
    REPAIR,
    SET_RATE,
    SOURCE_FAILOVER,
    REWRITE_RECORD,
    RECREATE_SOURCE,
    COMMIT_UNDECODABLE_RECORD,
    REMOVE_ENTRIES
  }

  /** The delay of a second read, within which a writer may replace a record in two steps. */
  private static final int MAX_REWRITE_MILLIS = 200;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final SourceStore source;
  private final RandomGenerator random;
  private final int keyCount;
  private final BitSet rewrittenKeys = new BitSet();

  public DataFaults(Cluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    scheduler = cluster.scheduler;
    source = cluster.source;
    keyCount = cluster.parameters.keyCount;
  }

  /** Injects a random fault, which is over within {@code maxDurationMillis}; its damage stays. */
  public void injectFault(long maxDurationMillis) {
    Applier applier = cluster.getApplier();
    if (applier.isStopped()) {
      return;
    }
    Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
    int count = random.nextInt(5) == 0 ? keyCount : random.nextInt(1, 4);
    long durationMillis = random.nextLong(maxDurationMillis);
    scheduler.trace(
        () -> "fault %s count=%d durationMillis=%d".formatted(kind, count, durationMillis));
    switch (kind) {
      case SKIP_ENTRY -> skipEntries(count, _ -> true);
      case SKIP_DELETE -> skipEntries(count, entry -> entry.row().isAbsent());
      case SKIP_KEY -> applier.addSkipRule(entry -> entry.key() < count);
      case CRASH_AFTER_CURSOR -> {
        applier.stop();
        advanceCursor(Math.max(applier.getCursor(), getHead()));
      }
      case DELETE_RECORD -> damageRecords(count, _ -> Row.ABSENT);
      case CORRUPT_RECORD ->
          damageRecords(count, row -> row.isAbsent() ? row : Row.createForeign(row.position()));
      case INSERT_UNEXPECTED_RECORD ->
          damageRecords(count, _ -> Row.createForeign(random.nextLong(getHead() + 2)));
      case DUPLICATE_RECORD ->
          damageRecords(count, row -> row.isAbsent() ? row : row.withDuplicateRow());
      case FLIP_STORED_BIT ->
          damageRecords(
              8,
              row ->
                  random.nextBoolean() || row.isAbsent()
                      ? Row.ABSENT
                      : Row.createForeign(row.position()));
      case RESTORE_OLD_SNAPSHOT -> scheduleRestore(durationMillis);
      case REWIND_WATERMARK ->
          applier.restartAt(
              Math.max(Positions.BEFORE_FIRST, applier.findContiguousPosition() - 4L * count));
      case ADVANCE_WATERMARK -> advanceCursor(applier.getCursor() + count);
      case DELAY_APPLY -> {
        applier.setDelay(random.nextLong(70_000));
        scheduler.schedule(
            durationMillis, () -> applier.setDelay(cluster.parameters.applyDelayMillis));
      }
      case STALL_WORKER ->
          applier.stallWorker(random.nextInt(cluster.parameters.workerCount), durationMillis);
      case REPAIR -> random.ints(4L * count, 0, keyCount).forEach(this::repairRecord);
      case SET_RATE -> source.setWriteInterval(100 << random.nextInt(12));
      case SOURCE_FAILOVER ->
          damageRecords(
              Math.min(count, 3), _ -> Row.createForeign(getHead() + random.nextInt(1, 4)));
      case REWRITE_RECORD -> random.ints(count, 0, keyCount).forEach(this::rewriteRecord);
      case RECREATE_SOURCE -> recreateSource(durationMillis);
      case COMMIT_UNDECODABLE_RECORD ->
          source.commitEntry(
              random.nextInt(keyCount),
              Operation.UNDECODABLE_WRITE,
              random.nextInt(cluster.parameters.valueCount));
      case REMOVE_ENTRIES -> removeEntries();
    }
  }

  /** Replays a range of the log at once. The applier then stalls, or keeps that distance. */
  public void injectReplay() {
    Applier applier = cluster.getApplier();
    if (applier.isStopped()) {
      return;
    }
    long endMillis = random.nextLong(scheduler.getMillis());
    long position = source.getLog().findHeadAt(random.nextLong(endMillis + 1) - 1);
    scheduler.trace(() -> "replay position=%d endMillis=%d".formatted(position, endMillis));
    applier.setDelay(scheduler.getMillis() - endMillis);
    applier.restartAt(Math.min(position, applier.findContiguousPosition()));
    if (random.nextBoolean()) {
      scheduler.schedule(1_000, () -> applier.setDelay(Long.MAX_VALUE));
    }
  }

  /** Rewrites every record, in the source and then in the copy, whose applier continues there. */
  public void repairCopy() {
    cluster.getApplier().clearSkipRules();
    cluster.getApplier().stop();
    for (int key = 0; key < keyCount; key++) {
      // Only a new version tells an agent of a key that it cannot decode, or that was trimmed.
      SourceLog log = source.getLog();
      if (log.findEntryAsOf(key, Positions.MAX)
          .filter(
              entry ->
                  entry.operation() == Operation.UNDECODABLE_WRITE
                      || entry.position() <= log.getTrimmedThrough())
          .isPresent()) {
        source.commitWrite(key);
      }
      repairRecord(key);
    }
    cluster.getApplier().setDelay(0);
    cluster.getApplier().restartAt(getHead());
  }

  private void removeEntries() {
    SourceLog log = source.getLog();
    switch (cluster.parameters.sourceKind) {
      case LOG ->
          log.trimThrough(log.findHeadAt(scheduler.getMillis() - random.nextLong(2_000, 40_000)));
      case UNCLEANED_LOG, COMPACTED_LOG -> log.removeTombstones();
      case TABLE, TABLE_WITH_DURABLE_SLOTS -> source.rewriteTable();
    }
  }

  private void skipEntries(int count, Predicate<LogEntry> filter) {
    AtomicInteger remainingCount = new AtomicInteger(count);
    cluster
        .getApplier()
        .addSkipRule(entry -> filter.test(entry) && remainingCount.getAndDecrement() > 0);
  }

  private void advanceCursor(long position) {
    for (int key = 0; key < keyCount; key++) {
      getStore().getOracle().markDamaged(key, position);
    }
    cluster.getApplier().restartAt(position);
  }

  private void damageRecords(int count, UnaryOperator<Row> damage) {
    random
        .ints(count, 0, keyCount)
        .forEach(key -> getStore().damageRow(key, damage.apply(getStore().getRow(key)), getHead()));
  }

  private void repairRecord(int key) {
    getStore().putRow(key, source.getLog().getLatestRow(key));
  }

  /** Deletes a record and inserts it again, as a reindex does. One read can miss it, two cannot. */
  private void rewriteRecord(int key) {
    CopyStore store = getStore();
    Row row = store.getRow(key);
    if (key <= keyCount / 2
        || rewrittenKeys.get(key)
        || row.isAbsent()
        || store.getOracle().getValidUntil(key) != Positions.MAX) {
      return;
    }
    rewrittenKeys.set(key);
    store.putRow(key, Row.ABSENT);
    scheduler.schedule(
        random.nextInt(MAX_REWRITE_MILLIS),
        () -> {
          if (store.getRow(key).isAbsent()) {
            store.putRow(key, row);
          }
        });
  }

  private void scheduleRestore(long ageMillis) {
    Applier applier = cluster.getApplier();
    StoreRead backup = getStore().readState();
    long position = Math.min(backup.watermark(), applier.findContiguousPosition());
    scheduler.schedule(
        ageMillis,
        () -> {
          if (applier.isStopped() || !backup.log().equals(source.getLog())) {
            return;
          }
          applier.restartAt(position);
          for (int key = 0; key < keyCount; key++) {
            // Without a contiguous watermark, a record that vanishes is not known to be on its way.
            boolean isLost =
                cluster.parameters.watermarkKind != WatermarkKind.CONTIGUOUS
                    && backup.rows().get(key).isAbsent();
            applier
                .getStore()
                .damageRow(key, backup.rows().get(key), isLost ? getHead() : position);
          }
        });
  }

  /**
   * Starts a new history. The applier notices after {@code delayMillis}, and keeps its old records.
   */
  private void recreateSource(long delayMillis) {
    Applier applier = cluster.getApplier();
    if (source.listLogs().size() > 1 || !cluster.canMoveShard()) {
      return;
    }
    applier.stop();
    source.beginHistory();
    getStore().getOracle().markHistoryReplaced();
    random.ints(random.nextInt(2 * keyCount), 0, keyCount).forEach(source::commitTransaction);
    scheduler.schedule(delayMillis, () -> applier.restartAt(Positions.BEFORE_FIRST));
  }

  private CopyStore getStore() {
    return cluster.getStore();
  }

  private long getHead() {
    return source.getLog().getHead();
  }
}
