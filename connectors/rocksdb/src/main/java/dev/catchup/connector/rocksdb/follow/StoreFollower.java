package dev.catchup.connector.rocksdb.follow;

import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.key.KeySpace;
import dev.catchup.connector.rocksdb.log.StoreChangedException;
import dev.catchup.connector.rocksdb.log.TableFile;
import dev.catchup.connector.rocksdb.log.WalBatch;
import dev.catchup.connector.rocksdb.log.WriterOptions;
import dev.catchup.connector.rocksdb.scrub.DamageLog;
import dev.catchup.connector.rocksdb.scrub.Scrubber;
import dev.catchup.connector.rocksdb.table.FlushedState;
import dev.catchup.connector.rocksdb.table.MergeOperators;
import dev.catchup.connector.rocksdb.table.StoreSnapshot;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a listener's state equal to the database: by its WAL where possible, else by scans. */
public final class StoreFollower implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFollower.class);
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final int MAX_IDLE_DELETED_FILE_COUNT = 4;
  private static final Duration PACED_SCAN_DURATION = Duration.ofMillis(250);

  /** Of a background scan, in a read that follows the last one within {@link #STEP_INTERVAL}. */
  private static final int STEP_ENTRY_COUNT = 32_768;

  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);

  /** A writer completes a record within one call, so one that stays unreadable is damaged. */
  private static final Duration WAL_WRITE_TIMEOUT = Duration.ofSeconds(2);

  private final Path directory;
  private final KeySpace keySpace;
  private final Scrubber scrubber;
  private final DamageLog damageLog;
  private final RescanSchedule schedule;
  private final LayoutCheck layoutCheck;
  private final Set<byte[]> unresolvedKeys = new TreeSet<>(Arrays::compareUnsigned);
  private @Nullable ChangeFeed feed;
  private @Nullable BackgroundScan backgroundScan;
  private long lastReadEndNanos = System.nanoTime();
  private DamageLog.@Nullable WalExtent unreadableWalEnd;
  private long unreadableWalEndNanos;
  private boolean isWalEndDamaged;
  private long stepEntryCount;
  private FlushTracker flushTracker = new FlushTracker();
  private boolean hadSingleDeletes;
  private boolean hasReadScrubPass;
  private boolean isAuditing = true;

  public StoreFollower(
      Path directory, KeySpace keySpace, Scrubber scrubber, @Nullable ReaderCheckpoint checkpoint)
      throws IOException {
    this.directory = directory;
    this.keySpace = keySpace;
    this.scrubber = scrubber;
    damageLog = scrubber.getDamageLog();
    schedule = new RescanSchedule(keySpace);
    layoutCheck = new LayoutCheck(directory, keySpace);
    if (checkpoint != null) {
      hadSingleDeletes = checkpoint.wal().hasSingleDeletes();
      try {
        feed = ChangeFeed.resume(directory, schedule, checkpoint);
        schedule.markCurrent(checkpoint.currentShards());
      } catch (StoreChangedException e) {
        discardFeed(e);
      }
    }
  }

  /** Delivers the present state of {@code keySpace}, without preparing to follow it. */
  public static void scanOnce(Path directory, KeySpace keySpace, EntryListener listener)
      throws IOException {
    try (var follower =
        new StoreFollower(directory, keySpace, new Scrubber(directory, keySpace), null)) {
      follower.isAuditing = false;
      follower.readChanges(listener);
    }
  }

  public void readChanges(EntryListener listener) throws IOException {
    // Rare reads, as during a slowdown, must not prolong a background scan.
    long stepCount = (System.nanoTime() - lastReadEndNanos) / STEP_INTERVAL.toNanos();
    readChanges(listener, STEP_ENTRY_COUNT * Math.max(1, stepCount));
  }

  /** Leaves a scan of some of the shards pending after about {@code maxScanEntryCount} entries. */
  public void readChanges(EntryListener listener, long maxScanEntryCount) throws IOException {
    long startNanos = System.nanoTime();
    stepEntryCount = maxScanEntryCount;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      try {
        if (feed == null) {
          feed = ChangeFeed.open(directory, schedule);
          if (hadSingleDeletes) {
            feed.assumeSingleDeletes();
          }
        }
        if (tryReadChanges(feed, listener)) {
          lastReadEndNanos = System.nanoTime();
          flushTracker.recordRead(startNanos, feed);
          recordWalEnd(feed.findUnreadableWalEnd(), startNanos);
          if (isAuditing && feed.hasTrailingUnloggedWrites()) {
            throw new UnloggedWritesException(
                directory, "its LOG counts more writes than WAL writes");
          }
          return;
        }
      } catch (StoreChangedException e) {
        discardFeed(e);
      }
    }
    throw new IOException(
        "%s changed during each of %d attempts to read it".formatted(directory, MAX_ATTEMPT_COUNT));
  }

  /** Frees the writer's disk space during a pause, at the cost of a scan in the next read. */
  public void releaseDeletedFiles() throws IOException {
    if (feed != null && feed.countDeletedWalFiles() > MAX_IDLE_DELETED_FILE_COUNT) {
      discardFeed(new StoreChangedException("the writer deleted WAL files during a pause"));
    }
  }

  /** Returns the ID of the database that was last read, or null before the first read. */
  public @Nullable String getIdentity() {
    return feed == null ? null : feed.getIdentity();
  }

  /** Returns whether the files suggest that each write reaches the WAL file at once. */
  public boolean isWalInUse() {
    return feed != null && feed.isWalInUse();
  }

  /** Returns the other column families if only they have been written to; otherwise none. */
  public List<String> listFamiliesUsedInstead() {
    return feed != null && feed.usesOnlyOtherFamilies()
        ? feed.getOptions().otherFamilies()
        : List.of();
  }

  /** Returns a time before which every write has been flushed, or else logged if that counts. */
  public OptionalLong findVisibleNanos(boolean countsLoggedWrites) {
    return flushTracker.findVisibleNanos(countsLoggedWrites);
  }

  /** Must follow a read. */
  public boolean hasOnlyUnselectedKeys() throws IOException {
    return feed != null && layoutCheck.hasOnlyUnselectedKeys(feed);
  }

  /** Returns a stored value as the writer's own reads return it. */
  public Bytes extractValue(Bytes stored) {
    boolean hasSuffix = feed != null && feed.getOptions().hasTimestampSuffix();
    return hasSuffix ? stored.slice(0, Math.max(0, stored.length() - Integer.BYTES)) : stored;
  }

  /** Describes the record at the end of the WAL, if the last read has shown it to be damaged. */
  public Optional<String> describeWalDamage() {
    return Optional.ofNullable(isWalEndDamaged ? unreadableWalEnd : null)
        .map(
            extent ->
                "%s is damaged after offset %d, so a restart of the writer would lose its last writes; make the writer flush"
                    .formatted(extent.path(), extent.end().offset()));
  }

  /** Lists the shards that the last read has left incomplete, since their scan continues. */
  public List<Integer> listPendingShards() {
    return schedule.listPendingShards();
  }

  public List<Integer> listOverdueShards() {
    return schedule.listOverdueShards(System.nanoTime());
  }

  /** Returns null before the first read. */
  public @Nullable ReaderCheckpoint createCheckpoint(Map<Integer, Long> lastWatermarks) {
    return feed == null ? null : feed.createCheckpoint(lastWatermarks);
  }

  @Override
  public void close() throws IOException {
    cancelBackgroundScan();
    if (feed != null) {
      feed.close();
      feed = null;
    }
  }

  private void recordWalEnd(DamageLog.@Nullable WalExtent end, long readStartNanos) {
    if (!Objects.equals(end, unreadableWalEnd)) {
      unreadableWalEnd = end;
      unreadableWalEndNanos = System.nanoTime();
    }
    isWalEndDamaged = readStartNanos - unreadableWalEndNanos > WAL_WRITE_TIMEOUT.toNanos();
  }

  private void discardFeed(StoreChangedException cause) throws IOException {
    LOG.info("Scanning all shards of {}: {}", directory, cause.getMessage());
    hadSingleDeletes |= feed != null && feed.hasSingleDeletes();
    schedule.invalidateAll();
    unresolvedKeys.clear();
    flushTracker = new FlushTracker();
    close();
  }

  /** Returns false if a concurrent change requires another attempt. */
  private boolean tryReadChanges(ChangeFeed feed, EntryListener listener) throws IOException {
    WalBatch.Handler router =
        new OperationRouter(
            keySpace,
            listener,
            unresolvedKeys,
            (shard, sequence, key) -> !schedule.isPending(shard),
            schedule::markStale,
            () -> backgroundScan == null ? OperationRouter.NO_BYPASS : backgroundScan.getWal());
    feed.readLogs(router);
    feed.detectLostFiles(router);
    if (isAuditing) {
      feed.inspectTombstones(keySpace);
    }
    applyScrubResults(feed);
    if (feed.releaseFlushedWal()
        || !scanShards(feed, router, listener)
        || !resolveKeys(feed, listener)) {
      return false;
    }
    damageLog.setWalExtents(feed.getUnflushedWalExtents());
    damageLog.setManifestPosition(feed.getManifestPosition());
    return true;
  }

  private void applyScrubResults(ChangeFeed feed) throws StoreChangedException {
    damageLog.takeChangedRanges().forEach(schedule::invalidateRange);
    damageLog
        .takePassResult()
        .map(
            ranges ->
                Stream.concat(
                    ranges.stream(), feed.getLostFiles().stream().map(TableFile::keyRange)))
        .ifPresent(ranges -> schedule.addRecoveredShards(ranges.toList()));
    for (DamageLog.WalExtent extent : damageLog.takeChangedWalExtents()) {
      if (extent.end().fileNumber() >= feed.getLogNumber()) {
        throw new StoreChangedException(extent.path() + " failed checksum verification");
      }
    }
  }

  private boolean scanShards(ChangeFeed feed, WalBatch.Handler router, EntryListener listener)
      throws IOException {
    if (schedule.isEveryShardStale()) {
      cancelBackgroundScan();
    }
    if (backgroundScan != null) {
      return continueBackgroundScan(backgroundScan, feed, router, listener);
    }
    if (schedule.getStaleShards().length == 0 && schedule.getDuePacedShards().isEmpty()) {
      return true;
    }
    if (isAuditing && !hasReadScrubPass) {
      // Otherwise the scan, which reads the page cache, would report damage on disk as repaired.
      scrubber.completeFirstPass();
      hasReadScrubPass = true;
      return false;
    }
    return (schedule.getStaleShards().length == 0 || schedule.isEveryShardStale() || !isAuditing)
        ? scanAtOnce(feed, router, listener)
        : startBackgroundScan(feed, router, listener);
  }

  private boolean startBackgroundScan(
      ChangeFeed feed, WalBatch.Handler router, EntryListener listener) throws IOException {
    long firstWalFileNumber = feed.getLogNumber();
    long invalidationCount = schedule.getInvalidationCount();
    FlushedState snapshot = openFlushedState(feed);
    try {
      feed.readLogs(router);
      if (schedule.getInvalidationCount() != invalidationCount) {
        return false;
      }
      BitSet shards = schedule.beginBackgroundScan();
      WalBuffer wal = new WalBuffer(keySpace, shards::get);
      feed.replayWal(firstWalFileNumber, wal);
      backgroundScan = new BackgroundScan(keySpace, shards, snapshot, wal);
    } finally {
      if (backgroundScan == null) {
        schedule.cancelBackgroundScan();
        snapshot.close();
      }
    }
    return continueBackgroundScan(backgroundScan, feed, router, listener);
  }

  private boolean continueBackgroundScan(
      BackgroundScan scan, ChangeFeed feed, WalBatch.Handler router, EntryListener listener)
      throws IOException {
    if (!scan.deliverEntries(listener, stepEntryCount)) {
      return true;
    }
    boolean isOvertaken;
    backgroundScan = null;
    try (scan) {
      isOvertaken = schedule.finishBackgroundScan(scan.replayWal(listener, unresolvedKeys));
      if (hasMissedCompactedFile(feed, scan.getSnapshot())) {
        return false;
      }
    }
    // A shard that changes more often than its scan lasts would otherwise never be complete.
    return isOvertaken ? scanAtOnce(feed, router, listener) : scanShards(feed, router, listener);
  }

  private void cancelBackgroundScan() {
    if (backgroundScan != null) {
      backgroundScan.close();
      backgroundScan = null;
      schedule.cancelBackgroundScan();
    }
  }

  private FlushedState openFlushedState(ChangeFeed feed) throws IOException {
    return new FlushedState(
        directory, scrubber.getDiskDirectory(), damageLog.getDiskRanges(), feed.getOptions());
  }

  private boolean scanAtOnce(ChangeFeed feed, WalBatch.Handler router, EntryListener listener)
      throws IOException {
    List<Integer> pacedShards = schedule.getDuePacedShards();
    long startNanos = System.nanoTime();
    long firstWalFileNumber = feed.getLogNumber();
    long invalidationCount = schedule.getInvalidationCount();
    try (FlushedState snapshot = openFlushedState(feed)) {
      // From here on, a compaction queues its shards again, since the snapshot may precede it.
      pacedShards.forEach(schedule::removePacedShard);
      feed.readLogs(router);
      if (schedule.getInvalidationCount() != invalidationCount) {
        schedule.restorePacedShards(pacedShards);
        return false;
      }
      Set<Integer> pacedSet = Set.copyOf(pacedShards);
      WalBuffer wal =
          new WalBuffer(keySpace, shard -> schedule.isStale(shard) || pacedSet.contains(shard));
      feed.replayWal(firstWalFileNumber, wal);
      var scanner = new ShardScanner(keySpace, snapshot, wal);
      for (int shard : schedule.getStaleShards()) {
        schedule.markScanned(shard, !scanner.scanFlushedState(shard, listener));
      }
      scanPacedShards(scanner, listener, pacedShards, startNanos);
      scanner.replayWal(listener, unresolvedKeys);
      return !hasMissedCompactedFile(feed, snapshot);
    }
  }

  private void scanPacedShards(
      ShardScanner scanner, EntryListener listener, List<Integer> shards, long startNanos)
      throws IOException {
    int index = 0;
    while (index < shards.size()
        && (index == 0 || System.nanoTime() - startNanos < PACED_SCAN_DURATION.toNanos())) {
      int shard = shards.get(index++);
      if (!scanner.hasScanned(shard)) {
        schedule.markScanned(shard, !scanner.scanFlushedState(shard, listener));
      }
    }
    if (index > 0) {
      schedule.restorePacedShards(shards.subList(index, shards.size()));
      schedule.pauseAfterScan(System.nanoTime() - startNanos);
    }
  }

  /** A file that a compaction deleted before the snapshot could read it is not damage. */
  private boolean hasMissedCompactedFile(ChangeFeed feed, FlushedState snapshot) {
    Set<String> lostNames =
        feed.getLostFiles().stream().map(TableFile::getName).collect(Collectors.toSet());
    if (lostNames.containsAll(snapshot.getMissingFileNames())) {
      return false;
    }
    schedule.invalidateDamagedShards();
    return true;
  }

  /** Reads back the results of merges and similar operations. */
  private boolean resolveKeys(ChangeFeed feed, EntryListener listener) throws IOException {
    if (unresolvedKeys.isEmpty()) {
      return true;
    }
    WriterOptions options = feed.getOptions();
    if (options.hasMergeOperator() && !MergeOperators.isLoadable(options.mergeOperator())) {
      throw new IOException(
          "the WAL of %s has an operation whose result needs the writer's own merge operator %s"
              .formatted(directory, options.mergeOperator()));
    }
    long lastSequence = feed.getLastSequence();
    try (StoreSnapshot snapshot = StoreSnapshot.openLatestState(directory, options)) {
      if (snapshot.getLastSequence() < lastSequence || feed.hasManifestChanged()) {
        return false;
      }
      for (byte[] keyBytes : unresolvedKeys) {
        Bytes key = Bytes.wrap(keyBytes);
        int shard = keySpace.findShard(key);
        listener.deleteEntry(shard, key);
        snapshot.readKey(keyBytes, (_, value) -> listener.putEntry(shard, key, Bytes.wrap(value)));
      }
    }
    unresolvedKeys.clear();
    return true;
  }
}
