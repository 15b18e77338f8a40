package dev.catchup.connector.rocksdb.follow;

import dev.catchup.connector.rocksdb.key.KeySpace;
import dev.catchup.connector.rocksdb.log.InfoLogTailer;
import dev.catchup.connector.rocksdb.log.LogPosition;
import dev.catchup.connector.rocksdb.log.ManifestTailer;
import dev.catchup.connector.rocksdb.log.ManifestTailer.FileChange;
import dev.catchup.connector.rocksdb.log.OptionsFile;
import dev.catchup.connector.rocksdb.log.StoreChangedException;
import dev.catchup.connector.rocksdb.log.StoreFiles;
import dev.catchup.connector.rocksdb.log.TableFile;
import dev.catchup.connector.rocksdb.log.WalBatch;
import dev.catchup.connector.rocksdb.log.WalFiles;
import dev.catchup.connector.rocksdb.log.WalTailer;
import dev.catchup.connector.rocksdb.log.WalTailer.SequenceGap;
import dev.catchup.connector.rocksdb.log.WriterOptions;
import dev.catchup.connector.rocksdb.scrub.DamageLog.WalExtent;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the WAL and the MANIFEST of one continuous history of a database. Operations go to a
 * handler; every change that the WAL does not describe goes to a {@link RescanSchedule}.
 */
final class ChangeFeed implements Closeable {
  /** The engine's kMaxSeqnoTimePairsPerSST. */
  private static final int RESERVED_SEQUENCE_COUNT = 100;

  private final Path directory;
  private final RescanSchedule schedule;
  private final String identity;
  private final ManifestTailer manifest;
  private final WalTailer wal;
  private final long minArchivedNumber;
  private final Map<Long, TableFile> lostFiles = new HashMap<>();
  private final SingleDeleteFiles singleDeleteFiles = new SingleDeleteFiles();
  private final InfoLogTailer infoLog;
  private WriterOptions options;

  /** The listing that followed the last read of the MANIFEST. */
  private Set<String> fileNames = Set.of();

  private long lastSkippedSequence;
  private boolean hadLoggedWrites;
  private boolean hadLiveFiles;
  private boolean hadSingleDeletes;

  /** Whether a new MANIFEST has followed unflushed batches since the writer stored its options. */
  private boolean mayHaveRecovered;

  /** The newest gap that may hide a write in the memtables of the default column family. */
  private @Nullable SequenceGap unflushedGap;

  private ChangeFeed(
      Path directory,
      RescanSchedule schedule,
      ManifestTailer manifest,
      WriterOptions options,
      long nextSequence,
      long minArchivedNumber)
      throws IOException {
    this.directory = directory;
    this.schedule = schedule;
    this.manifest = manifest;
    identity = StoreFiles.readIdentity(directory);
    this.options = options;
    infoLog = new InfoLogTailer(directory);
    this.minArchivedNumber = minArchivedNumber;
    wal =
        new WalTailer(
            options.walDirectory(), manifest.getLogNumber(), nextSequence, minArchivedNumber);
  }

  /** Opens a feed that starts at the first unflushed write. */
  static ChangeFeed open(Path directory, RescanSchedule schedule) throws IOException {
    ManifestTailer manifest = new ManifestTailer(directory);
    try {
      manifest.readChanges(change -> {});
      WriterOptions options = WriterOptions.readLatest(directory);
      long lastSequence = manifest.getRetiredSequence();
      if (manifest.keepsEarlierLogs() && !options.otherFamilies().isEmpty()) {
        lastSequence =
            Math.max(
                lastSequence,
                WalFiles.findLastSequenceBefore(options.walDirectory(), manifest.getLogNumber()));
      }
      var feed =
          new ChangeFeed(
              directory,
              schedule,
              manifest,
              options,
              lastSequence + 1,
              WalFiles.findArchiveEnd(options.walDirectory()));
      feed.singleDeleteFiles.addCandidates(manifest.getLiveFiles(), _ -> true);
      return feed;
    } catch (IOException e) {
      manifest.close();
      throw e;
    }
  }

  /**
   * Opens a feed that continues after {@code checkpoint}.
   *
   * @throws StoreChangedException if the files do not continue it
   */
  static ChangeFeed resume(Path directory, RescanSchedule schedule, ReaderCheckpoint checkpoint)
      throws IOException {
    ManifestTailer manifest = new ManifestTailer(directory);
    Closeable opened = manifest;
    try {
      if (manifest.resumeAt(checkpoint.manifestPosition())) {
        WalTailer.State state = checkpoint.wal();
        var feed =
            new ChangeFeed(
                directory,
                schedule,
                manifest,
                WriterOptions.readLatest(directory),
                state.nextSequence(),
                state.minArchivedNumber());
        opened = feed;
        feed.lastSkippedSequence = state.lastSkippedSequence();
        feed.hadLoggedWrites = state.hasLoggedWrites();
        feed.hadSingleDeletes = state.hasSingleDeletes();
        feed.singleDeleteFiles.addCandidates(
            manifest.getLiveFiles(),
            file -> checkpoint.singleDeleteFileNumbers().contains(file.number()));
        if (feed.identity.equals(checkpoint.identity())
            && feed.options.file().equals(checkpoint.optionsFile())
            && feed.wal.resumeAt(state.position())) {
          return feed;
        }
      }
      throw new StoreChangedException("the MANIFEST or WAL of the checkpoint is gone");
    } catch (IOException e) {
      opened.close();
      throw e;
    }
  }

  /**
   * Reads both logs to their ends.
   *
   * @throws StoreChangedException if the files belong to another history
   * @throws UnloggedWritesException if the files lack writes; the feed stays usable
   */
  void readLogs(WalBatch.Handler handler) throws IOException {
    long previousSequence = getLastSequence();
    readLogsOnce(handler);
    List<SequenceGap> gaps = wal.takeGaps();
    while (!gaps.isEmpty()) {
      // The flush or ingestion that explains a gap may have ended after the MANIFEST was read.
      readLogsOnce(handler);
      for (SequenceGap gap : gaps) {
        resolveGap(gap);
      }
      gaps = wal.takeGaps();
    }
    requireFlushedGaps();
    manifest.forgetIngestionsThrough(getLastSequence());
    if (getLastSequence() != previousSequence) {
      infoLog.forgetUnloggedWrites();
    }
  }

  /** Returns the end of the last record, if the WAL goes on with one that cannot be read. */
  @Nullable WalExtent findUnreadableWalEnd() {
    LogPosition end = wal.getPosition();
    return wal.hasUnreadableEnd(options.buffersWal())
        ? new WalExtent(getWalPath(end.fileNumber()), end)
        : null;
  }

  /** Returns whether the writer's statistics show writes after the last one that a file holds. */
  boolean hasTrailingUnloggedWrites() throws IOException {
    infoLog.readNewLines();
    return infoLog.hasUnloggedWrites();
  }

  /** Schedules the key range of each live file that the last read found absent, or back. */
  void detectLostFiles(WalBatch.Handler handler) throws IOException {
    Map<Long, TableFile> absentFiles = new HashMap<>();
    manifest.getLiveFiles().stream()
        .filter(file -> !fileNames.contains(file.getName()))
        .forEach(file -> absentFiles.put(file.number(), file));
    if (!absentFiles.keySet().equals(lostFiles.keySet())) {
      readLogs(handler); // A compaction may have deleted them after the MANIFEST was read.
      absentFiles.values().removeIf(file -> !manifest.isLive(file));
      Stream.concat(absentFiles.values().stream(), lostFiles.values().stream())
          .filter(file -> absentFiles.containsKey(file.number()) != isLost(file))
          .forEach(file -> schedule.invalidateRange(file.keyRange()));
      lostFiles.clear();
      lostFiles.putAll(absentFiles);
    }
  }

  void inspectTombstones(KeySpace keySpace) {
    singleDeleteFiles.inspectFiles(directory, keySpace);
  }

  List<TableFile> getLostFiles() {
    return List.copyOf(lostFiles.values());
  }

  void replayWal(long firstFileNumber, WalBatch.Handler handler) throws IOException {
    wal.replayBatches(firstFileNumber, handler);
  }

  /** Closes the flushed WAL files, and returns whether files beyond the open ones may exist. */
  boolean releaseFlushedWal() throws IOException {
    boolean wasBacklogged = wal.isBacklogged();
    wal.releaseFiles(manifest.getLogNumber());
    return wasBacklogged;
  }

  boolean hasManifestChanged() throws IOException {
    return manifest.hasUnreadEdits();
  }

  long countDeletedWalFiles() {
    return wal.countDeletedFiles();
  }

  String getIdentity() {
    return identity;
  }

  LogPosition getManifestPosition() {
    return manifest.getPosition();
  }

  long getLogNumber() {
    return manifest.getLogNumber();
  }

  long getLastSequence() {
    return wal.getNextSequence() - 1;
  }

  /** Returns whether the newest write that any file shows reached the WAL file at once. */
  boolean isWalInUse() {
    return hasLoggedWrites() && getLastSequence() > lastSkippedSequence && !options.buffersWal();
  }

  /** Returns whether the database has been written to, but only in other column families. */
  boolean usesOnlyOtherFamilies() {
    if (options.otherFamilies().isEmpty() || hadLoggedWrites || wal.hasReadOperation()) {
      return false;
    }
    hadLiveFiles = hadLiveFiles || !manifest.getLiveFiles().isEmpty();
    return !hadLiveFiles && getLastSequence() > 0;
  }

  /** Returns the number of flushes of the default column family that this feed has seen. */
  long getFlushCount() {
    return manifest.getFlushCount();
  }

  WriterOptions getOptions() {
    return options;
  }

  List<WalExtent> getUnflushedWalExtents() {
    return wal.getPositionsFrom(manifest.getLogNumber()).stream()
        .map(end -> new WalExtent(getWalPath(end.fileNumber()), end))
        .toList();
  }

  /** Returns null while the files lack writes, which a resumed feed would not notice. */
  @Nullable ReaderCheckpoint createCheckpoint(Map<Integer, Long> lastWatermarks) {
    if (unflushedGap != null) {
      return null;
    }
    return new ReaderCheckpoint(
        identity,
        options.file(),
        manifest.getPosition(),
        new WalTailer.State(
            wal.getPosition(),
            wal.getNextSequence(),
            lastSkippedSequence,
            hasLoggedWrites() && !usesOnlyOtherFamilies(),
            minArchivedNumber,
            hasSingleDeletes()),
        schedule.getCurrentShards(),
        singleDeleteFiles.getCandidateNumbers(),
        lastWatermarks);
  }

  @Override
  public void close() throws IOException {
    try (manifest) {
      wal.close();
    }
  }

  /**
   * The writer stores its options after it has created its first WAL file, and creates another only
   * if that is not empty.
   */
  private boolean hasLoggedWrites() {
    return hadLoggedWrites
        || wal.hasReadOperation()
        || manifest.getLogNumber() > options.file().number();
  }

  /** Continues what an earlier feed of the same database has learned. */
  void assumeSingleDeletes() {
    hadSingleDeletes = true;
  }

  boolean hasSingleDeletes() {
    return hadSingleDeletes || wal.hasReadSingleDelete();
  }

  private boolean isLost(TableFile file) {
    return lostFiles.containsKey(file.number());
  }

  private Path getWalPath(long fileNumber) {
    return options.walDirectory().resolve(String.format(Locale.ROOT, "%06d.log", fileNumber));
  }

  /** Reads the MANIFEST first, so that the WAL must then reach its last sequence number. */
  private void readLogsOnce(WalBatch.Handler handler) throws IOException {
    long previousManifestNumber = manifest.getPosition().fileNumber();
    long previousLogNumber = manifest.getLogNumber();
    List<FileChange> changes = new ArrayList<>();
    manifest.readChanges(changes::add);
    WriterOptions previousOptions = options;
    fileNames = StoreFiles.listNames(directory);
    options = WriterOptions.readLatest(directory, fileNames, options);
    if (!identity.equals(StoreFiles.readIdentity(directory))
        || !options.walDirectory().equals(previousOptions.walDirectory())) {
      throw new StoreChangedException("the IDENTITY or wal_dir of the database changed");
    }
    boolean hasFilter = options.hasCompactionFilter() || previousOptions.hasCompactionFilter();
    changes.forEach(change -> classifyChange(change, hasFilter));
    boolean hasNewManifest = manifest.getPosition().fileNumber() != previousManifestNumber;
    if (!wal.readBatches(handler) || (hasNewManifest && hasLostWalTail())) {
      throw new StoreChangedException("the WAL lost writes that it held earlier");
    }
    mayHaveRecovered |=
        hasNewManifest
            && wal.getPositionsFrom(previousLogNumber).stream().anyMatch(end -> end.offset() > 0);
    if (!options.file().equals(previousOptions.file())) {
      requireContinuity(previousOptions.file());
    }
    if (hasSingleDeletes()) {
      // A SingleDelete vanishes with one version of its key, and so uncovers any older version.
      changes.stream()
          .flatMap(change -> change.deletedFiles().stream())
          .forEach(file -> schedule.addPacedRangeWithoutDeadline(file.keyRange()));
      if (manifest.getLogNumber() > previousLogNumber) {
        schedule.addPacedShardsWithoutDeadline();
      }
    }
    wal.skipThrough(manifest.getLastSequence());
  }

  /** New options follow a restart of the writer, or only a change of its settings. */
  private void requireContinuity(OptionsFile previousFile) throws IOException {
    if (!previousFile.existsIn(directory)) {
      throw new StoreChangedException("the files may be those of another copy of the database");
    }
    // No file tells which batches a recovery has found.
    if (mayHaveRecovered || options.reusesManifest()) {
      throw new StoreChangedException("the writer may have restarted with unflushed writes");
    }
  }

  /** Returns whether a recovery retired the WAL that was read without flushing all of it. */
  private boolean hasLostWalTail() {
    return wal.getPosition().fileNumber() < manifest.getLogNumber()
        && manifest.getLastSequence() < getLastSequence();
  }

  private void classifyChange(FileChange change, boolean hasFilter) {
    List<TableFile> addedFiles = change.addedFiles();
    List<TableFile> deletedFiles = change.deletedFiles();
    singleDeleteFiles.applyChange(change, schedule);
    if (change.isFlush()) {
      singleDeleteFiles.addCandidates(
          addedFiles, file -> file.smallestSequence() <= lastSkippedSequence);
      for (TableFile file : addedFiles) {
        if (file.smallestSequence() <= lastSkippedSequence) {
          schedule.invalidateRange(file.keyRange());
        } else if (hasFilter) {
          schedule.addPacedRange(file.keyRange());
        }
      }
    } else if (deletedFiles.isEmpty()
        || addedFiles.isEmpty()
        || change.replacesFilesByIngestion()) {
      singleDeleteFiles.addCandidates(addedFiles, _ -> true);
      Stream.concat(addedFiles.stream(), deletedFiles.stream())
          .forEach(file -> schedule.invalidateRange(file.keyRange()));
    } else if (hasFilter) {
      deletedFiles.forEach(file -> schedule.addPacedRange(file.keyRange()));
    }
  }

  private void resolveGap(SequenceGap gap) {
    boolean isReserved =
        options.reservesSequences()
            && gap.firstSequence() == 1
            && gap.lastSequence() == RESERVED_SEQUENCE_COUNT;
    if (isReserved || manifest.areIngested(gap.firstSequence(), gap.lastSequence())) {
      return;
    }
    lastSkippedSequence = gap.lastSequence();
    singleDeleteFiles.addCandidates(
        manifest.getLiveFiles(), file -> file.largestSequence() >= gap.firstSequence());
    boolean isRetired = gap.isBetweenFiles() && gap.lastSequence() <= manifest.getRetiredSequence();
    if (!gap.isDamaged() && !isRetired) {
      unflushedGap = gap;
    } else if (gap.lastSequence() <= manifest.getLastSequence()) {
      schedule.invalidateAll();
    }
  }

  private void requireFlushedGaps() throws IOException {
    SequenceGap gap = unflushedGap;
    if (gap == null) {
      return;
    }
    schedule.invalidateAll();
    long firstUnflushed = Math.max(gap.firstSequence(), manifest.getFlushedSequence() + 1);
    if (firstUnflushed <= gap.lastSequence()
        && !manifest.areIngested(firstUnflushed, gap.lastSequence())) {
      wal.releaseFiles(manifest.getLogNumber());
      throw new UnloggedWritesException(
          directory, "sequence numbers %d to %d".formatted(firstUnflushed, gap.lastSequence()));
    }
    unflushedGap = null;
  }
}
