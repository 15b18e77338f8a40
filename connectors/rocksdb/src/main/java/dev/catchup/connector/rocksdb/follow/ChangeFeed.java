package dev.catchup.connector.rocksdb.follow;

import dev.catchup.connector.rocksdb.log.ManifestTailer;
import dev.catchup.connector.rocksdb.log.ManifestTailer.FileChange;
import dev.catchup.connector.rocksdb.log.StoreChangedException;
import dev.catchup.connector.rocksdb.log.StoreFiles;
import dev.catchup.connector.rocksdb.log.TableFile;
import dev.catchup.connector.rocksdb.log.WalBatch;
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
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Follows the WAL and the MANIFEST of one continuous history of a database. Operations go to a
 * handler; every change that the WAL does not describe goes to a {@link RescanSchedule}.
 */
final class ChangeFeed implements Closeable {
  private final Path directory;
  private final RescanSchedule schedule;
  private final String identity;
  private final ManifestTailer manifest;
  private final WalTailer wal;
  private final NavigableSet<Long> ingestedSequences = new TreeSet<>();
  private final Map<Long, TableFile> lostFiles = new HashMap<>();
  private WriterOptions options;
  private long lastSkippedSequence;
  private boolean hadLoggedWrites;
  private boolean hadLiveFiles;

  private ChangeFeed(
      Path directory,
      RescanSchedule schedule,
      ManifestTailer manifest,
      long walFileNumber,
      long nextSequence)
      throws IOException {
    this.directory = directory;
    this.schedule = schedule;
    this.manifest = manifest;
    identity = StoreFiles.readIdentity(directory);
    options = WriterOptions.readLatest(directory, null);
    wal = new WalTailer(options.walDirectory(), walFileNumber, nextSequence);
  }

  /** Opens a feed that starts at the first unflushed write. */
  static ChangeFeed open(Path directory, RescanSchedule schedule) throws IOException {
    ManifestTailer manifest = new ManifestTailer(directory);
    try {
      manifest.readChanges(change -> {});
      return new ChangeFeed(
          directory, schedule, manifest, manifest.getLogNumber(), manifest.getLastSequence() + 1);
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
                directory, schedule, manifest, manifest.getLogNumber(), state.nextSequence());
        opened = feed;
        feed.lastSkippedSequence = state.lastSkippedSequence();
        feed.hadLoggedWrites = state.hasLoggedWrites();
        if (feed.identity.equals(checkpoint.identity()) && feed.wal.resumeAt(state.position())) {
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
   */
  void readLogs(WalBatch.Handler handler) throws IOException {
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
    ingestedSequences.clear();
  }

  /** Schedules the key range of each live file that disappeared from the disk, or returned. */
  void detectLostFiles(WalBatch.Handler handler) throws IOException {
    Set<String> names = StoreFiles.listNames(directory);
    Map<Long, TableFile> absentFiles = new HashMap<>();
    manifest.getLiveFiles().stream()
        .filter(file -> !names.contains(file.getName()))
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

  ReaderCheckpoint createCheckpoint() {
    return new ReaderCheckpoint(
        identity,
        manifest.getPosition(),
        new WalTailer.State(
            wal.getPosition(),
            wal.getNextSequence(),
            lastSkippedSequence,
            hasLoggedWrites() && !usesOnlyOtherFamilies()),
        schedule.getCurrentShards());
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
        || manifest.getLogNumber() > StoreFiles.parseFileNumber(options.fileName());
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
    List<FileChange> changes = new ArrayList<>();
    manifest.readChanges(changes::add);
    WriterOptions previousOptions = options;
    options = WriterOptions.readLatest(directory, options);
    if (!identity.equals(StoreFiles.readIdentity(directory))
        || !options.walDirectory().equals(previousOptions.walDirectory())) {
      throw new StoreChangedException("the IDENTITY or wal_dir of the database changed");
    }
    boolean hasFilter = options.hasCompactionFilter() || previousOptions.hasCompactionFilter();
    changes.forEach(change -> classifyChange(change, hasFilter));
    if (!wal.readBatches(handler)
        || (manifest.getPosition().fileNumber() != previousManifestNumber && hasLostWalTail())) {
      throw new StoreChangedException("the WAL lost writes that it held earlier");
    }
    wal.skipThrough(manifest.getLastSequence());
  }

  /** Returns whether a recovery retired the WAL that was read without flushing all of it. */
  private boolean hasLostWalTail() {
    return wal.getPosition().fileNumber() < manifest.getLogNumber()
        && manifest.getLastSequence() < getLastSequence();
  }

  private void classifyChange(FileChange change, boolean hasFilter) {
    List<TableFile> addedFiles = change.addedFiles();
    List<TableFile> deletedFiles = change.deletedFiles();
    if (change.isFlush()) {
      for (TableFile file : addedFiles) {
        if (file.smallestSequence() <= lastSkippedSequence) {
          schedule.invalidateRange(file.keyRange());
        } else if (hasFilter) {
          schedule.addPacedRange(file.keyRange());
        }
      }
    } else if (deletedFiles.isEmpty()) {
      for (TableFile ingestedFile : addedFiles) {
        ingestedSequences.add(ingestedFile.largestSequence());
        schedule.invalidateRange(ingestedFile.keyRange());
      }
    } else if (addedFiles.isEmpty()) {
      deletedFiles.forEach(file -> schedule.invalidateRange(file.keyRange()));
    } else if (hasFilter) {
      deletedFiles.forEach(file -> schedule.addPacedRange(file.keyRange()));
    }
  }

  private void resolveGap(SequenceGap gap) throws IOException {
    long first = gap.firstSequence();
    long last = gap.lastSequence();
    if (ingestedSequences.subSet(first, last + 1).size() == last - first + 1) {
      return;
    }
    lastSkippedSequence = last;
    if (last <= manifest.getLastSequence()) {
      schedule.invalidateAll();
    } else if (!gap.isDamaged()) {
      throw new IOException(
          ("%s has writes that are in no file until its next flush, as with disableWAL:"
                  + " sequence numbers %d to %d")
              .formatted(directory, first, last));
    }
  }
}
