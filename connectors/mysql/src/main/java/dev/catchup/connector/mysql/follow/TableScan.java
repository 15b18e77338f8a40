package dev.catchup.connector.mysql.follow;

import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.PageReader;
import dev.catchup.connector.mysql.table.Row;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.spi.verify.KeySubset;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a table, merged with the binlog. A key that the binlog has changed during the pass
 * keeps that version, since a page may precede a commit that is not visible yet. Every later change
 * follows as a whole row. So the result is exact once the binlog has been read to an end that was
 * requested after the last page.
 */
final class TableScan {
  /** Adds nothing to the checksum. */
  private static final long DELETED = 0;

  private static final int MAX_DELETED_KEY_COUNT = 1 << 16;

  final PageReader pages;
  final long startNanos = System.nanoTime();
  final long startTimeMillis = System.currentTimeMillis();
  private final Long2LongOpenHashMap documentHashesByKey = new Long2LongOpenHashMap();
  private final LongArrayList deletedKeys = new LongArrayList();
  private long requiredPosition;

  /** {@code changePosition} is that of the table's last change before this pass. */
  TableScan(TableSchema schema, @Nullable KeySubset subset, long changePosition) {
    pages = new PageReader(schema, subset);
    requiredPosition = changePosition;
  }

  /** Returns the position of the last change that only a page can show. */
  long getRequiredPosition() {
    return requiredPosition;
  }

  /** Passes on the rows that the binlog has not changed, and returns the page's size. */
  long readPage(Session session, Consumer<Row> consumer) throws IOException {
    return pages.readPage(
        session,
        row -> {
          long keyHash = row.hashKey();
          if (!documentHashesByKey.containsKey(keyHash)) {
            consumer.accept(row);
            documentHashesByKey.put(keyHash, row.hashDocument());
          }
        });
  }

  void putRow(Row row) {
    documentHashesByKey.put(row.hashKey(), row.hashDocument());
  }

  void deleteRow(Row row, long position) {
    long keyHash = row.hashKey();
    documentHashesByKey.put(keyHash, DELETED);
    deletedKeys.add(keyHash);
    // A queue table would otherwise grow the map for as long as the pass lasts.
    if (deletedKeys.size() >= MAX_DELETED_KEY_COUNT) {
      deletedKeys.forEach((long key) -> documentHashesByKey.remove(key, DELETED));
      deletedKeys.clear();
      requiredPosition = position;
    }
  }

  long computeChecksum() {
    return documentHashesByKey.values().longStream().sum();
  }
}
