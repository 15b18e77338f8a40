package dev.catchup.agent.copy;

import static dev.catchup.core.digest.Fingerprints.ABSENT;
import static dev.catchup.core.index.KeyTable.NO_SLOT;
import static java.util.Objects.requireNonNull;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.index.KeyTable;
import dev.catchup.spi.KeyId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The records of a store with {@link ShardStorage#UNLABELED}, and the shards that are shown each.
 * Positions are dropped, since a moved record has one of another shard. One thread.
 */
final class PlacedRecords extends IndexingSink {
  private static final int FINGERPRINT = 0;

  /** The only shard plus 1, or 0 for none or several; shifted left of {@link #PENDING_BIT}. */
  private static final int SHARD = 1;

  private static final long PENDING_BIT = 1;

  private static final int ROW_KEY_HIGH = 0;
  private static final int ROW_KEY_LOW = 1;
  private static final int ROW_TERM = 2;

  private final Map<Integer, AuditedShard> shards;
  private final int readerShard;
  private final boolean hasTtl;
  private final OverwrittenVersions overwritten;
  private final KeyTable records = new KeyTable(2);
  private final KeyTable rows = new KeyTable(3);
  private final Map<KeyId, List<Integer>> severalShardsByKey = new HashMap<>();
  private List<KeyId> pendingKeys = new ArrayList<>();

  PlacedRecords(
      Map<Integer, AuditedShard> shards, boolean hasTtl, OverwrittenVersions overwritten) {
    super(shards.values());
    this.shards = shards;
    this.hasTtl = hasTtl;
    this.overwritten = overwritten;
    readerShard = Collections.min(shards.keySet());
  }

  @Override
  public void resetShard(int shard) {
    super.resetShard(shard);
    overwritten.forEachVersion(shard, (key, fingerprint) -> showRecord(shard, key, fingerprint));
    if (shard == readerShard) {
      records.clear();
      rows.clear();
      severalShardsByKey.clear();
      pendingKeys = new ArrayList<>();
    }
  }

  /** A row that cannot be judged may belong to any shard. */
  @Override
  public void markMisconfigured(int shard, String detail) {
    for (int number : shard == readerShard ? shards.keySet() : Set.of(shard)) {
      super.markMisconfigured(number, detail);
    }
  }

  @Override
  public void putRecord(int shard, KeyId key, long position, long rowHash) {
    writeRecord(key, Fingerprints.computeRowTerm(rowHash, hasTtl));
  }

  @Override
  public void deleteRecord(int shard, KeyId key) {
    if (records.findSlot(key.high(), key.low()) != NO_SLOT) {
      writeRecord(key, ABSENT);
    }
  }

  @Override
  public void putRow(int shard, KeyId rowId, KeyId key, long position, long rowHash) {
    deleteRow(shard, rowId);
    long term = Fingerprints.computeRowTerm(rowHash, hasTtl);
    long slot = rows.findOrInsertSlot(rowId.high(), rowId.low());
    rows.setColumn(slot, ROW_KEY_HIGH, key.high());
    rows.setColumn(slot, ROW_KEY_LOW, key.low());
    rows.setColumn(slot, ROW_TERM, term);
    writeRecord(key, getFingerprint(key) + term);
  }

  @Override
  public void deleteRow(int shard, KeyId rowId) {
    long slot = rows.findSlot(rowId.high(), rowId.low());
    if (slot != NO_SLOT) {
      KeyId key = new KeyId(rows.getColumn(slot, ROW_KEY_HIGH), rows.getColumn(slot, ROW_KEY_LOW));
      writeRecord(key, getFingerprint(key) - rows.getColumn(slot, ROW_TERM));
      rows.removeSlot(slot);
    }
  }

  long getFingerprint(KeyId key) {
    long slot = records.findSlot(key.high(), key.low());
    return slot == NO_SLOT ? ABSENT : records.getColumn(slot, FINGERPRINT);
  }

  List<Integer> listShards(KeyId key) {
    long slot = records.findSlot(key.high(), key.low());
    int shard = slot == NO_SLOT ? -1 : (int) (records.getColumn(slot, SHARD) >> 1) - 1;
    return shard >= 0 ? List.of(shard) : severalShardsByKey.getOrDefault(key, List.of());
  }

  /** Returns the keys that were written since {@link #settleRecord} was last called for them. */
  List<KeyId> listPendingKeys() {
    return List.copyOf(pendingKeys);
  }

  /** Must precede each read, or a key that is written again would be listed twice. */
  void dropSettledKeys() {
    pendingKeys =
        pendingKeys.stream()
            .filter(this::isPending)
            .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Shows the record to {@code newShards}, and to no other. */
  void moveRecord(KeyId key, List<Integer> newShards) {
    List<Integer> oldShards = listShards(key);
    long fingerprint = getFingerprint(key);
    oldShards.stream()
        .filter(shard -> !newShards.contains(shard))
        .forEach(shard -> showRecord(shard, key, ABSENT));
    long slot = records.findSlot(key.high(), key.low());
    if (slot == NO_SLOT) {
      return;
    }
    newShards.stream()
        .filter(shard -> !oldShards.contains(shard))
        .forEach(shard -> showRecord(shard, key, fingerprint));
    long shardCode = newShards.size() == 1 ? newShards.getFirst() + 1L : 0;
    records.setColumn(slot, SHARD, shardCode << 1 | (records.getColumn(slot, SHARD) & PENDING_BIT));
    severalShardsByKey.compute(key, (_, _) -> newShards.size() > 1 ? newShards : null);
  }

  void settleRecord(KeyId key) {
    long slot = records.findSlot(key.high(), key.low());
    if (slot != NO_SLOT && records.getColumn(slot, FINGERPRINT) == ABSENT) {
      records.removeSlot(slot);
      severalShardsByKey.remove(key);
    } else if (slot != NO_SLOT) {
      records.setColumn(slot, SHARD, records.getColumn(slot, SHARD) & ~PENDING_BIT);
    }
  }

  void showRecord(int shard, KeyId key, long fingerprint) {
    AuditedShard target = requireNonNull(shards.get(shard));
    synchronized (target) {
      target.getIndex().putFingerprint(key, fingerprint);
    }
  }

  private boolean isPending(KeyId key) {
    long slot = records.findSlot(key.high(), key.low());
    return slot != NO_SLOT && (records.getColumn(slot, SHARD) & PENDING_BIT) != 0;
  }

  /** The present shards see the write at once, so that no failed lookup hides damage. */
  private void writeRecord(KeyId key, long fingerprint) {
    long slot = records.findOrInsertSlot(key.high(), key.low());
    if ((records.getColumn(slot, SHARD) & PENDING_BIT) == 0) {
      pendingKeys.add(key);
    }
    records.setColumn(slot, SHARD, records.getColumn(slot, SHARD) | PENDING_BIT);
    records.setColumn(slot, FINGERPRINT, fingerprint);
    listShards(key).forEach(shard -> showRecord(shard, key, fingerprint));
  }
}
