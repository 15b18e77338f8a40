package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.common.events.MonotonicClock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Upper bounds of commit times, from the producer's acknowledgements. Thread-safe. */
public final class AckTimes {
  /** Acknowledgements are rounded up to this resolution, which bounds the memory per shard. */
  private static final long RESOLUTION_NANOS = 50_000_000;

  private final ShardAcks[] shards;

  /** All entries through {@code position} were committed by {@code time}. */
  public record Ack(long position, long time) {}

  public AckTimes(int shardCount) {
    shards = new ShardAcks[shardCount];
    Arrays.setAll(shards, _ -> new ShardAcks());
  }

  /** Records that all entries of {@code shard} through {@code position} are committed by now. */
  void recordAck(int shard, long position) {
    shards[shard].addAck(position, MonotonicClock.getNanos());
  }

  public List<Ack> listAcks(int shard) {
    return shards[shard].listAcks();
  }

  /** Fills a shard that has no acknowledgement with a result of {@link #listAcks}. */
  public void restoreAcks(int shard, List<Ack> acks) {
    acks.forEach(ack -> shards[shard].addAck(ack.position(), ack.time() - RESOLUTION_NANOS));
  }

  /** Returns the highest acknowledged position of each shard, or -1. */
  public long[] listHeads() {
    return Arrays.stream(shards).mapToLong(ShardAcks::getHead).toArray();
  }

  long findAckTime(int shard, long position) {
    return shards[shard].findAckTime(position);
  }

  private static final class ShardAcks {
    private final LongArrayList positions = new LongArrayList();
    private final LongArrayList times = new LongArrayList();

    synchronized void addAck(long position, long time) {
      if (!positions.isEmpty() && position <= positions.topLong()) {
        return;
      }
      if (!times.isEmpty() && time <= times.topLong()) {
        positions.set(positions.size() - 1, position);
      } else {
        positions.add(position);
        times.add(time + RESOLUTION_NANOS);
      }
    }

    synchronized List<Ack> listAcks() {
      return IntStream.range(0, positions.size())
          .mapToObj(index -> new Ack(positions.getLong(index), times.getLong(index)))
          .toList();
    }

    synchronized long getHead() {
      return positions.isEmpty() ? -1 : positions.topLong();
    }

    synchronized long findAckTime(long position) {
      int index = SortedSearch.findFirst(positions.size(), i -> positions.getLong(i) >= position);
      return index < times.size() ? times.getLong(index) : Limits.NEVER;
    }
  }
}
