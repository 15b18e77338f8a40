package dev.catchup.agent.copy;

import static dev.catchup.agent.copy.RowChange.NO_ID;

import dev.catchup.agent.copy.RowChange.Kind;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.util.function.Consumer;

/** Passes each change to {@code sink}, and to {@code recorder} as well. */
record RecordingSink(CopySink sink, Consumer<RowChange> recorder) implements CopySink {
  @Override
  public void markUnavailable(int shard, String detail) throws IOException {
    sink.markUnavailable(shard, detail);
  }

  @Override
  public void markMisconfigured(int shard, String detail) throws IOException {
    sink.markMisconfigured(shard, detail);
  }

  @Override
  public void markRowsUnselected(int shard, String detail) {
    sink.markRowsUnselected(shard, detail);
  }

  @Override
  public void setTentativeWatermark(int shard, long position, boolean isOrdered) {
    sink.setTentativeWatermark(shard, position, isOrdered);
  }

  @Override
  public long getWatermark(int shard) {
    return sink.getWatermark(shard);
  }

  @Override
  public long getVerifiedPosition(int shard) {
    return sink.getVerifiedPosition(shard);
  }

  @Override
  public void markWatermarkAbsent(int shard, String key) {
    sink.markWatermarkAbsent(shard, key);
  }

  /** Needs no record, because the scrub finds the damage again after a restart. */
  @Override
  public void markRowsUnreadable(int shard) {
    sink.markRowsUnreadable(shard);
  }

  @Override
  public void setUnreadReplica(int shard, boolean hasUnreadReplica) {
    sink.setUnreadReplica(shard, hasUnreadReplica);
  }

  @Override
  public void markStorageDamaged(int shard, String detail) {
    sink.markStorageDamaged(shard, detail);
  }

  @Override
  public void resetShard(int shard) {
    passChange(new RowChange(Kind.RESET_SHARD, shard, NO_ID, NO_ID, 0, 0));
  }

  @Override
  public void setWatermark(int shard, long position) {
    passChange(new RowChange(Kind.SET_WATERMARK, shard, NO_ID, NO_ID, position, 0));
  }

  @Override
  public void putRecord(int shard, KeyId key, long position, long rowHash) {
    passChange(new RowChange(Kind.PUT_RECORD, shard, NO_ID, key, position, rowHash));
  }

  @Override
  public void deleteRecord(int shard, KeyId key) {
    passChange(new RowChange(Kind.DELETE_RECORD, shard, NO_ID, key, 0, 0));
  }

  @Override
  public void putRow(int shard, KeyId rowId, KeyId key, long position, long rowHash) {
    passChange(new RowChange(Kind.PUT_ROW, shard, rowId, key, position, rowHash));
  }

  @Override
  public void deleteRow(int shard, KeyId rowId) {
    passChange(new RowChange(Kind.DELETE_ROW, shard, rowId, NO_ID, 0, 0));
  }

  @Override
  public void putKeyedRow(int shard, KeyId key, long rowTag, long position, long rowHash) {
    KeyId rowId = key.deriveRowId(rowTag);
    passChange(new RowChange(Kind.PUT_KEYED_ROW, shard, rowId, key, position, rowHash));
  }

  @Override
  public void deleteKeyedRow(int shard, KeyId key, long rowTag) {
    passChange(new RowChange(Kind.DELETE_KEYED_ROW, shard, key.deriveRowId(rowTag), key, 0, 0));
  }

  @Override
  public void addRow(int shard, KeyId key, long position, long rowHash) {
    passChange(new RowChange(Kind.ADD_ROW, shard, NO_ID, key, position, rowHash));
  }

  @Override
  public void removeRow(int shard, KeyId key, long rowHash) {
    passChange(new RowChange(Kind.REMOVE_ROW, shard, NO_ID, key, 0, rowHash));
  }

  private void passChange(RowChange change) {
    change.applyTo(sink);
    recorder.accept(change);
  }
}
