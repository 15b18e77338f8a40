package dev.catchup.connector.kafka.log;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.kafka.client.LeaderHead;
import dev.catchup.connector.kafka.log.SegmentFiles.Version;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.Records;
import org.jspecify.annotations.Nullable;

/** A position in the segment files of a partition, and checksums of the bytes before it. */
final class LogCursor {
  /** Bytes that the cursor has passed were truncated, compacted or replaced. */
  static final class LogReplacedException extends IOException {
    LogReplacedException(String message) {
      super(message);
    }
  }

  interface BatchVisitor {
    /** Returns false to stop the cursor before {@code batch}. */
    boolean visitBatch(StoredBatch batch) throws IOException;
  }

  static final long NO_DAMAGE = Long.MAX_VALUE;

  private static final long NO_SEGMENT = Long.MAX_VALUE;

  private final SegmentFiles files;
  private final ReplicaStorage storage;
  private final List<SegmentChecksum> passedRanges = new ArrayList<>();
  private final CRC32C cacheChecksum = new CRC32C();
  private final CRC32C diskChecksum = new CRC32C();
  private long startOffset;
  private long baseOffset = NO_SEGMENT;
  private long filePosition;
  private long nextOffset;
  private long damagedOffset = NO_DAMAGE;

  /** Where the checksums begin. A CRC32C cannot be restored, so a resumed cursor starts anew. */
  private long checksumPosition;

  /**
   * The end of the first read, below which the disk is read too. For later batches that is left to
   * the scrub, because a direct read would make the kernel flush each append.
   */
  private long scanEndOffset;

  /** The version of the present segment before its last read. */
  private @Nullable Version version;

  /** Identifies the last batch, so that a log that was truncated and refilled is noticed. */
  private final ByteBuffer lastBatchIdentity = ByteBuffer.allocate(SegmentReader.IDENTITY_SIZE);

  private long lastBatchPosition = -1;

  LogCursor(ReplicaStorage storage) {
    this.storage = storage;
    files = new SegmentFiles(storage.directory());
  }

  /** Restores the state that {@link #writeCheckpoint} saved into this new cursor. */
  void readCheckpoint(DataInput input) throws IOException {
    startOffset = input.readLong();
    baseOffset = input.readLong();
    filePosition = input.readLong();
    checksumPosition = filePosition;
    nextOffset = input.readLong();
    damagedOffset = input.readLong();
    scanEndOffset = input.readLong();
    version = Version.readFrom(input);
    lastBatchPosition = input.readLong();
    input.readFully(lastBatchIdentity.array());
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      passedRanges.add(SegmentChecksum.readFrom(input));
    }
  }

  /** Must follow a successful {@link #readBatches}. */
  void writeCheckpoint(DataOutput output) throws IOException {
    output.writeLong(startOffset);
    output.writeLong(baseOffset);
    output.writeLong(filePosition);
    output.writeLong(nextOffset);
    output.writeLong(damagedOffset);
    output.writeLong(scanEndOffset);
    requireNonNull(version).writeTo(output);
    output.writeLong(lastBatchPosition);
    output.write(lastBatchIdentity.array());
    List<SegmentChecksum> ranges =
        listChecksums().stream().filter(range -> range.byteCount() > 0).toList();
    output.writeInt(ranges.size());
    for (SegmentChecksum range : ranges) {
      range.writeTo(output);
    }
  }

  /** Returns a cursor at the same position, without valid checksums. */
  LogCursor copyPosition() {
    LogCursor copy = new LogCursor(storage);
    copy.startOffset = startOffset;
    copy.passedRanges.addAll(passedRanges);
    copy.enterSegment(baseOffset);
    copy.filePosition = filePosition;
    copy.nextOffset = nextOffset;
    copy.scanEndOffset = scanEndOffset;
    copy.version = version;
    return copy;
  }

  SegmentFiles getFiles() {
    return files;
  }

  long getStartOffset() {
    return startOffset;
  }

  /** Returns that of the present segment. */
  long getBaseOffset() {
    return baseOffset;
  }

  boolean readsDisk() {
    return nextOffset < scanEndOffset;
  }

  long getNextOffset() {
    return nextOffset;
  }

  /** Returns the leader epoch of the last batch, which each read finds unchanged or fails. */
  int getLastEpoch() {
    return lastBatchPosition < 0 || damagedOffset != NO_DAMAGE
        ? LeaderHead.NO_EPOCH
        : lastBatchIdentity.getInt(Records.LOG_OVERHEAD);
  }

  /** Returns the offset of the first damage that the cursor has passed, or {@link #NO_DAMAGE}. */
  long getDamagedOffset() {
    return damagedOffset;
  }

  List<SegmentChecksum> listChecksums() {
    List<SegmentChecksum> checksums = new ArrayList<>(passedRanges);
    checksums.add(getSegmentChecksum());
    return checksums;
  }

  /** Returns whether there is nothing to read, at the cost of two {@code stat} calls. */
  boolean isAtEnd() {
    try {
      return version != null
          && version.size() == filePosition
          && version.equals(files.readVersion(baseOffset))
          && (nextOffset == baseOffset || !Files.exists(files.getFile(nextOffset)));
    } catch (IOException _) {
      return false; // The read reports the cause.
    }
  }

  /** Visits the batches below {@code endOffset}, which must be committed. */
  void readBatches(long endOffset, BatchVisitor visitor) throws IOException {
    // A segment whose successor was listed before it is read has all its batches.
    NavigableSet<Long> baseOffsets = files.listBaseOffsets();
    boolean isFirstRead = baseOffset == NO_SEGMENT;
    if (isFirstRead) {
      startOffset = baseOffsets.first();
      enterSegment(startOffset);
    }
    dropRemovedSegments(baseOffsets.first());
    scanEndOffset = scanEndOffset > 0 ? scanEndOffset : endOffset;
    long firstBaseOffset = isFirstRead ? 0 : baseOffset;
    Map<Long, String> readFileKeys = new HashMap<>();
    while (true) {
      Long successor = baseOffsets.higher(baseOffset);
      long segmentEndOffset = successor != null && successor <= endOffset ? successor : NO_SEGMENT;
      Version segmentVersion = checkVersion();
      readFileKeys.put(baseOffset, segmentVersion.fileKey());
      if (!readSegment(segmentVersion.size(), endOffset, segmentEndOffset, visitor)) {
        break;
      }
      passedRanges.add(getSegmentChecksum());
      enterSegment(segmentEndOffset);
    }
    if (isFirstRead || readFileKeys.size() > 1) {
      NavigableSet<Long> presentOffsets = files.listBaseOffsets();
      dropRemovedSegments(presentOffsets.first());
      readFileKeys.keySet().removeIf(offset -> offset < startOffset);
      if (!readFileKeys
          .keySet()
          .equals(presentOffsets.subSet(firstBaseOffset, true, baseOffset, true))) {
        throw createReplacedException();
      }
    }
    for (var entry : readFileKeys.entrySet()) {
      if (!files.readVersion(entry.getKey()).fileKey().equals(entry.getValue())) {
        throw createReplacedException();
      }
    }
  }

  /** Forgets the passed segments below the one that is now the first, as retention removes them. */
  private void dropRemovedSegments(long firstOffset) throws LogReplacedException {
    if (firstOffset == startOffset) {
      return;
    }
    boolean isPassed =
        firstOffset == baseOffset
            || passedRanges.stream().anyMatch(range -> range.baseOffset() == firstOffset);
    // Only the first damage is known, so a scan must tell whether there is more.
    if (firstOffset < startOffset || !isPassed || damagedOffset < firstOffset) {
      throw createReplacedException();
    }
    startOffset = firstOffset;
    passedRanges.removeIf(range -> range.baseOffset() < firstOffset);
    if (filePosition == 0 && passedRanges.stream().allMatch(range -> range.byteCount() == 0)) {
      lastBatchPosition = -1;
    }
  }

  private Version checkVersion() throws IOException {
    Version newVersion = files.readVersion(baseOffset);
    if (version != null
        && (!newVersion.fileKey().equals(version.fileKey()) || newVersion.size() < filePosition)) {
      throw createReplacedException();
    }
    version = newVersion;
    return newVersion;
  }

  /**
   * Returns whether the cursor may enter the next segment.
   *
   * @param segmentEndOffset the next base offset, if all of this segment is committed
   */
  private boolean readSegment(
      long size, long endOffset, long segmentEndOffset, BatchVisitor visitor) throws IOException {
    boolean isComplete = segmentEndOffset != NO_SEGMENT;
    checkLastBatch();
    Path file = files.getFile(baseOffset);
    try (var cacheReader = SegmentReader.openCache(file, size);
        var diskReader =
            readsDisk() ? SegmentReader.openDisk(file, size, storage.disk()) : cacheReader) {
      for (ByteBuffer bytes; (bytes = selectBatch(cacheReader, diskReader)) != null; ) {
        long batchOffset = bytes.getLong(0);
        if (batchOffset >= endOffset && !isComplete) {
          return false;
        }
        // The CRC does not cover the base offset; a batch with an impossible one is lost.
        if (batchOffset >= nextOffset && batchOffset < segmentEndOffset) {
          StoredBatch batch = StoredBatch.parseBatch(bytes, storage.otherReplicas());
          if (batch != null && !visitor.visitBatch(batch)) {
            return false;
          }
          if (batch == null || batch.isDamaged()) {
            recordDamage(batchOffset);
          }
          nextOffset = batch == null ? batchOffset + 1 : batch.getNextOffset();
        } else {
          recordDamage(nextOffset);
        }
        lastBatchIdentity.put(
            0,
            cacheReader.readBytes(filePosition, SegmentReader.IDENTITY_SIZE),
            0,
            SegmentReader.IDENTITY_SIZE);
        lastBatchPosition = filePosition;
        passBytes(cacheReader, diskReader, bytes.remaining());
      }
      // Bytes that form no batch are lost too, but their repair must change the checksum.
      while (isComplete && filePosition < size) {
        lastBatchPosition = -1;
        recordDamage(nextOffset);
        int length = (int) Math.min(size - filePosition, SegmentReader.BUFFER_SIZE);
        passBytes(cacheReader, diskReader, length);
      }
    }
    return isComplete;
  }

  /** If the page cache and the disk differ in the next batch, returns the damaged version. */
  private @Nullable ByteBuffer selectBatch(SegmentReader cacheReader, SegmentReader diskReader)
      throws IOException {
    ByteBuffer cacheBytes = cacheReader.readBatch(filePosition);
    ByteBuffer diskBytes = diskReader.readBatch(filePosition);
    if (cacheBytes == null || cacheBytes.equals(diskBytes)) {
      return cacheBytes;
    }
    StoredBatch batch = StoredBatch.parseBatch(cacheBytes, OtherReplicas.NONE);
    // The CRC does not cover the base offset.
    boolean hasWrongOffset =
        diskBytes != null
            && diskBytes.getLong(0) == nextOffset
            && cacheBytes.getLong(0) != nextOffset;
    return batch == null || batch.isDamaged() || hasWrongOffset ? cacheBytes : diskBytes;
  }

  private void recordDamage(long offset) {
    damagedOffset = Math.min(damagedOffset, offset);
  }

  private void checkLastBatch() throws IOException {
    if (lastBatchPosition >= 0) {
      int length = SegmentReader.IDENTITY_SIZE;
      // An empty segment identifies nothing, because a replaced file may get the same inode.
      long segmentOffset =
          filePosition > 0
              ? baseOffset
              : passedRanges.reversed().stream()
                  .filter(range -> range.byteCount() > 0)
                  .findFirst()
                  .orElseThrow()
                  .baseOffset();
      try (var reader =
          SegmentReader.openCache(files.getFile(segmentOffset), lastBatchPosition + length)) {
        if (!reader.readBytes(lastBatchPosition, length).equals(lastBatchIdentity)) {
          throw createReplacedException();
        }
      }
    }
  }

  private void passBytes(SegmentReader cacheReader, SegmentReader diskReader, int length)
      throws IOException {
    cacheChecksum.update(cacheReader.readBytes(filePosition, length));
    diskChecksum.update(diskReader.readBytes(filePosition, length));
    filePosition += length;
  }

  private void enterSegment(long newBaseOffset) {
    baseOffset = newBaseOffset;
    nextOffset = newBaseOffset;
    filePosition = 0;
    checksumPosition = 0;
    version = null;
    cacheChecksum.reset();
    diskChecksum.reset();
  }

  private SegmentChecksum getSegmentChecksum() {
    return new SegmentChecksum(
        baseOffset,
        checksumPosition,
        filePosition - checksumPosition,
        cacheChecksum.getValue(),
        diskChecksum.getValue());
  }

  private LogReplacedException createReplacedException() {
    return new LogReplacedException(
        "segments in " + files.directory() + " changed during the read");
  }
}
