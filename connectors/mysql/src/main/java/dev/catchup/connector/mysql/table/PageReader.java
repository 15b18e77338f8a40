package dev.catchup.connector.mysql.table;

import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.support.key.KeyLookupScan;
import dev.catchup.spi.verify.KeySubset;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a table in the order of its primary key, with one short query for each page. */
public final class PageReader {
  private static final long PAGE_BYTE_COUNT = 256 << 10;
  private static final int MAX_ROW_COUNT = 2048;

  /** What InnoDB reads for a row, besides its values. */
  private static final int ROW_OVERHEAD_BYTE_COUNT = 20;

  private final TableSchema schema;
  private byte[] @Nullable [] lastResult = new byte[0][];
  private @Nullable List<String> unreadKeys;
  private int pageRowCount = 4;
  private long rowCount;
  private long byteCount;
  private boolean isAtEnd;

  /** {@code subset} is null for all rows. */
  public PageReader(TableSchema schema, @Nullable KeySubset subset) {
    this.schema = schema;
    unreadKeys = subset == null ? null : subset.listKeys();
  }

  /** Returns the page's size in bytes. After a failure, the next page follows the last row. */
  public long readPage(Session session, Consumer<Row> consumer) throws IOException {
    if (unreadKeys != null) {
      return readKeys(session, unreadKeys, consumer);
    }
    long startRowCount = rowCount;
    long startByteCount = byteCount;
    session.streamRows(
        schema.formatPageQuery(lastResult, pageRowCount),
        results -> {
          consumer.accept(schema.parseResult(results));
          lastResult = results;
          rowCount++;
          byteCount += ROW_OVERHEAD_BYTE_COUNT;
          for (byte[] result : results) {
            byteCount += result == null ? 0 : result.length;
          }
        });
    isAtEnd = rowCount - startRowCount < pageRowCount;
    long pageByteCount = byteCount - startByteCount;
    pageRowCount =
        Math.clamp(
            pageRowCount * PAGE_BYTE_COUNT / Math.max(1, pageByteCount),
            1,
            Math.min(MAX_ROW_COUNT, 8 * pageRowCount));
    return pageByteCount;
  }

  public boolean isAtEnd() {
    return isAtEnd;
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  private long readKeys(Session session, List<String> keys, Consumer<Row> consumer)
      throws IOException {
    int keyCount = Math.min(keys.size(), KeyLookupScan.BATCH_SIZE);
    schema.readRows(session, Set.copyOf(keys.subList(0, keyCount))).forEach(consumer);
    unreadKeys = keys.subList(keyCount, keys.size());
    isAtEnd = unreadKeys.isEmpty();
    long pageByteCount = (long) keyCount * KeyLookupScan.LOOKUP_BYTE_COUNT;
    rowCount += keyCount;
    byteCount += pageByteCount;
    return pageByteCount;
  }
}
