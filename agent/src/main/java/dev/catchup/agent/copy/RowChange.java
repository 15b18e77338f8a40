package dev.catchup.agent.copy;

import static dev.catchup.spi.copy.RowChanges.NO_ID;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyEvent;
import dev.catchup.spi.copy.RowChanges;
import dev.catchup.spi.copy.Watermark;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** One change of a shard, as the redo log of a checkpoint stores it. */
record RowChange(Kind kind, ShardId shard, KeyId rowId, KeyId key, long position, long rowHash) {
  /** The order is part of the checkpoint format. */
  enum Kind {
    RESET_SHARD,
    SET_WATERMARK,
    PUT_RECORD,
    DELETE_RECORD,
    PUT_ROW,
    DELETE_ROW,
    ADD_ROW,
    REMOVE_ROW,
    PUT_KEYED_ROW,
    DELETE_KEYED_ROW,
    DELETE_RECORDS_BELOW
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  static RowChange fromRow(ShardId shard, RowChanges rows, int index) {
    return new RowChange(
        Kind.valueOf(rows.getOperation(index).name()),
        shard,
        rows.getRowId(index),
        rows.getKey(index),
        rows.getPosition(index),
        rows.getRowHash(index));
  }

  /** The other events need no record: the next poll or scrub states them again. */
  static Optional<RowChange> fromEvent(ShardId shard, CopyEvent event) {
    return switch (event) {
      case CopyEvent.Reset _ ->
          Optional.of(new RowChange(Kind.RESET_SHARD, shard, NO_ID, NO_ID, 0, 0));
      case Watermark watermark ->
          Optional.of(
              new RowChange(Kind.SET_WATERMARK, shard, NO_ID, NO_ID, watermark.position(), 0));
      case CopyEvent.ExactPosition _,
          CopyEvent.TentativeWatermark _,
          CopyEvent.RowsUnreadable _,
          CopyEvent.HashForms _ ->
          Optional.empty();
    };
  }

  static RowChange readFrom(DataInput input) throws IOException {
    int code = input.readUnsignedByte();
    CheckpointInput.checkValue(code < KINDS.size(), "kind of change", code);
    return new RowChange(
        KINDS.get(code),
        ShardId.readFrom(input),
        new KeyId(input.readLong(), input.readLong()),
        new KeyId(input.readLong(), input.readLong()),
        input.readLong(),
        input.readLong());
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeByte(KINDS.indexOf(kind));
    shard.writeTo(output);
    output.writeLong(rowId.high());
    output.writeLong(rowId.low());
    output.writeLong(key.high());
    output.writeLong(key.low());
    output.writeLong(position);
    output.writeLong(rowHash);
  }

  void applyTo(CopyBatch batch) {
    CopyBatch.Shard target = batch.getShard(shard);
    switch (kind) {
      case RESET_SHARD -> target.reset();
      case SET_WATERMARK -> target.setWatermark(Watermark.of(position));
      case PUT_RECORD -> target.putRecord(key, position, rowHash);
      case DELETE_RECORD -> target.deleteRecord(key);
      case DELETE_RECORDS_BELOW -> target.deleteRecordsBelow(position);
      case PUT_ROW -> target.putRow(rowId, key, position, rowHash);
      case DELETE_ROW -> target.deleteRow(rowId);
      case ADD_ROW -> target.addRow(key, position, rowHash);
      case REMOVE_ROW -> target.removeRow(key, rowHash);
      case PUT_KEYED_ROW -> target.putKeyedRow(key, rowId.low(), position, rowHash);
      case DELETE_KEYED_ROW -> target.deleteKeyedRow(key, rowId.low());
    }
  }
}
