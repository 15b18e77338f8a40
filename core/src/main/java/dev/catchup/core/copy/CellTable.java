package dev.catchup.core.copy;

import static dev.catchup.core.index.BlockStore.NO_BLOCK;
import static dev.catchup.core.index.KeyTable.NO_SLOT;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.index.BlockStore;
import dev.catchup.core.index.KeyTable;
import dev.catchup.core.round.RecordCells;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.copy.RowCells;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The cells of the stored rows of one view-shard, off the heap. Each row is a block in the list of
 * its record. A row of the last snapshot stays there until the next one, even if it is removed. Not
 * thread-safe.
 */
final class CellTable {
  private static final int NEXT = 0;
  private static final int PREVIOUS = 1;

  /** The number of the snapshot after which the row was added, shifted left; see IS_REMOVED. */
  private static final int STATE = 2;

  private static final int CELL_WORD_COUNT = 3;
  private static final int CELLS = 4;
  private static final long IS_REMOVED = 1;

  private static final int BLOCK = 0;
  private static final int KEY_HIGH = 1;
  private static final int KEY_LOW = 2;

  private final BlockStore blocks = new BlockStore();

  /** By key, the first block. */
  private final KeyTable records = new KeyTable(1);

  /** By row ID, the block and the key. */
  private final KeyTable rows = new KeyTable(3);

  /** The keys that have a removed row. */
  private final KeyTable pinnedKeys = new KeyTable(0);

  private long snapshotNumber;

  /** Adds a row, and returns its block. */
  long addRow(KeyId key, RowCells cells) {
    long[] words = cells.getWords();
    long block = blocks.allocateBlock(CELLS + words.length);
    long slot = records.findOrInsertSlot(key.high(), key.low());
    long next = records.getColumn(slot, BLOCK);
    blocks.setWord(block + NEXT, next);
    blocks.setWord(block + PREVIOUS, NO_BLOCK);
    blocks.setWord(block + STATE, snapshotNumber << 1);
    blocks.setWord(block + CELL_WORD_COUNT, words.length);
    blocks.setWords(block + CELLS, words);
    if (next != NO_BLOCK) {
      blocks.setWord(next + PREVIOUS, block);
    }
    records.setColumn(slot, BLOCK, block);
    return block;
  }

  void putRow(KeyId rowId, KeyId key, RowCells cells) {
    deleteRow(rowId);
    long slot = rows.findOrInsertSlot(rowId.high(), rowId.low());
    rows.setColumn(slot, BLOCK, addRow(key, cells));
    rows.setColumn(slot, KEY_HIGH, key.high());
    rows.setColumn(slot, KEY_LOW, key.low());
  }

  void deleteRow(KeyId rowId) {
    long slot = rows.findSlot(rowId.high(), rowId.low());
    if (slot != NO_SLOT) {
      removeBlock(
          new KeyId(rows.getColumn(slot, KEY_HIGH), rows.getColumn(slot, KEY_LOW)),
          rows.getColumn(slot, BLOCK));
      rows.removeSlot(slot);
    }
  }

  /** Removes the first row of {@link #addRow} whose block meets {@code condition}. */
  void removeRow(KeyId key, LongPredicate condition) {
    for (long block = findFirstBlock(key);
        block != NO_BLOCK;
        block = blocks.getWord(block + NEXT)) {
      if (!isRemoved(block) && condition.test(block)) {
        removeBlock(key, block);
        return;
      }
    }
  }

  void removeRows(KeyId key) {
    for (long block = findFirstBlock(key); block != NO_BLOCK; ) {
      long next = blocks.getWord(block + NEXT);
      if (!isRemoved(block)) {
        removeBlock(key, block);
      }
      block = next;
    }
  }

  RowCells readCells(long block) {
    return RowCells.fromWords(
        blocks.getWords(block + CELLS, (int) blocks.getWord(block + CELL_WORD_COUNT)));
  }

  /** Pins the present state. */
  void takeSnapshot() {
    for (long slot = pinnedKeys.findNextSlot(0);
        slot != NO_SLOT;
        slot = pinnedKeys.findNextSlot(slot + 1)) {
      KeyId key = new KeyId(pinnedKeys.getKeyHigh(slot), pinnedKeys.getKeyLow(slot));
      for (long block = findFirstBlock(key); block != NO_BLOCK; ) {
        long next = blocks.getWord(block + NEXT);
        if (isRemoved(block)) {
          freeBlock(key, block);
        }
        block = next;
      }
    }
    if (pinnedKeys.getSize() > 0) {
      pinnedKeys.clear();
    }
    snapshotNumber++;
  }

  /**
   * Returns what the snapshot holds for {@code key}, or unless {@code isSnapshot}, the present
   * rows.
   */
  RecordCells findCells(KeyId key, boolean isSnapshot) {
    List<RowCells> found = new ArrayList<>();
    long wordCount = 0;
    for (long block = findFirstBlock(key);
        block != NO_BLOCK;
        block = blocks.getWord(block + NEXT)) {
      if (isSnapshot ? isInSnapshot(block) : !isRemoved(block)) {
        wordCount += 1 + blocks.getWord(block + CELL_WORD_COUNT);
        if (wordCount > RecordCells.MAX_WORD_COUNT) {
          return new RecordCells(key, List.of(selectFirstTerms(readCells(block))));
        }
        found.add(readCells(block));
      }
    }
    return new RecordCells(key, found);
  }

  /** The table must not be used afterwards. */
  void releaseMemory() {
    blocks.releaseMemory();
    records.clear();
    rows.clear();
    pinnedKeys.clear();
  }

  void writeCheckpoint(CheckpointOutput output) throws IOException {
    output.writeLong(snapshotNumber);
    blocks.writeCheckpoint(output);
    records.writeCheckpoint(output);
    rows.writeCheckpoint(output);
    pinnedKeys.writeCheckpoint(output);
  }

  void readCheckpoint(CheckpointInput input) throws IOException {
    snapshotNumber = input.readLong();
    blocks.readCheckpoint(input);
    records.readCheckpoint(input);
    rows.readCheckpoint(input);
    pinnedKeys.readCheckpoint(input);
  }

  private static RowCells selectFirstTerms(RowCells row) {
    RowCells.Builder terms = new RowCells.Builder();
    BitSet nodeIndexes = new BitSet();
    row.visitTerms(
        (nodeIndex, element, hash) -> {
          if (!nodeIndexes.get(nodeIndex)) {
            nodeIndexes.set(nodeIndex);
            terms.addTerm(nodeIndex, element, hash);
          }
        });
    return terms.drainCells();
  }

  private void removeBlock(KeyId key, long block) {
    if (isInSnapshot(block)) {
      blocks.setWord(block + STATE, blocks.getWord(block + STATE) | IS_REMOVED);
      pinnedKeys.findOrInsertSlot(key.high(), key.low());
    } else {
      freeBlock(key, block);
    }
  }

  private void freeBlock(KeyId key, long block) {
    long next = blocks.getWord(block + NEXT);
    long previous = blocks.getWord(block + PREVIOUS);
    if (next != NO_BLOCK) {
      blocks.setWord(next + PREVIOUS, previous);
    }
    if (previous != NO_BLOCK) {
      blocks.setWord(previous + NEXT, next);
    } else if (next != NO_BLOCK) {
      records.setColumn(records.findSlot(key.high(), key.low()), BLOCK, next);
    } else {
      records.removeSlot(records.findSlot(key.high(), key.low()));
    }
    blocks.freeBlock(block, CELLS + (int) blocks.getWord(block + CELL_WORD_COUNT));
  }

  private long findFirstBlock(KeyId key) {
    long slot = records.findSlot(key.high(), key.low());
    return slot == NO_SLOT ? NO_BLOCK : records.getColumn(slot, BLOCK);
  }

  private boolean isInSnapshot(long block) {
    return blocks.getWord(block + STATE) >>> 1 < snapshotNumber;
  }

  private boolean isRemoved(long block) {
    return (blocks.getWord(block + STATE) & IS_REMOVED) != 0;
  }
}
