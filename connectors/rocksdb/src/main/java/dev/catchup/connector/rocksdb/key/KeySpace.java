package dev.catchup.connector.rocksdb.key;

import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Maps storage keys to the assigned shards, and shards to their keys. Immutable. */
public final class KeySpace {
  private final KeyLayout rowLayout;
  private final @Nullable KeyLayout watermarkLayout;
  private final BitSet assignedShards = new BitSet();

  /** What follows the shard's prefix in every row key of {@link #getRowRange}. */
  private final byte[] rowKeyStart;

  public KeySpace(
      KeyLayout rowLayout,
      @Nullable KeyLayout watermarkLayout,
      Set<Integer> shards,
      byte[] rowKeyStart)
      throws IOException {
    this.rowKeyStart = rowKeyStart;
    this.rowLayout = rowLayout;
    this.watermarkLayout = watermarkLayout;
    shards.forEach(assignedShards::set);
    if (!rowLayout.hasShard() && assignedShards.length() > 1) {
      throw new ConfigurationMismatchException(
          "key_layout needs {shard} to hold shard " + (assignedShards.length() - 1));
    }
  }

  public BitSet copyShards() {
    return (BitSet) assignedShards.clone();
  }

  /** Returns the assigned shard of a row or watermark key, or {@link KeyLayout#NO_SHARD}. */
  public int findShard(Bytes key) {
    int shard = findWatermarkShard(key);
    if (shard == KeyLayout.NO_SHARD) {
      shard = rowLayout.findShard(key);
    }
    return shard >= 0 && assignedShards.get(shard) ? shard : KeyLayout.NO_SHARD;
  }

  public boolean isWatermarkKey(Bytes key) {
    return findWatermarkShard(key) != KeyLayout.NO_SHARD;
  }

  /** Returns whether {@code key} has the row prefix of any shard, assigned or not. */
  public boolean isRowKey(Bytes key) {
    return rowLayout.findShard(key) != KeyLayout.NO_SHARD && !isWatermarkKey(key);
  }

  /** Returns the bytes that the row keys of all shards start with. */
  public byte[] getLayoutPrefix() {
    return rowLayout.getLeadingLiteral();
  }

  public KeyRange getRowRange(int shard) {
    byte[] prefix = rowLayout.buildPrefix(shard);
    return KeyRange.createForPrefix(
        ByteBuffer.allocate(prefix.length + rowKeyStart.length)
            .put(prefix)
            .put(rowKeyStart)
            .array());
  }

  public Optional<byte[]> findWatermarkKey(int shard) {
    return Optional.ofNullable(watermarkLayout).map(layout -> layout.buildPrefix(shard));
  }

  public BitSet findOverlappingShards(KeyRange range) {
    BitSet shards = new BitSet();
    assignedShards.stream().filter(shard -> overlapsShard(range, shard)).forEach(shards::set);
    return shards;
  }

  public boolean overlapsShard(KeyRange range, int shard) {
    return range.overlapsRange(getRowRange(shard))
        || findWatermarkKey(shard).map(Bytes::wrap).filter(range::containsKey).isPresent();
  }

  private int findWatermarkShard(Bytes key) {
    if (watermarkLayout == null) {
      return KeyLayout.NO_SHARD;
    }
    int shard = watermarkLayout.findShard(key);
    return shard >= 0 && watermarkLayout.getPrefixLength(key) == key.length()
        ? shard
        : KeyLayout.NO_SHARD;
  }
}
