package dev.catchup.core.gap;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.report.TableBackup;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the gap table of one view-shard through the loss of its process or disk. A new process
 * continues with the newest table that its file or a monitor has. Not thread-safe.
 */
public final class TableKeeper {
  /** Of a backup. An agent ignores any other version, and finds the gaps again. */
  private static final int FORMAT_VERSION = 2;

  /** Bounds a backup to about 490 KiB. A larger table survives only in its file. */
  private static final int MAX_BACKUP_KEY_COUNT = 4096;

  private static final long BACKUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Monitors reach a restarted agent within this time of its first result. */
  private static final long RESTORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long storeId;
  private final GapLimits limits;
  private final LongSupplier idSupplier;
  private GapTable table;
  private @Nullable Long firstResultNanos;
  private @Nullable TableBackup backup;
  private long backupNanos;
  private long backupConfirmationCount;
  private long backupChangeCount;
  private long lastChangeCount;

  /**
   * Creates a keeper with an empty table.
   *
   * @param storeId identifies the store and its projection; another one's backup is ignored
   * @param idSupplier supplies random table IDs
   */
  public TableKeeper(long storeId, GapLimits limits, LongSupplier idSupplier) {
    this.storeId = storeId;
    this.limits = limits;
    this.idSupplier = idSupplier;
    table = new GapTable(idSupplier.getAsLong(), limits);
  }

  /** Returns the present table, which a restoration replaces. */
  public GapTable getTable() {
    return table;
  }

  /** Must follow each round that advanced the table. */
  public void recordResult(long nowNanos) {
    firstResultNanos = firstResultNanos == null ? nowNanos : firstResultNanos;
    // A monitor that commits a finding thus has a backup with that finding's keys.
    boolean hasNewKeys = table.getConfirmationCount() != backupConfirmationCount;
    // Only renewals may follow a round without a change, and they make no backup.
    long changeCount = table.getChangeCount();
    boolean hasSettled = changeCount == lastChangeCount && changeCount != backupChangeCount;
    lastChangeCount = changeCount;
    if (backup == null
        || hasNewKeys
        || hasSettled
        || nowNanos - backupNanos >= BACKUP_INTERVAL_NANOS) {
      backupConfirmationCount = table.getConfirmationCount();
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

  public void writeTable(CheckpointOutput output) throws IOException {
    table.writeTable(output, Long.MAX_VALUE);
  }

  /** Reads what {@link #writeTable} wrote, and continues with it if it is newer. */
  public void readTable(CheckpointInput input, long nowNanos) throws IOException {
    GapTable saved = table.readIfNewer(input, idSupplier.getAsLong(), limits).orElse(null);
    if (saved != null && mayRestore(nowNanos)) {
      table.releaseLimits();
      table = saved;
    }
  }

  /** Continues with a monitor's backup if it is newer, and of this store. */
  public void restoreBackup(TableBackup saved, long nowNanos) throws IOException {
    byte[] bytes = saved.getBytes();
    try (CheckpointInput input =
        new CheckpointInput(new ByteArrayInputStream(bytes), bytes.length)) {
      if (mayRestore(nowNanos)
          && input.readInt() == FORMAT_VERSION
          && input.readLong() == storeId) {
        int bodyLength = bytes.length - Integer.BYTES;
        int checksum = ByteBuffer.wrap(bytes).getInt(bodyLength);
        CheckpointInput.checkValue(
            checksum == computeChecksum(bytes, bodyLength), "checksum", checksum);
        readTable(input, nowNanos);
      }
    }
  }

  private boolean mayRestore(long nowNanos) {
    return firstResultNanos == null || nowNanos - firstResultNanos < RESTORE_TIMEOUT_NANOS;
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
      output.writeLong(storeId);
      table.writeTable(output, MAX_BACKUP_KEY_COUNT);
      output.flush();
      output.writeInt(computeChecksum(bytes.toByteArray(), bytes.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new TableBackup(bytes.toByteArray());
  }
}
