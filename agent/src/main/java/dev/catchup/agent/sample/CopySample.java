package dev.catchup.agent.sample;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.catchup.agent.copy.StoredWatermarkCheck;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows that one shard of a copy stores for the sampled keys. */
final class CopySample implements CopySink {
  /** A stored row; {@code rowId} is null if the store gives it none. */
  record Row(@Nullable KeyId rowId, long position, long hash) {}

  private final Set<KeyId> sampledKeys;
  private final ListMultimap<KeyId, Row> rowsByKey = ArrayListMultimap.create();
  private final Map<KeyId, KeyId> keysByRowId = new HashMap<>();
  private long watermark = Positions.NONE;
  private boolean hasRows;
  private @Nullable String failure;

  CopySample(Set<KeyId> sampledKeys) {
    this.sampledKeys = sampledKeys;
  }

  /** Returns why this read proves nothing about the shard, or null. */
  @Nullable String readChanges(CopyReader reader) throws IOException {
    failure = null;
    reader.readChanges(this);
    return failure;
  }

  List<Row> listRows(KeyId key) {
    return rowsByKey.get(key);
  }

  List<Long> listSortedHashes(KeyId key) {
    return listRows(key).stream().map(Row::hash).sorted().toList();
  }

  /** Returns whether the shard has had a row of any key. */
  boolean hasRows() {
    return hasRows;
  }

  boolean hasWatermark() {
    return watermark != Positions.NONE;
  }

  long getWatermark() {
    return watermark;
  }

  @Override
  public void resetShard(int shard) {
    rowsByKey.clear();
    keysByRowId.clear();
    watermark = Positions.NONE;
    hasRows = false;
  }

  @Override
  public void setWatermark(int shard, long position) {
    watermark = position;
  }

  @Override
  public void markRowsUnselected(int shard, String detail) {
    failure = detail;
  }

  @Override
  public void markWatermarkAbsent(int shard, String key) {
    if (hasRows) {
      failure = StoredWatermarkCheck.describeAbsence(key);
    }
  }

  @Override
  public void markUnavailable(int shard, String detail) {
    failure = detail;
  }

  @Override
  public void putRecord(int shard, KeyId key, long position, long rowHash) {
    deleteRecord(shard, key);
    addRow(shard, key, position, rowHash);
  }

  @Override
  public void deleteRecord(int shard, KeyId key) {
    rowsByKey.removeAll(key);
  }

  @Override
  public void putRow(int shard, KeyId rowId, KeyId key, long position, long rowHash) {
    deleteRow(shard, rowId);
    hasRows = true;
    if (sampledKeys.contains(key)) {
      keysByRowId.put(rowId, key);
      rowsByKey.put(key, new Row(rowId, position, rowHash));
    }
  }

  @Override
  public void deleteRow(int shard, KeyId rowId) {
    KeyId key = keysByRowId.remove(rowId);
    if (key != null) {
      rowsByKey.get(key).removeIf(row -> rowId.equals(row.rowId()));
    }
  }

  @Override
  public void addRow(int shard, KeyId key, long position, long rowHash) {
    hasRows = true;
    if (sampledKeys.contains(key)) {
      rowsByKey.put(key, new Row(null, position, rowHash));
    }
  }

  @Override
  public void removeRow(int shard, KeyId key, long rowHash) {
    List<Row> rows = rowsByKey.get(key);
    rows.stream().filter(row -> row.hash() == rowHash).findFirst().ifPresent(rows::remove);
  }
}
