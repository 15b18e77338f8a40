package dev.catchup.agent.copy;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** One call of a {@link CopySink}, as the redo log of a checkpoint stores it. */
record RowChange(Kind kind, int shard, KeyId rowId, KeyId key, long position, long rowHash) {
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
    DELETE_KEYED_ROW
  }

  /** The value of an ID that the call does not have. */
  static final KeyId NO_ID = new KeyId(0, 0);

  private static final List<Kind> KINDS = List.of(Kind.values());

  static RowChange readFrom(DataInput input) throws IOException {
    int code = input.readUnsignedByte();
    CheckpointInput.checkValue(code < KINDS.size(), "kind of change", code);
    return new RowChange(
        KINDS.get(code),
        input.readInt(),
        new KeyId(input.readLong(), input.readLong()),
        new KeyId(input.readLong(), input.readLong()),
        input.readLong(),
        input.readLong());
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeByte(KINDS.indexOf(kind));
    output.writeInt(shard);
    output.writeLong(rowId.high());
    output.writeLong(rowId.low());
    output.writeLong(key.high());
    output.writeLong(key.low());
    output.writeLong(position);
    output.writeLong(rowHash);
  }

  void applyTo(CopySink sink) {
    switch (kind) {
      case RESET_SHARD -> sink.resetShard(shard);
      case SET_WATERMARK -> sink.setWatermark(shard, position);
      case PUT_RECORD -> sink.putRecord(shard, key, position, rowHash);
      case DELETE_RECORD -> sink.deleteRecord(shard, key);
      case PUT_ROW -> sink.putRow(shard, rowId, key, position, rowHash);
      case DELETE_ROW -> sink.deleteRow(shard, rowId);
      case ADD_ROW -> sink.addRow(shard, key, position, rowHash);
      case REMOVE_ROW -> sink.removeRow(shard, key, rowHash);
      case PUT_KEYED_ROW -> sink.putKeyedRow(shard, key, rowId.low(), position, rowHash);
      case DELETE_KEYED_ROW -> sink.deleteKeyedRow(shard, key, rowId.low());
    }
  }
}
