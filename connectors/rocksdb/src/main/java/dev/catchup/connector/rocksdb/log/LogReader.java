package dev.catchup.connector.rocksdb.log;

import com.github.luben.zstd.ZstdInputStream;
import dev.catchup.connector.rocksdb.key.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a file in RocksDB's log format (db/log_format.h) while it is being written.
 *
 * <p>A record consists of checksummed fragments, none of which crosses a 32 KiB block. An
 * incomplete record at the end is returned by a later call; a damaged one is skipped and counted.
 */
public final class LogReader {
  private static final int BLOCK_SIZE = 32 * 1024;
  private static final int HEADER_SIZE = 7;
  private static final int RECYCLABLE_HEADER_SIZE = 11;
  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;
  private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;
  private static final long DIGEST_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int NO_PARTIAL_RECORD = -1;
  private static final long NO_OFFSET = -1;

  private static final int FULL = 1;
  private static final int FIRST = 2;
  private static final int MIDDLE = 3;
  private static final int LAST = 4;
  private static final int RECYCLABLE_FULL = 5;
  private static final int RECYCLABLE_LAST = 8;
  private static final int SET_COMPRESSION = 9;
  private static final int RECYCLABLE_TIMESTAMP_SIZE = 11;
  private static final int RECYCLABLE_PREDECESSOR_INFO = 131;
  private static final int IGNORABLE_TYPE_MASK = 0x80;

  private final LogFile file;
  private final byte[] array = new byte[8 * BLOCK_SIZE];
  private final ByteBuffer buffer = ByteBuffer.wrap(array).order(ByteOrder.LITTLE_ENDIAN);
  private final CRC32C checksum = new CRC32C();
  private byte[] partialRecord = {};
  private int partialLength = NO_PARTIAL_RECORD;
  private long bufferOffset;
  private long offset;
  private long digest;
  private long recordEndOffset;
  private long recordEndDigest;
  private long damagedFragmentCount;
  private boolean hasDamageAfterRecord;
  private boolean hasInvalidEnd;
  private boolean isRecyclable;
  private boolean isCompressed;

  /** Where the payload of the current fragment lies in {@link #array}. */
  private int payloadIndex;

  private int payloadLength;

  public LogReader(LogFile file) {
    this.file = file;
  }

  /** Returns the next record, valid until the next call, or null if none is complete yet. */
  public @Nullable Bytes readRecord() throws IOException {
    for (int type = readFragment(); type != 0; type = readFragment()) {
      Bytes record = assembleRecord(type);
      if (record != null) {
        recordEndOffset = offset;
        recordEndDigest = digest;
        hasDamageAfterRecord = false;
        return isCompressed ? decompressRecord(record) : record;
      }
    }
    hasInvalidEnd = partialLength != NO_PARTIAL_RECORD || hasBytesOfPresentUse();
    // In a recycled file, the buffered bytes after the end are about to be overwritten.
    buffer.clear();
    return null;
  }

  /** Skips records, and returns whether the file is as it was when {@code position} was taken. */
  public boolean skipTo(LogPosition position) throws IOException {
    while (recordEndOffset < position.offset()) {
      if (readRecord() == null) {
        return false;
      }
    }
    return getPosition().equals(position);
  }

  LogPosition getPosition() {
    return new LogPosition(file.number(), recordEndOffset, recordEndDigest);
  }

  long getDamagedFragmentCount() {
    return damagedFragmentCount;
  }

  /** Returns whether a whole fragment after the last record has failed its checksum. */
  boolean hasDamageAfterRecord() {
    return hasDamageAfterRecord;
  }

  /**
   * Follows a {@link #readRecord} without a result, and returns whether the file goes on with a
   * record that is either unfinished or damaged.
   */
  boolean hasInvalidEnd() {
    return hasInvalidEnd;
  }

  boolean isTruncated() throws IOException {
    return file.channel().size() < recordEndOffset;
  }

  private @Nullable Bytes assembleRecord(int type) throws IOException {
    switch (type >= RECYCLABLE_FULL && type <= RECYCLABLE_LAST ? type - LAST : type) {
      case FULL -> {
        partialLength = NO_PARTIAL_RECORD;
        return new Bytes(array, payloadIndex, payloadLength);
      }
      case FIRST -> {
        partialLength = 0;
        appendPayload();
      }
      case MIDDLE -> appendPayload();
      case LAST -> {
        appendPayload();
        int length = partialLength;
        partialLength = NO_PARTIAL_RECORD;
        return length == NO_PARTIAL_RECORD ? null : new Bytes(partialRecord, 0, length);
      }
      case SET_COMPRESSION -> isCompressed = true;
      default -> {
        if ((type & IGNORABLE_TYPE_MASK) == 0) {
          throw new IOException(file.path() + " has a record of unsupported type " + type);
        }
      }
    }
    return null;
  }

  private void appendPayload() {
    if (partialLength == NO_PARTIAL_RECORD) {
      return;
    }
    int length = Math.addExact(partialLength, payloadLength);
    if (partialRecord.length < length) {
      partialRecord = Arrays.copyOf(partialRecord, Math.max(length, 2 * partialRecord.length));
    }
    System.arraycopy(array, payloadIndex, partialRecord, partialLength, payloadLength);
    partialLength = length;
  }

  /** Advances over the next valid fragment and returns its type, or 0 at the end of the log. */
  private int readFragment() throws IOException {
    long laterOffset = NO_OFFSET;
    while (true) {
      int blockRemaining = BLOCK_SIZE - (int) (offset % BLOCK_SIZE);
      if (blockRemaining < (isRecyclable ? RECYCLABLE_HEADER_SIZE : HEADER_SIZE)) {
        offset += blockRemaining;
        continue;
      }
      if (!fillBuffer(HEADER_SIZE)) {
        return 0;
      }
      int size = getSize(getBufferIndex());
      boolean isIncomplete = size <= blockRemaining && !fillBuffer(size);
      // That read may have replaced the header, if the writer is overwriting a recycled file.
      int index = getBufferIndex();
      int type = getType(index);
      if (hasValidFragment(index)) {
        return acceptFragment(type, getSize(index), getLength(index)) ? type : 0;
      }
      boolean isPreallocated = type == 0 && getLength(index) == 0;
      if (!isRecyclable && !isPreallocated) {
        if (isIncomplete) {
          return 0;
        }
        skipDamage(offset + Math.min(size, blockRemaining));
      } else if (laterOffset > offset) {
        skipDamage(laterOffset);
      } else {
        // Zeros, or the bytes of the file's previous use, are the end unless a fragment follows.
        laterOffset = findLaterFragment();
        if (laterOffset == NO_OFFSET) {
          return 0;
        }
        // The writer may have completed this fragment during that read.
        buffer.clear();
      }
    }
  }

  private boolean hasBytesOfPresentUse() throws IOException {
    return isRecyclable
        ? fillBuffer(RECYCLABLE_HEADER_SIZE)
            && buffer.getInt(getBufferIndex() + HEADER_SIZE) == (int) file.number()
        : offset < bufferOffset + buffer.position();
  }

  private void skipDamage(long endOffset) {
    damagedFragmentCount++;
    hasDamageAfterRecord = true;
    partialLength = NO_PARTIAL_RECORD;
    offset = endOffset;
  }

  /** Searches two blocks for a fragment of the file's present use. */
  private long findLaterFragment() throws IOException {
    var _ = fillBuffer(2 * BLOCK_SIZE);
    int endIndex = Math.min(buffer.position(), getBufferIndex() + 2 * BLOCK_SIZE);
    for (int index = getBufferIndex() + 1; index + RECYCLABLE_HEADER_SIZE <= endIndex; index++) {
      int type = getType(index);
      boolean isCandidate =
          isRecyclable
              ? hasRecyclableHeader(type)
                  && buffer.getInt(index + HEADER_SIZE) == (int) file.number()
              : type >= FULL && type <= LAST;
      if (isCandidate && hasValidFragment(index)) {
        return bufferOffset + index;
      }
    }
    return NO_OFFSET;
  }

  /** Returns false for a fragment that remains from the previous use of a recycled file. */
  private boolean acceptFragment(int type, int size, int length) {
    int index = getBufferIndex();
    if (hasRecyclableHeader(type)) {
      isRecyclable = true;
      if (buffer.getInt(index + HEADER_SIZE) != (int) file.number()) {
        return false;
      }
    }
    payloadIndex = index + size - length;
    payloadLength = length;
    digest = (digest + buffer.getInt(index)) * DIGEST_MULTIPLIER;
    offset += size;
    return true;
  }

  private int getType(int index) {
    return array[index + TYPE_OFFSET] & 0xff;
  }

  private int getLength(int index) {
    return Short.toUnsignedInt(buffer.getShort(index + LENGTH_OFFSET));
  }

  private int getSize(int index) {
    return getLength(index)
        + (hasRecyclableHeader(getType(index)) ? RECYCLABLE_HEADER_SIZE : HEADER_SIZE);
  }

  private boolean hasValidFragment(int index) {
    int size = getSize(index);
    if (index + size > buffer.position()
        || (bufferOffset + index) % BLOCK_SIZE + size > BLOCK_SIZE) {
      return false;
    }
    checksum.reset();
    checksum.update(array, index + TYPE_OFFSET, size - TYPE_OFFSET);
    int masked = Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK_DELTA;
    return masked == buffer.getInt(index);
  }

  /** Returns whether the file has {@code byteCount} bytes at {@link #offset}, and buffers them. */
  private boolean fillBuffer(int byteCount) throws IOException {
    if (offset + byteCount > bufferOffset + buffer.position()) {
      bufferOffset = offset;
      file.channel().read(buffer.clear(), offset);
    }
    return offset + byteCount <= bufferOffset + buffer.position();
  }

  private int getBufferIndex() {
    return (int) (offset - bufferOffset);
  }

  private static boolean hasRecyclableHeader(int type) {
    return (type >= RECYCLABLE_FULL && type <= RECYCLABLE_LAST)
        || type == RECYCLABLE_TIMESTAMP_SIZE
        || type == RECYCLABLE_PREDECESSOR_INFO;
  }

  /** Zstandard is the only WAL compression, and each record ends its frame. */
  private static Bytes decompressRecord(Bytes record) throws IOException {
    try (InputStream input =
        new ZstdInputStream(
            new ByteArrayInputStream(record.array(), record.offset(), record.length()))) {
      return Bytes.wrap(input.readAllBytes());
    }
  }
}
