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
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The records of a store with {@link ShardStorage#UNLABELED}, and the shards that are shown each.
 * Positions are dropped, since a moved record has one of another shard. One thread.
 */
final class PlacedRecords extends IndexingSink {
  private static final int FINGERPRINT = 0;

  /** The only shard plus 1, or 0 for none or several; shifted left of the flags. */
  private static final int SHARD = 1;

  private static final long PENDING_BIT = 1;

  /** The present shard is not known to have had the key. */
  private static final long PROVISIONAL_BIT = 2;

  private static final int FLAG_BIT_COUNT = 2;

  private static final int MAX_REMOVED_COUNT = 1 << 16;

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
  private final Map<Integer, Long> watermarksByShard = new HashMap<>();

  /**
   * The last fingerprint, in each shard's form, of the records that were removed while unplaced.
   */
  private final Map<KeyId, IntToLongFunction> removedVersionsByKey = new HashMap<>();

  private List<KeyId> pendingKeys = new ArrayList<>();
  private Map<Integer, Integer> formsByShard = Map.of();
  private List<FormOffsets> forms = List.of();
  private long[] nextRowHashes = new long[0];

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
    watermarksByShard.remove(shard);
    overwritten.forEachVersion(shard, (key, fingerprint) -> showRecord(shard, key, fingerprint));
    if (shard == readerShard) {
      records.clear();
      rows.clear();
      severalShardsByKey.clear();
      removedVersionsByKey.clear();
      setShardForms(Map.of());
      pendingKeys = new ArrayList<>();
    }
  }

  @Override
  public void setShardForms(Map<Integer, Integer> newFormsByShard) {
    formsByShard = Map.copyOf(newFormsByShard);
    forms.forEach(FormOffsets::releaseMemory);
    forms = formsByShard.values().stream().distinct().map(_ -> new FormOffsets()).toList();
  }

  @Override
  public void setNextRowHashes(long[] hashesByForm) {
    nextRowHashes = hashesByForm;
  }

  @Override
  public void setWatermark(int shard, long position) {
    super.setWatermark(shard, position);
    watermarksByShard.put(shard, position);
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
    long term = Fingerprints.computeRowTerm(rowHash, hasTtl);
    for (int form = 0; form < forms.size(); form++) {
      forms.get(form).putRecord(key, computeNextTerm(form) - term);
    }
    writeRecord(key, term);
  }

  @Override
  public void deleteRecord(int shard, KeyId key) {
    if (records.findSlot(key.high(), key.low()) != NO_SLOT) {
      retainUnplacedVersion(key);
      forms.forEach(form -> form.putRecord(key, 0));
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
    for (int form = 0; form < forms.size(); form++) {
      forms.get(form).putRow(rowId, key, computeNextTerm(form) - term);
    }
    writeRecord(key, getFingerprint(key) + term);
  }

  @Override
  public void deleteRow(int shard, KeyId rowId) {
    long slot = rows.findSlot(rowId.high(), rowId.low());
    if (slot != NO_SLOT) {
      KeyId key = new KeyId(rows.getColumn(slot, ROW_KEY_HIGH), rows.getColumn(slot, ROW_KEY_LOW));
      long fingerprint = getFingerprint(key) - rows.getColumn(slot, ROW_TERM);
      if (fingerprint == ABSENT) {
        retainUnplacedVersion(key);
      }
      forms.forEach(form -> form.putRow(rowId, key, 0));
      writeRecord(key, fingerprint);
      rows.removeSlot(slot);
    }
  }

  long getFingerprint(KeyId key) {
    long slot = records.findSlot(key.high(), key.low());
    return slot == NO_SLOT ? ABSENT : records.getColumn(slot, FINGERPRINT);
  }

  /** Returns the fingerprint of a record in the form of {@code shard}. */
  long getFingerprint(KeyId key, int shard) {
    Integer form = formsByShard.get(shard);
    return getFingerprint(key) + (form == null ? 0 : forms.get(form).getOffset(key));
  }

  /** Adds a record to {@code call}, for each of its shards. */
  void addRecordTo(LocateCall call, KeyId key) {
    if (forms.stream().allMatch(form -> form.getOffset(key) == 0)) {
      call.addRecordForAllShards(key, getFingerprint(key));
    } else {
      call.getShards().forEach(shard -> call.addRecord(shard, key, getFingerprint(key, shard)));
    }
  }

  OptionalLong findStoredWatermark(int shard) {
    Long position = watermarksByShard.get(shard);
    return position == null ? OptionalLong.empty() : OptionalLong.of(position);
  }

  /** Lists the keys that some shard is shown. No record may be added or removed meanwhile. */
  Stream<KeyId> streamPlacedKeys() {
    return LongStream.iterate(
            records.findNextSlot(0),
            slot -> slot != NO_SLOT,
            slot -> records.findNextSlot(slot + 1))
        .mapToObj(slot -> new KeyId(records.getKeyHigh(slot), records.getKeyLow(slot)))
        .filter(key -> !listShards(key).isEmpty());
  }

  boolean isProvisional(KeyId key) {
    return hasFlag(key, PROVISIONAL_BIT);
  }

  List<Integer> listShards(KeyId key) {
    long slot = records.findSlot(key.high(), key.low());
    int shard = slot == NO_SLOT ? -1 : (int) (records.getColumn(slot, SHARD) >> FLAG_BIT_COUNT) - 1;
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
            .filter(key -> hasFlag(key, PENDING_BIT))
            .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Shows the record to {@code newShards}, and to no other. */
  void moveRecord(KeyId key, List<Integer> newShards, boolean isProvisional) {
    List<Integer> oldShards = listShards(key);
    oldShards.stream()
        .filter(shard -> !newShards.contains(shard))
        .forEach(shard -> showRecord(shard, key, ABSENT));
    long slot = records.findSlot(key.high(), key.low());
    if (slot == NO_SLOT) {
      return;
    }
    newShards.stream()
        .filter(shard -> !oldShards.contains(shard))
        .forEach(shard -> introduceRecord(shard, key));
    long shardCode = newShards.size() == 1 ? newShards.getFirst() + 1L : 0;
    records.setColumn(
        slot,
        SHARD,
        shardCode << FLAG_BIT_COUNT
            | (isProvisional ? PROVISIONAL_BIT : 0)
            | (records.getColumn(slot, SHARD) & PENDING_BIT));
    severalShardsByKey.compute(key, (_, _) -> newShards.size() > 1 ? newShards : null);
  }

  void settleRecord(KeyId key) {
    removedVersionsByKey.remove(key);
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

  /** Without a watermark, only the removed version shows that an absent record is not just late. */
  private void retainUnplacedVersion(KeyId key) {
    long fingerprint = getFingerprint(key);
    if (fingerprint != ABSENT
        && listShards(key).isEmpty()
        && removedVersionsByKey.size() < MAX_REMOVED_COUNT) {
      Map<Integer, Integer> formNumbers = formsByShard;
      long[] offsets = forms.stream().mapToLong(form -> form.getOffset(key)).toArray();
      removedVersionsByKey.put(
          key,
          shard -> {
            Integer form = formNumbers.get(shard);
            return fingerprint + (form == null ? 0 : offsets[form]);
          });
    }
  }

  private void introduceRecord(int shard, KeyId key) {
    IntToLongFunction removed = removedVersionsByKey.get(key);
    if (removed != null && getFingerprint(key) == ABSENT) {
      showRecord(shard, key, removed.applyAsLong(shard));
    }
    showRecord(shard, key, getFingerprint(key, shard));
  }

  private long computeNextTerm(int form) {
    return Fingerprints.computeRowTerm(nextRowHashes[form], hasTtl);
  }

  private boolean hasFlag(KeyId key, long flag) {
    long slot = records.findSlot(key.high(), key.low());
    return slot != NO_SLOT && (records.getColumn(slot, SHARD) & flag) != 0;
  }

  /** The present shards see the write at once, so that no failed lookup hides damage. */
  private void writeRecord(KeyId key, long fingerprint) {
    long slot = records.findOrInsertSlot(key.high(), key.low());
    if ((records.getColumn(slot, SHARD) & PENDING_BIT) == 0) {
      pendingKeys.add(key);
    }
    records.setColumn(slot, SHARD, records.getColumn(slot, SHARD) | PENDING_BIT);
    records.setColumn(slot, FINGERPRINT, fingerprint);
    listShards(key).forEach(shard -> showRecord(shard, key, getFingerprint(key, shard)));
  }
}
