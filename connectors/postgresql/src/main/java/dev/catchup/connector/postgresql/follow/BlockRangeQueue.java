package dev.catchup.connector.postgresql.follow;

import dev.catchup.connector.postgresql.table.TableSchema;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The unread blocks of a table or of its partitions. Only a write or a rewrite of the file moves a
 * row, so a pass over the blocks finds every other row exactly once, in any number of transactions.
 */
public final class BlockRangeQueue {
  /** Blocks of a table or partition; {@code blockByteCount} includes TOAST data. */
  public record BlockRange(
      String relation, long fileNode, long start, long end, long blockByteCount) {
    /** The planner may scan the whole relation unless {@code enable_seqscan} is off. */
    String formatFromClause() {
      return "ONLY " + relation + " WHERE ctid >= '(" + start + ",0)' AND ctid < '(" + end + ",0)'";
    }

    long countBytes() {
      return (end - start) * blockByteCount;
    }

    private BlockRange selectBlocks(long newStart, long newEnd) {
      return new BlockRange(relation, fileNode, newStart, newEnd, blockByteCount);
    }
  }

  private static final String RELATION_QUERY =
      """
      SELECT oid::regclass::text, pg_relation_size(oid) / current_setting('block_size')::int,
        pg_table_size(oid), relfilenode
      FROM pg_class WHERE
      """
          + TableSchema.LEAF_CONDITION;

  private final Deque<BlockRange> ranges = new ArrayDeque<>();

  /** Replaces the content with every block that exists now, and returns their size in bytes. */
  public long listBlocks(Connection connection, TableSchema schema) throws SQLException {
    ranges.clear();
    long totalByteCount = 0;
    try (PreparedStatement statement = connection.prepareStatement(RELATION_QUERY)) {
      statement.setLong(1, schema.oid());
      statement.setLong(2, schema.oid());
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        long blockCount = result.getLong(2);
        long byteCount = result.getLong(3);
        if (blockCount > 0) {
          long blockByteCount = Math.max(1, byteCount / blockCount);
          ranges.add(
              new BlockRange(
                  result.getString(1), result.getLong(4), 0, blockCount, blockByteCount));
          totalByteCount += byteCount;
        }
      }
    }
    return totalByteCount;
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns the next blocks: about {@code maxByteCount} bytes, and at least one block. */
  public BlockRange peekRange(long maxByteCount) {
    BlockRange first = ranges.getFirst();
    long blockCount =
        Math.clamp(maxByteCount / first.blockByteCount(), 1, first.end() - first.start());
    return first.selectBlocks(first.start(), first.start() + blockCount);
  }

  /** Removes the result of the last {@link #peekRange}. */
  public void removeRange(BlockRange range) {
    BlockRange first = ranges.removeFirst();
    if (range.end() < first.end()) {
      ranges.addFirst(first.selectBlocks(range.end(), first.end()));
    }
  }
}
