package dev.catchup.config;

import java.util.AbstractSet;
import java.util.BitSet;
import java.util.Iterator;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** An immutable set of shard numbers that iterates in ascending order. */
public final class ShardSet extends AbstractSet<Integer> {
  private final BitSet shards;

  private ShardSet(BitSet shards) {
    this.shards = shards;
  }

  /** Returns the shards from 0 to {@code shardCount - 1}. */
  public static ShardSet ofCount(int shardCount) {
    BitSet shards = new BitSet(shardCount);
    shards.set(0, shardCount);
    return new ShardSet(shards);
  }

  public static ShardSet of(int... shards) {
    BitSet bits = new BitSet();
    IntStream.of(shards).forEach(bits::set);
    return new ShardSet(bits);
  }

  public static ShardSet copyOf(BitSet shards) {
    return new ShardSet((BitSet) shards.clone());
  }

  public boolean containsShard(int shard) {
    return shard >= 0 && shards.get(shard);
  }

  public IntStream streamShards() {
    return shards.stream();
  }

  public ShardSet intersect(ShardSet other) {
    BitSet result = (BitSet) shards.clone();
    result.and(other.shards);
    return new ShardSet(result);
  }

  public ShardSet subtract(ShardSet other) {
    BitSet result = (BitSet) shards.clone();
    result.andNot(other.shards);
    return new ShardSet(result);
  }

  @Override
  public boolean contains(Object element) {
    return element instanceof Integer shard && containsShard(shard);
  }

  @Override
  public Iterator<Integer> iterator() {
    return shards.stream().iterator();
  }

  @Override
  public int size() {
    return shards.cardinality();
  }

  /** Returns the notation of the configuration file, such as {@code 0-499,700}. */
  @Override
  public String toString() {
    StringJoiner ranges = new StringJoiner(",");
    int first = shards.nextSetBit(0);
    while (first >= 0) {
      int last = shards.nextClearBit(first) - 1;
      ranges.add(first == last ? Integer.toString(first) : first + "-" + last);
      first = shards.nextSetBit(last + 1);
    }
    return ranges.toString();
  }
}
