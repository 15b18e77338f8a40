package dev.catchup.connector.rocksdb.follow;

import dev.catchup.connector.rocksdb.log.LogPosition;
import dev.catchup.connector.rocksdb.log.WalTailer;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state from which a reader continues after a restart.
 *
 * @param identity the content of the IDENTITY file
 * @param currentShards the shards whose delivered state was exact at these positions
 * @param singleDeleteFileNumbers the SST files that may hold a SingleDelete that no WAL has shown
 */
public record ReaderCheckpoint(
    String identity,
    LogPosition manifestPosition,
    WalTailer.State wal,
    BitSet currentShards,
    Set<Long> singleDeleteFileNumbers) {
  private static final int EMPTY = 0;
  private static final int FORMAT_VERSION = 4;

  /** Returns null for an empty checkpoint or one in another format. */
  public static @Nullable ReaderCheckpoint read(DataInput input) throws IOException {
    if (input.readInt() != FORMAT_VERSION) {
      return null;
    }
    String identity = input.readUTF();
    LogPosition manifestPosition = LogPosition.read(input);
    var wal =
        new WalTailer.State(
            LogPosition.read(input),
            input.readLong(),
            input.readLong(),
            input.readBoolean(),
            input.readLong(),
            input.readBoolean());
    BitSet shards = new BitSet();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      shards.set(input.readInt());
    }
    Set<Long> fileNumbers = new HashSet<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      fileNumbers.add(input.readLong());
    }
    return new ReaderCheckpoint(identity, manifestPosition, wal, shards, fileNumbers);
  }

  public static void write(@Nullable ReaderCheckpoint checkpoint, DataOutput output)
      throws IOException {
    if (checkpoint == null) {
      output.writeInt(EMPTY);
      return;
    }
    output.writeInt(FORMAT_VERSION);
    output.writeUTF(checkpoint.identity);
    checkpoint.manifestPosition.write(output);
    checkpoint.wal.position().write(output);
    output.writeLong(checkpoint.wal.nextSequence());
    output.writeLong(checkpoint.wal.lastSkippedSequence());
    output.writeBoolean(checkpoint.wal.hasLoggedWrites());
    output.writeLong(checkpoint.wal.minArchivedNumber());
    output.writeBoolean(checkpoint.wal.hasSingleDeletes());
    output.writeInt(checkpoint.currentShards.cardinality());
    for (int shard : checkpoint.currentShards.stream().toArray()) {
      output.writeInt(shard);
    }
    output.writeInt(checkpoint.singleDeleteFileNumbers.size());
    for (long fileNumber : checkpoint.singleDeleteFileNumbers) {
      output.writeLong(fileNumber);
    }
  }
}
