package dev.catchup.connector.postgresql.scan;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.catchup.connector.postgresql.table.Relations;

/**
 * The tuple IDs of one relation that a pass has not read. An ID is its block number, followed by 16
 * bits for its offset in the block.
 */
final class UnreadTuples {
  private static final int OFFSET_BIT_COUNT = 16;

  /** A sequential scan leaves a smaller range unread between two steps, by reading ahead. */
  private static final long MIN_SEQUENTIAL_BLOCK_COUNT = 128;

  /** Bounds the work if other scans keep moving the point at which sequential scans start. */
  private static final int MAX_LAP_COUNT = 3;

  private final Relations.Leaf leaf;
  private final long blockCount;
  private final long blockByteCount;
  private final boolean usesRingBuffer;
  private final RangeSet<Long> ranges = TreeRangeSet.create();
  private long traversedBlockCount;

  /**
   * Starts with every tuple of {@code blockCount} blocks.
   *
   * @param byteCount includes TOAST data
   * @param usesRingBuffer whether the relation is large enough for that in a sequential scan
   */
  UnreadTuples(Relations.Leaf leaf, long blockCount, long byteCount, boolean usesRingBuffer) {
    this.leaf = leaf;
    this.blockCount = blockCount;
    this.usesRingBuffer = usesRingBuffer;
    blockByteCount = Math.max(1, byteCount / blockCount);
    ranges.add(Range.closedOpen(0L, blockCount << OFFSET_BIT_COUNT));
  }

  /** Parses the text form, such as {@code (7,12)}. */
  static long parseTupleId(String text) {
    int commaIndex = text.indexOf(',');
    return Long.parseLong(text, 1, commaIndex, 10) << OFFSET_BIT_COUNT
        | Long.parseLong(text, commaIndex + 1, text.length() - 1, 10);
  }

  static String formatTupleId(long tupleId) {
    return "(" + (tupleId >> OFFSET_BIT_COUNT) + "," + (tupleId - getBlockStart(tupleId)) + ")";
  }

  static long getBlockStart(long tupleId) {
    return tupleId >> OFFSET_BIT_COUNT << OFFSET_BIT_COUNT;
  }

  Relations.Leaf getLeaf() {
    return leaf;
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  long countUnreadBytes() {
    return blockByteCount
        * ranges.asRanges().stream()
            .mapToLong(range -> countBlocks(range.lowerEndpoint(), range.upperEndpoint()))
            .sum();
  }

  boolean containsTuple(long tupleId) {
    return ranges.contains(tupleId);
  }

  boolean needsSequentialScan() {
    return usesRingBuffer
        && traversedBlockCount < MAX_LAP_COUNT * blockCount
        && ranges.asRanges().stream()
            .anyMatch(
                range ->
                    countBlocks(range.lowerEndpoint(), range.upperEndpoint())
                        > MIN_SEQUENTIAL_BLOCK_COUNT);
  }

  /** Returns the first unread tuples: about {@code maxByteCount} bytes, and at least one block. */
  Range<Long> peekRange(long maxByteCount) {
    Range<Long> first = ranges.asRanges().iterator().next();
    long length = Math.clamp(maxByteCount / blockByteCount, 1, blockCount) << OFFSET_BIT_COUNT;
    return Range.closedOpen(
        first.lowerEndpoint(),
        Math.min(first.upperEndpoint(), getBlockStart(first.lowerEndpoint()) + length));
  }

  /** Marks the tuples from {@code start} and before {@code end} as read, and returns their size. */
  long removeRange(long start, long end) {
    ranges.remove(Range.closedOpen(start, end));
    long readBlockCount = countBlocks(start, Math.min(end, blockCount << OFFSET_BIT_COUNT));
    traversedBlockCount += readBlockCount;
    return readBlockCount * blockByteCount;
  }

  private static long countBlocks(long start, long end) {
    return Math.max(1, (end - start) >> OFFSET_BIT_COUNT);
  }
}
