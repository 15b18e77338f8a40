package dev.catchup.agent.copy;

import static dev.catchup.core.copy.ChangeBatch.NO_ID;

import dev.catchup.core.copy.ChangeBatch;
import dev.catchup.core.copy.ChangeBatch.Operation;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import java.util.Collection;

/** Applies the changes that a reader delivers to the indexes of their view-shards. */
sealed class IndexingSink implements CopySink permits PlacedRecords {
  private final Collection<AuditedShard> shards;
  private final AuditedShard[] shardsByNumber;
  private final ChangeBatch[] batchesByNumber;
  private final long[] watermarksByNumber;
  private final long[] tentativeWatermarksByNumber;
  private long watermarkChangeCount;

  IndexingSink(Collection<AuditedShard> shards) {
    this.shards = shards;
    shardsByNumber =
        new AuditedShard[shards.stream().mapToInt(AuditedShard::getNumber).max().orElse(0) + 1];
    batchesByNumber = new ChangeBatch[shardsByNumber.length];
    watermarksByNumber = new long[shardsByNumber.length];
    tentativeWatermarksByNumber = new long[shardsByNumber.length];
    for (AuditedShard shard : shards) {
      shardsByNumber[shard.getNumber()] = shard;
      batchesByNumber[shard.getNumber()] = new ChangeBatch();
    }
  }

  long getWatermarkChangeCount() {
    return watermarkChangeCount;
  }

  /** Must follow each read; until then the indexes may lack its last changes. */
  void flushChanges() {
    shards.forEach(shard -> flushShard(shard.getNumber()));
  }

  @Override
  public void resetShard(int shard) {
    flushShard(shard);
    shardsByNumber[shard].reset();
  }

  @Override
  public void setWatermark(int shard, long position) {
    watermarkChangeCount += position == watermarksByNumber[shard] ? 0 : 1;
    watermarksByNumber[shard] = position;
    shardsByNumber[shard].setWatermark(position);
  }

  @Override
  public void setTentativeWatermark(int shard, long position, boolean isOrdered) {
    watermarkChangeCount += position == tentativeWatermarksByNumber[shard] ? 0 : 1;
    tentativeWatermarksByNumber[shard] = position;
    shardsByNumber[shard].setTentativeWatermark(position, isOrdered);
  }

  @Override
  public long getWatermark(int shard) {
    return shardsByNumber[shard].getStoredWatermark();
  }

  @Override
  public long getVerifiedPosition(int shard) {
    return shardsByNumber[shard].getOutcome().getVerifiedPosition();
  }

  @Override
  public void markWatermarkAbsent(int shard, String key) {
    flushShard(shard);
    shardsByNumber[shard].markWatermarkAbsent(key);
  }

  @Override
  public void markRowsUnselected(int shard, String detail) {
    shardsByNumber[shard].markRowsUnselected(detail);
  }

  @Override
  public void markUnavailable(int shard, String detail) {
    shardsByNumber[shard].skipNextRound(new Problem(Reason.COPY_UNREADABLE, detail));
  }

  @Override
  public void markMisconfigured(int shard, String detail) {
    shardsByNumber[shard].skipNextRound(new Problem(Reason.CONFIGURATION_MISMATCH, detail));
  }

  @Override
  public void markRowsUnreadable(int shard) {
    shardsByNumber[shard].markRowsUnreadable();
  }

  @Override
  public void setUnreadReplica(int shard, boolean hasUnreadReplica) {
    shardsByNumber[shard].setUnreadReplica(hasUnreadReplica);
  }

  @Override
  public void markStorageDamaged(int shard, String detail) {
    shardsByNumber[shard].markStorageDamaged(new Problem(Reason.COPY_UNREADABLE, detail));
  }

  @Override
  public void putRecord(int shard, KeyId key, long position, long rowHash) {
    addChange(shard, Operation.PUT_RECORD, NO_ID, key, position, rowHash);
  }

  @Override
  public void deleteRecord(int shard, KeyId key) {
    addChange(shard, Operation.DELETE_RECORD, NO_ID, key, 0, 0);
  }

  @Override
  public void putRow(int shard, KeyId rowId, KeyId key, long position, long rowHash) {
    addChange(shard, Operation.PUT_ROW, rowId, key, position, rowHash);
  }

  @Override
  public void deleteRow(int shard, KeyId rowId) {
    addChange(shard, Operation.DELETE_ROW, rowId, NO_ID, 0, 0);
  }

  @Override
  public void putKeyedRow(int shard, KeyId key, long rowTag, long position, long rowHash) {
    addChange(shard, Operation.PUT_KEYED_ROW, key.deriveRowId(rowTag), key, position, rowHash);
  }

  @Override
  public void deleteKeyedRow(int shard, KeyId key, long rowTag) {
    addChange(shard, Operation.DELETE_KEYED_ROW, key.deriveRowId(rowTag), key, 0, 0);
  }

  @Override
  public void addRow(int shard, KeyId key, long position, long rowHash) {
    addChange(shard, Operation.ADD_ROW, NO_ID, key, position, rowHash);
  }

  @Override
  public void removeRow(int shard, KeyId key, long rowHash) {
    addChange(shard, Operation.REMOVE_ROW, NO_ID, key, 0, rowHash);
  }

  private void addChange(
      int shard, Operation operation, KeyId rowId, KeyId key, long position, long rowHash) {
    if (batchesByNumber[shard].addChange(operation, rowId, key, position, rowHash)) {
      flushShard(shard);
    }
  }

  private void flushShard(int shard) {
    if (!batchesByNumber[shard].isEmpty()) {
      AuditedShard target = shardsByNumber[shard];
      synchronized (target) {
        batchesByNumber[shard].applyTo(target.getIndex());
      }
    }
  }
}
