package dev.catchup.connector.rocksdb.scrub;

import dev.catchup.connector.rocksdb.key.KeyRange;
import dev.catchup.connector.rocksdb.log.LogPosition;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state that the scrub thread and the reading thread exchange. Thread-safe. */
public final class DamageLog {
  /** How far the reader has read a WAL file that is not yet flushed. */
  public record WalExtent(Path path, LogPosition end) {}

  private final Set<KeyRange> changedRanges = new HashSet<>();
  private final Set<WalExtent> changedWalExtents = new HashSet<>();
  private List<WalExtent> walExtents = List.of();
  private List<KeyRange> diskRanges = List.of();
  private @Nullable List<KeyRange> damagedFileRanges;
  private @Nullable LogPosition manifestPosition;

  /** States how far the reader has read the MANIFEST. */
  public synchronized void setManifestPosition(LogPosition position) {
    manifestPosition = position;
  }

  synchronized @Nullable LogPosition getManifestPosition() {
    return manifestPosition;
  }

  /** Records key ranges that became unreadable, or readable again. */
  synchronized void addChangedRanges(List<KeyRange> ranges) {
    changedRanges.addAll(ranges);
  }

  public synchronized List<KeyRange> takeChangedRanges() {
    return takeAll(changedRanges);
  }

  synchronized void setDiskRanges(List<KeyRange> ranges) {
    diskRanges = ranges;
  }

  /** Returns the key ranges in which the page cache may hide damage on disk. */
  public synchronized List<KeyRange> getDiskRanges() {
    return diskRanges;
  }

  synchronized void addChangedWalExtent(WalExtent extent) {
    changedWalExtents.add(extent);
  }

  public synchronized List<WalExtent> takeChangedWalExtents() {
    return takeAll(changedWalExtents);
  }

  public synchronized void setWalExtents(List<WalExtent> extents) {
    walExtents = extents;
  }

  synchronized List<WalExtent> getWalExtents() {
    return walExtents;
  }

  synchronized void completePass(List<KeyRange> fileRanges) {
    damagedFileRanges = fileRanges;
  }

  /** Returns the key range of each damaged file, once after each pass of the scrub. */
  public synchronized Optional<List<KeyRange>> takePassResult() {
    Optional<List<KeyRange>> result = Optional.ofNullable(damagedFileRanges);
    damagedFileRanges = null;
    return result;
  }

  private static <T> List<T> takeAll(Set<T> elements) {
    List<T> taken = List.copyOf(elements);
    elements.clear();
    return taken;
  }
}
