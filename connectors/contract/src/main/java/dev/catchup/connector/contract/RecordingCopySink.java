package dev.catchup.connector.contract;

import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Folds what a reader delivers, through any pair of row methods, into the state of each shard. */
public final class RecordingCopySink implements CopySink {
  /** A row that a shard holds. */
  public record Row(KeyId key, long position, long rowHash) {}

  private static final class ShardState {
    /** By record key or row ID. Only {@code addRow} stores several rows under one ID. */
    final Map<KeyId, List<Row>> rowsById = new HashMap<>();

    long watermark = Positions.NONE;
    boolean hasUnreadReplica;
  }

  private final Map<Integer, ShardState> shards = new HashMap<>();
  private long rowCallCount;
  private long resetCount;
  private @Nullable IntConsumer unavailableShardConsumer;

  /** Without a consumer, an unavailable or misconfigured shard fails the whole read. */
  public void setUnavailableShardConsumer(IntConsumer consumer) {
    unavailableShardConsumer = consumer;
  }

  /** Returns the rows of {@code shard} in no particular order, including duplicates. */
  public List<Row> getRows(int shard) {
    ShardState state = shards.getOrDefault(shard, new ShardState());
    return state.rowsById.values().stream().flatMap(List::stream).toList();
  }

  /** Returns {@link Positions#NONE} if no watermark was set since the last reset. */
  @Override
  public long getWatermark(int shard) {
    return shards.getOrDefault(shard, new ShardState()).watermark;
  }

  public boolean hasUnreadReplica(int shard) {
    return shards.getOrDefault(shard, new ShardState()).hasUnreadReplica;
  }

  /** Returns every shard that any call has named. */
  public Set<Integer> getShards() {
    return Set.copyOf(shards.keySet());
  }

  /** Returns the number of calls of the six row methods. */
  public long getRowCallCount() {
    return rowCallCount;
  }

  /** Returns the number of calls of {@link #resetShard}. */
  public long getResetCount() {
    return resetCount;
  }

  @Override
  public void resetShard(int shard) {
    resetCount++;
    shards.put(shard, new ShardState());
  }

  @Override
  public void setWatermark(int shard, long position) {
    getShardState(shard).watermark = position;
  }

  @Override
  public void markUnavailable(int shard, String detail) throws IOException {
    if (unavailableShardConsumer == null) {
      CopySink.super.markUnavailable(shard, detail);
    } else {
      unavailableShardConsumer.accept(shard);
    }
  }

  @Override
  public void markMisconfigured(int shard, String detail) throws IOException {
    if (unavailableShardConsumer == null) {
      CopySink.super.markMisconfigured(shard, detail);
    } else {
      unavailableShardConsumer.accept(shard);
    }
  }

  @Override
  public void setUnreadReplica(int shard, boolean hasUnreadReplica) {
    getShardState(shard).hasUnreadReplica = hasUnreadReplica;
  }

  @Override
  public void markStorageDamaged(int shard, String detail) {
    if (unavailableShardConsumer != null) {
      unavailableShardConsumer.accept(shard);
    }
  }

  @Override
  public void putRecord(int shard, KeyId key, long position, long rowHash) {
    putRow(shard, key, key, position, rowHash);
  }

  @Override
  public void deleteRecord(int shard, KeyId key) {
    deleteRow(shard, key);
  }

  @Override
  public void putRow(int shard, KeyId rowId, KeyId key, long position, long rowHash) {
    List<Row> rows = beginRowCall(shard, rowId);
    rows.clear();
    rows.add(new Row(key, position, rowHash));
  }

  @Override
  public void deleteRow(int shard, KeyId rowId) {
    beginRowCall(shard, rowId).clear();
  }

  @Override
  public void addRow(int shard, KeyId key, long position, long rowHash) {
    beginRowCall(shard, key).add(new Row(key, position, rowHash));
  }

  /** Removes the oldest row that matches; rows with equal hashes may differ in position. */
  @Override
  public void removeRow(int shard, KeyId key, long rowHash) {
    List<Row> rows = beginRowCall(shard, key);
    rows.stream().filter(row -> row.rowHash() == rowHash).findFirst().ifPresent(rows::remove);
  }

  private List<Row> beginRowCall(int shard, KeyId id) {
    rowCallCount++;
    return getShardState(shard).rowsById.computeIfAbsent(id, _ -> new ArrayList<>(1));
  }

  private ShardState getShardState(int shard) {
    ShardState state = shards.get(shard);
    if (state == null) {
      throw new AssertionError("resetShard must precede every other call: shard=" + shard);
    }
    return state;
  }
}
