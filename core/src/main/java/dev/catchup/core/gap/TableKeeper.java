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
  /**
   * What a backup must have in common with this table.
   *
   * @param storeId identifies the store, its host and its projection
   * @param legacyStoreId the same in a backup of format 2
   * @param contentId like {@code storeId}, without the host
   * @param keySpaceId equal for stores in which a record has the same key ID
   * @param unrevisedStoreId like {@code legacyStoreId}, with the projection's fingerprint from
   *     before the upgrade
   */
  public record Binding(
      long storeId, long legacyStoreId, long contentId, long keySpaceId, long unrevisedStoreId) {
    /** Binds a store whose projection has the same fingerprint in all releases. */
    public Binding(long storeId, long legacyStoreId, long contentId, long keySpaceId) {
      this(storeId, legacyStoreId, contentId, keySpaceId, legacyStoreId);
    }
  }

  /** Of a backup. An agent ignores a version that it does not know, and finds the gaps again. */
  private static final int FORMAT_VERSION = 3;

  private static final int LEGACY_FORMAT_VERSION = 2;

  /** Bounds a backup to about 490 KiB. A larger table survives whole only in its file. */
  private static final int MAX_BACKUP_KEY_COUNT = 4096;

  private static final long BACKUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Monitors reach a restarted agent within this time of its first result. */
  private static final long RESTORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Binding binding;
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
   * @param idSupplier supplies random table IDs
   */
  public TableKeeper(Binding binding, GapLimits limits, LongSupplier idSupplier) {
    this.binding = binding;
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
    table.writeTable(output, Integer.MAX_VALUE);
  }

  /** Reads what {@link #writeTable} wrote, and continues with it if it is newer. */
  public void readTable(CheckpointInput input, long nowNanos) throws IOException {
    SavedTable saved = SavedTable.readTable(input);
    if (mayRestore(nowNanos) && table.isReplacedBy(saved)) {
      restoreTable(saved);
    }
  }

  /**
   * Continues with a monitor's backup if it is newer, and of this store. From any other, as after a
   * move, only findings and the ages of equal gaps are adopted: its positions say nothing about
   * this store.
   */
  public void restoreBackup(TableBackup backupBytes, long nowNanos) throws IOException {
    byte[] bytes = backupBytes.getBytes();
    try (CheckpointInput input =
        new CheckpointInput(new ByteArrayInputStream(bytes), bytes.length)) {
      int version = input.readInt();
      if (version != FORMAT_VERSION && version != LEGACY_FORMAT_VERSION) {
        return;
      }
      boolean isLegacy = version == LEGACY_FORMAT_VERSION;
      long storeId = input.readLong();
      boolean isThisStore = storeId == (isLegacy ? binding.legacyStoreId() : binding.storeId());
      boolean isKnownStore = isThisStore || storeId == binding.unrevisedStoreId();
      if (isLegacy ? !isKnownStore : input.readLong() != binding.keySpaceId()) {
        return;
      }
      boolean hasSameContent = isLegacy ? isThisStore : input.readLong() == binding.contentId();
      if (!isLegacy && input.readLong() == table.getId()) {
        return;
      }
      int bodyLength = bytes.length - Integer.BYTES;
      int checksum = ByteBuffer.wrap(bytes).getInt(bodyLength);
      CheckpointInput.checkValue(
          checksum == computeChecksum(bytes, bodyLength), "checksum", checksum);
      SavedTable saved = SavedTable.readTable(input);
      if (isThisStore && mayRestore(nowNanos) && table.isReplacedBy(saved)) {
        restoreTable(saved);
      } else {
        table.offerGroups(saved, hasSameContent);
        if (hasSameContent) {
          table.inheritAges(saved);
        }
      }
    }
  }

  private void restoreTable(SavedTable saved) {
    table.releaseLimits();
    table = table.restoreTable(saved, idSupplier.getAsLong(), limits);
    backup = null;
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
      output.writeLong(binding.storeId());
      output.writeLong(binding.keySpaceId());
      output.writeLong(binding.contentId());
      output.writeLong(table.getId());
      table.writeTable(output, MAX_BACKUP_KEY_COUNT);
      output.flush();
      output.writeInt(computeChecksum(bytes.toByteArray(), bytes.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new TableBackup(bytes.toByteArray());
  }
}
