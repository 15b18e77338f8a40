package dev.catchup.core.gap;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.report.TableBackup;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the gap table of one view-shard through the loss of its process or disk. A new process
 * continues with the newest table that its file or a monitor has. Not thread-safe.
 */
public final class TableKeeper {
  /**
   * What a backup must have in common with this table.
   *
   * @param storeId identifies the store, its host and its projection
   * @param contentId like {@code storeId}, without the host
   * @param keySpaceId equal for stores in which a record has the same key ID
   * @param projectionId equal for stores in which a record has the same fingerprint
   */
  public record Binding(long storeId, long contentId, long keySpaceId, long projectionId) {}

  /** What the present table began with. */
  private enum Origin {
    EMPTY,
    PARTIAL_TABLE,
    WHOLE_TABLE
  }

  /** Of a backup, which only running monitors hold. An agent ignores unknown versions. */
  private static final int FORMAT_VERSION = 6;

  /** Versions 4 and 5 have no clock, and 4 has no rows of joined views. */
  private static final int MIN_FORMAT_VERSION = 4;

  /** Bounds a backup to about 520 KiB. A larger table survives whole only in its file. */
  private static final int MAX_BACKUP_KEY_COUNT = 4096;

  static final long BACKUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** While no row changes, a newer backup has no age to add, but costs bytes for each finding. */
  private static final long SETTLED_BACKUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Monitors reach a restarted agent within this time of its first result. */
  private static final long RESTORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Binding binding;
  private final GapLimits limits;
  private final LongSupplier idSupplier;
  private GapTable table;
  private Origin origin = Origin.EMPTY;
  private @Nullable Long firstResultNanos;
  private @Nullable TableBackup backup;
  private long backupNanos;

  private long backupChangeCount;
  private OptionalLong backupSettledVersion = OptionalLong.empty();
  private long lastChangeCount;

  /**
   * Creates a keeper with an empty table.
   *
   * @param idSupplier supplies random table IDs
   */
  public TableKeeper(Binding binding, GapLimits limits, LongSupplier idSupplier) {
    this.binding = binding;
    this.limits = limits;
    this.idSupplier = idSupplier;
    table = new GapTable(idSupplier.getAsLong(), binding, limits);
  }

  /** Returns the present table, which a restoration replaces. */
  public GapTable getTable() {
    return table;
  }

  /** Must follow each round that advanced the table. */
  public void recordResult(long nowNanos) {
    firstResultNanos = firstResultNanos == null ? nowNanos : firstResultNanos;
    // Only renewals may follow a round without a change, and they make no backup.
    long changeCount = table.getChangeCount();
    boolean hasSettled = changeCount == lastChangeCount && changeCount != backupChangeCount;
    lastChangeCount = changeCount;
    OptionalLong settledVersion = table.findSettledVersion();
    boolean hasSameRows = settledVersion.isPresent() && settledVersion.equals(backupSettledVersion);
    long intervalNanos = hasSameRows ? SETTLED_BACKUP_INTERVAL_NANOS : BACKUP_INTERVAL_NANOS;
    boolean isDue = (hasSettled && !hasSameRows) || nowNanos - backupNanos >= intervalNanos;
    if (backup == null || isDue) {
      backupSettledVersion = settledVersion;

      backupChangeCount = changeCount;
      backup = createBackup();
      backupNanos = nowNanos;
    }
  }

  /** Returns the latest backup, or null before the first result. */
  public @Nullable TableBackup getBackup() {
    return backup;
  }

  public long getBackupNanos() {
    return backupNanos;
  }

  /** Writes all rows. {@link GapTable#saveGroups} has the rest of the table. */
  public void writeTable(CheckpointOutput output) throws IOException {
    table.saveTable().writeTable(output);
  }

  /** Reads what {@link #writeTable} wrote, and continues with it if it is newer. */
  public void readTable(CheckpointInput input, List<SavedGroup> groups, long nowNanos)
      throws IOException {
    SavedTable saved = SavedTable.readTable(input);
    if (isReplacedBy(saved, nowNanos)) {
      restoreTable(saved, nowNanos);
    }
    if (!table.hasResult()) {
      table.restoreGroups(groups, saved);
    }
  }

  /**
   * Continues with a monitor's backup if it is newer, and of this store. From any other, as after a
   * move, only the ages of equal gaps are taken: its positions say nothing about this store.
   */
  public void restoreBackup(TableBackup backupBytes, long nowNanos) throws IOException {
    byte[] bytes = backupBytes.getBytes();
    try (CheckpointInput input =
        new CheckpointInput(new ByteArrayInputStream(bytes), bytes.length)) {
      int version = input.readInt();
      if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
        return;
      }
      boolean isThisStore = input.readLong() == binding.storeId();
      if (input.readLong() != binding.contentId() || input.readLong() == table.getId()) {
        return;
      }
      int bodyLength = bytes.length - Integer.BYTES;
      int checksum = ByteBuffer.wrap(bytes).getInt(bodyLength);
      CheckpointInput.checkValue(
          checksum == computeChecksum(bytes, bodyLength), "checksum", checksum);
      SavedTable saved = SavedTable.readTable(input);
      if (isThisStore && isReplacedBy(saved, nowNanos)) {
        restoreTable(saved, nowNanos);
      } else {
        table.inheritAges(saved);
      }
      if (isThisStore && !hasRestoreTimedOut(nowNanos)) {
        table.offerVerifiedPosition(backupBytes);
      }
    }
  }

  /**
   * A table that began empty counts its rounds from 0, so any whole table knows more of the past. A
   * part of a table does not replace keys, and before its first round it yields to a whole one.
   */
  private boolean isReplacedBy(SavedTable saved, long nowNanos) {
    if (hasRestoreTimedOut(nowNanos)) {
      return false;
    }
    boolean isNewer = saved.roundNumber() > table.getRoundNumber();
    if (!saved.isWhole()) {
      return isNewer && table.getKeyCount() == 0;
    }
    boolean hasMoreKeys =
        origin == Origin.PARTIAL_TABLE
            && !table.hasResult()
            && saved.rows().getSize() > table.getKeyCount();
    return isNewer || origin == Origin.EMPTY || hasMoreKeys;
  }

  private boolean hasRestoreTimedOut(long nowNanos) {
    return firstResultNanos != null && nowNanos - firstResultNanos >= RESTORE_TIMEOUT_NANOS;
  }

  private void restoreTable(SavedTable saved, long nowNanos) {
    GapTable restored = new GapTable(idSupplier.getAsLong(), binding, limits);
    restored.restoreTable(saved, table.getRoundNumber(), nowNanos);
    restored.restoreGroups(table.saveGroups(), table.saveTable());
    table.releaseLimits();
    table = restored;
    origin = saved.isWhole() ? Origin.WHOLE_TABLE : Origin.PARTIAL_TABLE;
    backup = null;
  }

  /** A damaged backup would decode, and could then move a gap or keep a repaired one. */
  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  private TableBackup createBackup() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (CheckpointOutput output = new CheckpointOutput(bytes)) {
      output.writeInt(FORMAT_VERSION);
      output.writeLong(binding.storeId());

      output.writeLong(binding.contentId());
      output.writeLong(table.getId());
      table.saveTable().limitRows(MAX_BACKUP_KEY_COUNT).writeTable(output);
      output.flush();
      output.writeInt(computeChecksum(bytes.toByteArray(), bytes.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new TableBackup(bytes.toByteArray());
  }
}
