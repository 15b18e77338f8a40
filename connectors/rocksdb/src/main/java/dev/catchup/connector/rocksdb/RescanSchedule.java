package dev.catchup.connector.rocksdb;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Tracks the shards whose delivered state may differ from the store's. */
final class RescanSchedule {
  /** Paced scans pause this many times as long as they ran. */
  private static final int PAUSE_FACTOR = 3;

  private final KeySpace keySpace;

  /** The shards that must be scanned before the current read returns. */
  private final BitSet staleShards;

  /** The shards that probably did not change, in the order in which they are read again. */
  private final SequencedSet<Integer> pacedShards = new LinkedHashSet<>();

  private final BitSet damagedShards = new BitSet();
  private long pauseEndNanos = System.nanoTime();
  private long invalidationCount;

  RescanSchedule(KeySpace keySpace) {
    this.keySpace = keySpace;
    staleShards = keySpace.copyShards();
  }

  /** Requires a scan of every shard, from a snapshot that is opened after this call. */
  void invalidateAll() {
    staleShards.or(keySpace.copyShards());
    invalidationCount++;
  }

  /** Requires a scan of the shards in {@code range}, from a snapshot opened after this call. */
  void invalidateRange(KeyRange range) {
    markStale(range);
    invalidationCount++;
  }

  /** Requires a scan of the shards in {@code range}, from any snapshot and the WAL after it. */
  void markStale(KeyRange range) {
    staleShards.or(keySpace.findOverlappingShards(range));
  }

  void invalidateDamagedShards() {
    staleShards.or(damagedShards);
    invalidationCount++;
  }

  void addPacedRange(KeyRange range) {
    keySpace.findOverlappingShards(range).stream().forEach(pacedShards::add);
  }

  /** Schedules the shards that had read errors, though no file that is now damaged covers them. */
  void addRecoveredShards(List<KeyRange> damagedFileRanges) {
    BitSet recoveredShards = (BitSet) damagedShards.clone();
    damagedFileRanges.forEach(
        range -> recoveredShards.andNot(keySpace.findOverlappingShards(range)));
    recoveredShards.stream().forEach(pacedShards::add);
  }

  void markCurrent(BitSet shards) {
    staleShards.andNot(shards);
  }

  void markScanned(int shard, boolean isDamaged) {
    staleShards.clear(shard);
    damagedShards.set(shard, isDamaged);
  }

  boolean isStale(int shard) {
    return staleShards.get(shard);
  }

  int[] getStaleShards() {
    return staleShards.stream().toArray();
  }

  /** Returns the paced shards, or none during the pause after a paced scan. */
  List<Integer> getDuePacedShards() {
    return System.nanoTime() - pauseEndNanos >= 0 ? List.copyOf(pacedShards) : List.of();
  }

  void removePacedShard(int shard) {
    pacedShards.remove(shard);
  }

  /** Returns {@code shards} to the front of the queue. */
  void restorePacedShards(List<Integer> shards) {
    shards.reversed().forEach(pacedShards::addFirst);
  }

  void pauseAfterScan(long scanNanos) {
    pauseEndNanos = System.nanoTime() + PAUSE_FACTOR * scanNanos;
  }

  long getInvalidationCount() {
    return invalidationCount;
  }

  /** Returns the shards that a restarted reader need not scan. */
  BitSet getCurrentShards() {
    BitSet shards = keySpace.copyShards();
    shards.andNot(staleShards);
    shards.andNot(damagedShards);
    pacedShards.forEach(shards::clear);
    return shards;
  }
}
