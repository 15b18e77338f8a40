package dev.catchup.connector.kafka.log;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Compares a replica's {@code .txnindex} files, which have no checksum, with its abort markers. A
 * {@code read_committed} consumer drops records by those files alone.
 */
final class AbortIndexCheck {
  /**
   * An aborted transaction that has records, and the segment of its marker.
   *
   * @param lastCommittedOffset of the producer's previous transaction, or -1
   * @param otherFirstOffset the first offset of another aborted transaction that is still open
   */
  private record Abort(
      long baseOffset,
      long producerId,
      long lastCommittedOffset,
      long firstOffset,
      long markerOffset,
      long otherFirstOffset) {}

  /** A broker stops its search of the index at an entry by its {@code stableOffset}. */
  private record Entry(
      short version, long producerId, long firstOffset, long markerOffset, long stableOffset) {
    static final int SIZE = Short.BYTES + 4 * Long.BYTES;

    static Entry parseEntry(ByteBuffer bytes) {
      return new Entry(
          bytes.getShort(), bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong());
    }

    boolean isReadableBefore(long openOffset) {
      return version == 0 && (markerOffset < openOffset || stableOffset <= openOffset);
    }

    /** The cleaner may have removed the transaction's first records. */
    boolean matchesAbort(Abort abort) {
      return producerId == abort.producerId()
          && markerOffset == abort.markerOffset()
          && firstOffset > abort.lastCommittedOffset()
          && firstOffset <= abort.firstOffset()
          && isReadableBefore(abort.otherFirstOffset());
    }
  }

  private static final int MAX_PRODUCER_COUNT = 256;

  /** A broker writes an entry just after its marker, and renames an index just after its log. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(25);

  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(1);

  private final ReplicaStorage storage;
  private final SegmentFiles files;

  /** Of the aborted transactions whose marker lies ahead, in ascending order. */
  private final SequencedMap<Long, Long> firstOffsetsByProducer = new LinkedHashMap<>();

  private final SequencedMap<Long, Long> committedOffsetsByProducer = new LinkedHashMap<>();
  private final List<SegmentChecksum> passedRanges = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private long baseOffset = -1;
  private long checksumPosition;
  private long position;
  private @Nullable IndexReader reader;

  /** The first abort that the index misstates. No later one is checked. */
  private @Nullable Abort damagedAbort;

  private long recheckNanos = System.nanoTime();

  AbortIndexCheck(ReplicaStorage storage) {
    this.storage = storage;
    files = new SegmentFiles(storage.directory());
  }

  void readCheckpoint(DataInput input) throws IOException {
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      SegmentChecksum range = SegmentChecksum.readFrom(input);
      passedRanges.add(range);
      baseOffset = range.baseOffset();
      position = range.startPosition() + range.byteCount();
    }
    checksumPosition = position;
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      firstOffsetsByProducer.put(input.readLong(), input.readLong());
    }
  }

  /** Only for an index without damage. */
  void writeCheckpoint(DataOutput output) throws IOException {
    List<SegmentChecksum> ranges = listChecksums();
    output.writeInt(ranges.size());
    for (SegmentChecksum range : ranges) {
      range.writeTo(output);
    }
    output.writeInt(firstOffsetsByProducer.size());
    for (Map.Entry<Long, Long> entry : firstOffsetsByProducer.entrySet()) {
      output.writeLong(entry.getKey());
      output.writeLong(entry.getValue());
    }
  }

  void acceptBatch(long producerId, long offset, boolean isCommitted) {
    if (isCommitted) {
      committedOffsetsByProducer.putLast(producerId, offset);
      if (committedOffsetsByProducer.size() > MAX_PRODUCER_COUNT) {
        committedOffsetsByProducer.pollFirstEntry();
      }
    } else {
      firstOffsetsByProducer.putIfAbsent(producerId, offset);
    }
  }

  /** {@code cursor} is at the marker. One of a transaction without records needs no entry. */
  void acceptMarker(long producerId, long markerOffset, LogCursor cursor) throws IOException {
    Long firstOffset = firstOffsetsByProducer.remove(producerId);
    if (firstOffset == null || damagedAbort != null) {
      return;
    }
    Map.Entry<Long, Long> other = firstOffsetsByProducer.firstEntry();
    Abort abort =
        new Abort(
            cursor.getBaseOffset(),
            producerId,
            committedOffsetsByProducer.getOrDefault(producerId, -1L),
            firstOffset,
            markerOffset,
            other == null ? Long.MAX_VALUE : other.getValue());
    if (abort.baseOffset() != baseOffset) {
      closeIndex();
      enterIndex(abort.baseOffset());
    }
    for (int attemptCount = 1; !passEntries(abort, cursor.readsDisk()); attemptCount++) {
      closeIndex();
      if (attemptCount == MAX_ATTEMPT_COUNT) {
        damagedAbort = abort;
        return;
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  /** Ends each read, since the broker may truncate the entries of uncommitted markers. */
  void closeIndex() throws IOException {
    IndexReader opened = reader;
    reader = null;
    if (opened != null) {
      opened.close();
    }
  }

  /** Describes the entries that were compared. */
  List<SegmentChecksum> listChecksums() {
    List<SegmentChecksum> ranges = new ArrayList<>(passedRanges);
    if (position > checksumPosition) {
      long value = checksum.getValue();
      ranges.add(
          new SegmentChecksum(
              baseOffset, checksumPosition, position - checksumPosition, value, value));
    }
    return ranges;
  }

  void dropSegmentsBelow(long startOffset) {
    if (position > 0 && baseOffset < startOffset && damagedAbort == null) {
      enterIndex(-1);
    }
    passedRanges.removeIf(range -> range.baseOffset() < startOffset);
  }

  /** Returns the file and the transaction that it misstates, or null. */
  @Nullable String describeDamage() {
    return damagedAbort == null
        ? null
        : "%s misstates the transaction that was aborted at offset %d"
            .formatted(
                files.getAbortIndex(damagedAbort.baseOffset()).getFileName(),
                damagedAbort.markerOffset());
  }

  /** Returns whether the damage is repaired or removed, so that a scan must check the rest. */
  boolean hasDamageEnded(long startOffset) {
    if (damagedAbort == null || System.nanoTime() - recheckNanos < 0) {
      return false;
    }
    recheckNanos = System.nanoTime() + RECHECK_INTERVAL.toNanos();
    try (IndexReader index = new IndexReader(true)) {
      return baseOffset < startOffset || findEntryEnd(index, damagedAbort) >= 0;
    } catch (IOException _) {
      return true; // The scan reports the cause, if it persists.
    }
  }

  private void enterIndex(long newBaseOffset) {
    List<SegmentChecksum> ranges = listChecksums();
    passedRanges.clear();
    passedRanges.addAll(ranges);
    baseOffset = newBaseOffset;
    position = 0;
    checksumPosition = 0;
    checksum.reset();
  }

  private boolean passEntries(Abort abort, boolean readsDisk) throws IOException {
    IndexReader index = reader == null ? new IndexReader(readsDisk) : reader;
    reader = index;
    long endPosition = findEntryEnd(index, abort);
    for (ByteBuffer bytes;
        position < endPosition && (bytes = index.readEntry(position)) != null;
        position += Entry.SIZE) {
      checksum.update(bytes);
    }
    return position == endPosition;
  }

  /** Returns the position after the entry of {@code abort}, or -1 if a broker would miss it. */
  private long findEntryEnd(IndexReader index, Abort abort) throws IOException {
    long openOffset = Math.min(abort.firstOffset(), abort.otherFirstOffset());
    ByteBuffer bytes;
    for (long start = position; (bytes = index.readEntry(start)) != null; start += Entry.SIZE) {
      Entry entry = Entry.parseEntry(bytes);
      if (entry.markerOffset() >= abort.markerOffset() || !entry.isReadableBefore(openOffset)) {
        return entry.matchesAbort(abort) ? start + Entry.SIZE : -1;
      }
    }
    return -1;
  }

  /** The entries that the present index had when it was opened. A broker creates it lazily. */
  private final class IndexReader implements AutoCloseable {
    private final List<SegmentReader> readers = new ArrayList<>();
    private long size;

    IndexReader(boolean readsDisk) throws IOException {
      Path file = files.getAbortIndex(baseOffset);
      try {
        long fileSize = Files.size(file);
        readers.add(SegmentReader.openCache(file, fileSize));
        if (readsDisk) {
          readers.add(SegmentReader.openDisk(file, fileSize, storage.disk()));
        }
        size = fileSize;
      } catch (NoSuchFileException _) {
        size = 0;
      } catch (IOException e) {
        close();
        throw e;
      }
    }

    /** Returns null at the end, and if the page cache and the disk differ. */
    @Nullable ByteBuffer readEntry(long start) throws IOException {
      if (start + Entry.SIZE > size) {
        return null;
      }
      ByteBuffer bytes = readers.getFirst().readBytes(start, Entry.SIZE);
      return bytes.equals(readers.getLast().readBytes(start, Entry.SIZE)) ? bytes : null;
    }

    @Override
    public void close() throws IOException {
      for (SegmentReader opened : readers) {
        opened.close();
      }
    }
  }
}
