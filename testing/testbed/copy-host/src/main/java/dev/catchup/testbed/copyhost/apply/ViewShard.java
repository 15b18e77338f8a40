package dev.catchup.testbed.copyhost.apply;

import static dev.catchup.testbed.common.copyhost.CopyHostJson.MAPPER;
import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.copyhost.ApplierSettings;
import dev.catchup.testbed.common.copyhost.ShardProgress;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.copyhost.source.LogEntry;
import dev.catchup.testbed.copyhost.store.Cursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The apply state of one view-shard. Changed under its view's apply lock; cursors and progress may
 * be read without it.
 */
public final class ViewShard {
  private static final int MAX_ENTRIES_PER_CYCLE = 20_000;
  private static final int MAX_STALLED_ENTRIES = 200_000;

  private final int id;
  private final ApplierSettings settings;
  private final Path faultsFile;
  private final EntryQueue queue;
  private final AtomicLong maxAppliedPosition;
  private final List<LogEntry> stalledEntries = new ArrayList<>();
  private long takenPosition;
  private boolean isSuspended;
  private volatile long contiguousPosition;
  private volatile long lastSkipPosition = -1;
  private volatile ArmedFaults faults;
  private volatile @Nullable Cursor storedCursor;

  ViewShard(int id, ApplierSettings settings, Path faultsFile, @Nullable Cursor storedCursor) {
    this.id = id;
    this.settings = settings;
    this.faultsFile = faultsFile;
    this.storedCursor = storedCursor;
    Cursor cursor = Objects.requireNonNullElse(storedCursor, Cursor.EMPTY);
    takenPosition = cursor.resumePosition();
    contiguousPosition = takenPosition;
    maxAppliedPosition = new AtomicLong(cursor.watermark());
    queue = new EntryQueue(takenPosition + 1);
    faults =
        Files.exists(faultsFile)
            ? MAPPER.readValue(faultsFile, ArmedFaults.class)
            : ArmedFaults.NONE;
  }

  public int getId() {
    return id;
  }

  /** Returns the last position that was applied, dropped, or given to a stalled worker. */
  public long getTakenPosition() {
    return takenPosition;
  }

  public ArmedFaults getFaults() {
    return faults;
  }

  public void saveFaults(ArmedFaults newFaults) throws IOException {
    Path temporaryFile = faultsFile.resolveSibling(faultsFile.getFileName() + ".tmp");
    MAPPER.writeValue(temporaryFile, newFaults);
    Files.move(temporaryFile, faultsFile, StandardCopyOption.ATOMIC_MOVE);
    faults = newFaults;
  }

  /** While suspended, the view-shard takes no further entries. */
  public void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
  }

  /** Moves the cursor back to {@code position}, or to the contiguous position if that is lower. */
  public synchronized void rewindCursor(long position) throws IOException {
    saveFaults(faults.withDropThrough(-1));
    takenPosition = Math.clamp(position, -1, contiguousPosition);
    contiguousPosition = takenPosition;
    maxAppliedPosition.set(takenPosition);
    stalledEntries.clear();
    queue.resetOffset(takenPosition + 1);
  }

  /** Returns the cursor that describes the writes made so far. */
  public synchronized Cursor computeCursor() {
    long contiguous = contiguousPosition;
    long watermark = Math.max(contiguous, faults.dropThrough());
    if (settings.watermark() == ApplierSettings.WatermarkMode.MAX_APPLIED) {
      watermark = Math.max(watermark, maxAppliedPosition.get());
    }
    return new Cursor(watermark, contiguous);
  }

  @Nullable Cursor getStoredCursor() {
    return storedCursor;
  }

  void setStoredCursor(Cursor cursor) {
    storedCursor = cursor;
  }

  EntryQueue getQueue() {
    return queue;
  }

  List<LogEntry> takeDueEntries() {
    boolean isBlocked = isSuspended || stalledEntries.size() >= MAX_STALLED_ENTRIES;
    long dueTimestampMillis = isBlocked ? Long.MIN_VALUE : faults.getDueTimestampMillis();
    List<LogEntry> entries = queue.takeEntries(MAX_ENTRIES_PER_CYCLE, dueTimestampMillis);
    if (!entries.isEmpty()) {
      takenPosition = entries.getLast().position();
    }
    return entries;
  }

  /** Returns, in log order, the earlier and the given entries whose workers are not stalled. */
  List<LogEntry> applyStalls(List<LogEntry> entries) {
    int stalledWorkerCount = faults.getStalledWorkerCount();
    if (stalledWorkerCount == 0 && stalledEntries.isEmpty()) {
      return entries;
    }
    Map<Boolean, List<LogEntry>> entriesByStall =
        Stream.concat(stalledEntries.stream(), entries.stream())
            .collect(
                Collectors.partitioningBy(
                    entry -> getWorkerIndex(entry.key()) < stalledWorkerCount));
    stalledEntries.clear();
    stalledEntries.addAll(requireNonNull(entriesByStall.get(true)));
    return requireNonNull(entriesByStall.get(false));
  }

  int getWorkerIndex(String key) {
    return Math.floorMod(key.hashCode(), settings.workers());
  }

  void recordApplied(long position) {
    maxAppliedPosition.accumulateAndGet(position, Math::max);
  }

  void recordSkip(long position) {
    lastSkipPosition = position;
  }

  /** Called when the workers have applied all entries that they were given. */
  void finishCycle() {
    contiguousPosition =
        stalledEntries.isEmpty() ? takenPosition : stalledEntries.getFirst().position() - 1;
  }

  ShardProgress getProgress(View view, int damagedKeyCount) {
    long pendingSkipCount =
        faults.skips().stream().mapToLong(ArmedFaults.Skip::remainingCount).sum();
    Cursor cursor = Objects.requireNonNullElse(storedCursor, Cursor.EMPTY);
    if (lastSkipPosition > cursor.resumePosition()) {
      pendingSkipCount++;
    }
    return new ShardProgress(
        view, id, cursor.watermark(), cursor.resumePosition(), pendingSkipCount, damagedKeyCount);
  }
}
