package dev.catchup.connector.rocksdb.log;

import dev.catchup.connector.rocksdb.key.Bytes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the write batches of consecutive WAL files, and checks their sequence numbers. */
public final class WalTailer implements Closeable {
  /**
   * A closed range of sequence numbers that no readable batch has.
   *
   * @param isDamaged whether a damaged record precedes the end of the range
   * @param isBetweenFiles whether a WAL file that was deleted unread may have held the range
   */
  public record SequenceGap(
      long firstSequence, long lastSequence, boolean isDamaged, boolean isBetweenFiles) {}

  /**
   * What a tailer needs to continue.
   *
   * @param lastSkippedSequence the end of the newest gap that may hide a write, or 0
   * @param minArchivedNumber the archived files below this number may belong to another history
   */
  public record State(
      LogPosition position,
      long nextSequence,
      long lastSkippedSequence,
      boolean hasLoggedWrites,
      long minArchivedNumber,
      boolean hasSingleDeletes) {}

  private final WalFiles files;
  private final NavigableMap<Long, LogPosition> readPositions = new TreeMap<>();
  private final List<SequenceGap> gaps = new ArrayList<>();
  private @Nullable LogReader reader;
  private long fileNumber;
  private long nextSequence;
  private long seenDamageCount;
  private boolean hasPendingDamage;
  private boolean hasReadOperation;
  private boolean hasReadSingleDelete;

  /** False until the first read: unflushed batches can precede an ingested file. */
  private boolean isSequenceKnown;

  public WalTailer(Path directory, long fileNumber, long nextSequence, long minArchivedNumber) {
    files = WalFiles.startWatching(directory, fileNumber, minArchivedNumber);
    this.fileNumber = fileNumber;
    this.nextSequence = nextSequence;
  }

  /** Continues at {@code position}, and returns whether its file is unchanged through there. */
  public boolean resumeAt(LogPosition position) throws IOException {
    files.openNewFiles();
    isSequenceKnown = true;
    for (LogFile file : files.getFilesFrom(0)) {
      if (file.number() <= position.fileNumber()) {
        LogReader fileReader = selectFile(file);
        long endOffset = file.number() < position.fileNumber() ? Long.MAX_VALUE : position.offset();
        fileReader.skipTo(new LogPosition(file.number(), endOffset, 0));
        readPositions.put(file.number(), fileReader.getPosition());
        if (fileReader.getDamagedFragmentCount() > 0) {
          return false;
        }
      }
    }
    fileNumber = position.fileNumber();
    return position.offset() == 0 || position.equals(readPositions.get(fileNumber));
  }

  /**
   * Passes each new operation to {@code handler}.
   *
   * @return false if batches that were read earlier are no longer part of the log
   */
  public boolean readBatches(WalBatch.Handler handler) throws IOException {
    files.openNewFiles();
    List<LogFile> unreadFiles = files.getFilesFrom(fileNumber);
    for (int i = 0; i < unreadFiles.size(); i++) {
      // A file is complete only if a later one had a record before this read of it.
      boolean isComplete = hasRecord(unreadFiles.subList(i + 1, unreadFiles.size()));
      if (!readFile(unreadFiles.get(i), handler)) {
        return false;
      }
      if (!isComplete) {
        break;
      }
    }
    isSequenceKnown = true;
    return true;
  }

  /** Passes again the operations that were read from {@code firstFileNumber} and later files. */
  public void replayBatches(long firstFileNumber, WalBatch.Handler handler) throws IOException {
    for (LogFile file : files.getFilesFrom(firstFileNumber)) {
      LogPosition end = readPositions.get(file.number());
      if (end != null) {
        replayFile(file, end, handler);
      }
    }
  }

  /** Records a gap if the database has sequence numbers that the log lacks. */
  public void skipThrough(long lastSequence) {
    skipThrough(lastSequence, true);
  }

  private void skipThrough(long lastSequence, boolean isBetweenFiles) {
    if (lastSequence >= nextSequence) {
      gaps.add(new SequenceGap(nextSequence, lastSequence, hasPendingDamage, isBetweenFiles));
      nextSequence = lastSequence + 1;
    }
  }

  public List<SequenceGap> takeGaps() {
    List<SequenceGap> taken = List.copyOf(gaps);
    gaps.clear();
    return taken;
  }

  /** Returns whether an operation on the default column family has been read. */
  public boolean hasReadOperation() {
    return hasReadOperation;
  }

  public long countDeletedFiles() {
    return files.countDeletedFiles();
  }

  public boolean hasReadSingleDelete() {
    return hasReadSingleDelete;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  public LogPosition getPosition() {
    return readPositions.getOrDefault(fileNumber, new LogPosition(fileNumber, 0, 0));
  }

  /**
   * Returns whether the last read has ended at a record that a writer would have completed.
   *
   * @param isBuffered whether the writer may keep the rest of a record in its memory
   */
  public boolean hasUnreadableEnd(boolean isBuffered) {
    // A crash leaves an unfinished record too, and the restarted writer begins another file.
    return reader != null
        && (reader.hasDamageAfterRecord()
            || (reader.hasInvalidEnd()
                && !isBuffered
                && files.getFilesFrom(fileNumber + 1).isEmpty()));
  }

  /** Returns how far each file from {@code firstFileNumber} on has been read. */
  public List<LogPosition> getPositionsFrom(long firstFileNumber) {
    return List.copyOf(readPositions.tailMap(firstFileNumber).values());
  }

  /** Returns whether the limit on open files may have kept the last read from the newest batch. */
  public boolean isBacklogged() {
    return files.isFull();
  }

  /** Closes the files before {@code firstUnflushedFileNumber}, which must have been read. */
  public void releaseFiles(long firstUnflushedFileNumber) throws IOException {
    if (fileNumber < firstUnflushedFileNumber) {
      fileNumber = firstUnflushedFileNumber;
      reader = null;
    }
    files.closeFilesBefore(firstUnflushedFileNumber);
    readPositions.headMap(firstUnflushedFileNumber).clear();
  }

  @Override
  public void close() throws IOException {
    files.close();
  }

  private LogReader selectFile(LogFile file) {
    if (reader == null || fileNumber != file.number()) {
      reader = new LogReader(file);
      fileNumber = file.number();
      seenDamageCount = 0;
    }
    return reader;
  }

  private boolean readFile(LogFile file, WalBatch.Handler handler) throws IOException {
    boolean isBetweenFiles = file.number() != fileNumber;
    LogReader fileReader = selectFile(file);
    if (file.isReplaced() || fileReader.isTruncated()) {
      return false;
    }
    while (true) {
      Bytes record = fileReader.readRecord();
      hasPendingDamage |= fileReader.getDamagedFragmentCount() > seenDamageCount;
      seenDamageCount = fileReader.getDamagedFragmentCount();
      if (record == null) {
        readPositions.put(file.number(), fileReader.getPosition());
        return true;
      }
      WalBatch batch = WalBatch.parse(record);
      if (batch.sequence() < nextSequence && isSequenceKnown) {
        return false;
      }
      skipThrough(batch.sequence() - 1, isBetweenFiles);
      isBetweenFiles = false;
      hasReadOperation |= batch.decodeOperations(handler, () -> hasReadSingleDelete = true);
      nextSequence = batch.sequence() + batch.operationCount();
      isSequenceKnown = true;
      hasPendingDamage = false;
    }
  }

  private static void replayFile(LogFile file, LogPosition end, WalBatch.Handler handler)
      throws IOException {
    LogReader fileReader = new LogReader(file);
    while (fileReader.getPosition().offset() < end.offset()) {
      Bytes record = fileReader.readRecord();
      if (record == null) {
        break;
      }
      WalBatch.parse(record).decodeOperations(handler);
    }
    if (!fileReader.getPosition().equals(end)) {
      throw new StoreChangedException(file.path() + " changed after it was read");
    }
  }

  private static boolean hasRecord(List<LogFile> laterFiles) throws IOException {
    for (LogFile file : laterFiles) {
      if (file.channel().size() > 0 && new LogReader(file).readRecord() != null) {
        return true;
      }
    }
    return false;
  }
}
