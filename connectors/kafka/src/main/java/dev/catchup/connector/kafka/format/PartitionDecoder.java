package dev.catchup.connector.kafka.format;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.connector.kafka.client.RecordFetcher;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Decodes the records of one partition in order, and replaces each TOAST placeholder by the value
 * in the key's latest earlier record that has one. Confined to one thread.
 *
 * <p>A column is indexed from its first placeholder on. The earlier part of the log is indexed
 * backwards, only as far as a lookup needs, and only once.
 */
public final class PartitionDecoder {
  /** The offset of each key's latest record that states the value of one column. */
  private static final class ColumnIndex {
    final Long2LongOpenHashMap offsetsByKeyHash = new Long2LongOpenHashMap();

    /** Every record from this offset on has been indexed. */
    long startOffset;

    ColumnIndex(long startOffset) {
      this.startOffset = startOffset;
      offsetsByKeyHash.defaultReturnValue(NO_OFFSET);
    }

    boolean isFull() {
      return offsetsByKeyHash.size() >= MAX_KEY_COUNT;
    }

    void addRecord(String column, long offset, Change change) {
      // An insert has a placeholder if it changes a row's key; no earlier value is the right one.
      if (change.isInsert || !change.omittedColumns.contains(column)) {
        long keyHash = hashKey(change.key);
        if (!isFull() || offsetsByKeyHash.containsKey(keyHash)) {
          offsetsByKeyHash.mergeLong(keyHash, offset, Math::max);
        }
      }
    }
  }

  private static final long NO_OFFSET = -1;

  /** Limits one index to 128 MiB. Further keys with a placeholder are undecodable. */
  private static final int MAX_KEY_COUNT = 6_000_000;

  private static final int MAX_WINDOW_OFFSET_COUNT = 4096;
  private static final long SEARCH_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private final RecordFormat format;
  private final @Nullable RecordFetcher fetcher;
  private final int partition;
  private final Map<String, ColumnIndex> indexesByColumn = new HashMap<>();
  private int windowOffsetCount = 16;

  /** Without a {@code fetcher}, a record with a placeholder is undecodable. */
  public PartitionDecoder(RecordFormat format, @Nullable RecordFetcher fetcher, int partition) {
    this.format = format;
    this.fetcher = fetcher;
    this.partition = partition;
  }

  /** States that the next record is the one at or after {@code offset}, whatever came before. */
  public void seekToOffset(long offset) {
    if (fetcher != null) {
      fetcher.clearCache();
    }
    indexesByColumn.replaceAll((_, _) -> new ColumnIndex(offset));
  }

  /**
   * Decodes the next record.
   *
   * @throws IOException if a store does not answer, or a search needs more time; a repeated call
   *     with the same record continues that search
   */
  public Change decodeRecord(long offset, byte @Nullable [] key, byte @Nullable [] value)
      throws IOException {
    Change change = format.decodeRecord(key, value);
    Change completed = change.omittedColumns.isEmpty() ? change : completeRow(offset, change);
    indexesByColumn.forEach(
        (column, index) -> {
          if (change.kind == Change.Kind.DELETE) {
            index.offsetsByKeyHash.remove(hashKey(change.key));
          } else {
            index.addRecord(column, offset, change);
          }
        });
    return completed;
  }

  private Change completeRow(long offset, Change change) throws IOException {
    ObjectNode row = parseRow(change);
    if (fetcher == null || change.isInsert || row == null) {
      return change.markIncomplete();
    }
    for (String column : new TreeSet<>(change.omittedColumns)) {
      ColumnIndex index = indexesByColumn.computeIfAbsent(column, _ -> new ColumnIndex(offset));
      long valueOffset = findValueOffset(fetcher, column, index, hashKey(change.key));
      var record =
          valueOffset == NO_OFFSET ? null : fetcher.findCachedRecord(partition, valueOffset);
      Change earlier = record == null ? null : format.decodeRecord(record.key(), record.value());
      ObjectNode earlierRow =
          earlier != null && Arrays.equals(earlier.key, change.key) ? parseRow(earlier) : null;
      JsonNode value = earlierRow == null ? null : earlierRow.get(column);
      if (value == null) {
        return change.markIncomplete();
      }
      row.set(column, value);
    }
    return Change.createChange(change.key, MessageParser.JSON.writeValueAsBytes(row))
        .withSourceLsn(change.sourceLsn)
        .withColumns(change.columns);
  }

  private long findValueOffset(RecordFetcher source, String column, ColumnIndex index, long keyHash)
      throws IOException {
    long deadlineNanos = System.nanoTime() + SEARCH_TIMEOUT_NANOS;
    // An offset below the start is from an unfinished window, which may hold a later one.
    while (index.offsetsByKeyHash.get(keyHash) < index.startOffset) {
      if (index.startOffset == 0 || index.isFull()) {
        return NO_OFFSET;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "searching for the value of a TOAST placeholder in column '%s', now at offset %d"
                .formatted(column, index.startOffset));
      }
      indexPreviousWindow(source, column, index);
    }
    return index.offsetsByKeyHash.get(keyHash);
  }

  private void indexPreviousWindow(RecordFetcher source, String column, ColumnIndex index)
      throws IOException {
    int offsetCount = windowOffsetCount;
    long startOffset = Math.max(0, index.startOffset - offsetCount);
    // A window that fails may have been too large for the time limit of a scan.
    windowOffsetCount = Math.max(1, offsetCount / 4);
    boolean hasEarlierRecords =
        source.scanRecords(
            partition,
            startOffset,
            index.startOffset,
            record -> {
              index.addRecord(
                  column, record.offset(), format.decodeRecord(record.key(), record.value()));
              return true;
            });
    windowOffsetCount = Math.min(MAX_WINDOW_OFFSET_COUNT, offsetCount * 2);
    index.startOffset = hasEarlierRecords ? startOffset : 0;
  }

  private static @Nullable ObjectNode parseRow(Change change) {
    try {
      return MessageParser.JSON.readTree(change.document) instanceof ObjectNode row ? row : null;
    } catch (JacksonException | NumberFormatException _) {
      return null;
    }
  }

  private static long hashKey(byte[] key) {
    return Hashing.xxh3_64().hashBytesToLong(key);
  }
}
