package dev.catchup.core.gap;

import static dev.catchup.core.index.KeyTable.NO_SLOT;
import static java.util.Objects.requireNonNull;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.index.KeyTable;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyState;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of a gap table, off the heap. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // The ordinals are part of the versioned format.
final class TrackedKeyStore {
  /** Changes a row, or returns null to remove it. */
  interface Update {
    @Nullable TrackedKey updateRow(TrackedKey row);
  }

  private static final int FLAGS = 0;
  private static final int HELD_POSITION = 1;
  private static final int HELD_FINGERPRINT = 2;
  private static final int VALID_UNTIL = 3;
  private static final int POSITION = 4;
  private static final int PREVIOUS_POSITION = 5;
  private static final int VERIFIED_POSITION = 6;
  private static final int GAP_POSITION = 7;
  private static final int GAP_VALID_UNTIL = 8;
  private static final int GAP_FINGERPRINT = 9;
  private static final int GAP_AGE = 10;
  private static final int GAP_GROUP_ID = 11;
  private static final int GAP_HELD_POSITION = 12;
  private static final int GAP_PEAK_VALID_UNTIL = 13;
  private static final int SAVED_COLUMN_COUNT = 14;
  private static final int GAP_FIXED_NANOS = 14;
  private static final int GAP_PROGRESS_AGE = 15;
  private static final int COLUMN_COUNT = 16;

  /** With the key ID, and the empty slots of the hash table. */
  static final long BYTES_PER_ROW = (COLUMN_COUNT + 2L) * Long.BYTES * 4 / 3;

  // The fields of FLAGS: four ordinals of 4 bits, the traits in 16 and 4 bits, and single bits.
  private static final int TYPE_SHIFT = 0;
  private static final int KIND_SHIFT = 4;
  private static final int STAGE_SHIFT = 8;
  private static final int GAP_KIND_SHIFT = 12;
  private static final int TRAIT_SHIFT = 16;
  private static final int HIGH_TRAIT_SHIFT = 44;
  private static final int CONTENT_HASH_SHIFT = Long.SIZE - KeyState.CONTENT_HASH_BIT_COUNT;
  private static final long IS_STATE_CURRENT = 1L << 32;
  private static final long HAS_GAP = 1L << 33;
  private static final long IS_OLDER_VERSION = 1L << 34;
  private static final long WAS_WRITTEN = 1L << 35;
  private static final long WAS_REMOVED = 1L << 36;
  private static final long WAS_UNREADABLE = 1L << 37;
  private static final long IS_INITIAL = 1L << 38;
  private static final long IS_UNMATCHED = 1L << 39;

  /** Only in a file: a {@link JoinedGap} follows the columns. */
  private static final long IS_JOINED = 1L << 40;

  /** Only in a file: {@code GAP_PROGRESS_AGE} follows the columns, and precedes that. */
  private static final long HAS_PROGRESS_AGE = 1L << 41;

  private static final KeyState.Type[] TYPES = KeyState.Type.values();
  private static final GapKind[] KINDS = GapKind.values();
  private static final Gap.Stage[] STAGES = Gap.Stage.values();

  /** A smaller table is not worth replacing once it is nearly empty. */
  private static final long MIN_SHRINK_SIZE = 1024;

  /** Bounds the heap. With more, a round visits every row. */
  private static final int MAX_ACTIVE_COUNT = 1 << 16;

  // Its keys have their halves swapped. It is ordered by the first half, and narrowing delivers
  // keys by ranges of that half, which would all land in a few neighbouring slots.
  private KeyTable table = new KeyTable(COLUMN_COUNT);

  /** Null until a row is of a joined view. */
  private @Nullable JoinedColumns joinedColumns;

  private long peakSize;
  private long changeCount;

  /** Null unless most rows are settled. Then {@link #settledRows} summarizes all but these. */
  private @Nullable Set<KeyId> activeKeys;

  /** Null if it must be computed again. */
  private @Nullable SettledRows settledRows;

  long getSize() {
    return table.getSize();
  }

  /** Returns a number that grows whenever a settled row may have changed, or a row was added. */
  long getChangeCount() {
    return changeCount;
  }

  boolean hasJoinedColumns() {
    return joinedColumns != null;
  }

  boolean areAllRowsSettled() {
    return activeKeys == null ? table.getSize() == 0 : activeKeys.isEmpty();
  }

  @Nullable TrackedKey findRow(KeyId key) {
    long slot = table.findSlot(key.low(), key.high());
    return slot == NO_SLOT ? null : readRow(slot);
  }

  void putRow(TrackedKey row) {
    changeCount++;
    if (row.state().join() != null || (row.gap() != null && row.gap().joined() != null)) {
      addJoinedColumns();
    }
    KeyId key = row.state().getKey();
    if (activeKeys != null && activeKeys.add(key)) {
      TrackedKey settled = findRow(key);
      if (settled != null && settledRows != null && !settledRows.tryRemoveRow(settled)) {
        settledRows = null;
      }
      activeKeys = activeKeys.size() > MAX_ACTIVE_COUNT ? null : activeKeys;
    }
    writeRow(table.findOrInsertSlot(key.low(), key.high()), row);
    peakSize = Math.max(peakSize, table.getSize());
  }

  void forEachRow(Consumer<TrackedKey> consumer) {
    for (long slot = findFirstSlot(); slot != NO_SLOT; slot = table.findNextSlot(slot + 1)) {
      consumer.accept(readRow(slot));
    }
  }

  /** Like {@link #forEachRow}, but may omit the settled rows. */
  void forEachActiveRow(Consumer<TrackedKey> consumer) {
    if (activeKeys == null) {
      forEachRow(consumer);
    } else if (!activeKeys.isEmpty()) {
      activeKeys.forEach(key -> consumer.accept(requireNonNull(findRow(key))));
    }
  }

  /** Adds every row to {@code scan}, the settled ones as their summaries. */
  void addRowsTo(TableScan scan) {
    forEachActiveRow(scan::addRow);
    if (activeKeys != null) {
      summarizeSettledRows(activeKeys).addSummariesTo(scan);
    }
  }

  /** Makes every row active, because the next round's rule may change any. */
  void activateRows() {
    activeKeys = null;
  }

  /**
   * Like {@link #updateRows}, for the rule of a round. A row that it leaves unchanged, and that is
   * {@link TrackedKey#isIndependentOfRound}, is settled, and omitted until it is put again.
   */
  @SuppressWarnings("ReferenceEquality")
  void advanceRows(Update rule) {
    if (areAllRowsSettled()) {
      return;
    }
    Set<KeyId> previousKeys = activeKeys;
    SettledRows summary = previousKeys == null ? new SettledRows() : settledRows;
    Set<KeyId> remainingKeys = new LinkedHashSet<>();
    Update update =
        row -> {
          TrackedKey advanced = rule.updateRow(row);
          boolean isSettled = advanced == row && row.isIndependentOfRound();
          if (isSettled && summary != null) {
            summary.addRow(row);
          } else if (!isSettled && advanced != null && remainingKeys.size() <= MAX_ACTIVE_COUNT) {
            remainingKeys.add(row.state().getKey());
          }
          return advanced;
        };
    if (previousKeys == null) {
      updateRows(update);
    } else {
      previousKeys.forEach(key -> updateRow(table.findSlot(key.low(), key.high()), update));
      shrinkTableIfSparse();
    }
    boolean areFewActive =
        remainingKeys.size() <= MAX_ACTIVE_COUNT && 2L * remainingKeys.size() < table.getSize();
    activeKeys = areFewActive ? remainingKeys : null;
    settledRows = areFewActive ? summary : null;
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged row need not be written.
  void updateRows(Update update) {
    changeCount++;
    activateRows();
    List<KeyId> removedKeys = new ArrayList<>();
    for (long slot = findFirstSlot(); slot != NO_SLOT; slot = table.findNextSlot(slot + 1)) {
      TrackedKey row = readRow(slot);
      TrackedKey updated = update.updateRow(row);
      if (updated == null) {
        removedKeys.add(row.state().getKey());
      } else if (updated != row) {
        writeRow(slot, updated);
      }
    }
    // A removal moves other rows, so none happens during the scan.
    removedKeys.reversed().forEach(key -> table.removeSlot(table.findSlot(key.low(), key.high())));
    shrinkTableIfSparse();
  }

  /** Writes the rows one by one, so that a backup of a few rows is small. */
  void writeRows(CheckpointOutput output) throws IOException {
    output.writeLong(table.getSize());
    for (long slot = table.findNextSlot(0); slot != NO_SLOT; slot = table.findNextSlot(slot + 1)) {
      output.writeLong(table.getKeyHigh(slot));
      output.writeLong(table.getKeyLow(slot));
      JoinedGap joined = joinedColumns == null ? null : joinedColumns.getGap(slot);
      long flags = table.getColumn(slot, FLAGS);
      long progressAgeNanos = (flags & HAS_GAP) == 0 ? 0 : table.getColumn(slot, GAP_PROGRESS_AGE);
      output.writeLong(
          flags
              | (joined == null ? 0 : IS_JOINED)
              | (progressAgeNanos == 0 ? 0 : HAS_PROGRESS_AGE));
      for (int column = FLAGS + 1; column < SAVED_COLUMN_COUNT; column++) {
        output.writeLong(table.getColumn(slot, column));
      }
      if (progressAgeNanos != 0) {
        output.writeLong(progressAgeNanos);
      }
      if (joined != null) {
        JoinedColumns.writeGap(output, joined);
      }
    }
  }

  static TrackedKeyStore readRows(CheckpointInput input) throws IOException {
    TrackedKeyStore store = new TrackedKeyStore();
    store.peakSize = input.readCount((SAVED_COLUMN_COUNT + 2L) * Long.BYTES);
    store.table.reserveCapacity(store.peakSize);
    for (long remaining = store.peakSize; remaining > 0; remaining--) {
      KeyId swappedKey = new KeyId(input.readLong(), input.readLong());
      long flags = input.readLong();
      JoinedColumns joined = (flags & IS_JOINED) == 0 ? null : store.addJoinedColumns();
      long slot = store.table.findOrInsertSlot(swappedKey.high(), swappedKey.low());
      store.table.setColumn(slot, FLAGS, flags & ~(IS_JOINED | HAS_PROGRESS_AGE));
      store.table.setColumn(slot, GAP_FIXED_NANOS, 0);
      for (int column = FLAGS + 1; column < SAVED_COLUMN_COUNT; column++) {
        store.table.setColumn(slot, column, input.readLong());
      }
      store.table.setColumn(
          slot, GAP_PROGRESS_AGE, (flags & HAS_PROGRESS_AGE) == 0 ? 0 : input.readLong());
      if (joined != null) {
        joined.setColumns(slot, null, JoinedColumns.readGap(input));
      }
      CheckpointInput.checkValue(
          getOrdinal(flags, TYPE_SHIFT) < TYPES.length
              && getOrdinal(flags, KIND_SHIFT) < KINDS.length
              && getOrdinal(flags, STAGE_SHIFT) < STAGES.length
              && getOrdinal(flags, GAP_KIND_SHIFT) < KINDS.length,
          "flags of a gap",
          flags);
    }
    return store;
  }

  /** Moves the rows to a wider table, unless they are in one. */
  private JoinedColumns addJoinedColumns() {
    if (joinedColumns == null) {
      KeyTable narrow = table;
      table = new KeyTable(COLUMN_COUNT + JoinedColumns.COLUMN_COUNT);
      table.reserveCapacityOf(narrow);
      for (long old = narrow.findNextSlot(0); old != NO_SLOT; old = narrow.findNextSlot(old + 1)) {
        long slot = table.findOrInsertSlot(narrow.getKeyHigh(old), narrow.getKeyLow(old));
        for (int column = 0; column < COLUMN_COUNT; column++) {
          table.setColumn(slot, column, narrow.getColumn(old, column));
        }
      }
      narrow.clear();
      joinedColumns = new JoinedColumns(table, COLUMN_COUNT);
    }
    return joinedColumns;
  }

  private void updateRow(long slot, Update update) {
    TrackedKey updated = update.updateRow(readRow(slot));
    if (updated == null) {
      table.removeSlot(slot);
    } else {
      writeRow(slot, updated);
    }
  }

  private SettledRows summarizeSettledRows(Set<KeyId> omittedKeys) {
    if (settledRows != null) {
      return settledRows;
    }
    SettledRows summary = new SettledRows();
    forEachRow(
        row -> {
          if (!omittedKeys.contains(row.state().getKey())) {
            summary.addRow(row);
          }
        });
    settledRows = summary;
    return summary;
  }

  private void shrinkTableIfSparse() {
    if (peakSize <= MIN_SHRINK_SIZE || table.getSize() > MIN_SHRINK_SIZE / 2) {
      return;
    }
    activateRows();
    List<TrackedKey> rows = new ArrayList<>();
    forEachRow(rows::add);
    table.clear();
    peakSize = 0;
    rows.forEach(this::putRow);
  }

  /** Most tables are empty, and a scan of their slots would miss the cache in every round. */
  private long findFirstSlot() {
    return table.getSize() == 0 ? NO_SLOT : table.findNextSlot(0);
  }

  private TrackedKey readRow(long slot) {
    long flags = table.getColumn(slot, FLAGS);
    KeyState state =
        new KeyState(
            new StoredRecord(
                new KeyId(table.getKeyLow(slot), table.getKeyHigh(slot)),
                table.getColumn(slot, HELD_POSITION),
                table.getColumn(slot, HELD_FINGERPRINT)),
            TYPES[getOrdinal(flags, TYPE_SHIFT)],
            table.getColumn(slot, VALID_UNTIL),
            KINDS[getOrdinal(flags, KIND_SHIFT)],
            table.getColumn(slot, POSITION),
            table.getColumn(slot, PREVIOUS_POSITION),
            ((int) (flags >>> TRAIT_SHIFT) & 0xffff) | getOrdinal(flags, HIGH_TRAIT_SHIFT) << 16,
            (int) (flags >>> CONTENT_HASH_SHIFT),
            joinedColumns == null ? null : joinedColumns.getState(slot));
    KeyFacts facts =
        new KeyFacts(
            table.getColumn(slot, VERIFIED_POSITION),
            (flags & WAS_WRITTEN) != 0,
            (flags & WAS_REMOVED) != 0,
            (flags & WAS_UNREADABLE) != 0,
            (flags & IS_INITIAL) != 0);
    Gap gap = (flags & HAS_GAP) == 0 ? null : readGap(slot, flags);
    return new TrackedKey(state, (flags & IS_STATE_CURRENT) != 0, gap, facts);
  }

  private Gap readGap(long slot, long flags) {
    return new Gap(
        STAGES[getOrdinal(flags, STAGE_SHIFT)],
        new Gap.Target(
            KINDS[getOrdinal(flags, GAP_KIND_SHIFT)],
            table.getColumn(slot, GAP_POSITION),
            table.getColumn(slot, GAP_FIXED_NANOS),
            joinedColumns == null ? null : joinedColumns.getGap(slot)),
        table.getColumn(slot, GAP_VALID_UNTIL),
        table.getColumn(slot, GAP_PEAK_VALID_UNTIL),
        table.getColumn(slot, GAP_FINGERPRINT),
        table.getColumn(slot, GAP_HELD_POSITION),
        (flags & IS_OLDER_VERSION) != 0,
        (flags & IS_UNMATCHED) != 0,
        table.getColumn(slot, GAP_AGE),
        table.getColumn(slot, GAP_GROUP_ID),
        table.getColumn(slot, GAP_PROGRESS_AGE));
  }

  private void writeRow(long slot, TrackedKey row) {
    KeyState state = row.state();
    KeyFacts facts = row.facts();
    long flags =
        (long) state.type().ordinal() << TYPE_SHIFT
            | (long) state.kind().ordinal() << KIND_SHIFT
            | (state.traitMask() & 0xffffL) << TRAIT_SHIFT
            | (state.traitMask() >>> 16 & 0xfL) << HIGH_TRAIT_SHIFT
            | (long) state.dueContentHash() << CONTENT_HASH_SHIFT
            | (row.isStateCurrent() ? IS_STATE_CURRENT : 0)
            | (facts.wasWritten() ? WAS_WRITTEN : 0)
            | (facts.wasRemoved() ? WAS_REMOVED : 0)
            | (facts.wasUnreadable() ? WAS_UNREADABLE : 0)
            | (facts.isInitial() ? IS_INITIAL : 0);
    table.setColumn(slot, HELD_POSITION, state.held().position());
    table.setColumn(slot, HELD_FINGERPRINT, state.held().fingerprint());
    table.setColumn(slot, VALID_UNTIL, state.validUntil());
    table.setColumn(slot, POSITION, state.position());
    table.setColumn(slot, PREVIOUS_POSITION, state.previousPosition());
    table.setColumn(slot, VERIFIED_POSITION, facts.verifiedPosition());
    table.setColumn(slot, FLAGS, row.gap() == null ? flags : flags | writeGap(slot, row.gap()));
    if (joinedColumns != null) {
      joinedColumns.setColumns(slot, state.join(), row.gap() == null ? null : row.gap().joined());
    }
  }

  /** Returns the gap's part of the flags. */
  private long writeGap(long slot, Gap gap) {
    table.setColumn(slot, GAP_POSITION, gap.position());
    table.setColumn(slot, GAP_VALID_UNTIL, gap.validUntil());
    table.setColumn(slot, GAP_PEAK_VALID_UNTIL, gap.peakValidUntil());
    table.setColumn(slot, GAP_FINGERPRINT, gap.fingerprint());
    table.setColumn(slot, GAP_HELD_POSITION, gap.heldPosition());
    table.setColumn(slot, GAP_AGE, gap.ageNanos());
    table.setColumn(slot, GAP_GROUP_ID, gap.groupId());
    table.setColumn(slot, GAP_FIXED_NANOS, gap.target().fixedNanos());
    table.setColumn(slot, GAP_PROGRESS_AGE, gap.progressAgeNanos());
    return HAS_GAP
        | (gap.isUnmatched() ? IS_UNMATCHED : 0)
        | (long) gap.stage().ordinal() << STAGE_SHIFT
        | (long) gap.kind().ordinal() << GAP_KIND_SHIFT
        | (gap.isOlderVersion() ? IS_OLDER_VERSION : 0);
  }

  private static int getOrdinal(long flags, int shift) {
    return (int) (flags >>> shift) & 0xf;
  }
}
