package dev.catchup.agent.copy;

import static dev.catchup.core.digest.Fingerprints.ABSENT;
import static dev.catchup.core.index.KeyTable.NO_SLOT;

import dev.catchup.core.copy.CellIndex;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.index.KeyTable;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.copy.CopyEvent;
import dev.catchup.spi.copy.RowAnnotation;
import dev.catchup.spi.copy.RowChanges;
import dev.catchup.spi.copy.Watermark;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * Passes the rows of a table whose records do not name their shards to a {@link KeyDirectory}.
 * Positions are dropped, since a moved record has one of another shard. One thread.
 */
final class SharedRecords {
  private static final int MAX_REMOVED_COUNT = 1 << 16;

  private static final int ROW_KEY_HIGH = 0;
  private static final int ROW_KEY_LOW = 1;
  private static final int ROW_TERM = 2;

  private final Set<Integer> shards;
  private final int readerShard;
  private final boolean hasTtl;
  private final KeyDirectory directory;
  private final KeyTable rows = new KeyTable(3);
  private final CellIndex cells = new CellIndex();

  /** The last fingerprint, in each shard's form, of removed records that no shard was given. */
  private final Map<KeyId, IntToLongFunction> removedVersionsByKey = new HashMap<>();

  private Map<Integer, Integer> formsByShard = Map.of();
  private List<FormOffsets> forms = List.of();
  private long[] nextRowHashes = new long[0];

  SharedRecords(Set<Integer> shards, boolean hasTtl, KeyDirectory directory) {
    this.shards = shards;
    this.hasTtl = hasTtl;
    this.directory = directory;
    readerShard = Collections.min(shards);
  }

  CellIndex getCells() {
    return cells;
  }

  void acceptRows(RowChanges changes) {
    cells.applyChanges(changes);
    for (int index = 0; index < changes.size(); index++) {
      for (RowAnnotation annotation : changes.getAnnotations(index)) {
        if (annotation instanceof RowAnnotation.FormHashes hashes) {
          nextRowHashes = hashes.hashesByForm();
        }
      }
      KeyId key = changes.getKey(index);
      switch (changes.getOperation(index)) {
        case PUT_RECORD -> putRecord(key, changes.getRowHash(index));
        case DELETE_RECORD -> deleteRecord(key);
        case PUT_ROW, PUT_KEYED_ROW ->
            putRow(changes.getRowId(index), key, changes.getRowHash(index));
        case DELETE_ROW, DELETE_KEYED_ROW -> deleteRow(changes.getRowId(index));
        case ADD_ROW, REMOVE_ROW, DELETE_RECORDS_BELOW ->
            throw new IllegalArgumentException(
                "a store with unlabeled shards must put and delete its rows");
      }
    }
  }

  void acceptEvent(int shard, CopyEvent event) {
    switch (event) {
      case CopyEvent.Reset _ -> resetShard(shard);
      case CopyEvent.HashForms hashForms ->
          setShardForms(ShardId.indexByNumber(hashForms.formsByShard()));
      case Watermark _,
          CopyEvent.ExactPosition _,
          CopyEvent.TentativeWatermark _,
          CopyEvent.RowsUnreadable _ -> {}
    }
  }

  private void resetShard(int shard) {
    directory.markEveryKeyDirty();
    if (shard == readerShard) {
      directory.clearFingerprints();
      rows.clear();
      cells.clear();
      removedVersionsByKey.clear();
      setShardForms(Map.of());
    }
  }

  private void setShardForms(Map<Integer, Integer> newFormsByShard) {
    formsByShard = Map.copyOf(newFormsByShard);
    forms.forEach(FormOffsets::releaseMemory);
    forms = formsByShard.values().stream().distinct().map(_ -> new FormOffsets()).toList();
  }

  /** A row that cannot be judged may belong to any shard. */
  Set<Integer> listAffectedShards(int shard, ShardProblem problem) {
    boolean isShared = shard == readerShard && problem.kind() == ShardProblem.Kind.MISCONFIGURED;
    return isShared ? shards : Set.of(shard);
  }

  private void putRecord(KeyId key, long rowHash) {
    long term = Fingerprints.computeRowTerm(rowHash, hasTtl);
    for (int form = 0; form < forms.size(); form++) {
      forms.get(form).putRecord(key, computeNextTerm(form) - term);
    }
    directory.putFingerprint(key, term);
  }

  private void deleteRecord(KeyId key) {
    if (directory.containsKey(key)) {
      retainRemovedRecord(key);
      forms.forEach(form -> form.putRecord(key, 0));
      directory.putFingerprint(key, ABSENT);
    }
  }

  private void putRow(KeyId rowId, KeyId key, long rowHash) {
    deleteRow(rowId);
    long term = Fingerprints.computeRowTerm(rowHash, hasTtl);
    long slot = rows.findOrInsertSlot(rowId.high(), rowId.low());
    rows.setColumn(slot, ROW_KEY_HIGH, key.high());
    rows.setColumn(slot, ROW_KEY_LOW, key.low());
    rows.setColumn(slot, ROW_TERM, term);
    for (int form = 0; form < forms.size(); form++) {
      forms.get(form).putRow(rowId, key, computeNextTerm(form) - term);
    }
    directory.putFingerprint(key, directory.getFingerprint(key) + term);
  }

  private void deleteRow(KeyId rowId) {
    long slot = rows.findSlot(rowId.high(), rowId.low());
    if (slot != NO_SLOT) {
      KeyId key = new KeyId(rows.getColumn(slot, ROW_KEY_HIGH), rows.getColumn(slot, ROW_KEY_LOW));
      long fingerprint = directory.getFingerprint(key) - rows.getColumn(slot, ROW_TERM);
      if (fingerprint == ABSENT) {
        retainRemovedRecord(key);
      }
      forms.forEach(form -> form.putRow(rowId, key, 0));
      directory.putFingerprint(key, fingerprint);
      rows.removeSlot(slot);
    }
  }

  /** Returns the fingerprint of a record in the form of {@code shard}. */
  long getFingerprint(KeyId key, int shard) {
    Integer form = formsByShard.get(shard);
    return directory.getFingerprint(key) + (form == null ? 0 : forms.get(form).getOffset(key));
  }

  /** Returns what {@link #getFingerprint} was before the record was removed. */
  OptionalLong findRemovedFingerprint(KeyId key, int shard) {
    IntToLongFunction removed = removedVersionsByKey.get(key);
    return removed == null ? OptionalLong.empty() : OptionalLong.of(removed.applyAsLong(shard));
  }

  void forgetRemovedRecord(KeyId key) {
    removedVersionsByKey.remove(key);
  }

  void clearRemovedRecords() {
    removedVersionsByKey.clear();
  }

  /** Without a watermark, only the removed version shows that an absent record is not just late. */
  private void retainRemovedRecord(KeyId key) {
    long fingerprint = directory.getFingerprint(key);
    if (fingerprint != ABSENT
        && (directory.wasWritten(key) || directory.listShards(key).isEmpty())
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

  private long computeNextTerm(int form) {
    return Fingerprints.computeRowTerm(nextRowHashes[form], hasTtl);
  }
}
