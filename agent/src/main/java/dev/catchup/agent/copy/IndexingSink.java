package dev.catchup.agent.copy;

import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import java.util.Collection;

/** Applies the changes that a reader delivers to the indexes of their view-shards. */
final class IndexingSink implements CopySink {
  private final AuditedShard[] shardsByNumber;

  IndexingSink(Collection<AuditedShard> shards) {
    shardsByNumber =
        new AuditedShard[shards.stream().mapToInt(AuditedShard::getNumber).max().orElse(0) + 1];
    shards.forEach(shard -> shardsByNumber[shard.getNumber()] = shard);
  }

  @Override
  public void resetShard(int shard) {
    shardsByNumber[shard].reset();
  }

  @Override
  public void setWatermark(int shard, long position) {
    shardsByNumber[shard].setWatermark(position);
  }

  @Override
  public void markUnavailable(int shard, String detail) {
    shardsByNumber[shard].skipNextRound(new Problem(Reason.COPY_UNREADABLE, detail));
  }

  @Override
  public void putRecord(int shard, KeyId key, long position, long rowHash) {
    AuditedShard target = shardsByNumber[shard];
    synchronized (target) {
      target.getIndex().putRecord(key, position, rowHash);
    }
  }

  @Override
  public void deleteRecord(int shard, KeyId key) {
    AuditedShard target = shardsByNumber[shard];
    synchronized (target) {
      target.getIndex().deleteRecord(key);
    }
  }

  @Override
  public void putRow(int shard, KeyId rowId, KeyId key, long position, long rowHash) {
    AuditedShard target = shardsByNumber[shard];
    synchronized (target) {
      target.getIndex().putRow(rowId, key, position, rowHash);
    }
  }

  @Override
  public void deleteRow(int shard, KeyId rowId) {
    AuditedShard target = shardsByNumber[shard];
    synchronized (target) {
      target.getIndex().deleteRow(rowId);
    }
  }

  @Override
  public void addRow(int shard, KeyId key, long position, long rowHash) {
    AuditedShard target = shardsByNumber[shard];
    synchronized (target) {
      target.getIndex().addRow(key, position, rowHash);
    }
  }

  @Override
  public void removeRow(int shard, KeyId key, long rowHash) {
    AuditedShard target = shardsByNumber[shard];
    synchronized (target) {
      target.getIndex().removeRow(key, rowHash);
    }
  }
}
