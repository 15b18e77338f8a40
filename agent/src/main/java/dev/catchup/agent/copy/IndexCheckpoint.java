package dev.catchup.agent.copy;

import com.google.common.collect.Comparators;
import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.checkpoint.CheckpointFile;
import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.agent.copy.feed.CopyFeed;
import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.copy.CellIndex;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyEvent;
import dev.catchup.spi.copy.RowCells;
import dev.catchup.spi.copy.RowChanges;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The checkpoint of one store's indexes and reader. Confined to the store's thread.
 *
 * <p>A reader has one resume point for all shards, but writing them all between two reads would
 * stall the rounds. So a few shards are written after each read, later changes to those shards
 * follow as a redo log, and the reader's own checkpoint ends the file.
 */
final class IndexCheckpoint implements CopyBatch.Consumer {
  private static final int SHARD_TAG = 1;
  private static final int CHANGE_TAG = 2;
  private static final int READER_TAG = 3;

  /** Only in a joined view: follows the section of a shard with the cells of its rows. */
  private static final int CELL_INDEX_TAG = 4;

  /** Only in a joined view: a change, and then the cells of its row. */
  private static final int CELL_CHANGE_TAG = 5;

  /** About the size of one record in the file. */
  private static final int BYTES_PER_RECORD = 48;

  /** Fewer changes take a restart only seconds. */
  private static final long MIN_EARLY_CHANGE_COUNT = 1 << 20;

  private final CheckpointFile file;
  private final StoreLoop loop;
  private final IndexingSink sink;

  /** The shards that the open checkpoint holds; empty if none is open. */
  private final Set<ShardId> writtenShards = new HashSet<>();

  private Map<ShardId, CopyShard> shards;
  private boolean isReaderResumable = true;
  private long savedChangeCount;

  IndexCheckpoint(CheckpointFile file, StoreLoop loop, Map<ShardId, CopyShard> shards) {
    this.file = file;
    this.shards = shards;
    this.loop = loop;
    sink = new IndexingSink(loop, shards.values(), this);
  }

  void selectShards(Map<ShardId, CopyShard> newShards) {
    discardWritten();
    shards = newShards;
    sink.selectShards(shards.values());
  }

  /** Applies the changes of one read to the indexes, and to the open checkpoint. */
  long readChanges(CopyFeed feed) throws IOException {
    return sink.pollFeed(feed);
  }

  /**
   * Restores the indexes and opens {@code feed}, unless a new reader has to reset and scan them.
   *
   * @param cleanShards those of a recent {@link CleanScrub}
   */
  void resumeFeed(CopyFeed feed, Set<ShardId> cleanShards) {
    boolean isLoaded =
        feed.isResumable()
            && file.load(
                input -> {
                  readIndexes(input);
                  feed.resumeReader(input);
                });
    sink.finishRestore(isLoaded, cleanShards);
    savedChangeCount = sink.getChangeCount();
  }

  @Override
  public void acceptRows(ShardId shard, RowChanges rows) {
    for (int index = 0; index < rows.size() && writtenShards.contains(shard); index++) {
      RowChange change = RowChange.fromRow(shard, rows, index);
      RowCells cells = CellIndex.findCells(rows, index);
      if (cells == null) {
        appendSection(CHANGE_TAG, change::writeTo);
      } else {
        appendSection(
            CELL_CHANGE_TAG,
            output -> {
              change.writeTo(output);
              cells.writeTo(output);
            });
      }
    }
  }

  @Override
  public void acceptEvent(ShardId shard, CopyEvent event) {
    if (writtenShards.contains(shard)) {
      RowChange.fromEvent(shard, event)
          .ifPresent(change -> appendSection(CHANGE_TAG, change::writeTo));
    }
  }

  /** Writes for about {@code timeout} if a checkpoint is open or due. Must follow a whole read. */
  void continueWriting(CopyFeed feed, Duration interval, Duration timeout) {
    if (!writtenShards.isEmpty() || file.isDue(sink.getChangeCount(), limitInterval(interval))) {
      writeShards(feed, timeout);
    }
  }

  /** Like {@link #continueWriting}, but whether or not a checkpoint is due. */
  void writeShards(CopyFeed feed, Duration timeout) {
    if (!isReaderResumable || !feed.isResumable()) {
      return;
    }
    long startNanos = System.nanoTime();
    for (CopyShard shard : shards.values()) {
      if (!writtenShards.contains(shard.getId())
          && (!writeShard(shard) || System.nanoTime() - startNanos > timeout.toNanos())) {
        break;
      }
    }
    if (writtenShards.size() == shards.size()) {
      writeReader(feed);
    }
  }

  /** Drops the open checkpoint, as is necessary once a read has failed halfway. */
  void discardWritten() {
    writtenShards.clear();
    file.discardAppended();
  }

  void close() {
    file.close();
  }

  /** A restart may read each change since the checkpoint, so those do not outgrow the indexes. */
  private Duration limitInterval(Duration interval) {
    long maxChangeCount = Math.max(MIN_EARLY_CHANGE_COUNT, file.getByteCount() / BYTES_PER_RECORD);
    return sink.getChangeCount() - savedChangeCount < maxChangeCount
        ? interval
        : Comparators.min(interval, CheckpointDirectory.computeWriteDuration(file.getByteCount()));
  }

  private void readIndexes(CheckpointInput input) throws IOException {
    Map<ShardId, CopyShard> unreadShards = new HashMap<>(shards);
    for (int tag = input.readByte(); tag != READER_TAG; tag = input.readByte()) {
      if (tag == CHANGE_TAG) {
        RowChange.readFrom(input).applyTo(sink.getBatch());
      } else if (tag == CELL_CHANGE_TAG) {
        RowChange change = RowChange.readFrom(input);
        change.applyTo(sink.getBatch());
        sink.getBatch().getShard(change.shard()).setLastRowCells(RowCells.readFrom(input));
      } else if (tag == CELL_INDEX_TAG) {
        CopyShard shard = Objects.requireNonNull(shards.get(ShardId.readFrom(input)));
        loop.runEvent(() -> shard.getSession().getCells().readCheckpoint(input));
      } else {
        CheckpointInput.checkValue(tag == SHARD_TAG, "tag", tag);
        ShardId shardId = ShardId.readFrom(input);
        CheckpointInput.checkValue(unreadShards.containsKey(shardId), "shard", shardId.number());
        CopyShard shard = Objects.requireNonNull(unreadShards.remove(shardId));
        loop.runEvent(() -> shard.getSession().readCheckpoint(input));
      }
    }
    CheckpointInput.checkValue(unreadShards.isEmpty(), "absent shard count", unreadShards.size());
  }

  private boolean writeShard(CopyShard shard) {
    writtenShards.add(shard.getId());
    return appendSection(
        SHARD_TAG,
        output -> {
          shard.getId().writeTo(output);
          loop.runEvent(() -> shard.getSession().writeCheckpoint(output));
          CellIndex cells = shard.getSession().getCells();
          if (!cells.isEmpty()) {
            output.writeByte(CELL_INDEX_TAG);
            shard.getId().writeTo(output);
            loop.runEvent(() -> cells.writeCheckpoint(output));
          }
        });
  }

  private void writeReader(CopyFeed feed) {
    long emptyByteCount = file.getAppendedByteCount() + Byte.BYTES;
    if (!appendSection(READER_TAG, feed::writeCheckpoint)) {
      return;
    }
    // A reader that saves nothing scans the store at every start, whatever the indexes hold.
    isReaderResumable = file.getAppendedByteCount() > emptyByteCount;
    if (isReaderResumable) {
      writtenShards.clear();
      savedChangeCount = sink.getChangeCount();
      file.startCommit(savedChangeCount);
    } else {
      discardWritten();
      file.close();
    }
  }

  private boolean appendSection(int tag, CheckpointFile.Encoder encoder) {
    boolean isAppended =
        file.append(
            output -> {
              output.writeByte(tag);
              encoder.writeBody(output);
            });
    if (!isAppended) {
      writtenShards.clear();
    }
    return isAppended;
  }
}
